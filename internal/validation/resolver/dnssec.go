package resolver

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	dnssecCheckInterval = 10 * time.Second
	// dnssecRetryInterval replaces dnssecCheckInterval while a resolver is excluded.
	dnssecRetryInterval = time.Second
	dnssecCheckTimeout  = 2 * time.Second
)

// newRootQuestion returns a question that a recursive resolver answers from its cache, or refuses.
func newRootQuestion() Question { return Question{Type: dnsmessage.TypeSOA} }

// RequireDNSSEC checks the resolvers before it returns, and then periodically until Close. The root
// zone is signed, so a resolver gets lookups only while it answers for that zone with the AD bit. With
// allowIsolated, so does one that responds but cannot answer for the root, unless its last answer omitted the bit.
func (c *Client) RequireDNSSEC(allowIsolated bool, logger *slog.Logger) {
	for _, m := range c.monitors {
		m.mutex.Lock()
		m.isPublic = !allowIsolated
		m.mutex.Unlock()
	}
	configured := *c.servers.Load()
	c.checkDNSSEC(configured, allowIsolated, logger)
	go func() {
		for {
			interval := dnssecCheckInterval
			if len(*c.servers.Load()) < len(configured) {
				interval = dnssecRetryInterval
			}
			select {
			case <-c.ctx.Done():
				return
			case <-time.After(interval):
				c.checkDNSSEC(configured, allowIsolated, logger)
			}
		}
	}()
}

// Err returns an error while RequireDNSSEC excludes every resolver. With allowIsolated, a resolver that is
// only excluded until it responds causes no error.
func (c *Client) Err() error {
	if c.isMissingDNSSEC.Load() {
		return errors.New("no configured resolver validates DNSSEC: none has answered for the root zone with the AD bit")
	}
	return nil
}

// checkDNSSEC sets c.servers to the usable ones among configured.
func (c *Client) checkDNSSEC(configured []string, allowIsolated bool, logger *slog.Logger) {
	checks := make([]*batch, len(configured))
	for index, server := range configured {
		lookups := []*Lookup{newLookup(newRootQuestion()), newLookup(newLocalQuestion())}
		checks[index] = c.newProbe(server, dnssecCheckTimeout, lookups)
		go checks[index].run()
	}
	var usable []string
	isMissingDNSSEC := true
	for index, server := range configured {
		root, local, monitor := checks[index].lookups[0], checks[index].lookups[1], c.monitors[server]
		<-root.done
		<-local.done
		if errors.Is(root.err, ErrUnavailable) { // This process may have no descriptor for the check.
			root = cmp.Or(c.askStream(server, newRootQuestion(), maxMarkerAge*sweepInterval), root)
		}
		monitor.recordRootResult(root)
		isAllowed := root.answer.Authenticated || allowIsolated && !monitor.getHealth().omitsADBit
		isMissingDNSSEC = isMissingDNSSEC && !isAllowed
		if isAllowed && (hasResponse(root) || hasResponse(local)) {
			usable = append(usable, server)
		} else if slices.Contains(*c.servers.Load(), server) && c.ctx.Err() == nil {
			logger.Error("the resolver is not used until it responds and validates DNSSEC", "resolver", server, "error", root.err)
		}
	}
	c.servers.Store(&usable)
	c.isMissingDNSSEC.Store(isMissingDNSSEC)
}
