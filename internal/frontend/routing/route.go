package routing

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

const (
	probeTimeout = time.Second
	// downAfter is the outage after which a shard counts as down. It exceeds a change of leader, for which requests wait.
	downAfter = 5 * time.Second
	// downTimeout bounds a request for a shard that is down. It leaves time to reconnect to one that has just returned.
	downTimeout = time.Second
	// MinStallTime exceeds the time in which a working log certifies an entry.
	MinStallTime = 1500 * time.Millisecond
	// maxAskedFrontends bounds the frontends that are asked at once to relay.
	maxAskedFrontends = 3
)

// firstCAIndex takes the place of a shard's index for the readers of the first CA. Its sequencer, and then the readers and the
// sequencer of each further CA, have the following numbers.
const firstCAIndex = 1 << 15

// Route is an rpc.Caller for one shard, or for the readers or the sequencer of one CA.
type Route struct {
	shard       uint16
	ruleVersion *atomic.Uint64 // Router.RuleVersion, in the route of a shard
	direct      atomic.Pointer[rpc.Caller]
	// failureTime is the start of the first probe that failed since the shard's last direct reply, or nil.
	failureTime atomic.Pointer[time.Time]
	// relay carries the requests, unless it is nil.
	relay     atomic.Pointer[relay]
	isProbing atomic.Bool
	// lastProbe is the last reply to a probe, or nil.
	lastProbe atomic.Pointer[shardapi.AccountReply]
	// An element of stallEnds, by CA, is nil unless lastProbe shows a stall of MinStallTime. The next probe that does not closes it.
	stallEnds [shardapi.MaxCACount]atomic.Pointer[chan struct{}]
	// currentReaderRelay is the last result of findRelayAroundStaleReaders, which runs while isSearching is set.
	currentReaderRelay atomic.Pointer[relay]
	isSearching        atomic.Bool
}

// relay is an rpc.Caller for a shard through another frontend.
type relay struct {
	frontend rpc.Caller
	shard    uint16
}

func (r *relay) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	relayCall.Go(r.frontend, &relayRequest{r.shard, method, request, timeout}, timeout, func(reply *relayReply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(reply.Reply, nil)
	})
}

func (r *Route) getDirect() rpc.Caller { return *r.direct.Load() }

func (r *Route) isForReaders() bool { return r.shard >= firstCAIndex && r.shard%2 == 0 }

func (r *Route) hasLongOutage() bool {
	failureTime := r.failureTime.Load()
	return failureTime != nil && time.Since(*failureTime) >= downAfter
}

// IsDown reports whether the shard has not responded for downAfter, directly or through another frontend.
func (r *Route) IsDown() bool { return r.hasLongOutage() && r.relay.Load() == nil }

// IsRelayed reports whether the shard has for downAfter responded only to other frontends.
func (r *Route) IsRelayed() bool { return r.hasLongOutage() && r.relay.Load() != nil }

// Send implements rpc.Caller, without one-way requests.
func (r *Route) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	switch current := r.relay.Load(); {
	case current != nil:
		r.sendRelayed(current, method, request, timeout, done)
	case r.failureTime.Load() == nil || r.shard >= firstCAIndex: // Only a shard counts as down.
		r.sendDirect(method, request, timeout, done)
	default:
		if r.hasLongOutage() {
			timeout = min(timeout, downTimeout)
		}
		r.sendDirect(method, request, timeout, func(reply []byte, err error) {
			if !errors.Is(err, rpc.ErrUnavailable) && r.relay.Load() == nil { // The shard is only slow.
				r.failureTime.Store(nil)
			}
			done(reply, err)
		})
	}
}

// sendRelayed repeats the request on the route of that time if current fails before timeout, as rpc.GroupCaller does for a member.
func (r *Route) sendRelayed(current *relay, method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	deadline := time.Now().Add(timeout)
	current.Send(method, request, timeout, func(reply []byte, err error) {
		if remaining := time.Until(deadline) - probeInterval; errors.Is(err, rpc.ErrUnavailable) && remaining > 0 {
			time.AfterFunc(probeInterval, func() { r.Send(method, request, remaining, rpc.KeepOutcomeUnknown(done)) })
			return
		}
		done(reply, err)
	})
}

// sendDirect lets a relay that is found later take over the request.
func (r *Route) sendDirect(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	direct := r.getDirect()
	if group, isGroup := direct.(*rpc.GroupCaller); isGroup {
		group.SendWithFallback(method, request, timeout, r.getRelay, done)
	} else {
		direct.Send(method, request, timeout, done)
	}
}

func (r *Route) getRelay() rpc.Caller {
	if current := r.relay.Load(); current != nil {
		return current
	}
	return nil
}

// ListDiversions returns the shard's last AccountReply.Diversions.
func (r *Route) ListDiversions() [][]uint16 {
	if reply := r.lastProbe.Load(); reply != nil {
		return reply.Diversions
	}
	return nil
}

// HasResponded reports whether a probe has ever succeeded.
func (r *Route) HasResponded() bool { return r.lastProbe.Load() != nil }

// MayHaveOrdersPlacedByAccount returns the shard's last AccountReply.HasOrdersPlacedByAccount, or true before the first.
func (r *Route) MayHaveOrdersPlacedByAccount() bool {
	reply := r.lastProbe.Load()
	return reply == nil || reply.HasOrdersPlacedByAccount
}

