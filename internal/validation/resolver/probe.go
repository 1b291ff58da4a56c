package resolver

import (
	"sync"
	"time"
)

// probeTimeout allows three transmissions.
const probeTimeout = 2 * time.Second

// probeName is the name that Probe looks up. A resolver answers for it without asking another server (RFC 6761,
// Section 6.3).
const probeName = "localhost"

// Probe asks each usable resolver once, and returns their addresses by whether any response arrived.
func (c *Client) Probe() (responsive, unresponsive []string) {
	servers := *c.servers.Load()
	probes := make([]*batch, len(servers))
	var running sync.WaitGroup
	for index, server := range servers {
		lookups := []*Lookup{newLookup(Question{Name: probeName, Type: TypeA})}
		probes[index] = &batch{client: c, servers: []string{server}, timeout: probeTimeout, lookups: lookups}
		running.Go(func() { probes[index].run(c.ctx) })
	}
	running.Wait()
	for index, probe := range probes {
		if probe.hasResponse.Load() {
			responsive = append(responsive, servers[index])
		} else {
			unresponsive = append(unresponsive, servers[index])
		}
	}
	return responsive, unresponsive
}
