package shard

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/rpc"
)

// Every status derives from metadata.Time, which only a time command changes. The leader stamps no other command with an
// earlier time, so an order that any reply has shown as expired can make no further progress, whatever the clocks say.

const (
	// maxTimeHold is how far the clock may be behind the shard's time, which then stands still. Beyond it the shard's time
	// was wrong, and a new era begins.
	maxTimeHold = 5 * time.Minute
	// A frontend's timestamp may be maxTimestampLead ahead of the leader's clock, and maxTimestampAge behind it. The
	// latter exceeds the duration of a check and of the attempts to store its result.
	maxTimestampLead = time.Minute
	maxTimestampAge  = 5 * time.Minute
)

var (
	errStartingEra     = fmt.Errorf("%w: the shard is expiring its open orders", rpc.ErrUnavailable)
	errEraNeedsUpgrade = fmt.Errorf("%w: the shard must expire its open orders, and cannot until all of its replicas are upgraded", rpc.ErrUnavailable)
)

// advanceTime moves l.stampTime to the clock. It fails while the leader must stamp nothing.
func (l *leader) advanceTime() error {
	now := l.loop.Now().Truncate(time.Second)
	if err := l.loop.CheckClock(); err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	}
	switch {
	case l.isStartingEra:
		return errStartingEra
	case l.stampTime.Sub(now) > maxTimeHold:
		// The timestamps of the open orders cannot be trusted.
		return l.startEra(now, 0)
	case now.After(l.stampTime):
		l.stampTime = now
	}
	if epoch := l.state.metadata.getEpoch(); l.state.metadata.FencedEpoch < epoch {
		return l.startEra(l.stampTime, epoch)
	}
	return nil
}

// startEra expires the open orders. Either now is before the shard's time, or fencedEpoch is not 0. It returns why
// the leader stamps nothing meanwhile.
func (l *leader) startEra(now time.Time, fencedEpoch uint16) error {
	switch {
	case !l.state.getCertificateTrail().IsStarted() && !l.audit.mayStart:
		// A replica of the first version would ignore the era and diverge, unless it has stopped at commandStartAudit.
		return errEraNeedsUpgrade
	case fencedEpoch == 0:
		l.logger.Error("the shard's time is ahead of the clock; setting it back, and expiring all open orders", "shard_time", l.stampTime, "clock", now)
	default:
		l.logger.Warn("expiring all open orders and authorizations, because an override may have lost their later state", "epoch", fencedEpoch)
	}
	l.isStartingEra = true
	l.proposeTime(now, fencedEpoch, func(err error) {
		if l.isStartingEra = false; err == nil {
			l.stampTime = now
		}
	})
	return errStartingEra
}

func (l *leader) proposeTime(now time.Time, fencedEpoch uint16, done func(error)) {
	l.proposedTime = now
	l.propose(commandCertified, now, &certifiedCommand{SetsTime: true, Epoch: fencedEpoch}, func(err error) {
		if err != nil { // Raft drops proposals during a handover, after which this leader may go on.
			l.proposedTime = time.Time{}
		}
		done(err)
	})
}

// proposeTimed proposes a command whose effect depends on the time, unless admit, which may be nil, returns an error.
func (s *Shard) proposeTimed(kind byte, message msgp.Marshaler, done func(error), admit func(*leader) error) {
	l := s.leader
	if l == nil {
		s.replica.Read(done) // It names the leader.
		return
	}
	err := l.advanceTime()
	if err == nil && admit != nil {
		err = admit(l)
	}
	if err != nil {
		done(err)
		return
	}
	if l.stampTime.After(l.proposedTime) {
		l.proposeTime(l.stampTime, 0, func(error) {}) // After a failure, the next request repeats it.
	}
	l.propose(kind, l.stampTime, message, done)
}

// readTimed is a linearizable read after which the shard's time is current.
func (s *Shard) readTimed(done func(error)) {
	if l := s.leader; l != nil {
		if err := l.advanceTime(); err != nil {
			done(err)
			return
		}
		if l.stampTime.After(s.state.metadata.getTime()) {
			l.proposeTime(l.stampTime, 0, done)
			return
		}
	}
	s.replica.Read(done)
}

// checkTimestamp refuses the request of a frontend whose clock is wrong, before that can fail an order or extend a deadline.
func (l *leader) checkTimestamp(name string, timestamp time.Time) error {
	if age := l.loop.Now().Sub(timestamp); age > maxTimestampAge || age < -maxTimestampLead {
		return fmt.Errorf("%w: the time of the %s is %v from the shard's clock", rpc.ErrUnavailable, name, -age.Round(time.Second))
	}
	return nil
}
