package resolver

import (
	"errors"
	"slices"
)

// IsTemporary reports whether a lookup that failed with err could succeed without a change of the domain's records.
func IsTemporary(err error) bool {
	temporary := []error{ErrUnavailable, ErrTimeout, ErrRefused, errServerFailure, errResponseCode}
	return slices.ContainsFunc(temporary, func(target error) bool { return errors.Is(err, target) })
}

// recordFailure notes that server gave no usable answer to lookup. The fault may be that server's own, so the
// lookup fails only when every server has failed.
func (b *batch) recordFailure(server string, lookup *Lookup, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if lookup.finished.Load() {
		return
	}
	if lookup.failures == nil {
		lookup.failures = make(map[string]error)
	}
	lookup.failures[server] = err
	if errors.Is(err, errServerFailure) && !b.isProbe {
		b.client.monitors[server].requestProbe()
	}
	if !slices.ContainsFunc(b.servers, func(other string) bool { return lookup.failures[other] == nil }) && !lookup.isContinuing.Swap(true) {
		b.finishLookup(lookup, Answer{}, b.selectFailure(lookup))
	}
}

// selectFailure returns the error of a lookup that no server has answered. The caller holds the mutex.
func (b *batch) selectFailure(lookup *Lookup) error {
	result := ErrUnavailable
	for _, server := range b.servers {
		err := lookup.failures[server]
		if err == nil && (b.isProbe || b.client.monitors[server].getState() != Unresponsive) {
			err = ErrTimeout
		}
		if err != nil && rankFailure(err) >= rankFailure(result) {
			result = err
		}
	}
	return result
}

// rankFailure orders errors by how much they say about the domain. ErrRefused is low because a caller may tolerate it.
func rankFailure(err error) int {
	ascending := []error{ErrUnavailable, ErrRefused, ErrTimeout, err}
	return slices.IndexFunc(ascending, func(target error) bool { return errors.Is(err, target) })
}
