package resolver

import (
	"errors"
	"maps"
	"slices"
)

// recordFailure notes that server gave no usable answer to lookup. The fault may be that server's own, so the
// query is retransmitted until every server has failed. An overloaded resolver may send SERVFAIL, so a first one is repeated too.
func (b *batch) recordFailure(server string, lookup *Lookup, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if lookup.finished.Load() {
		return
	}
	isFirst := lookup.failures == nil
	if isFirst {
		lookup.failures = make(map[string]error)
	}
	lookup.failures[server] = err
	if errors.Is(err, errServerFailure) && !b.isProbe {
		b.client.monitors[server].startProbe()
		if isFirst {
			return
		}
	}
	if !slices.ContainsFunc(b.servers, func(other string) bool { return lookup.failures[other] == nil }) && !lookup.isContinuing.Swap(true) {
		go b.failLookup(lookup, b.servers)
	}
}

// failLookup finishes a lookup that none of servers has answered. The error counts against the domain only
// if it comes from a resolver that works.
func (b *batch) failLookup(lookup *Lookup, servers []string) {
	b.mutex.Lock()
	failures := maps.Clone(lookup.failures)
	b.mutex.Unlock()
	result := ErrUnavailable
	for _, server := range servers {
		err := failures[server]
		if err == nil {
			err = errTimeout
		}
		if rankFailure(err) < rankFailure(result) {
			continue
		}
		if !b.isProbe && !errors.Is(err, ErrUnavailable) && b.client.monitors[server].isCauseOf(lookup.question.Name, err) {
			err = errNoRecursion
		}
		if rankFailure(err) >= rankFailure(result) {
			result = err
		}
	}
	if b.client.ctx.Err() != nil {
		result = ErrUnavailable
	}
	b.finishLookup(lookup, Answer{}, result)
}

// rankFailure orders errors by how much they say about the domain. ErrRefused is low because a caller may tolerate it.
func rankFailure(err error) int {
	ascending := []error{ErrUnavailable, ErrRefused, errTimeout, err}
	return slices.IndexFunc(ascending, func(target error) bool { return errors.Is(err, target) })
}
