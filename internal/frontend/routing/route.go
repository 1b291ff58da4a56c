package routing

import (
	"errors"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

const (
	// failingAfter is the outage of a group after which new orders avoid it, and other frontends are asked to relay.
	failingAfter = 500 * time.Millisecond
	// downAfter is the outage after which requests fail at once. It exceeds a change of leader, which requests wait for,
	// because many clients abort on their first 503.
	downAfter = 5 * time.Second
)

// Route is an rpc.Caller for one group: a shard, the sequencer or the readers.
type Route struct {
	router *Router
	id     groupID
	name   string
	group  *rpc.GroupCaller
	// probe makes a cheap call that only a working group answers.
	probe func(rpc.Caller) error
	// isClosed marks a shard that takes no new orders.
	isClosed bool

	// failureTime is when all members first failed a request since the group's last answer, or nil.
	failureTime atomic.Pointer[time.Time]
	// relay is the frontend that carries the requests, or nil. Only the router's monitor sets it.
	relay atomic.Pointer[relay]
}

type relay struct {
	frontend  rpc.Caller
	startTime time.Time
	// isBetter is true if the other frontend reaches more groups than this one.
	isBetter bool
}

// measureOutage returns for how long the group has not answered over this frontend's own connections.
func (r *Route) measureOutage() time.Duration {
	if failureTime := r.failureTime.Load(); failureTime != nil {
		return time.Since(*failureTime)
	}
	return 0
}

// IsFailing reports whether the group has had no answer for this frontend, relayed or not, for a short time.
func (r *Route) IsFailing() bool { return r.measureOutage() >= failingAfter && r.relay.Load() == nil }

func (r *Route) isDown() bool { return r.measureOutage() >= downAfter && r.relay.Load() == nil }

// Send implements rpc.Caller. It waits for a group that fails, until the group counts as down.
func (r *Route) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	r.send(downAfter, method, request, timeout, done)
}

// FailFast is a Route whose requests fail as soon as IsFailing is true, for a caller that can use another group.
type FailFast struct{ Route *Route }

// Send implements rpc.Caller.
func (f FailFast) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	f.Route.send(failingAfter, method, request, timeout, done)
}

func (r *Route) send(maxOutage time.Duration, method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if current := r.relay.Load(); current != nil {
		r.sendThrough(current, method, request, timeout, done)
		return
	}
	startTime := time.Now()
	r.sendDirectly(maxOutage, method, request, timeout, func(reply []byte, err error) {
		if errors.Is(err, rpc.ErrUnavailable) {
			if current, remaining := r.relay.Load(), timeout-time.Since(startTime); current != nil && remaining > 0 {
				r.sendThrough(current, method, request, remaining, done)
				return
			}
		}
		done(reply, err)
	})
}

// sendDirectly repeats a request until the outage reaches maxOutage or a relay is found.
func (r *Route) sendDirectly(maxOutage time.Duration, method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	shouldRetry := func() bool {
		if r.failureTime.CompareAndSwap(nil, new(time.Now())) {
			r.router.wakeMonitor()
		}
		return r.measureOutage() < maxOutage && r.relay.Load() == nil
	}
	r.group.SendWhile(shouldRetry, method, request, timeout, func(reply []byte, err error) {
		if r.failureTime.Load() != nil && !errors.Is(err, rpc.ErrUnavailable) {
			r.failureTime.Store(nil)
		}
		done(reply, err)
	})
}

func (r *Route) sendThrough(current *relay, method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	relayCall.Go(current.frontend, &relayRequest{r.id, method, request, timeout}, timeout, func(reply *relayReply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(reply.Reply, nil)
	})
}

// singlePass is a Route that asks each member once, and uses no relay.
type singlePass struct{ route *Route }

func (s singlePass) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	s.route.sendDirectly(0, method, request, timeout, done)
}

// probeDirectly reports whether the group answers over this frontend's own connections.
func (r *Route) probeDirectly() bool { return !errors.Is(r.probe(singlePass{r}), rpc.ErrUnavailable) }
