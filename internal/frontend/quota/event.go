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
	// OutageCheckInterval is the time after which an event notices that its shard has begun to count as down.
	OutageCheckInterval = 250 * time.Millisecond
)

// ErrShardDown means that a shard has begun to count as down since the event was created. A new event avoids it.
var ErrShardDown = fmt.Errorf("%w: a shard that a rate limit depends on is down", rpc.ErrUnavailable)

var errTimeout = fmt.Errorf("%w: the shard of a rate limit's counter has not responded in time", rpc.ErrUnavailable)

// Rejection names a limit that rejects an event.
type Rejection struct {
	Kind Kind
	// Problem is nil if validations in progress have reserved the rest of the allowance.
	Problem *acme.Problem
	// ProvisionalOrders is as in shardapi.Rejection. Problem is final only without any; see Settle.
	ProvisionalOrders []shardapi.OrderID

	settings *activeSettings
	rejected quotaRequest
}

// Settle reverts the charges of the orders that are true in isRenewal, and makes those of the others final.
func (r *Rejection) Settle(isRenewal map[shardapi.OrderID]bool, timeout time.Duration) error {
	var requests []*quotaRequest
	for order, isWaived := range isRenewal {
		request := r.rejected
		request.Action, request.ProvisionalOrder = shardapi.ActionConfirm, &order
		if isWaived {
			request.Action = shardapi.ActionWaive
		}
		requests = append(requests, &request)
	}
	_, err := (&Event{settings: r.settings}).callWithQuotaRequests(requests, true, time.Now().Add(timeout))
	return err
}

// Event is one registration, order, validation or certificate, with its quota requests for the counters of all shards. The requests for
// its own shard go into its own command (ListOwnQuotaRequests), and those for the others precede that (ApplyRemote).
// An Event is not safe for concurrent use.
type Event struct {
	settings      *activeSettings
	id            uint64
	job           shardapi.JobID
	ownShard      uint16
	quotaRequests []quotaRequest
}

type quotaRequest struct {
	shardapi.QuotaRequest
	kind    Kind
	subject string
	shard   uint16
	// wasDown means that shard already counted as down, like all others.
	wasDown bool
	// isSent means that shard may have applied the request.
	isSent bool
}

func (l *Limiter) newEvent(id uint64, ownShard uint16) *Event {
	return &Event{settings: l.settings.Load(), id: id, job: shardapi.NewJobID(), ownShard: ownShard}
}

func (e *Event) newQuotaRequest(kind Kind, subject string, action shardapi.Action, waivedBy shardapi.Exemption) quotaRequest {
	count, period := e.settings.Limits.getLimit(kind).getRate(subject)
	return quotaRequest{
		QuotaRequest: shardapi.QuotaRequest{Key: computeKey(string(kind), subject), Count: count, Period: period, Action: action, WaivedBy: waivedBy},
		kind:         kind, subject: subject, shard: e.ownShard,
	}
}

// placeQuotaRequest adds added on the shard that placement selects among the first shardCount. While that is down, another shard
// counts against a second allowance of the same size, as the subject's own shard does if isSeparate is set.
func (e *Event) placeQuotaRequest(added quotaRequest, placement shardapi.Placement, shardCount int, isSeparate bool) {
	shard, working := e.settings.SelectShard(placement, shardCount)
	added.shard, added.wasDown = shard, e.settings.Shards[shard].IsDown()
	if isSeparate && working == nil {
		usual := added
		usual.Action = shardapi.ActionCheck
		e.quotaRequests = append(e.quotaRequests, usual)
	}
	if isSeparate || working != nil {
		added.Key = ^added.Key
	}
	e.quotaRequests = append(e.quotaRequests, added)
}

// ListOwnQuotaRequests returns the quota requests for the event's own command.
func (e *Event) ListOwnQuotaRequests() []shardapi.QuotaRequest {
	quotaRequests := make([]shardapi.QuotaRequest, 0, len(e.quotaRequests))
	for i := range e.quotaRequests {
		if e.quotaRequests[i].shard == e.ownShard {
			quotaRequests = append(quotaRequests, e.quotaRequests[i].QuotaRequest)
		}
	}
	return quotaRequests
}

// FindMinExemption returns the lowest exemption with which ApplyRemote has nothing to do.
func (e *Event) FindMinExemption() (exemption shardapi.Exemption) {
	for i := range e.quotaRequests {
		if e.quotaRequests[i].shard != e.ownShard {
			exemption = max(exemption, e.quotaRequests[i].WaivedBy)
		}
	}
	return exemption
}

// ApplyRemote applies the quota requests for other shards that exemption does not waive. Unless both results are nil, the caller
// must call Refund. If several shards are involved they are checked first, so that an event which one of them rejects does
// not briefly take the allowance of another.
func (e *Event) ApplyRemote(exemption shardapi.Exemption, timeout time.Duration) (*Rejection, error) {
	var remote, writes []*quotaRequest
	for i := range e.quotaRequests {
		if candidate := &e.quotaRequests[i]; candidate.shard != e.ownShard && (exemption == shardapi.ExemptionNone || exemption < candidate.WaivedBy) {
			remote = append(remote, candidate)
			if candidate.Action != shardapi.ActionCheck {
				writes = append(writes, candidate)
			}
		}
	}
	var checks []*quotaRequest
	if len(writes) == 0 || hasSeveralShards(writes) {
		checks = slices.DeleteFunc(remote, func(d *quotaRequest) bool { return d.Action == shardapi.ActionCount })
	} else {
		checks = slices.DeleteFunc(slices.Clone(remote), func(d *quotaRequest) bool { return d.shard == writes[0].shard })
		writes = slices.DeleteFunc(remote, func(d *quotaRequest) bool { return d.shard != writes[0].shard })
	}
	deadline := time.Now().Add(timeout)
	if rejection, err := e.callWithQuotaRequests(checks, false, deadline); rejection != nil || err != nil {
		return rejection, err
	}
	for _, written := range writes {
		written.isSent = written.Action != shardapi.ActionCheck
	}
	return e.callWithQuotaRequests(writes, true, deadline)
}

