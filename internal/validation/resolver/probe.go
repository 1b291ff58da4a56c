package resolver

import (
	"sync"
	"time"

	"github.com/miekg/dns"
)

// A resolver is unresponsive after livenessAttemptCount queries that each waited for livenessTimeout.
const livenessAttemptCount, livenessTimeout = 2, time.Second

// probeName is the name that Probe looks up. A resolver answers for it without asking another server (RFC 6761,
// Section 6.3).
const probeName = "localhost"

// Probe asks each usable resolver once, and returns their addresses by whether any response arrived.
func (c *Client) Probe() (responsive, unresponsive []string) {
	servers := *c.servers.Load()
	hasResponse := make([]bool, len(servers))
	var running sync.WaitGroup
	for index, server := range servers {
		running.Go(func() {
			client := dns.Client{Timeout: livenessTimeout}
			for attempt := 0; attempt < livenessAttemptCount && !hasResponse[index]; attempt++ {
				_, _, err := client.ExchangeContext(c.ctx, new(dns.Msg).SetQuestion(dns.Fqdn(probeName), dns.TypeA), server)
				hasResponse[index] = err == nil
			}
		})
	}
	running.Wait()
	for index := range servers {
		if hasResponse[index] {
			responsive = append(responsive, servers[index])
		} else {
			unresponsive = append(unresponsive, servers[index])
		}
	}
	return responsive, unresponsive
}
