// Package quota enforces rate limits across frontends. Each
// subject is counted by two frontends that its hash selects, or by the next ones while those are unreachable.
// They tell all others when the subject reaches its limit, so a check is a local lookup. The counts are in memory,
// and a frontend copies its share from the others when it starts, and hands it over when it stops. Concurrent requests can pass a limit by the few
// that are in flight.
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

// The tables take 32 MiB and 4 MiB.
const (
	countedSubjectCount = 1 << 21
	blockedSubjectCount = 1 << 18
)

type settings struct {
	limiter   *Limiter
	limits    Limits
	frontends []*peer // without the retired ones
}

// Limiter is one frontend's part of the rate limits. It is safe for concurrent use.
type Limiter struct {
	number    uint16    // of this frontend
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

// NewLimiter returns the limiter of the frontend with number, which answers the others on mux. It needs a call of Reload.
func NewLimiter(mux *rpc.Mux, number uint16) *Limiter {
	l := &Limiter{number: number, startTime: time.Now(), refillTimes: newTable(countedSubjectCount), blockEnds: newTable(blockedSubjectCount)}
	l.prompt = rate.NewLimiter(promptChargeRate, promptChargeBurst)
	chargeSubjects.Handle(mux, func(request *chargeList, reply func(*chargeReply, error)) {
		var result chargeReply
		for i := range request.Charges {
			if reached := l.applyCharge(&request.Charges[i]); reached != nil {
				result.Blocks = append(result.Blocks, *reached)
			}
		}
		reply(&result, nil)
	})
	blockSubject.Handle(mux, func(request *block, _ func(*rpc.Empty, error)) { l.applyBlock(request) })
	listCounts.Handle(mux, func(request *countsRequest, reply func(*countPage, error)) {
		go func() { reply(l.listCounts(l.settings.Load(), request), nil) }()
	})
	storeCounts.Handle(mux, func(page *countPage, reply func(*rpc.Empty, error)) {
		go func() {
			l.mergeCounts(page)
			reply(&rpc.Empty{}, nil)
		}()
	})
	return l
}

// Reload sets the limits and the frontends by number, this one included. A retired one is nil.
func (l *Limiter) Reload(limits Limits, frontends []rpc.Caller) {
	next := &settings{limiter: l, limits: limits}
	for number, caller := range frontends {
		if caller != nil {
			next.frontends = append(next.frontends, &peer{number: uint16(number), caller: caller, settings: next})
		}
	}
	l.settings.Store(next)
}

// describeSubject includes the rate in the key, so that a changed limit or override takes effect at once.
func (s *settings) describeSubject(kind Kind, subject string) charge {
	count, period := s.limits.getLimit(kind).getRate(subject)
	var buffer [256]byte
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], uint64(count)), uint64(period))
	hash := sha256.Sum256(append(append(input, kind...), subject...))
	return charge{Key: binary.BigEndian.Uint64(hash[:]), Count: count, Period: period}
}

// Charge counts one event of each subject. Up to promptChargeRate it returns when the owners have the counts and this
// frontend has the resulting blocks, so a client's next request meets the limit, even if this frontend then stops.
func (l *Limiter) Charge(kind Kind, subjects ...string) {
	current := l.settings.Load()
	var result *promptResult
	if l.prompt.AllowN(time.Now(), len(subjects)) {
		result = newPromptResult(len(subjects) * ownerCount)
	}
	for _, subject := range subjects {
		request := current.describeSubject(kind, subject)
		for request.rank = range ownerCount {
			current.sendCharge(request, result)
		}
	}
	result.wait()
}

// applyCharge returns the block that it announced, or nil.
func (l *Limiter) applyCharge(request *charge) *block {
	now, interval := time.Since(l.startTime), request.Period/time.Duration(max(request.Count, 1))
	refillTime := l.refillTimes.update(request.Key, func(current time.Duration) time.Duration {
		return min(max(current, now)+interval, now+request.Period+interval)
	})
	wait := refillTime + interval - request.Period - now
	if wait <= 0 {
		return nil
	}
	reached := &block{request.Key, wait}
	for _, frontend := range l.settings.Load().frontends {
		blockSubject.Notify(frontend.caller, reached)
	}
	return reached
}

func (l *Limiter) applyBlock(request *block) {
	end := time.Since(l.startTime) + request.Duration
	l.blockEnds.extend(request.Key, end)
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
