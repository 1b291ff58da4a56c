package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

// exportIdleTimeout ends a transfer whose receiver has stopped asking.
const exportIdleTimeout = 30 * time.Second

// exporter is the sending side of snapshot transfers. It keeps one export for each receiver.
type exporter struct {
	session *session

	byReceiver map[uint64]*export
}

// export is a snapshot that another replica is reading. It is sent as keys and values, not as
// files, so Pebble checks every block on the way and local corruption does not spread.
type export struct {
	downloadID uint64
	// sourceTerm is the replica's term after the snapshot was taken, or 0 before.
	sourceTerm uint64
	// appliedIndex is that of the replica at the first request, and so at most that of the snapshot.
	appliedIndex uint64
	lastUseTime  time.Duration

	guard storage.Guard // covers the following fields
	// takeSnapshot sets snapshot and snapshotIndex at its first call, unless it fails.
	takeSnapshot  func() error
	snapshot      *pebble.Snapshot
	snapshotIndex uint64
}

func newExport(state *stateStore, downloadID, appliedIndex uint64) *export {
	e := &export{downloadID: downloadID, appliedIndex: appliedIndex}
	e.takeSnapshot = sync.OnceValue(func() error {
		return state.Guard.Run(func() error {
			snapshot, applied, err := state.takeSnapshot()
			e.snapshot, e.snapshotIndex = snapshot.Snapshot, applied.Position.Index
			return err
		})
	})
	return e
}

func (e *export) close() {
	e.guard.Close(func() {
		if e.snapshot != nil {
			_ = e.snapshot.Close() // It fails only if the database is closed.
		}
	})
}

func (x *exporter) serveChunk(request *chunkRequest, reply func(*chunk, error)) {
	s := x.session
	receiverID := request.Address.From
	e := x.byReceiver[receiverID]
	if e == nil || e.downloadID != request.DownloadID {
		if len(request.StartKey) > 0 {
			reply(nil, fmt.Errorf("%w: snapshot %d has expired", rpc.ErrRejected, request.DownloadID))
			return
		}
		x.closeExport(receiverID)
		e = newExport(s.state, request.DownloadID, s.applied.Position.Index)
		x.byReceiver[receiverID] = e
	}
	e.lastUseTime = s.config.Loop.Monotonic()
	result := new(chunk)
	var err error
	// Pebble reports corruption to the fence, so an error here concerns only the receiver.
	s.config.Loop.Go(func() {
		err = e.guard.Run(func() error { return e.fillChunk(result, request.StartKey, s.config.Limits.SnapshotChunkBytes) })
	}, func() {
		if e.sourceTerm == 0 {
			e.sourceTerm = s.hardState.Term
		}
		result.SourceTerm = e.sourceTerm
		reply(result, err)
	})
}

func (e *export) fillChunk(result *chunk, startKey []byte, chunkBytes int) error {
	if err := e.takeSnapshot(); err != nil {
		return err
	}
	result.AppliedIndex = e.snapshotIndex
	iterator, err := e.snapshot.NewIter(nil)
	if err != nil {
		return err
	}
	var batch pebble.Batch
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
	result.Checksum = wal.ComputeChecksum(result.Batch, result.NextKey)
	return errors.Join(err, iterator.Close())
}

func (x *exporter) closeIdle() {
	for id, e := range x.byReceiver {
		if x.session.config.Loop.Monotonic()-e.lastUseTime > exportIdleTimeout {
			x.closeExport(id)
		}
	}
}

func (x *exporter) closeExport(receiverID uint64) {
	if e := x.byReceiver[receiverID]; e != nil {
		e.close()
		delete(x.byReceiver, receiverID)
	}
}

// closeAll may run off the loop once the session is detached.
func (x *exporter) closeAll() {
	for _, e := range x.byReceiver {
		e.close()
	}
}

// needsEntry reports whether the receiver of an export will need the log entry at index.
func (x *exporter) needsEntry(index uint64) bool {
	for _, e := range x.byReceiver {
		if e.appliedIndex < index {
			return true
		}
	}
	return false
}
