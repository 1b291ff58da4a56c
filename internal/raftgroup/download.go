package raftgroup

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	chunkTimeout     = 10 * time.Second
	maxChunkAttempts = 5
)

// download copies a snapshot into a new state database, beside the current one. Raft learns of
// it only when it is complete and durable. At most two chunks are in memory.
type download struct {
	id         uint64
	sourceID   uint64
	sourceTerm uint64
	// appliedIndex is that of the first chunk, which all others must share.
	appliedIndex uint64
	state        *stateStore // nil while it is being created
	applied      appliedRecord

	writing  bool
	received *chunk // waits for the previous chunk to be written
	complete bool
	// accepted means that Raft has restored the snapshot, and its installation is queued.
	accepted bool
}

// admitDuringDownload handles MsgSnap, and keeps Raft from applying entries during a download.
func (s *session) admitDuringDownload(m *raftpb.Message) bool {
	d := s.download
	if m.GetType() == raftpb.MsgSnap {
		s.offerSnapshot(m)
		return false
	}
	if d == nil || d.accepted {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if d.complete && !s.writes.busy && m.GetTerm() >= max(d.sourceTerm, s.hardState.Term) {
			s.restoreSnapshot(m)
			return true
		}
		m.Commit = nil
		return m.GetType() == raftpb.MsgHeartbeat
	default:
		return m.GetType() != raftpb.MsgTimeoutNow
	}
}

// offerSnapshot starts a download, unless the offer is a delayed or needless one.
func (s *session) offerSnapshot(m *raftpb.Message) {
	status := s.node.BasicStatus()
	if s.download != nil || s.writes.busy || m.GetTerm() != status.GetTerm() || m.GetFrom() != status.Lead || s.release.hasReleasedBacklog() {
		return
	}
	if offered := (wal.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}); s.containsSnapshot(offered) {
		s.stepSnapshot(m, offered) // The leader has missed an acknowledgment; Raft repeats it.
		return
	}
	s.startDownload(m.GetFrom())
}

func (s *session) startDownload(sourceID uint64) {
	d := &download{id: s.config.Random.Uint64(), sourceID: sourceID}
	s.download = d
	s.config.Logger.Info("copying a snapshot", "source", d.sourceID)
	var state *stateStore
	s.runWork(func() (err error) {
		state, err = s.disk.createState()
		return err
	}, func() {
		if s.download != d {
			s.removeState(state)
			return
		}
		d.state = state
		s.requestChunk(d, nil, 1)
	})
}

func (s *session) requestChunk(d *download, startKey []byte, attempt int) {
	source, isListed := s.config.Peers[d.sourceID]
	if !isListed {
		s.failDownload(errors.New("the configuration no longer has the source"))
		return
	}
	request := &chunkRequest{s.replica.makeAddress(d.sourceID), d.id, startKey}
	methodReadChunk.Go(source, request, chunkTimeout, func(received *chunk, err error) {
		if err == nil && received.Checksum != wal.ComputeChecksum(received.Batch, received.NextKey) {
			err = errors.New("chunk fails its checksum")
		}
		s.post(func() {
			switch {
			case s.download != d:
			case err == nil && len(startKey) > 0 && received.AppliedIndex != d.appliedIndex:
				s.failDownload(fmt.Errorf("the snapshot changed from index %d to %d", d.appliedIndex, received.AppliedIndex))
			case err == nil:
				d.received, d.appliedIndex = received, received.AppliedIndex
				s.writeChunk(d)
			case attempt < maxChunkAttempts && !errors.Is(err, rpc.ErrRejected) && (s.isLogOnly || s.isPeerActive(d.sourceID)):
				s.after(tickInterval, func() { s.requestChunk(d, startKey, attempt+1) })
			default:
				s.failDownload(err)
			}
		})
	})
}

func (s *session) writeChunk(d *download) {
	received := d.received
	if s.download != d || d.writing || received == nil {
		return
	}
	d.writing, d.received, d.sourceTerm = true, nil, received.SourceTerm
	isLast := len(received.NextKey) == 0
	if !isLast {
		s.requestChunk(d, received.NextKey, 1)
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
		case !isLast || s.download != d:
		case s.isLogOnly:
			s.replaceCorruptState(d)
		default:
			s.fetchExternalState(d)
		}
		s.writeChunk(d)
	})
}

func (s *session) fetchExternalState(d *download) {
	external, ok := s.config.StateMachine.(ExternalState)
	if !ok {
		d.complete = true
		return
	}
	external.FetchExternal(d.sourceID, d.state.Pebble, func(err error) {
		s.post(func() {
			switch {
			case s.download != d:
			case err == nil:
				d.complete = true
			case storage.IsCorruption(err) || storage.IsTransient(err):
				s.fail(err)
			default:
				s.failDownload(fmt.Errorf("fetching external state: %w", err))
			}
		})
	})
}

// restoreSnapshot steps the snapshot as if the sender of m had sent it. That leader's log contains
// it, because its term is no lower than one in which the snapshot was known to be committed.
func (s *session) restoreSnapshot(m *raftpb.Message) {
	p := s.download.applied.Position
	if s.containsSnapshot(p) {
		s.abortDownload()
	} else {
		s.download.accepted = true
	}
	s.stepSnapshot(m, p)
}

// containsSnapshot reports whether Raft would acknowledge a snapshot at p without restoring it.
// No log write may be in progress.
func (s *session) containsSnapshot(p wal.Position) bool {
	term, err := s.log.Term(p.Index)
	return p.Index <= s.applied.Position.Index || err == nil && term == p.Term
}

func (s *session) stepSnapshot(m *raftpb.Message, p wal.Position) {
	s.step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: m.From, To: m.To, Term: m.Term, Snapshot: s.describeSnapshot(p)})
}

// switchState continues with an installed snapshot.
func (s *session) switchState(d *download) (ok bool) {
	for _, id := range s.replica.peerIDs {
		s.closeExport(id)
	}
	s.removeState(s.state)
	s.state, s.applied, s.download = d.state, d.applied, nil
	s.replica.sharedState.Store(s.state)
	s.replica.metrics.snapshots.Inc()
	s.adoptMembership(s.applied.Membership)
	s.release.scheduleApply()
	s.config.Logger.Info("installed a snapshot", "position", s.applied.Position)
	return s.checkLoad(s.state.loadMachine(s.config.StateMachine))
}

func (s *session) failDownload(err error) {
	s.config.Logger.Warn("copying a snapshot failed", "source", s.download.sourceID, "error", err)
	s.abortDownload()
}

func (s *session) abortDownload() {
	if d := s.download; d != nil && d.state != nil {
		s.removeState(d.state)
	}
	s.download = nil
}

func (s *session) removeState(state *stateStore) {
	s.runWork(func() error { return s.disk.removeState(state) }, func() {})
}

func (s *session) describeSnapshot(p wal.Position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: s.makeConfState(), Index: &p.Index, Term: &p.Term}}
}
