package shard

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
)

// outageDelay exceeds the failover of a sequencer.
const outageDelay = 10 * time.Second

// sequencerOutage is what has kept a leader from the sequencers for outageDelay.
type sequencerOutage struct {
	isUnchecked    bool
	unreachableCAs []int
}

// outageTimes has the monotonic times of a leader's last successes, or of its start.
type outageTimes struct {
	checkedTime   time.Duration
	responseTimes [shardapi.MaxCACount]time.Duration
}

func newOutageTimes(now time.Duration) outageTimes {
	times := outageTimes{checkedTime: now}
	for caIndex := range times.responseTimes {
		times.responseTimes[caIndex] = now
	}
	return times
}

// recordPoll publishes the outage after a turn of pollLostLog. hasFailed is false if that has made no call, or the sequencer has rejected it.
func (l *leader) recordPoll(caIndex int, hasFailed bool) {
	now, times := l.loop.Monotonic(), &l.outageTimes
	if l.history.isChecked() {
		times.checkedTime = now
	}
	outage := sequencerOutage{isUnchecked: now-times.checkedTime > outageDelay}
	if previous := l.outage.Load(); previous != nil {
		outage.unreachableCAs = slices.DeleteFunc(slices.Clone(previous.unreachableCAs), func(index int) bool { return index == caIndex })
	}
	if !hasFailed {
		times.responseTimes[caIndex] = now
	} else if now-times.responseTimes[caIndex] > outageDelay {
		outage.unreachableCAs = append(outage.unreachableCAs, caIndex)
		slices.Sort(outage.unreachableCAs)
	}
	l.outage.Store(&outage)
}

// DescribeOutage returns why this leader issues nothing for any CA, or "". It may be called from any goroutine.
func (s *Shard) DescribeOutage() string {
	if outage := s.outage.Load(); outage != nil && outage.isUnchecked {
		return "no order is finalized until the sequencer of every active CA has confirmed the shard's state"
	}
	if s.isBacklogStalled.Load() {
		return "the sequencer accepts runs, but the backlog has not advanced for over " + outcomeTimeout.String()
	}
	return ""
}

// ListUnreachableCAs returns the indexes of the active CAs whose sequencer fails this leader's calls. It may be called from any goroutine.
func (s *Shard) ListUnreachableCAs() []int {
	if outage := s.outage.Load(); outage != nil {
		return outage.unreachableCAs
	}
	return nil
}
