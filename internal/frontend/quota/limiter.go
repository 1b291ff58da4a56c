// Package quota enforces rate limits across frontends without a call on the request path. Each
// subject is counted by the one frontend that its hash selects. That frontend tells all others when
// the subject reaches its limit, so a check is a local lookup. The counts are soft state: a restart
// forgets some, and concurrent requests can pass a limit by the few that are in flight.
package quota

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file limiter.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple charge chargeList block
//msgp:ignore Limiter settings

// The tables take 32 MiB and 4 MiB.
const (
	countedSubjectCount = 1 << 21
	blockedSubjectCount = 1 << 18
)

var (
	chargeSubjects = rpc.NewMethod[chargeList, rpc.Empty](510, "frontend.ChargeSubjects", rpc.RoleFrontend)
	blockSubject   = rpc.NewMethod[block, rpc.Empty](511, "frontend.BlockSubject", rpc.RoleFrontend)
)

type charge struct {
	Key    uint64
	Count  int64
	Period time.Duration
}

type chargeList struct{ Charges []charge }

type block struct {
	Key      uint64
	Duration time.Duration
}

type settings struct {
	limits    Limits
	frontends []*peer
}

// Limiter is one frontend's part of the rate limits. It is safe for concurrent use.
type Limiter struct {
	startTime time.Time // the origin of all times below
	settings  atomic.Pointer[settings]
	// prompt allows the charges that are sent at once.
	prompt *rate.Limiter
	// refillTimes holds when each subject's allowance is complete again (generic cell rate algorithm).
	refillTimes *table
	// blockEnds holds when each blocked subject may act again. No element is later than lastBlockEnd.
	blockEnds    *table
	lastBlockEnd atomic.Int64
}

// NewLimiter returns a limiter that answers the other frontends on mux. It needs a call of Reload.
func NewLimiter(mux *rpc.Mux) *Limiter {
	l := &Limiter{startTime: time.Now(), refillTimes: newTable(countedSubjectCount), blockEnds: newTable(blockedSubjectCount)}
	l.prompt = rate.NewLimiter(promptChargeRate, promptChargeBurst)
	chargeSubjects.Handle(mux, func(request *chargeList, _ func(*rpc.Empty, error)) {
		for i := range request.Charges {
			l.applyCharge(&request.Charges[i])
		}
	})
	blockSubject.Handle(mux, func(request *block, _ func(*rpc.Empty, error)) { l.applyBlock(request) })
	return l
}

// Reload sets the limits and the list of all frontends, this one included, in the same order everywhere.
func (l *Limiter) Reload(limits Limits, frontends []rpc.Caller) {
	next := &settings{limits: limits}
	for _, caller := range frontends {
		next.frontends = append(next.frontends, &peer{caller: caller, interval: time.Duration(len(frontends)) * chargeInterval})
	}
	l.settings.Store(next)
}

// describeSubject includes the rate in the key, so that a changed limit or override takes effect at once.
func (s *settings) describeSubject(kind Kind, subject string) charge {
	count, period := s.limits.getLimit(kind).getRate(subject)
	var buffer [256]byte
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], uint64(count)), uint64(period))
	hash := sha256.Sum256(append(append(input, kind...), subject...))
	return charge{binary.BigEndian.Uint64(hash[:]), count, period}
}

// Charge counts one event of subject.
func (l *Limiter) Charge(kind Kind, subject string) {
	current := l.settings.Load()
	request := current.describeSubject(kind, subject)
	current.frontends[(request.Key>>32)%uint64(len(current.frontends))].addCharge(request, l.prompt.Allow())
}

func (l *Limiter) applyCharge(request *charge) {
	now, interval := time.Since(l.startTime), request.Period/time.Duration(max(request.Count, 1))
	refillTime := l.refillTimes.update(request.Key, func(current time.Duration) time.Duration {
		return min(max(current, now)+interval, now+request.Period+interval)
	})
	if wait := refillTime + interval - request.Period - now; wait > 0 {
		for _, frontend := range l.settings.Load().frontends {
			blockSubject.Notify(frontend.caller, &block{request.Key, wait})
		}
	}
}

func (l *Limiter) applyBlock(request *block) {
	end := time.Since(l.startTime) + request.Duration
	l.blockEnds.update(request.Key, func(current time.Duration) time.Duration { return max(current, end) })
	for last := l.lastBlockEnd.Load(); last < int64(end) && !l.lastBlockEnd.CompareAndSwap(last, int64(end)); {
		last = l.lastBlockEnd.Load()
	}
}

// HasBlocks reports whether any subject may be at its limit.
func (l *Limiter) HasBlocks() bool { return int64(time.Since(l.startTime)) < l.lastBlockEnd.Load() }

// Check returns a rateLimited problem that says when to retry, if subject is at its limit.
func (l *Limiter) Check(kind Kind, subject string) *acme.Problem {
	described := l.settings.Load().describeSubject(kind, subject)
	wait := l.blockEnds.get(described.Key) - time.Since(l.startTime)
	if wait <= 0 {
		return nil
	}
	seconds := int(math.Ceil(wait.Seconds()))
	retryTime := time.Now().Add(time.Duration(seconds) * time.Second).UTC().Format(time.RFC3339)
	problem := acme.NewProblem(acme.RateLimited, "limit %s of %d per %.0f hours is reached for %.300q; retry after %s",
		kind, described.Count, described.Period.Hours(), subject, retryTime)
	problem.RetryAfterSeconds = seconds
	return problem
}
