package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
)

const (
	chunkTimeout     = 10 * time.Second
	maxChunkAttempts = 5
)

// downloader is the receiving side of snapshot transfers. At most one download exists at a time, and no entry is applied meanwhile.
type downloader struct {
	session *session

	// current is nil unless a download is being copied, awaits a leader, or is being installed.
	current *download
	// interrupted, unless it is nil, is a copy from the archive that the next one continues.
	interrupted *download
}

// download copies a snapshot into a new state database, beside the current one. Raft learns of
// it only when it is complete and durable. At most two chunks are in memory.
type download struct {
	id         uint64
	sourceID   uint64
	sourceTerm uint64
	// appliedIndex is that of the first chunk, which all others must share.
	appliedIndex uint64
	// startTime and lastChunkTime are monotonic.
	startTime, lastChunkTime time.Duration
	state                    *stateStore // nil while it is being created
	applied                  appliedRecord

	writing  bool
	received *chunk // waits for the previous chunk to be written
	complete bool
	// accepted means that Raft has restored the snapshot, and its installation is queued.
	accepted bool

	// snapshot is the source of a copy from the archive, of which state has the first partCount parts.
	snapshot  *walarchive.Snapshot
	partCount int
}

// isBusy reports whether a download is being copied or installed.
func (dl *downloader) isBusy() bool {
	return dl.current != nil && (!dl.current.complete || dl.current.accepted)
}

// admitMessage handles MsgSnap, and keeps Raft from applying entries during a download.
func (dl *downloader) admitMessage(m *raftpb.Message, sender *peerStatus) bool {
	s := dl.session
	d := dl.current
	if m.GetType() == raftpb.MsgSnap {
		dl.handleOffer(m, sender)
		return false
	}
	if d == nil || d.accepted {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if d.complete && !s.writes.isBusy && m.GetTerm() >= max(d.sourceTerm, s.hardState.Term) {
			dl.restoreSnapshot(m)
			return true
		}
		m.Commit = nil
		return m.GetType() == raftpb.MsgHeartbeat
	default:
		return m.GetType() != raftpb.MsgTimeoutNow
	}
}

// handleOffer starts a download, unless the offer is a delayed or needless one.
func (dl *downloader) handleOffer(m *raftpb.Message, leader *peerStatus) {
	s := dl.session
	status := s.node.BasicStatus()
	if dl.current != nil || s.writes.isBusy || m.GetTerm() != status.GetTerm() || m.GetFrom() != status.Lead || s.release.hasReleasedBacklog() {
		return
	}
	if offered := (wal.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}); dl.containsSnapshot(offered) {
		dl.stepSnapshot(m, offered) // The leader has missed an acknowledgment; Raft repeats it.
		return
	}
	if leader != nil && leader.LogBase <= s.applied.Position.Index {
		dl.stepSnapshot(m, s.applied.Position) // The offer has crossed the acknowledgment of the last snapshot.
		return
	}
	dl.start(m.GetFrom())
}

func (dl *downloader) start(sourceID uint64) {
	s := dl.session
	dl.discardInterrupted()
	d := &download{id: s.config.Random.Uint64(), sourceID: sourceID, startTime: s.config.Loop.Monotonic()}
	dl.current = d
	s.config.Logger.Info("copying a snapshot", "source", d.sourceID)
	var state *stateStore
	s.runWork(func() (err error) {
		state, err = s.disk.createState()
		return err
	}, func() {
		if dl.current != d {
			dl.removeState(state)
			return
		}
		d.state = state
		dl.requestChunk(d, nil, 1)
	})
}

func (dl *downloader) requestChunk(d *download, startKey []byte, attempt int) {
	s := dl.session
	source, isListed := s.config.Peers[d.sourceID]
	if !isListed {
		dl.fail(errors.New("the configuration no longer has the source"))
		return
	}
	request := &chunkRequest{s.replica.peers.makeAddress(d.sourceID), d.id, startKey}
	methodReadChunk.Go(source, request, chunkTimeout, func(received *chunk, err error) {
		if err == nil && received.Checksum != wal.ComputeChecksum(received.Batch, received.NextKey) {
			err = errors.New("chunk fails its checksum")
		}
		s.post(func() {
			switch {
			case dl.current != d:
			case err == nil && len(startKey) > 0 && received.AppliedIndex != d.appliedIndex:
				dl.fail(fmt.Errorf("the snapshot changed from index %d to %d", d.appliedIndex, received.AppliedIndex))
			case err == nil:
				d.received, d.appliedIndex = received, received.AppliedIndex
				d.lastChunkTime = s.config.Loop.Monotonic()
				dl.writeChunk(d)
			case !errors.Is(err, rpc.ErrRejected) && dl.mayRepeatRequest(d, attempt):
				s.after(tickInterval, func() { dl.requestChunk(d, startKey, attempt+1) })
			default:
				dl.fail(err)
			}
		})
	})
}

// mayRepeatRequest waits for a failed source as long as a new download would take to get as far, or until the export has expired.
func (dl *downloader) mayRepeatRequest(d *download, attempt int) bool {
	s := dl.session
	return attempt < maxChunkAttempts && (s.isLogOnly || s.transport.isPeerActive(d.sourceID)) ||
		s.config.Loop.Monotonic()-d.lastChunkTime < min(d.lastChunkTime-d.startTime, exportIdleTimeout)
}

