package resolver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// failedKeyTTL is how long Unbound answers SERVFAIL for a zone whose DNSSEC keys it could not fetch. No setting changes it.
	failedKeyTTL    = time.Minute
	topLevelTimeout = 2 * time.Second
)

var (
	errOutage          = fmt.Errorf("%w: the resolver is down, overloaded or cannot reach the root name servers", ErrUnavailable)
	errFailedKey       = fmt.Errorf("%w: the resolver may have cached a failure during a recent outage", ErrUnavailable)
	errTopLevelFailure = fmt.Errorf("%w: the resolver cannot reach the top-level domain", ErrUnavailable)
)

// ListServers returns the sorted addresses of the configured resolvers, by their state.
func (c *Client) ListServers() map[State][]string {
	servers := make(map[State][]string)
	for _, server := range slices.Sorted(maps.Keys(c.monitors)) {
		state := c.monitors[server].getState()
		if state == Working && !slices.Contains(*c.servers.Load(), server) {
			state = Excluded
		}
		servers[state] = append(servers[state], server)
	}
	return servers
}

// HasLostUplink reports whether some resolvers must reach the root name servers, and each of them has had an outage after since.
func (c *Client) HasLostUplink(since time.Time) (isLost bool) {
	for _, m := range c.monitors {
		if h := m.getHealth(); h.mustRecurse() {
			if !h.hasOutageSince(since) {
				return false
			}
			isLost = true
		}
	}
	return isLost
}

// FindOutage returns an error that wraps ErrUnavailable if a state of the resolvers after since explains lookupErr,
// the temporary error of a lookup of name. It takes at most topLevelTimeout.
func (c *Client) FindOutage(ctx context.Context, name string, lookupErr error, since time.Time) error {
	var working []health
	for _, server := range *c.servers.Load() {
		if h := c.monitors[server].getHealth(); !h.hasOutageSince(since) && !h.recoveryEnd.After(since) {
			working = append(working, h)
		}
	}
	hasNoFailedKey := func(h health) bool {
		return !h.hasRootAnswer || h.omitsADBit || h.lastUplinkLoss.Before(since.Add(-failedKeyTTL))
	}
	switch {
	case len(working) == 0:
		return errOutage
	case errors.Is(lookupErr, errServerFailure) && !slices.ContainsFunc(working, hasNoFailedKey):
		return errFailedKey
	case slices.ContainsFunc(working, func(h health) bool { return !h.hasRootAnswer }):
		return nil // On an isolated network, a top-level domain need not resolve.
	}
	// No subscriber controls a top-level domain, and deploy/unbound.conf does not cache that it has no CAA records.
	ctx, cancel := context.WithTimeout(ctx, topLevelTimeout)
	defer cancel()
	_, err := c.Start(Question{Name: name[strings.LastIndexByte(name, '.')+1:], Type: TypeCAA}).Wait(ctx)
	if errors.Is(err, context.DeadlineExceeded) || IsTemporary(err) && !errors.Is(err, ErrRefused) {
		return errTopLevelFailure
	}
	return nil
}
