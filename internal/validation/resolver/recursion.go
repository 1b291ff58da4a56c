package resolver

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// recursionProbeInterval is the least time between two recursion probes of one resolver.
	recursionProbeInterval = 100 * time.Millisecond
	recursionProbeTimeout  = 2 * time.Second
	// failedKeyTTL is how long Unbound answers SERVFAIL for a zone whose DNSSEC keys it could not fetch. No setting changes it.
	failedKeyTTL = time.Minute
)

// newLocalQuestion returns a question that a resolver answers or refuses without a recursion (RFC 6761, Section 6.3).
func newLocalQuestion() Question { return Question{Name: "localhost", Type: TypeA} }

// recursionMonitor tells a resolver that is down, overloaded or cut off from the name servers, from a domain
// that fails. Such a resolver still answers from its cache, so the monitor asks for a random top-level
// name, which needs a recursion that no subscriber can influence. It probes only on demand.
type recursionMonitor struct {
	client *Client
	server string
	// reachesRoot is set once the resolver has answered for the root zone. Until then it may be on an
	// isolated network, where a failed recursion means nothing.
	reachesRoot atomic.Bool
	// hasRecursed is set once a probe has succeeded for the root zone and for the random name.
	hasRecursed atomic.Bool
	// omitsADBit is set if the latest answer for the root zone that checkDNSSEC got was not authenticated.
	omitsADBit     atomic.Bool
	livenessProbes rate.Sometimes

	mutex       sync.Mutex
	probeStart  time.Time     // of the latest probe
	probeDone   chan struct{} // closed when all probes so far have their results
	lastFailure time.Time
	lastOutage  time.Time // the latest failure that followed another one within the timeout of a lookup

	// failureCount is the number of consecutive failed probes. lastUplinkLoss is the latest time at which it was at least uplinkFailureCount.
	failureCount   int
	lastUplinkLoss time.Time
}

// startProbe returns a channel that is closed when a probe that started just now, and each earlier one, has its result.
func (m *recursionMonitor) startProbe() <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.probeStart) >= recursionProbeInterval {
		previous, done := m.probeDone, make(chan struct{})
		m.probeStart, m.probeDone = time.Now(), done
		go func() {
			defer close(done)
			m.runProbe()
			if previous != nil { // A dropped probe has its result later than an answered one.
				<-previous
			}
		}()
	}
	return m.probeDone
}

// runLookups sends each query once, because a retransmission would hide a dropped one.
func (m *recursionMonitor) runLookups(lookups ...*Lookup) {
	probe := &batch{client: m.client, servers: []string{m.server}, lookups: lookups, isProbe: true}
	probe.ctx, probe.cancel = context.WithTimeout(m.client.ctx, recursionProbeTimeout)
	defer probe.cancel()
	probe.exchangeUDP(m.server)

	for _, lookup := range probe.lookups {
		if !lookup.isContinuing.Swap(true) {
			lookup.finish(Answer{}, errTimeout)
		}
		<-lookup.done
	}
}

func (m *recursionMonitor) runProbe() {
	root, random := newLookup(newRootQuestion()), newLookup(Question{Name: "mtca-probe-" + rand.Text(), Type: TypeA})
	lookups := []*Lookup{root, random, newLookup(newLocalQuestion())}
	m.runLookups(lookups...)
	if root.err == nil {
		m.recordRootAnswer()
		m.hasRecursed.CompareAndSwap(false, random.err == nil)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if random.err != nil && m.reachesRoot.Load() || !slices.ContainsFunc(lookups, hasProbeResponse) {
		if time.Since(m.lastFailure) < m.client.timeout {
			m.lastOutage = time.Now()
		}
		m.lastFailure = time.Now()
		if m.failureCount++; m.failureCount >= uplinkFailureCount {
			m.lastUplinkLoss = time.Now()
		}
	} else {
		m.failureCount = 0
	}
}

// startLivenessProbe records a failure if the resolver does not respond at all. A slow root name server cannot fail it, so it may be frequent.
func (m *recursionMonitor) startLivenessProbe() {
	m.livenessProbes.Do(func() {
		go func() {
			lookups := []*Lookup{newLookup(newRootQuestion()), newLookup(newLocalQuestion())}
			if m.runLookups(lookups...); !slices.ContainsFunc(lookups, hasProbeResponse) {
				m.mutex.Lock()
				defer m.mutex.Unlock()
				m.lastFailure = time.Now()
			}
		}()
	})
}

// hasProbeResponse reports whether the resolver responded to a finished lookup of a probe, with any response code.
func hasProbeResponse(lookup *Lookup) bool {
	return !errors.Is(lookup.err, errTimeout) && !errors.Is(lookup.err, ErrUnavailable)
}

// isCauseOf reports whether a fault of the resolver explains err, with which a lookup of name has just failed there. One failed
// probe within the timeout of a lookup suffices, because an overloaded resolver drops only some queries.
func (m *recursionMonitor) isCauseOf(name string, err error) bool {
	if errors.Is(err, ErrRefused) && !m.reachesRoot.Load() {
		return false // An isolated resolver refuses the names outside its zones.
	}
	probeDone := m.startProbe()
	// No subscriber controls a top-level domain, and the resolver does not cache that it has no CAA records.
	topLevel := newLookup(Question{Name: name[strings.LastIndexByte(name, '.')+1:], Type: TypeCAA})
	m.runLookups(topLevel)
	<-probeDone
	m.mutex.Lock()
	defer m.mutex.Unlock()
	mayBeCached := errors.Is(err, errServerFailure) && time.Since(m.lastOutage) < m.client.timeout+failedKeyTTL
	failsAtTopLevel := errors.Is(topLevel.err, errServerFailure) || !hasProbeResponse(topLevel)
	return time.Since(m.lastFailure) < m.client.timeout || m.reachesRoot.Load() && (mayBeCached || failsAtTopLevel)
}
