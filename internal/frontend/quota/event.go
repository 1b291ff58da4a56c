package quota

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	// NoShard stands for the shard of an event that has no command of its own.
	NoShard = math.MaxUint16
	// refundTimeout outlasts a change of leader.
	refundTimeout = 10 * time.Second
	// outageCheckInterval is the time after which an event notices that its shard has begun to count as down.
	outageCheckInterval = 250 * time.Millisecond
)

// ErrShardDown means that a shard has begun to count as down since the event was created. A new event avoids it.
var ErrShardDown = fmt.Errorf("%w: the shard of a rate limit's counter is down", rpc.ErrUnavailable)

var errTimeout = fmt.Errorf("%w: the shard of a rate limit's counter has not responded in time", rpc.ErrUnavailable)

// Rejection names a limit that rejects an event.
type Rejection struct {
	Kind Kind
	// Problem is nil if validations in progress hold the rest of the allowance.
	Problem *acme.Problem
}

// Event is one registration, order, validation or certificate, with its demands on the counters of all shards. The demands on
// its own shard go into its own command (ListOwnQuotaRequests), and those on the others precede that (ApplyRemote). An event that
// then does not occur is refunded, so a crash can leave an event counted that did not occur, but never the reverse.
// An Event is not safe for concurrent use.
type Event struct {
	settings *activeSettings
	id       uint64
	job      shardapi.JobID
	ownShard uint16
	demands  []demand
}

type demand struct {
	shardapi.QuotaRequest
	kind    Kind
	subject string
	shard   uint16
	// wasDown means that shard already counted as down, like all others.
	wasDown bool
	// isSent means that shard may have applied the demand.
	isSent bool
}

func (l *Limiter) newEvent(id uint64, ownShard uint16) *Event {
	return &Event{settings: l.settings.Load(), id: id, job: shardapi.NewJobID(), ownShard: ownShard}
}

func (e *Event) newQuotaRequest(kind Kind, subject string, action shardapi.Action, waivedBy shardapi.Exemption) demand {
	count, period := e.settings.Limits.getLimit(kind).getRate(subject)
	return demand{
		QuotaRequest: shardapi.QuotaRequest{Key: computeKey(string(kind), subject), Count: count, Period: period, Action: action, WaivedBy: waivedBy},
		kind:         kind, subject: subject, shard: e.ownShard,
	}
}

// placeQuotaRequest adds added on the shard that placement selects among the first shardCount. While that is down, another shard
// counts against a second allowance of the same size, as the subject's own shard does if isSeparate is set.
func (e *Event) placeQuotaRequest(added demand, placement shardapi.Placement, shardCount int, isSeparate bool) {
	shard, working := e.settings.SelectShard(placement, shardCount)
	added.shard, added.wasDown = shard, e.settings.Shards[shard].IsDown()
	if isSeparate && working == nil {
		usual := added
		usual.Action = shardapi.ActionCheck
		e.demands = append(e.demands, usual)
	}
	if isSeparate || working != nil {
		added.Key = ^added.Key
	}
	e.demands = append(e.demands, added)
}

// ListOwnQuotaRequests returns the demands for the event's own command.
func (e *Event) ListOwnQuotaRequests() []shardapi.QuotaRequest {
	demands := make([]shardapi.QuotaRequest, 0, len(e.demands))
	for i := range e.demands {
		if e.demands[i].shard == e.ownShard {
			demands = append(demands, e.demands[i].QuotaRequest)
		}
	}
	return demands
}

// FindMinExemption returns the lowest exemption with which ApplyRemote has nothing to do.
func (e *Event) FindMinExemption() (exemption shardapi.Exemption) {
	for i := range e.demands {
		if e.demands[i].shard != e.ownShard {
			exemption = max(exemption, e.demands[i].WaivedBy)
		}
	}
	return exemption
}

// ApplyRemote applies the demands on other shards that exemption does not waive. Unless both results are nil, the caller
// must call Refund. If several shards are involved they are checked first, so that an event which one of them rejects does
// not briefly take the allowance of another.
func (e *Event) ApplyRemote(exemption shardapi.Exemption, timeout time.Duration) (*Rejection, error) {
	var remote, writes []*demand
	for i := range e.demands {
		if candidate := &e.demands[i]; candidate.shard != e.ownShard && (exemption == shardapi.ExemptionNone || exemption < candidate.WaivedBy) {
			remote = append(remote, candidate)
			if candidate.Action != shardapi.ActionCheck {
				writes = append(writes, candidate)
			}
		}
	}
	var checks []*demand
	if len(writes) == 0 || hasSeveralShards(writes) {
		checks = slices.DeleteFunc(remote, func(d *demand) bool { return d.Action == shardapi.ActionCount })
	} else {
		checks = slices.DeleteFunc(slices.Clone(remote), func(d *demand) bool { return d.shard == writes[0].shard })
		writes = slices.DeleteFunc(remote, func(d *demand) bool { return d.shard != writes[0].shard })
	}
	deadline := time.Now().Add(timeout)
	if refusal, err := e.callWithQuotaRequests(checks, false, deadline); refusal != nil || err != nil {
		return refusal, err
	}
	for _, written := range writes {
		written.isSent = written.Action != shardapi.ActionCheck
	}
	return e.callWithQuotaRequests(writes, true, deadline)
}