// GetOrderAge returns the shard's last AccountReply.OrderAgeSeconds, or 0 before the first.
func (r *Route) GetOrderAge() time.Duration {
	if reply := r.lastProbe.Load(); reply != nil {
		return time.Duration(reply.OrderAgeSeconds) * time.Second
	}
	return 0
}

// GetRuleVersion returns the shard's last AccountReply.RuleVersion, unless the last probe has failed.
func (r *Route) GetRuleVersion() (version uint64, isKnown bool) {
	if reply := r.lastProbe.Load(); reply != nil && (r.failureTime.Load() == nil || r.relay.Load() != nil) {
		return reply.RuleVersion, true
	}
	return 0, false
}

// GetBacklog returns the shard's last backlog for a CA, or the zero value before the first.
func (r *Route) GetBacklog(caIndex int) shardapi.Backlog {
	return r.lastProbe.Load().GetBacklog(caIndex)
}

func (r *Route) recordProbe(reply *shardapi.AccountReply) {
	for caIndex := range r.stallEnds {
		if reply.GetBacklog(caIndex).StallTime >= MinStallTime {
			r.stallEnds[caIndex].CompareAndSwap(nil, new(make(chan struct{})))
		} else if stallEnd := r.stallEnds[caIndex].Swap(nil); stallEnd != nil {
			close(*stallEnd)
		}
	}
	r.lastProbe.Store(reply)
}

// WaitForBacklog reports false if the shard's backlog for a CA has stalled, and no probe within timeout shows that it advances.
func (r *Route) WaitForBacklog(caIndex int, timeout time.Duration) bool {
	stallEnd := r.stallEnds[caIndex].Load()
	if stallEnd == nil {
		return true
	}
	select {
	case <-*stallEnd:
		return true
	case <-time.After(timeout):
		return false
	}
}

// isResponding makes a cheap call that only a working destination serves.
func (r *Route) isResponding(destination rpc.Caller) bool {
	var err error
	switch {
	case r.isForReaders():
		_, err = readerapi.ListLandmarks.Call(destination, &rpc.Empty{}, probeTimeout) // Like a proof, it needs no sequencer.
	case r.shard >= firstCAIndex:
		_, err = sequencerapi.LocateSerial.Call(destination, &sequencerapi.SerialRequest{}, probeTimeout)
	default:
		var reply *shardapi.AccountReply
		if reply, err = shardapi.GetAccount.Call(destination, &shardapi.AccountRequest{WithDiversions: true, RuleVersion: r.ruleVersion.Load()}, probeTimeout); err == nil {
			r.recordProbe(reply)
		}
	}
	return !errors.Is(err, rpc.ErrUnavailable)
}

// probe updates the state of the route. frontends are those that can relay.
func (r *Route) probe(frontends []rpc.Caller) {
	if r.isForReaders() && r.isSearching.CompareAndSwap(false, true) {
		go func() { // Its timeouts must not delay the probes.
			defer r.isSearching.Store(false)
			r.currentReaderRelay.Store(r.findRelayAroundStaleReaders(frontends))
		}()
	}
	startTime := time.Now()
	if r.isResponding(r.getDirect()) {
		r.failureTime.Store(nil)
		r.relay.Store(r.currentReaderRelay.Load())
		return
	}
	r.failureTime.CompareAndSwap(nil, &startTime)
	preferred := cmp.Or(r.currentReaderRelay.Load(), r.relay.Load())
	if preferred == nil || !r.isResponding(preferred) {
		r.relay.CompareAndSwap(preferred, nil)
		preferred = r.findRelay(frontends, r.isResponding)
	}
	r.relay.Store(preferred)
}

// findRelayAroundStaleReaders returns a relay to a current reader if no direct one is current, or else nil.
func (r *Route) findRelayAroundStaleReaders(frontends []rpc.Caller) *relay {
	isCurrent := func(readers rpc.Caller) bool {
		_, err := readerapi.ListBlockedKeys.Call(readers, &readerapi.BlockedKeysRequest{Start: math.MaxUint64}, probeTimeout)
		return err == nil
	}
	if isCurrent(r.getDirect()) {
		return nil
	}
	if current := r.currentReaderRelay.Load(); current != nil && isCurrent(current) {
		return current
	}
	return r.findRelay(frontends, isCurrent)
}

// findRelay returns the first of some random frontends that passes isUsable, or nil.
func (r *Route) findRelay(frontends []rpc.Caller, isUsable func(rpc.Caller) bool) *relay {
	frontends = slices.Clone(frontends)
	rand.Shuffle(len(frontends), func(i, j int) { frontends[i], frontends[j] = frontends[j], frontends[i] })
	frontends = frontends[:min(len(frontends), maxAskedFrontends)]
	results := make(chan *relay, len(frontends))
	for _, frontend := range frontends {
		go func() {
			candidate := &relay{frontend, r.shard}
			if !isUsable(candidate) {
				candidate = nil
			}
			results <- candidate
		}()
	}
	for range frontends {
		if found := <-results; found != nil {
			return found
		}
	}
	return nil
}
