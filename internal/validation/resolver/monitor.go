package resolver

import (
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	probeInterval = time.Second
	// minProbeInterval replaces probeInterval after a SERVFAIL, which may be the first sign of an outage.
	minProbeInterval      = 250 * time.Millisecond
	probeTimeout          = 500 * time.Millisecond
	confirmationTimeout   = 1500 * time.Millisecond
	firstRecursionTimeout = time.Minute
	// confirmationNameCount is large enough that a few unreachable root name servers fail no majority of the names.
	confirmationNameCount = 8
	maxRecoveryDuration   = 30 * time.Second
)

// State is the result of the latest probe of a resolver.
type State int

// The states of a resolver.
const (
	Working State = iota
	Unresponsive
	// NoRecursion means that the resolver responds, but no longer reaches the root name servers.
	NoRecursion
	// Excluded means that the resolver passes its probes, but not the check of RequireDNSSEC.
	Excluded
)

// monitor probes one resolver for the outages that a retry cannot outlast.
//
// A resolver without an uplink still answers from its cache, so a probe asks for a name below a random top-level
// domain. That needs a recursion which no subscriber can influence. If it fails, a confirmation asks for
// confirmationNameCount such names. A resolver that may be on an isolated network only needs to respond; see mustRecurse.
type monitor struct {
	client   *Client
	server   string
	requests chan struct{} // see requestProbe

	mutex sync.Mutex
	health
}

// health is what the probes of one resolver have shown.
type health struct {
	state State
	// latency is that of the latest query that needs no recursion, and so depends on no subscriber. It is at most about probeTimeout.
	latency time.Duration
	// minLatency is the lowest latency since resetMinLatency, or 0 before the first probe.
	minLatency time.Duration
	// hasRootAnswer is set once the resolver has answered for the root zone, and hasRecursed once it has for a random name.
	hasRootAnswer, hasRecursed bool
	// isPublic is set by RequireDNSSEC without allowIsolated, and refusesProbes if the latest probe had a random name refused.
	isPublic, refusesProbes bool
	// omitsADBit is set if the latest answer for the root zone was not authenticated.
	omitsADBit bool
	// isInOutage means that the resolver did not respond to the latest probe, or failed most names of its confirmation, as it
	// does under overload. lastOutage is the latest time of such a result.
	isInOutage bool
	lastOutage time.Time
	// After failed confirmations since backlogStart, a resolver has a backlog of recursions and takes working name servers for slow.
	// It counts as recovering for as long again, until recoveryEnd.
	backlogStart, recoveryEnd time.Time
	// lastUplinkLoss is the latest time at which it responded, but failed all names of a confirmation.
	lastUplinkLoss time.Time
}

// probeResult describes the responses to one probe.
type probeResult struct {
	hasResponse, isRefused bool
	answerCount            int // of the random names
}

// StartProbes probes every resolver until Close.
func (c *Client) StartProbes() {
	for _, m := range c.monitors {
		go m.run()
		go m.runFirstRecursion()
	}
	go c.adjustLimit()
}

// runFirstRecursion waits longer than a probe for one random name. A resolver with a cold cache can miss the first probe, and
// the later ones through overload. It would then count as isolated, and its timeouts as the sites' failures.
func (m *monitor) runFirstRecursion() {
	if m.runProbe(1, firstRecursionTimeout).answerCount > 0 {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.hasRecursed = true
	}
}

func (m *monitor) run() {
	for {
		m.updateHealth()
		if timeutil.Sleep(m.client.ctx, minProbeInterval) != nil {
			return
		}
		select {
		case <-m.requests:
		case <-time.After(probeInterval - minProbeInterval):
		case <-m.client.ctx.Done():
			return
		}
	}
}

// requestProbe advances the next probe. It does not block.
func (m *monitor) requestProbe() {
	select {
	case m.requests <- struct{}{}:
	default:
	}
}

