package shard

import (
	"fmt"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

// maxSearchCount bounds the audit queries in progress, each of which has a goroutine and a page in memory.
const maxSearchCount = 16

// registerAuditHandlers serves the trail under the same condition as the accounts, because it too may be that of old disks.
func (s *Shard) registerAuditHandlers(mux *rpc.Mux) {
	appendRecords := newHandler(s, synchronizeAccountWrite[*audit.AppendRequest](s, state.CommandAppendAudit),
		respondWith(func(*audit.AppendRequest) (*rpc.Empty, error) { return &rpc.Empty{}, nil }))
	audit.Append.Handle(mux, func(request *audit.AppendRequest, reply func(*rpc.Empty, error)) {
		if err := audit.VisitRecords(request.Records, func(*audit.Record, []byte) {}); err != nil { // It would halt all replicas.
			reply(nil, fmt.Errorf("%w: %w", rpc.ErrRejected, err))
			return
		}
		appendRecords(request, reply)
	})
	registerHandler(s, mux, audit.Find, synchronizeAccountRead[audit.FindRequest](s), s.respondToSearch)
}

// respondToSearch gives each query a read queue of its own, so that it delays no other read.
func (s *Shard) respondToSearch(request *audit.FindRequest, reply func(*audit.Page, error)) error {
	switch {
	case request.Trail >= audit.TrailCount:
		reply(nil, fmt.Errorf("%w: audit trail %d is unknown", rpc.ErrRejected, request.Trail))
	case s.searchCount >= maxSearchCount:
		reply(nil, fmt.Errorf("%w: %d audit queries are in progress", rpc.ErrOverloaded, s.searchCount))
	default:
		s.searchCount++
		readPage := s.state.Trails.StartSearch(request)
		queueSnapshotRead(s, new(readQueue), func(_ *state.State, snapshot writebuffer.Reader) (*audit.Page, error) {
			return readPage(snapshot)
		}, func(page *audit.Page, err error) {
			s.searchCount--
			reply(page, err)
		})
	}
	return nil
}
