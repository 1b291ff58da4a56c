package shard

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

// The backlog is the finalized entries that await certification. It is only on disk, and keeps growing while the sequencer or the
// mirrors are unavailable. New orders are refused first, so that accepted ones can still be finalized.
const (
	// orderBacklogLimit is a minute of 50,000 orders a second.
	orderBacklogLimit = 3_000_000
	backlogLimit      = 4_000_000
	// Few clients wait for longer than maxBacklogAge, so a backlog that is older would mostly delay the orders after the outage.
	// It may still hold oldBacklogLimit entries, which the log certifies in a fraction of a second.
	maxBacklogAge   = 75 * time.Second
	oldBacklogLimit = 10_000

	// backlogMarkInterval is the resolution of the backlog's age.
	backlogMarkInterval = 250 * time.Millisecond
	waiterCheckInterval = 100 * time.Millisecond
	maxWaiterCount      = 1 << 17
)

// leader holds what a replica does only while it leads. None of it is durable.
type leader struct {
	*Shard
	stopped    bool
	submitters []*submitter // by CA
	// isCompletingCheck is set from completeHistoryCheck until that fails.
	isCompletingCheck bool

	// stampTime is the time of the next command, and proposedTime that of the last time command. Outside the start of an
	// era, stampTime is at least the shard's time.
	stampTime, proposedTime time.Time
	isStartingEra           bool

	// backlogMarks holds, oldest first, the times at which the uncertified entries were finalized.
	backlogMarks []backlogMark
	// progressTime is when the backlog last shrank.
	progressTime time.Duration

	// proposedStarts holds the starts of validations that are proposed and not yet applied.
	proposedStarts map[shardapi.AuthorizationID]shardapi.Validation
	claimGroups    map[shardapi.Thumbprint]*claimGroup

	waiters         []waiter
	checkingWaiters bool // a call of releaseWaiters is scheduled
}

// backlogMark says that the entries below finalizedCount were finalized soon after time.
type backlogMark struct {
	finalizedCount uint64
	time           time.Duration
}

// waiter is a reply that is held until an entry is certified.
type waiter struct {
	order    shardapi.OrderID
	position shardapi.Position
	deadline time.Duration
	reply    func(*shardapi.OrderReply, error)
}

func startLeader(s *Shard) *leader {
	l := &leader{Shard: s, stampTime: s.state.GetTime(), proposedStarts: make(map[shardapi.AuthorizationID]shardapi.Validation)}
	l.claimGroups = make(map[shardapi.Thumbprint]*claimGroup)
	l.after(0, l.handleBacklogGrowth)
	l.after(0, l.compareEarlierRecords)
	l.after(0, l.recordCheckedEnd)
	l.after(lostLogInterval, func() { l.pollLostLog(0) })
	return l
}

func (l *leader) stop() {
	l.stopped = true
	l.metrics.backlog.Set(0)
	l.isBacklogStalled.Store(false)
	for _, held := range l.waiters {
		held.reply(nil, rpc.NotLeaderError{})
	}
}

// after runs callback on the loop after delay, if this replica still leads. It may be called from any goroutine.
func (l *leader) after(delay time.Duration, callback func()) {
	guarded := func() {
		if !l.stopped {
			callback()
		}
	}
	if delay == 0 {
		l.loop.Post(guarded)
	} else {
		l.loop.After(delay, guarded)
	}
}

// handleBacklogGrowth is called when the backlog may have grown.
func (l *leader) handleBacklogGrowth() {
	finalized, certified := l.state.CountEntries()
	l.metrics.backlog.Set(float64(finalized - certified))
	if finalized == certified {
		return
	}
	now := l.loop.Monotonic()
	switch last := len(l.backlogMarks) - 1; {
	case last >= 0 && (now-l.backlogMarks[last].time < backlogMarkInterval || l.backlogMarks[last].finalizedCount == finalized):
		l.backlogMarks[last].finalizedCount = finalized
	default:
		l.backlogMarks = append(l.backlogMarks, backlogMark{finalized, now})
	}
	for caIndex := range l.config.Sequencers {
		if caIndex == len(l.submitters) {
			l.submitters = append(l.submitters, &submitter{leader: l, caIndex: caIndex, maxByteCount: maxRunBytes})
		}
		l.submitters[caIndex].resume()
	}
}

// handleBacklogDecrease is called when the backlog has shrunk.
func (l *leader) handleBacklogDecrease() {
	finalized, certified := l.state.CountEntries()
	l.metrics.backlog.Set(float64(finalized - certified))
	l.backlogMarks = slices.DeleteFunc(l.backlogMarks, func(mark backlogMark) bool { return mark.finalizedCount <= certified })
	l.progressTime = l.loop.Monotonic()
	l.releaseWaiters()
}

// getOrderLimit returns the size of the backlog from which new orders are refused.
func (l *leader) getOrderLimit() uint64 {
	if len(l.backlogMarks) > 0 && l.loop.Monotonic()-l.backlogMarks[0].time > maxBacklogAge {
		return oldBacklogLimit
	}
	return orderBacklogLimit
}

// describeBacklog accepts a nil l.
func (l *leader) describeBacklog() shardapi.Backlog {
	if l == nil || len(l.backlogMarks) == 0 {
		return shardapi.Backlog{}
	}
	finalized, certified := l.state.CountEntries()
	return shardapi.Backlog{
		StallTime: l.loop.Monotonic() - max(l.backlogMarks[0].time, l.progressTime),
		IsFull:    finalized-certified >= l.getOrderLimit(),
	}
}

func (l *leader) admitOrder() error { return l.checkBacklog(l.getOrderLimit()) }

func (l *leader) admitFinalization() error { return l.checkBacklog(backlogLimit) }

func (l *leader) checkBacklog(limit uint64) error {
	if finalized, certified := l.state.CountEntries(); finalized-certified >= limit {
		l.metrics.shed.Inc()
		return fmt.Errorf("%w: %d entries await certification", rpc.ErrOverloaded, finalized-certified)
	}
	return nil
}

func (l *leader) addWaiter(added waiter) {
	if len(l.waiters) >= maxWaiterCount {
		added.reply(nil, fmt.Errorf("%w: %d replies are held", rpc.ErrOverloaded, len(l.waiters)))
		return
	}
	l.waiters = append(l.waiters, added)
	l.scheduleWaiterCheck()
}

func (l *leader) scheduleWaiterCheck() {
	if l.checkingWaiters || len(l.waiters) == 0 {
		return
	}
	l.checkingWaiters = true
	l.after(waiterCheckInterval, func() {
		l.checkingWaiters = false
		l.releaseWaiters()
		l.scheduleWaiterCheck()
	})
}

// releaseWaiters answers the waiters whose entry is certified or whose time is over. The state is
// at least as new as when each was added, so no further linearizable read is needed.
func (l *leader) releaseWaiters() {
	now := l.loop.Monotonic()
	var readError error
	l.waiters = slices.DeleteFunc(l.waiters, func(held waiter) bool {
		if readError != nil || now < held.deadline && !l.state.IsCertified(held.position) {
			return false
		}
		readError = l.respondWithOrder(&shardapi.OrderRequest{ID: held.order}, held.reply)
		return readError == nil
	})
	_ = l.reportReadError(readError) // This ends the leadership, which answers the remaining waiters.
}
