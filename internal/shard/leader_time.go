package shard

import (
	"fmt"
	"time"

	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
)

// Every status derives from metadata.Time, which only a time command changes. The leader stamps no other command with an
// earlier time, so an order that any reply has shown as expired can make no further progress, whatever the clocks say.

var errStartingEra = fmt.Errorf("%w: the shard is expiring its open orders", rpc.ErrUnavailable)

// advanceTime moves l.stampTime to the clock. It fails while the leader must stamp nothing.
func (l *leader) advanceTime() error {
	now := l.loop.Now().Truncate(time.Second)
	if err := l.loop.CheckClock(); err != nil {
		return fmt.Errorf("%w: %w", rpc.ErrUnavailable, err)
	}
	switch {
	case l.isStartingEra:
		return errStartingEra
	case l.stampTime.Sub(now) > state.MaxTimeFreeze:
		l.startEra(now)
		return errStartingEra
	case now.After(l.stampTime):
		l.stampTime = now
	}
	return nil
}

// startEra sets the shard's time back to now, and expires the open orders, whose timestamps cannot be trusted.
func (l *leader) startEra(now time.Time) {
	l.logger.Error("the shard's time is ahead of the clock; setting it back, and expiring all open orders", "shard_time", l.stampTime, "clock", now)
	l.isStartingEra = true
	l.proposeTime(now, l.state.GetMetadata().Era+1, func(err error) {
		if l.isStartingEra = false; err == nil {
			l.stampTime = now
		}
	})
}

func (l *leader) proposeTime(now time.Time, era uint32, done func(error)) {
	started, err := l.state.DescribeLayout(l.replica.BufferedState(), now)
	if err != nil {
		done(reportReadError(l.replica, err))
		return
	}
	l.proposedTime = now
	command := &state.CertifiedCommand{SetsTime: true, Era: era, Layout: started, ClockStep: l.steps.measureStep(now)}
	l.proposeAt(state.CommandCertified, now, command, func(_ any, err error) {
		if err != nil { // Raft drops proposals during a leadership transfer, after which this leader may go on.
			l.proposedTime = time.Time{}
		}
		done(err)
	})
}

// getCounterTime returns the time at which the applied counters give the results that they will give to the next command.
func (l *leader) getCounterTime() time.Time {
	return l.stampTime.Add(-l.steps.measureStep(l.stampTime))
}

// proposeTimed proposes a command whose effect depends on the time, unless admit returns an error. admit also returns the
// order whose status decides the effect, or the zero ID. A result of the command that is an error goes to done.
func (s *Shard) proposeTimed(kind byte, message msgp.Marshaler, done func(error), admit func(*leader) (shardapi.OrderID, error)) {
	s.proposeTimedWithResult(kind, message, func(result any, err error) {
		if commandError, isError := result.(error); isError {
			err = commandError
		}
		done(err)
	}, admit)
}

func (s *Shard) proposeTimedWithResult(kind byte, message msgp.Marshaler, done func(any, error), admit func(*leader) (shardapi.OrderID, error)) {
	l := s.leader
	if l == nil {
		s.replica.Read(func(err error) { done(nil, err) }) // It names the leader.
		return
	}
	var subject shardapi.OrderID
	var stamp time.Time
	err := l.advanceTime()
	if err == nil {
		subject, err = admit(l)
	}
	if err == nil {
		stamp, err = l.selectStamp(subject)
	}
	if err != nil {
		done(nil, err)
		return
	}
	if l.stampTime.After(l.proposedTime) {
		l.proposeTime(l.stampTime, s.state.GetMetadata().Era, func(error) {}) // After a failure, the next request repeats it.
	}
	l.proposeAt(kind, stamp, message, done)
}

// selectStamp returns the time for a command that depends on the status of the order id.
func (l *leader) selectStamp(id shardapi.OrderID) (time.Time, error) {
	if l.state.GetMetadata().Era == 0 || id == (shardapi.OrderID{}) {
		return l.stampTime, nil
	}
	order, _, err := l.state.Orders.Get(l.replica.BufferedState(), id)
	if order == nil {
		return l.stampTime, reportReadError(l.replica, err)
	}
	return l.state.GetOrderTime(order, l.stampTime), nil
}

// readTimed is a linearizable read after which the shard's time is current.
func (s *Shard) readTimed(done func(error)) {
	if l := s.leader; l != nil {
		if err := l.advanceTime(); err != nil {
			done(err)
			return
		}
		if l.stampTime.After(s.state.GetTime()) {
			l.proposeTime(l.stampTime, s.state.GetMetadata().Era, done)
			return
		}
	}
	s.replica.Read(done)
}

// checkTimestamp rejects the request of a frontend whose clock is wrong, before that can fail an order or extend a deadline.
func (l *leader) checkTimestamp(name string, timestamp time.Time) error {
	if age := l.loop.Now().Sub(timestamp); age > state.MaxTimestampAge || age < -state.MaxTimestampLead {
		return fmt.Errorf("%w: the time of the %s is %v from the shard's clock", rpc.ErrUnavailable, name, -age.Round(time.Second))
	}
	return nil
}

// proposeExpiry runs on every replica, so that frequent changes of leader do not postpone it.
func (s *Shard) proposeExpiry() {
	s.loop.After(state.ExpiryInterval, s.proposeExpiry)
	if s.leader == nil || s.loop.CheckClock() != nil {
		return
	}
	command := &state.ExpireCommand{IssuanceRetentionSeconds: int64(s.config.IssuanceRetention.Seconds()), RunningTime: s.stopwatch.Read(s.loop.Monotonic())}
	s.proposeTimed(state.CommandExpire, command, func(err error) {
		if err != nil {
			s.logger.Warn("deleting expired records failed; the next attempt catches up", "error", err)
		}
	}, func(*leader) (shardapi.OrderID, error) { return shardapi.OrderID{}, nil })
}
