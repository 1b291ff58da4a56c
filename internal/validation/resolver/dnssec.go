package resolver

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	dnssecCheckInterval = 10 * time.Second
	dnssecCheckTimeout  = 2 * time.Second
)

// newRootQuestion returns a question that a recursive resolver answers from its cache, or refuses.
func newRootQuestion() Question { return Question{Type: dnsmessage.TypeSOA} }

// RequireDNSSEC checks the resolvers before it returns, and then periodically until Close. The root
// zone is signed, so a resolver that answers for it without the AD bit does not validate. It gets no
// lookup until it sets the bit. A resolver that cannot answer for the root keeps its previous state,
// which at first is usable only with allowIsolated. With allowIsolated, so does one that has its own root zone.
func (c *Client) RequireDNSSEC(allowIsolated bool, logger *slog.Logger) {
	configured := *c.servers.Load()
	if !allowIsolated {
		c.servers.Store(new([]string))
	}
	c.checkDNSSEC(configured, allowIsolated, logger)
	go func() {
		for {
			select {
			case <-c.ctx.Done():
				return
			case <-time.After(dnssecCheckInterval):
				c.checkDNSSEC(configured, allowIsolated, logger)
			}
		}
	}()
}

// Err returns an error while RequireDNSSEC excludes every resolver.
func (c *Client) Err() error {
	if len(*c.servers.Load()) == 0 {
		return errors.New("no configured resolver validates DNSSEC: none has answered for the root zone with the AD bit")
	}
	return nil
}

// checkDNSSEC sets c.servers to the usable ones among configured.
func (c *Client) checkDNSSEC(configured []string, allowIsolated bool, logger *slog.Logger) {
	lookups := make([]*Lookup, len(configured))
	var checks sync.WaitGroup
	for index, server := range configured {
		lookups[index] = newLookup(newRootQuestion())
		check := &batch{client: c, servers: []string{server}, timeout: dnssecCheckTimeout, lookups: lookups[index : index+1]}
		checks.Go(func() { check.run(c.ctx) })
	}
	checks.Wait()
	var usable []string
	for index, server := range configured {
		if lookups[index].err == nil {
			c.monitors[server].reachesRoot.Store(true)
		}
		wasUsable := slices.Contains(*c.servers.Load(), server)
		lookup := lookups[index]
		if lookup.answer.Authenticated || (lookup.err != nil || allowIsolated && lookup.answer.isAuthoritative) && wasUsable {
			usable = append(usable, server)
		} else if wasUsable {
			logger.Error("the resolver does not validate DNSSEC, and is not used until it does", "resolver", server)
		}
	}
	c.servers.Store(&usable)
}
