package raftgroup

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A replica that is catching up can hold the log at up to this multiple of RetainedLogBytes.
	maxRetentionFactor = 32
	// A restart replays at most this many segments. Pebble alone flushes rarely if commands write
	// little to the state database.
	maxUnflushedSegments = 3
)

// compactLog deletes the segments that are older than RetainedLogBytes, needed by no replica that
// is catching up, and covered by the flushed state.
func (s *session) compactLog() {
	first := s.selectFirstSegment()
	replayStart := s.log.segments[max(len(s.log.segments)-maxUnflushedSegments, 0)].previous.Index
	flushIndex := first.previous.Index
	if replayStart <= s.applied.Position.Index {
		flushIndex = max(flushIndex, replayStart)
	}
	if s.compacting || first == s.log.segments[0] && flushIndex <= max(s.flushedIndex, s.log.base.Index) {
		return
	}
	s.compacting = true
	state := s.state
	s.runWork(func() error {
		flushed, err := state.readFlushedRecord()
		if err == nil && flushed.Position.Index < flushIndex {
			err = state.flush()
		}
		if errors.Is(err, errNotOpen) {
			return nil // A newer snapshot has replaced the state.
		}
		return err
	}, func() {
		s.flushedIndex = flushIndex
		dropped := s.log.dropSegments(first)
		s.runWork(func() error { return s.disk.writer.removeSegments(dropped) }, func() { s.compacting = false })
	})
}

func (s *session) selectFirstSegment() *segment {
	segments, limit := s.log.segments, s.config.Limits.RetainedLogBytes
	var logBytes int64
	for _, segment := range segments {
		logBytes += segment.size
	}
	s.replica.metrics.logBytes.Set(float64(logBytes))
	for len(segments) > 1 {
		logBytes -= segments[0].size
		lastIndex := segments[1].previous.Index
		if logBytes < limit || lastIndex > s.applied.Position.Index ||
			logBytes < maxRetentionFactor*limit && s.isNeededByPeer(lastIndex) {
			break
		}
		segments = segments[1:]
	}
	return segments[0]
}

func (s *session) isNeededByPeer(index uint64) (needed bool) {
	for _, e := range s.exports {
		needed = needed || e.appliedIndex < index
	}
	if s.leaderTerm != 0 {
		needed = needed || s.archiver.phase == phaseAppending && s.archiveHealth.failedTicks < suspensionTicks && s.archiver.nextIndex <= index
		s.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			needed = needed || progress.State == tracker.StateReplicate && s.isPeerActive(id) && progress.Match < index
		})
	}
	return needed
}
