package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	waiterCheckInterval = 100 * time.Millisecond
	maxWaiterCount      = 1 << 17
)

// leader is the state that a replica has only while it leads. None of it is durable.
type leader struct {
	*Shard
	stopped    bool
	submitters []*submitter // by CA
	copier     *restrictionCopier
	// isCompletingCheck is set from completeHistoryCheck until that fails.
	isCompletingCheck bool
	outageTimes       outageTimes

	// stampTime is the time of the next command, and proposedTime that of the last time command. Outside the start of an
	// era, stampTime is at least the shard's time.
	stampTime, proposedTime time.Time
	isStartingEra           bool

	// proposedStarts contains the starts of validations that are proposed and not yet applied.
	proposedStarts map[shardapi.AuthorizationID]shardapi.Validation
	claimGroups    map[shardapi.Thumbprint]*claimGroup

	waiters         []waiter
	checkingWaiters bool // a call of releaseWaiters is scheduled
	checkWaiters    checkWaiters
}

// waiter is a reply that is delayed until an entry is certified.
type waiter struct {
	order    shardapi.OrderID
	position shardapi.Position
	deadline time.Duration
	reply    func(*shardapi.OrderReply, error)
}

func startLeader(s *Shard) *leader {
	l := &leader{Shard: s, stampTime: s.state.GetTime(), proposedStarts: make(map[shardapi.AuthorizationID]shardapi.Validation)}
	l.claimGroups = make(map[shardapi.Thumbprint]*claimGroup)
	l.checkWaiters.byOrder = make(map[shardapi.OrderID][]*checkWaiter)
	l.outageTimes = newOutageTimes(s.loop.Monotonic())
	l.copier = newRestrictionCopier(l)
	l.after(0, l.handleBacklogGrowth)
	l.after(0, l.copier.resume)
	l.after(0, l.compareEarlierRecords)
	l.after(0, l.recordCheckedEnd)
	l.after(suspensionPollInterval, func() { l.recordUnarchivedPosition(0) })
	l.after(lostLogInterval, func() { l.pollLostLog(0) })
	return l
}

func (l *leader) stop() {
	l.stopped = true
	l.metrics.backlog.Set(0)
	l.isBacklogStalled.Store(false)
	l.outage.Store(nil)
	for _, delayed := range l.waiters {
		delayed.reply(nil, rpc.NotLeaderError{})
	}
	for _, order := range slices.SortedFunc(maps.Keys(l.checkWaiters.byOrder), func(a, b shardapi.OrderID) int { return bytes.Compare(a[:], b[:]) }) {
		l.checkWaiters.release(order, rpc.NotLeaderError{})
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

func (l *leader) addWaiter(added waiter) {
	if len(l.waiters) >= maxWaiterCount {
		added.reply(nil, fmt.Errorf("%w: %d replies are delayed", rpc.ErrOverloaded, len(l.waiters)))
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

// releaseWaiters replies to the waiters whose entry is certified or whose time is over. The state is
// at least as new as when each was added, so no further linearizable read is needed.
func (l *leader) releaseWaiters() {
	now := l.loop.Monotonic()
	var readError error
	l.waiters = slices.DeleteFunc(l.waiters, func(delayed waiter) bool {
		if readError != nil || now < delayed.deadline && !l.state.Streams.IsCertified(delayed.position) {
			return false
		}
		readError = l.respondWithOrder(&shardapi.OrderRequest{ID: delayed.order}, delayed.reply)
		return readError == nil
	})
	_ = reportReadError(l.replica, readError) // This ends the leadership, which replies to the remaining waiters.
}
