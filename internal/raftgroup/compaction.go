package raftgroup

import (
	"errors"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

const (
	// A replica that is behind can keep the log at up to this multiple of RetainedLogBytes.
	maxRetentionFactor = 32
	// With less free disk space, the log is not kept beyond RetainedLogBytes. A replica that has halted on a full disk cannot compact its log.
	minAvailableDiskBytes = 2 << 30
	// A restart replays at most this many segments. Pebble alone flushes rarely if commands write
	// little to the state database.
	maxUnflushedSegments = 3
)

// compactor deletes old segments of the log. One compaction runs at a time.
type compactor struct {
	session *session

	isRunning    bool
	flushedIndex uint64 // a lower bound of the durable applied index
	// leaderLogBase is the last peerStatus.LogBase of a leader, or 0. A follower keeps the later entries, because it may be the next leader.
	leaderLogBase uint64
}

// compactLog deletes the segments that are older than RetainedLogBytes, needed by no replica that
// is catching up, and covered by the flushed state.
func (c *compactor) compactLog() {
	s := c.session
	first := c.selectFirstSegment()
	replayStart := s.log.Segments[max(len(s.log.Segments)-maxUnflushedSegments, 0)].Previous.Index
	flushIndex := first.Previous.Index
	if replayStart <= s.applied.Position.Index {
		flushIndex = max(flushIndex, replayStart)
	}
	if c.isRunning || first == s.log.Segments[0] && flushIndex <= max(c.flushedIndex, s.log.Base.Index) {
		return
	}
	c.isRunning = true
	state := s.state
	s.runWork(func() error {
		flushed, err := state.readFlushedRecord()
		if err == nil && flushed.Position.Index < flushIndex {
			err = state.Flush()
		}
		if errors.Is(err, storage.ErrNotOpen) {
			return nil // A newer snapshot has replaced the state.
		}
		return err
	}, func() {
		c.flushedIndex = flushIndex
		dropped := s.log.DropSegments(first)
		s.runWork(func() error { return s.disk.writer.RemoveSegments(dropped) }, func() { c.isRunning = false })
	})
}

func (c *compactor) selectFirstSegment() *wal.Segment {
	s := c.session
	segments, limit := s.log.Segments, s.config.Limits.RetainedLogBytes
	var logBytes int64
	for _, segment := range segments {
		logBytes += segment.Size
	}
	s.replica.metrics.logBytes.Set(float64(logBytes))
	isDiskSpaceLow := sync.OnceValue(c.isDiskSpaceLow)
	for len(segments) > 1 {
		logBytes -= segments[0].Size
		lastIndex := segments[1].Previous.Index
		if logBytes < limit || lastIndex > s.applied.Position.Index ||
			logBytes < maxRetentionFactor*limit && c.isNeededByPeer(lastIndex) && !isDiskSpaceLow() {
			break
		}
		segments = segments[1:]
	}
	return segments[0]
}

// isDiskSpaceLow also returns true if the free space is unknown. It runs on the event loop, because statfs reads counters in memory.
func (c *compactor) isDiskSpaceLow() bool {
	usage, err := c.session.config.FS.GetDiskUsage(c.session.config.Directory)
	return err != nil || usage.AvailBytes < minAvailableDiskBytes
}

// isNeededByPeer also counts a replica that has been down for less than Limits.PeerRetentionTime, because a snapshot of a large
// state takes minutes. A new leader has no progress of such a replica, and so keeps its whole log for that time.
func (c *compactor) isNeededByPeer(index uint64) (needed bool) {
	s := c.session
	needed = s.exports.needsEntry(index)
	if s.leaderTerm == 0 {
		isBaseKnownOrAwaited := c.leaderLogBase != 0 || s.config.Loop.Monotonic()-s.startTime < s.config.Limits.PeerRetentionTime
		return needed || s.node != nil && isBaseKnownOrAwaited && c.leaderLogBase < index
	}
	needed = needed || s.archiver.phase == phaseAppending && s.archiver.nextIndex <= index
	termAge := time.Duration(s.archiver.ageTicks) * tickInterval
	s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peer := s.transport.links[id]; peer != nil && progress.Match < index {
			needed = needed || min(termAge, s.config.Loop.Monotonic()-peer.lastHeardTime) < s.config.Limits.PeerRetentionTime
		}
	})
	return needed
}
