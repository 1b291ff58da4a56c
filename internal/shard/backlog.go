package shard

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

// A backlog is the finalized entries that await certification by one CA. It is only on disk, and keeps growing while that CA's sequencer or the
// mirrors are unavailable. New orders are rejected first, so that accepted ones can still be finalized.
const (
	// orderBacklogLimit is a minute of 50,000 orders a second.
	orderBacklogLimit = 3_000_000
	backlogLimit      = 4_000_000
	// Few clients wait for longer than maxBacklogAge, so a backlog that is older would mostly delay the orders after the outage.
	// It may still contain oldBacklogLimit entries, which the log certifies in a fraction of a second.
	maxBacklogAge   = 75 * time.Second
	oldBacklogLimit = 10_000

	// backlogMarkInterval is the resolution of the backlog's age.
	backlogMarkInterval = 250 * time.Millisecond
)

// backlogAge is what a leader knows about the times of one backlog. All are monotonic.
type backlogAge struct {
	// marks contains, oldest first, the times at which the uncertified entries were finalized.
	marks []backlogMark
	// progressTime is when the backlog last shrank.
	progressTime time.Duration
	throttle     orderThrottle
}

// backlogMark says that the entries below finalizedCount were finalized soon after time.
type backlogMark struct {
	finalizedCount uint64
	time           time.Duration
}

func (a *backlogAge) recordGrowth(finalizedCount uint64, now time.Duration) {
	if last := len(a.marks) - 1; last >= 0 && (now-a.marks[last].time < backlogMarkInterval || a.marks[last].finalizedCount == finalizedCount) {
		a.marks[last].finalizedCount = finalizedCount
	} else {
		a.marks = append(a.marks, backlogMark{finalizedCount, now})
	}
}

func (a *backlogAge) dropMarks(certifiedCount uint64) {
	a.marks = slices.DeleteFunc(a.marks, func(mark backlogMark) bool { return mark.finalizedCount <= certifiedCount })
}

// handleBacklogGrowth is called when a backlog may have grown.
func (l *leader) handleBacklogGrowth() {
	l.updateBacklogMetric()
	for caIndex := range l.config.Sequencers {
		if caIndex == len(l.submitters) {
			l.submitters = append(l.submitters, &submitter{leader: l, caIndex: caIndex, maxByteCount: maxRunBytes})
		}
		if finalized, certified := l.state.Streams.CountCAEntries(caIndex); finalized > certified {
			l.submitters[caIndex].age.recordGrowth(finalized, l.loop.Monotonic())
			l.submitters[caIndex].resume()
		}
	}
}

func (l *leader) updateBacklogMetric() {
	finalized, certified := l.state.Streams.CountEntries()
	l.metrics.backlog.Set(float64(finalized - certified))
}

// handleBacklogDecrease is called when the backlog of s has shrunk.
func (s *submitter) handleBacklogDecrease() {
	s.updateBacklogMetric()
	finalized, certified := s.state.Streams.CountCAEntries(s.caIndex)
	s.age.dropMarks(certified)
	s.age.progressTime = s.loop.Monotonic()
	s.age.throttle.recordCertification(finalized, certified, s.age.progressTime)
	s.releaseWaiters()
}

// handleAcceptedRun takes the BusyTime of a SubmitReply.
func (s *submitter) handleAcceptedRun(busyTime time.Duration) {
	if len(s.age.marks) > 0 {
		finalized, certified := s.state.Streams.CountCAEntries(s.caIndex)
		s.age.throttle.checkRound(finalized-certified, s.age.marks[0].time, busyTime, s.loop.Monotonic())
	}
}

func (s *submitter) describeBacklog() shardapi.Backlog {
	if len(s.age.marks) == 0 {
		return shardapi.Backlog{}
	}
	now, limit := s.loop.Monotonic(), uint64(orderBacklogLimit)
	if now-s.age.marks[0].time > maxBacklogAge {
		limit = oldBacklogLimit
	}
	finalized, certified := s.state.Streams.CountCAEntries(s.caIndex)
	return shardapi.Backlog{StallTime: now - max(s.age.marks[0].time, s.age.progressTime), IsFull: finalized-certified >= limit}
}

// describeBacklogs accepts a nil l.
func (l *leader) describeBacklogs() (backlogs []shardapi.Backlog) {
	if l != nil {
		for _, s := range l.submitters {
			backlogs = append(backlogs, s.describeBacklog())
		}
	}
	return backlogs
}

// admitOrder rejects an order if the backlog of every active CA is full. A frontend rejects it if that of its own CA is.
// It also rejects it while the throttle of that CA, which has caIndex, has no credit.
func (l *leader) admitOrder(caIndex int) error {
	if finalized, certified := l.state.Streams.CountCAEntries(caIndex); !l.getThrottle(caIndex).admitOrder(finalized-certified, l.loop.Monotonic()) {
		return l.rejectForBacklog()
	}
	hasRoom := func(s *submitter) bool { return s.getSequencer().Caller != nil && !s.describeBacklog().IsFull }
	if len(l.submitters) == 0 || slices.ContainsFunc(l.submitters, hasRoom) {
		return nil
	}
	return l.rejectForBacklog()
}

// getThrottle returns an unused throttle for a CA that this replica does not know.
func (l *leader) getThrottle(caIndex int) *orderThrottle {
	if uint(caIndex) >= uint(len(l.submitters)) {
		return new(orderThrottle)
	}
	return &l.submitters[caIndex].age.throttle
}

func (l *leader) admitFinalization(caIndex int) error {
	if finalized, certified := l.state.Streams.CountCAEntries(caIndex); finalized-certified >= backlogLimit {
		return l.rejectForBacklog()
	}
	return nil
}

func (l *leader) rejectForBacklog() error {
	l.metrics.shed.Inc()
	finalized, certified := l.state.Streams.CountEntries()
	return fmt.Errorf("%w: %d entries await certification", rpc.ErrOverloaded, finalized-certified)
}