func (dl *downloader) writeChunk(d *download) {
	s := dl.session
	received := d.received
	if dl.current != d || d.writing || received == nil {
		return
	}
	d.writing, d.received, d.sourceTerm = true, nil, received.SourceTerm
	isLast := len(received.NextKey) == 0
	if !isLast {
		dl.requestChunk(d, received.NextKey, 1)
	}
	var applied appliedRecord
	s.runWork(func() (err error) {
		if err = d.state.WriteBatch(received.Batch); err == nil && isLast {
			if err = d.state.Flush(); err == nil {
				applied, err = d.state.readFlushedRecord()
			}
		}
		if errors.Is(err, storage.ErrNotOpen) {
			return nil // The download was aborted.
		}
		return err
	}, func() {
		d.writing, d.applied = false, applied
		switch {
		case !isLast || dl.current != d:
		case s.isLogOnly:
			s.replica.recovery.replaceCorruptState(s, d)
		default:
			dl.fetchExternalState(d)
		}
		dl.writeChunk(d)
	})
}

func (dl *downloader) fetchExternalState(d *download) {
	s := dl.session
	external, ok := s.config.StateMachine.(ExternalState)
	if !ok {
		d.complete = true
		return
	}
	external.FetchExternal(d.sourceID, d.state.Pebble, func(err error) {
		s.post(func() {
			switch {
			case dl.current != d:
			case err == nil:
				d.complete = true
			case storage.IsCorruption(err) || storage.IsTransient(err):
				s.fail(err)
			default:
				dl.fail(fmt.Errorf("fetching external state: %w", err))
			}
		})
	})
}

// copyFromArchive is a download with the archive as its source. finish must install or interrupt it.
func (dl *downloader) copyFromArchive(snapshot *walarchive.Snapshot, finish func(d *download, hasAdvanced bool, err error)) {
	s := dl.session
	d := dl.interrupted
	if d == nil || !d.snapshot.Equal(snapshot) {
		dl.discardInterrupted()
		s.config.Logger.Info("copying a snapshot from the archive", "generation", snapshot.Generation, "index", snapshot.Index)
		d = &download{snapshot: snapshot}
	}
	dl.current, dl.interrupted = d, nil
	state, partCount, readCount := d.state, d.partCount, d.snapshot.GetConsumedCount()
	finishCopy := func(err error) { finish(d, d.snapshot.GetConsumedCount() > readCount, err) }
	var applied appliedRecord
	var readError error
	s.runWork(func() (err error) {
		if state == nil {
			if state, err = s.disk.createState(); err != nil {
				return err
			}
		}
		readError = d.snapshot.ReadState(s.ctx, partCount, func(batch []byte) error {
			partCount++
			return state.WriteBatch(batch)
		})
		if readError != nil {
			return state.Fence.GetError()
		}
		if err = state.Flush(); err == nil {
			applied, err = state.readFlushedRecord()
		}
		return err
	}, func() {
		d.state, d.applied, d.partCount = state, applied, partCount
		if external, ok := s.config.StateMachine.(ArchivedState); ok && readError == nil {
			external.ImportExternal(d.snapshot, state.Pebble, func(err error) { s.post(func() { finishCopy(err) }) })
		} else {
			finishCopy(readError)
		}
	})
}

// interrupt ends a copy from the archive, and keeps what it has written.
func (dl *downloader) interrupt() { dl.current, dl.interrupted = nil, dl.current }

func (dl *downloader) discardInterrupted() {
	if dl.interrupted != nil {
		dl.removeState(dl.interrupted.state)
		dl.interrupted = nil
	}
}

// restoreSnapshot steps the snapshot as if the sender of m had sent it. That leader's log contains
// it, because its term is no lower than one in which the snapshot was known to be committed.
func (dl *downloader) restoreSnapshot(m *raftpb.Message) {
	p := dl.current.applied.Position
	if dl.containsSnapshot(p) {
		dl.abort()
	} else {
		dl.current.accepted = true
	}
	dl.stepSnapshot(m, p)
}

// containsSnapshot reports whether Raft would acknowledge a snapshot at p without restoring it.
// No log write may be in progress.
func (dl *downloader) containsSnapshot(p wal.Position) bool {
	s := dl.session
	term, err := s.log.Term(p.Index)
	return p.Index <= s.applied.Position.Index || err == nil && term == p.Term
}

func (dl *downloader) stepSnapshot(m *raftpb.Message, p wal.Position) {
	s := dl.session
	s.step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: m.From, To: m.To, Term: m.Term, Snapshot: s.describeSnapshot(p)})
}

// switchState continues with an installed snapshot.
func (dl *downloader) switchState(d *download) (ok bool) {
	s := dl.session
	for _, id := range s.replica.peers.ids {
		s.exports.closeExport(id)
	}
	dl.removeState(s.state)
	s.state, s.applied, dl.current = d.state, d.applied, nil
	s.replica.sharedState.Store(s.state)
	s.replica.metrics.snapshots.Inc()
	s.voters.adoptMembership(s.applied.Membership)
	s.release.scheduleApply()
	s.config.Logger.Info("installed a snapshot", "position", s.applied.Position)
	return s.applier.checkLoad(s.state.loadMachine(s.config.StateMachine))
}

func (dl *downloader) fail(err error) {
	dl.session.config.Logger.Warn("copying a snapshot failed", "source", dl.current.sourceID, "error", err)
	dl.abort()
}

func (dl *downloader) abort() {
	if d := dl.current; d != nil && d.state != nil {
		dl.removeState(d.state)
	}
	dl.current = nil
}

func (dl *downloader) removeState(state *stateStore) {
	s := dl.session
	s.runWork(func() error { return s.disk.removeState(state) }, func() {})
}
