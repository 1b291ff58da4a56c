package shard

import (
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

// maxSearchCount bounds the audit queries in progress, each of which has a goroutine and a page in memory.
const maxSearchCount = 16

// auditHandlers serves the audit trails.
type auditHandlers struct {
	shard *Shard
	// searchCount is the number of queries in progress.
	searchCount int
}

// register serves the trail under the same condition as the accounts, because it too may be that of old disks.
func (a *auditHandlers) register(mux *rpc.Mux) {
	s := a.shard
	appendRecords := newHandler(s, synchronizeAccountWrite[*audit.AppendRequest](s, state.CommandAppendAudit),
		respondWith(func(*audit.AppendRequest) (*rpc.Empty, error) { return &rpc.Empty{}, nil }))
	audit.Append.HandleWithTimeout(mux, func(timeout time.Duration, request *audit.AppendRequest, reply func(*rpc.Empty, error)) {
		if err := audit.VisitRecords(request.Records, func(*audit.Record, []byte) {}); err != nil { // It would halt all replicas.
			reply(nil, fmt.Errorf("%w: %w", rpc.ErrRejected, err))
			return
		}
		appendRecords(timeout, request, reply)
	})
	registerHandler(s, mux, audit.Find, synchronizeAccountRead[audit.FindRequest](s), a.respondToSearch)
}

// respondToSearch gives each query a read queue of its own, so that it delays no other read.
func (a *auditHandlers) respondToSearch(request *audit.FindRequest, reply func(*audit.Page, error)) error {
	switch {
	case request.Trail >= audit.TrailCount:
		reply(nil, fmt.Errorf("%w: audit trail %d is unknown", rpc.ErrRejected, request.Trail))
	case a.searchCount >= maxSearchCount:
		reply(nil, fmt.Errorf("%w: %d audit queries are in progress", rpc.ErrOverloaded, a.searchCount))
	default:
		a.searchCount++
		readPage := a.shard.state.Trails.StartSearch(request)
		queueSnapshotRead(&a.shard.reads, new(readQueue), 0, func(_ *state.State, snapshot writebuffer.Reader) (*audit.Page, error) {
			return readPage(snapshot)
		}, func(page *audit.Page, err error) {
			a.searchCount--
			reply(page, err)
		})
	}
	return nil
}
