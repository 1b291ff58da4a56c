package resolver

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// control is a query for a random name that directly follows a retransmission of a batch, on the same socket.
//
// A resolver whose queue is full drops a query without a response, which looks like a domain whose name servers are unresponsive.
// Its queue may drain between two bursts, and each of its threads has its own, so the monitor's probes can pass meanwhile.
// A control reaches the same queue in the same state. If the resolver responds to it, with any response code, it has also
// accepted the queries before it. No subscriber can influence that response, except by a real overload.
type control struct {
	server   string
	question Question
	// isOverdue is set if the socket was still open confirmationTimeout after the query. A later response counts too.
	isOverdue, hasResponse atomic.Bool
}

// createControl returns a control for the next transmission to server, or nil if no unanswered lookup asks for one.
func (b *batch) createControl(server string) (created *control) {
	for _, lookup := range b.lookups {
		if !lookup.needsQuery() || lookup.controlStart.IsZero() || time.Now().Before(lookup.controlStart) {
			continue
		}
		if created == nil {
			created = &control{server: server, question: newRandomQuestion()}
			time.AfterFunc(confirmationTimeout, func() { created.isOverdue.Store(b.ctx.Err() == nil) })
		}
		lookup.addControl(created)
	}
	return created
}

func (l *Lookup) addControl(added *control) {
	for ; l != nil; l = l.parent {
		l.controlMutex.Lock()
		l.controls = append(l.controls, added)
		l.controlMutex.Unlock()
	}
}

func (c *control) handleResponse(response []byte, id uint16) {
	if _, err := parseResponse(response, id, c.question); !errors.Is(err, errUnrelated) {
		c.hasResponse.Store(true)
	}
}

// HasDroppedQuery reports whether a resolver has dropped a control of lookup, and every other one that has responded to a control has
// too or is in an outage. The lookup's failure or delay then says nothing about its domain.
func (c *Client) HasDroppedQuery(lookup *Lookup) (isDropped bool) {
	lookup.controlMutex.Lock()
	controls := lookup.controls
	lookup.controlMutex.Unlock()
	if len(controls) == 0 {
		return false
	}
	for server, m := range c.monitors {
		h := m.getHealth()
		isLost := func(c *control) bool { return c.server == server && c.isOverdue.Load() && !c.hasResponse.Load() }
		isAnswered := func(c *control) bool { return c.server == server && c.hasResponse.Load() }
		if h.mustRecurse() && slices.ContainsFunc(controls, isLost) {
			isDropped = true
		} else if slices.ContainsFunc(controls, isAnswered) && !h.hasOutageSince(lookup.controlStart) {
			return false
		}
	}
	return isDropped
}