// Check returns the rejection that the event would get now from the counters of any shard, and counts nothing.
func (e *Event) Check(timeout time.Duration) (*Rejection, error) {
	var checks []*quotaRequest
	for i := range e.quotaRequests {
		checks = append(checks, &e.quotaRequests[i])
	}
	return e.callWithQuotaRequests(checks, false, time.Now().Add(timeout))
}

func hasSeveralShards(quotaRequests []*quotaRequest) bool {
	return slices.ContainsFunc(quotaRequests, func(d *quotaRequest) bool { return d.shard != quotaRequests[0].shard })
}

// sendQuotaRequests sends one event to each shard of quotaRequests, and returns their number.
func (e *Event) sendQuotaRequests(quotaRequests []*quotaRequest, isWrite bool, deadline time.Time, done func(*shardapi.Rejection, error)) (shardCount int) {
	slices.SortStableFunc(quotaRequests, func(a, b *quotaRequest) int { return cmp.Compare(a.shard, b.shard) })
	for ; len(quotaRequests) > 0; shardCount++ {
		shard, event := quotaRequests[0].shard, shardapi.Event{ID: e.id, Job: e.job, TracksJobs: true}
		for ; len(quotaRequests) > 0 && quotaRequests[0].shard == shard; quotaRequests = quotaRequests[1:] {
			event.QuotaRequests = append(event.QuotaRequests, quotaRequests[0].QuotaRequest)
		}
		target := &e.settings.connections[shard].checks
		if isWrite {
			target = &e.settings.connections[shard].writes
		}
		target.sendEvent(queuedEvent{event, deadline, done})
	}
	return shardCount
}

// callWithQuotaRequests sends quotaRequests and waits for all results. A rejection takes precedence over an error.
func (e *Event) callWithQuotaRequests(quotaRequests []*quotaRequest, isWrite bool, deadline time.Time) (*Rejection, error) {
	if len(quotaRequests) == 0 {
		return nil, nil
	}
	type result struct {
		rejection *shardapi.Rejection
		err       error
	}
	results := make(chan result, len(quotaRequests))
	pendingCount := e.sendQuotaRequests(quotaRequests, isWrite, deadline, func(rejection *shardapi.Rejection, err error) { results <- result{rejection, err} })
	var merged result
	timer := time.NewTimer(min(OutageCheckInterval, time.Until(deadline)))
	defer timer.Stop()
	for pendingCount > 0 {
		select {
		case next := <-results:
			pendingCount--
			merged.err = cmp.Or(merged.err, next.err)
			if next.rejection != nil && (merged.rejection == nil || next.rejection.Wait > merged.rejection.Wait) {
				merged.rejection = next.rejection
			}
		case <-timer.C:
			remaining := time.Until(deadline)
			if remaining <= 0 || e.hasLostShard(quotaRequests) {
				pendingCount, merged.err = 0, errTimeout
			}
			timer.Reset(min(OutageCheckInterval, remaining))
		}
	}
	switch {
	case merged.rejection != nil:
		return e.DescribeRejection(merged.rejection), nil
	case errors.Is(merged.err, rpc.ErrUnavailable) && e.hasLostShard(quotaRequests):
		return nil, ErrShardDown
	}
	return nil, merged.err
}

func (e *Event) hasLostShard(quotaRequests []*quotaRequest) bool {
	return slices.ContainsFunc(quotaRequests, func(d *quotaRequest) bool { return !d.wasDown && e.settings.Shards[d.shard].IsDown() })
}

// Refund reverts the charges and reservations of ApplyRemote in the background. Later calls have no effect.
func (e *Event) Refund() {
	var refunds []*quotaRequest
	for i := range e.quotaRequests {
		if sent := &e.quotaRequests[i]; sent.isSent {
			sent.isSent = false
			refunds = append(refunds, &quotaRequest{QuotaRequest: shardapi.QuotaRequest{Key: sent.Key, Action: shardapi.ActionRefund}, shard: sent.shard})
		}
	}
	e.sendQuotaRequests(refunds, true, time.Now().Add(refundTimeout), func(*shardapi.Rejection, error) {}) // A lost refund expires like any event.
}

// DescribeRejection returns the meaning of a shard's rejection of one of the event's quota requests.
func (e *Event) DescribeRejection(rejection *shardapi.Rejection) *Rejection {
	var rejected quotaRequest
	if index := slices.IndexFunc(e.quotaRequests, func(d quotaRequest) bool { return d.Key == rejection.Key }); index >= 0 {
		rejected = e.quotaRequests[index]
	}
	if rejection.Wait == 0 {
		return &Rejection{Kind: rejected.kind}
	}
	seconds := int(math.Ceil(rejection.Wait.Seconds()))
	retryTime := time.Now().Add(time.Duration(seconds) * time.Second).UTC().Format(time.RFC3339)
	problem := acme.NewProblem(acme.RateLimited, "limit %s of %d per %.0f hours is reached for %.300q; retry after %s",
		rejected.kind, rejected.Count, rejected.Period.Hours(), rejected.subject, retryTime)
	problem.RetryAfterSeconds = seconds
	return &Rejection{Kind: rejected.kind, Problem: problem, ProvisionalOrders: rejection.ProvisionalOrders, settings: e.settings, rejected: rejected}
}
