package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"heliotrope.example/mtca/internal/rpc"
)

// exportIdleTimeout ends a transfer whose receiver has stopped asking. It also keeps the log after
// a finished one, while the receiver fetches its external state.
const exportIdleTimeout = 30 * time.Second

// export is a snapshot that another replica is reading. It is sent as keys and values, not as
// files, so Pebble checks every block on the way and local damage does not spread.
type export struct {
	downloadID   uint64
	sourceTerm   uint64
	appliedIndex uint64
	lastUseTime  time.Duration
	snapshot     *pebble.Snapshot
	guard        workGuard // covers snapshot
}

func (e *export) close() {
	e.guard.close(func() { _ = e.snapshot.Close() }) // It fails only if the database is closed.
}

func (s *session) serveChunk(request *chunkRequest, reply func(*chunk, error)) {
	receiverID := request.Address.From
	e := s.exports[receiverID]
	if e == nil || e.downloadID != request.DownloadID {
		if len(request.StartKey) > 0 {
			reply(nil, fmt.Errorf("%w: snapshot %d has expired", rpc.ErrRejected, request.DownloadID))
			return
		}
		s.closeExport(receiverID)
		e = &export{downloadID: request.DownloadID, sourceTerm: s.hardState.Term, snapshot: s.state.db.NewSnapshot()}
		s.exports[receiverID] = e
		// The snapshot lacks the write buffer, but the log has all entries after the last flush.
		applied, err := s.state.readAppliedRecord(e.snapshot, false)
		if err != nil {
			reply(nil, err)
			s.fail(err)
			return
		}
		e.appliedIndex = applied.Position.Index
	}
	e.lastUseTime = s.config.Loop.Monotonic()
	result := &chunk{SourceTerm: e.sourceTerm, AppliedIndex: e.appliedIndex}
	var err error
	// Pebble reports corruption to the fence, so an error here concerns only the receiver.
	s.config.Loop.Go(func() {
		err = e.guard.run(func() error { return e.fillChunk(result, request.StartKey, s.config.Limits.SnapshotChunkBytes) })
	}, func() { reply(result, err) })
}

// fillChunk reuses the memory of result.Batch.
func (e *export) fillChunk(result *chunk, startKey []byte, chunkBytes int) error {
	iterator, err := e.snapshot.NewIter(nil)
	if err != nil {
		return err
	}
	var batch pebble.Batch
	err = batch.SetRepr(append(result.Batch[:0], make([]byte, batchrepr.HeaderLen)...))
	for iterator.SeekGE(startKey); iterator.Valid() && err == nil; iterator.Next() {
		if batch.Len() >= chunkBytes && !batch.Empty() {
			result.NextKey = slices.Clone(iterator.Key())
			break
		}
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = batch.Set(iterator.Key(), value, nil)
		}
	}
	result.Batch = batch.Repr()
	result.Checksum = computeChecksum(result.Batch, result.NextKey)
	return errors.Join(err, iterator.Close())
}

func (s *session) expireExports() {
	for id, e := range s.exports {
		// A receiver that still sends messages is fetching its external state, or catching up.
		if s.config.Loop.Monotonic()-e.lastUseTime > exportIdleTimeout && !s.isAwaitingSnapshot(id) {
			s.closeExport(id)
		}
	}
}

func (s *session) isAwaitingSnapshot(id uint64) bool {
	return s.leaderTerm != 0 && s.isPeerActive(id) && s.node.Status().Progress[id].Match < s.exports[id].appliedIndex
}

func (s *session) closeExport(receiverID uint64) {
	if e := s.exports[receiverID]; e != nil {
		e.close()
		delete(s.exports, receiverID)
	}
}
