package shard

import (
	"errors"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
)

// leaseTracker delays every reply that reveals a key change or deactivation until no frontend can
// still authenticate with the earlier version. A lease on that version started before the change
// committed, and so before any replica applied it. Every replica tracks this, because any may lead next.
type leaseTracker struct {
	loop eventloop.Loop
	// Both fields are monotonic times.
	withheldUntil    map[shardapi.AccountID]time.Duration
	allWithheldUntil time.Duration
}

func (t *leaseTracker) withholdAccount(id shardapi.AccountID) {
	if t.withheldUntil == nil {
		t.withheldUntil = make(map[shardapi.AccountID]time.Duration)
	}
	t.withheldUntil[id] = t.loop.Monotonic() + shardapi.WithholdTime
	t.loop.After(shardapi.WithholdTime, func() {
		if t.withheldUntil[id] <= t.loop.Monotonic() {
			delete(t.withheldUntil, id)
		}
	})
}

// withholdAll covers the changes that a loaded state contains, whose times are unknown.
func (t *leaseTracker) withholdAll() { t.allWithheldUntil = t.loop.Monotonic() + shardapi.WithholdTime }

// release calls reply once account can be revealed.
func (t *leaseTracker) release(account *shardapi.Account, reply func()) {
	if delay := max(t.withheldUntil[account.ID], t.allWithheldUntil) - t.loop.Monotonic(); delay > 0 {
		t.loop.After(delay, reply)
		return
	}
	reply()
}

var errLeaseEnded = errors.New("the frontend's lease on the account has ended")

// getLeaderTime requires that this replica leads, and so has applied an entry of its term.
func (s *Shard) getLeaderTime() shardapi.LeaderTime {
	term, _ := s.replica.GetAppliedPosition()
	return shardapi.LeaderTime{Term: term, Monotonic: s.loop.Monotonic()}
}

// checkLease accepts a nil end, because a request that issues nothing needs no lease.
func (s *Shard) checkLease(end *shardapi.LeaderTime) error {
	if now := s.getLeaderTime(); end != nil && (end.Term != now.Term || end.Monotonic <= now.Monotonic) {
		return errLeaseEnded
	}
	return nil
}
