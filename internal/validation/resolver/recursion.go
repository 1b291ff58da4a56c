package resolver

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// recursionProbeInterval is the least time between two recursion probes of one resolver.
const recursionProbeInterval = 100 * time.Millisecond

// recursionMonitor tells a resolver that is overloaded, or cut off from the name servers, from a domain
// that fails. Such a resolver still answers from its cache, so the monitor asks for a random top-level
// name, which needs a recursion that no subscriber can influence. It probes only when lookups are late or fail.
type recursionMonitor struct {
	client *Client
	server string
	// reachesRoot is set once the resolver has answered for the root zone. Until then it may be on an
	// isolated network, where a failed probe means nothing.
	reachesRoot atomic.Bool

	mutex       sync.Mutex
	probeStart  time.Time     // of the latest probe
	probeDone   chan struct{} // closed when all probes so far have their results
	lastFailure time.Time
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

// runProbe sends its queries once, because a retransmission would hide a dropped one.
func (m *recursionMonitor) runProbe() {
	root, random := newLookup(newRootQuestion()), newLookup(Question{Name: "mtca-probe-" + rand.Text(), Type: TypeA})
	probe := &batch{client: m.client, lookups: []*Lookup{root, random}}
	probe.ctx, probe.cancel = context.WithTimeout(m.client.ctx, probeTimeout)
	defer probe.cancel()
	probe.failOnPanic(func() { probe.exchangeUDP(m.server, false) })

	for _, lookup := range probe.lookups {
		lookup.finish(Answer{}, errTimeout)
		lookup.done.Wait() // Another goroutine may be writing the result.
	}
	if root.err == nil {
		m.reachesRoot.Store(true)
	}
	if errors.Is(random.err, errTimeout) || errors.Is(random.err, errServerFailure) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.lastFailure = time.Now()
	}
}

// recursionState is what the probes within the timeout of a lookup say about a resolver. Of several
// resolvers, the one with the highest state decides who is at fault.
type recursionState int

const (
	recursionUnknown recursionState = iota // a probe failed, but the resolver has never reached the root
	recursionFailing                       // One failed probe suffices: an overloaded resolver drops only some queries.
	recursionWorking
)

// waitForState returns the state after probeDone is closed.
func (m *recursionMonitor) waitForState(probeDone <-chan struct{}) recursionState {
	<-probeDone
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case time.Since(m.lastFailure) >= m.client.timeout:
		return recursionWorking
	case m.reachesRoot.Load():
		return recursionFailing
	default:
		return recursionUnknown
	}
}