func hasSeveralShards(demands []*demand) bool {
	return slices.ContainsFunc(demands, func(d *demand) bool { return d.shard != demands[0].shard })
}

// sendQuotaRequests sends one event to each shard of demands, and returns their number.
func (e *Event) sendQuotaRequests(demands []*demand, isWrite bool, deadline time.Time, done func(*shardapi.Rejection, error)) (shardCount int) {
	slices.SortStableFunc(demands, func(a, b *demand) int { return cmp.Compare(a.shard, b.shard) })
	for ; len(demands) > 0; shardCount++ {
		shard, event := demands[0].shard, shardapi.Event{ID: e.id, Job: e.job}
		for ; len(demands) > 0 && demands[0].shard == shard; demands = demands[1:] {
			event.QuotaRequests = append(event.QuotaRequests, demands[0].QuotaRequest)
		}
		target := &e.settings.connections[shard].checks
		if isWrite {
			target = &e.settings.connections[shard].writes
		}
		target.sendEvent(queuedEvent{event, deadline, done})
	}
	return shardCount
}

// callWithQuotaRequests sends demands and waits for all results. A refusal takes precedence over an error.
func (e *Event) callWithQuotaRequests(demands []*demand, isWrite bool, deadline time.Time) (*Rejection, error) {
	if len(demands) == 0 {
		return nil, nil
	}
	type result struct {
		refusal *shardapi.Rejection
		err     error
	}
	results := make(chan result, len(demands))
	pendingCount := e.sendQuotaRequests(demands, isWrite, deadline, func(refusal *shardapi.Rejection, err error) { results <- result{refusal, err} })
	var merged result
	timer := time.NewTimer(min(outageCheckInterval, time.Until(deadline)))
	defer timer.Stop()
	for pendingCount > 0 {
		select {
		case next := <-results:
			pendingCount--
			merged.err = cmp.Or(merged.err, next.err)
			if next.refusal != nil && (merged.refusal == nil || next.refusal.Wait > merged.refusal.Wait) {
				merged.refusal = next.refusal
			}
		case <-timer.C:
			remaining := time.Until(deadline)
			if remaining <= 0 || e.hasLostShard(demands) {
				pendingCount, merged.err = 0, errTimeout
			}
			timer.Reset(min(outageCheckInterval, remaining))
		}
	}
	switch {
	case merged.refusal != nil:
		return e.DescribeRejection(merged.refusal), nil
	case errors.Is(merged.err, rpc.ErrUnavailable) && e.hasLostShard(demands):
		return nil, ErrShardDown
	}
	return nil, merged.err
}

func (e *Event) hasLostShard(demands []*demand) bool {
	return slices.ContainsFunc(demands, func(d *demand) bool { return !d.wasDown && e.settings.Shards[d.shard].IsDown() })
}

// Refund reverts the charges and holds of ApplyRemote in the background. Later calls have no effect.
func (e *Event) Refund() {
	var refunds []*demand
	for i := range e.demands {
		if sent := &e.demands[i]; sent.isSent {
			sent.isSent = false
			refunds = append(refunds, &demand{QuotaRequest: shardapi.QuotaRequest{Key: sent.Key, Action: shardapi.ActionRefund}, shard: sent.shard})
		}
	}
	e.sendQuotaRequests(refunds, true, time.Now().Add(refundTimeout), func(*shardapi.Rejection, error) {}) // A lost refund expires like any event.
}

// DescribeRejection returns the meaning of a shard's refusal of one of the event's demands.
func (e *Event) DescribeRejection(refusal *shardapi.Rejection) *Rejection {
	var refused demand
	if index := slices.IndexFunc(e.demands, func(d demand) bool { return d.Key == refusal.Key }); index >= 0 {
		refused = e.demands[index]
	}
	if refusal.Wait == 0 {
		return &Rejection{Kind: refused.kind}
	}
	seconds := int(math.Ceil(refusal.Wait.Seconds()))
	retryTime := time.Now().Add(time.Duration(seconds) * time.Second).UTC().Format(time.RFC3339)
	problem := acme.NewProblem(acme.RateLimited, "limit %s of %d per %.0f hours is reached for %.300q; retry after %s",
		refused.kind, refused.Count, refused.Period.Hours(), refused.subject, retryTime)
	problem.RetryAfterSeconds = seconds
	return &Rejection{Kind: refused.kind, Problem: problem}
}