func (m *monitor) updateHealth() {
	result := m.runProbe(1, probeTimeout)
	isConfirmation := m.getHealth().classify(result) != Working
	if isConfirmation {
		result = m.runProbe(confirmationNameCount, confirmationTimeout)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.refusesProbes = m.classify(result), result.isRefused
	m.isInOutage = m.state == Unresponsive || isConfirmation && m.mustRecurse() && 2*result.answerCount < confirmationNameCount
	if m.isInOutage {
		m.lastOutage = time.Now()
	}
	if now := time.Now(); m.isInOutage && m.state != Unresponsive {
		if now.Sub(m.recoveryEnd) > 2*(probeInterval+confirmationTimeout) {
			m.backlogStart = now
		}
		m.recoveryEnd = now.Add(min(now.Sub(m.backlogStart), maxRecoveryDuration))
	}
	if m.state == NoRecursion && m.mustRecurse() {
		m.lastUplinkLoss = time.Now()
	}
	m.hasRecursed = m.hasRecursed || result.answerCount > 0
}

// mustRecurse reports whether a random name without an answer is a fault. Otherwise the resolver may be isolated, or filter such names.
func (h health) mustRecurse() bool { return h.hasRecursed || h.isPublic && !h.refusesProbes }

func (h health) hasOutageSince(since time.Time) bool {
	return h.isInOutage || h.lastOutage.After(since)
}

func (h health) classify(result probeResult) State {
	switch {
	case !result.hasResponse:
		return Unresponsive
	case result.answerCount == 0 && (h.hasRecursed || h.hasRootAnswer && !result.isRefused):
		return NoRecursion
	default:
		return Working
	}
}

func (m *monitor) runProbe(nameCount int, timeout time.Duration) (result probeResult) {
	lookups := []*Lookup{newLookup(newRootQuestion()), newLookup(newLocalQuestion())}
	for range nameCount {
		lookups = append(lookups, newLookup(newRandomQuestion()))
	}
	m.runLookups(lookups, lookups[1], timeout)
	m.recordRootResult(lookups[0])
	result.hasResponse = slices.ContainsFunc(lookups, hasResponse)
	for _, random := range lookups[len(lookups)-nameCount:] {
		if random.err == nil {
			result.answerCount++
		}
		result.isRefused = result.isRefused || errors.Is(random.err, ErrRefused)
	}
	return result
}

// runLookups asks only the resolver of m, and returns when all lookups have finished. It records the latency of timed, one of them.
func (m *monitor) runLookups(lookups []*Lookup, timed *Lookup, timeout time.Duration) {
	startTime := time.Now()
	go m.client.newProbe(m.server, timeout, lookups).run()
	select {
	case <-timed.done:
	case <-time.After(probeTimeout):
	}
	if _, err := timed.GetResult(); errors.Is(err, ErrUnavailable) {
		m.recordLatency(probeTimeout)
	} else {
		m.recordLatency(time.Since(startTime))
	}
	for _, lookup := range lookups {
		<-lookup.done
	}
}

func (m *monitor) recordLatency(latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latency = latency
	if m.minLatency == 0 || latency < m.minLatency {
		m.minLatency = max(latency, 1)
	}
}

func (m *monitor) resetMinLatency() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.minLatency = m.latency
}

func (m *monitor) recordRootResult(root *Lookup) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if root.err == nil {
		m.hasRootAnswer, m.omitsADBit = true, !root.answer.Authenticated
	}
}

func (m *monitor) getHealth() health {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.health
}

func (m *monitor) getState() State { return m.getHealth().state }

// newRandomQuestion returns a question that needs a recursion to the root name servers. Its name has two labels, because
// systemd-resolved does not forward a query for the addresses of a name that has one.
func newRandomQuestion() Question {
	return Question{Name: "probe.mtca-probe-" + rand.Text(), Type: TypeA}
}

// newLocalQuestion returns a question that a resolver answers or refuses without a recursion (RFC 6761, Section 6.3).
func newLocalQuestion() Question { return Question{Name: "localhost", Type: TypeA} }

// hasResponse reports whether the resolver responded to a finished lookup, with any response code.
func hasResponse(lookup *Lookup) bool {
	return !errors.Is(lookup.err, ErrTimeout) && !errors.Is(lookup.err, ErrUnavailable)
}
