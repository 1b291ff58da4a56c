package quota

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/acme"
)

// Mode says what a limit does to an event.
type Mode uint8

// The modes of a Demand.
const (
	// Enforce lets the limit refuse the event, and counts it.
	Enforce Mode = iota
	// CheckOnly refuses an event that prepares one which the limit would refuse.
	CheckOnly
	// CountOnly counts an event that is exempt from the limit.
	CountOnly
	// Ignore neither refuses nor counts the event.
	Ignore
)

// Demand applies one limit to an event.
type Demand struct {
	Kind    Kind
	Subject string
	Mode    Mode
	// IsSeparate selects a second allowance of the same size, for events that may be exempt. Its refusal is never final.
	IsSeparate bool
}

// Refusal names a limit that does not allow an event.
type Refusal struct {
	Kind Kind
	// Problem is nil if the result is open, above all while events in progress hold the rest of the allowance.
	Problem *acme.Problem
}

// Reservation holds a part of some allowances until the first call of Settle. It is not safe for concurrent use.
type Reservation struct {
	limiter  *Limiter
	settings *settings
	holdID   uint64
	items    []reservationItem
}

type reservationItem struct {
	Demand
	subject subject
	// holder was asked last. wait is as in reserveReply.
	holder     *peer
	wait       time.Duration
	isAnswered bool
}

// Reserve asks the owners of demands whether their limits allow one event, and returns either a reservation or a refusal.
func (l *Limiter) Reserve(demands []Demand, timeout time.Duration) (*Reservation, *Refusal) {
	r := &Reservation{limiter: l, settings: l.settings.Load(), holdID: rand.Uint64(), items: make([]reservationItem, len(demands))}
	for i, demanded := range demands {
		r.items[i] = reservationItem{Demand: demanded, subject: r.settings.describeSubject(demanded.Kind, demanded.Subject), wait: waitForHolds}
		if demanded.IsSeparate {
			r.items[i].subject.Key = ^r.items[i].subject.Key
		}
		if demanded.Mode == CountOnly || demanded.Mode == Ignore {
			r.items[i].wait, r.items[i].isAnswered = 0, true
		}
	}
	for deadline := time.Now().Add(timeout); time.Until(deadline) > 0 && r.askOwners(min(time.Until(deadline), callTimeout)); {
	}
	index := slices.IndexFunc(r.items, func(item reservationItem) bool { return item.wait > 0 })
	if index < 0 {
		index = slices.IndexFunc(r.items, func(item reservationItem) bool { return item.wait != 0 })
	}
	if index < 0 {
		return r, nil
	}
	refusal := r.items[index].describeRefusal()
	r.Settle(false)
	return nil, refusal
}

// askOwners asks the first owner of each unanswered item, and reports whether one has failed that another can replace.
func (r *Reservation) askOwners(timeout time.Duration) (hasFailure bool) {
	groups := make(map[*peer][]*reservationItem)
	for i := range r.items {
		if item := &r.items[i]; !item.isAnswered {
			r.release(item, 0) // A call that has timed out may still arrive.
			item.holder = r.settings.findOwners(item.subject.Key)[0]
			groups[item.holder] = append(groups[item.holder], item)
		}
	}
	var calls sync.WaitGroup
	for owner, items := range groups {
		request := reserveRequest{HoldID: r.holdID}
		for _, item := range items {
			request.Demands = append(request.Demands, demand{item.subject, item.Mode == Enforce})
		}
		calls.Add(1)
		reserveSubjects.Go(owner.caller, &request, timeout, func(reply *reserveReply, err error) {
			defer calls.Done()
			if err == nil && len(reply.Waits) == len(items) {
				for i, item := range items {
					item.wait, item.isAnswered = reply.Waits[i], true
				}
			} else if owner.number != r.limiter.number {
				owner.isFailing.Store(true)
			}
		})
	}
	calls.Wait()
	return slices.ContainsFunc(r.items, func(item reservationItem) bool { return !item.isAnswered && item.holder.number != r.limiter.number })
}

func (i *reservationItem) describeRefusal() *Refusal {
	if i.wait == waitForHolds || i.IsSeparate {
		return &Refusal{Kind: i.Kind}
	}
	seconds := int(math.Ceil(i.wait.Seconds()))
	retryTime := time.Now().Add(time.Duration(seconds) * time.Second).UTC().Format(time.RFC3339)
	problem := acme.NewProblem(acme.RateLimited, "limit %s of %d per %.0f hours is reached for %.300q; retry after %s",
		i.Kind, i.subject.Count, i.subject.Period.Hours(), i.Subject, retryTime)
	problem.RetryAfterSeconds = seconds
	return &Refusal{Kind: i.Kind, Problem: problem}
}

// HasExemption reports whether the event counts against a limit that may not refuse it.
func (r *Reservation) HasExemption() bool {
	return slices.ContainsFunc(r.items, func(item reservationItem) bool { return item.Mode == CountOnly })
}

// Detach moves the reservation to the result.
func (r *Reservation) Detach() *Reservation {
	detached := *r
	r.items = nil
	return &detached
}

// Settle ends the reservation, and counts the event if it has occurred. Later calls have no effect.
func (r *Reservation) Settle(hasOccurred bool) {
	if len(r.items) == 0 {
		return
	}
	var delay time.Duration
	if !r.limiter.prompt.Allow() {
		delay = time.Duration(len(r.settings.frontends)) * chargeInterval
	}
	for i := range r.items {
		if item := &r.items[i]; hasOccurred && (item.Mode == Enforce || item.Mode == CountOnly) {
			r.charge(item, delay)
		} else {
			r.release(item, delay)
		}
	}
	r.items = nil
}

func (r *Reservation) release(item *reservationItem, delay time.Duration) {
	if item.holder != nil && item.Mode == Enforce {
		r.limiter.addSettlement(item.holder, settlement{Subject: item.subject, HoldID: r.holdID}, delay)
	}
}

// charge also reaches the owners that count as failing, since they may already have refreshed their counts.
func (r *Reservation) charge(item *reservationItem, delay time.Duration) {
	current := r.limiter.settings.Load()
	last := current.findOwners(item.subject.Key)[ownerCount-1]
	for _, frontend := range current.frontends {
		if frontend == item.holder || hasRankOf(item.subject.Key, frontend.number, last) {
			r.limiter.addSettlement(frontend, settlement{Subject: item.subject, HoldID: r.holdID, IsCharge: true}, delay)
		}
	}
}
