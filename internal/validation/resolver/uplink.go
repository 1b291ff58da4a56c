package resolver

import "time"

// ProbeUplink starts a recursion probe at each resolver that has completed one. It does not wait for the results.
func (c *Client) ProbeUplink() {
	for _, monitor := range c.monitors {
		if monitor.hasRecursed.Load() {
			monitor.startProbe()
		}
	}
}

// HasLostUplink reports whether some resolvers have completed a recursion probe, and each of them has failed one since
// startTime or fails one now. It waits for at most recursionProbeTimeout.
func (c *Client) HasLostUplink(startTime time.Time) bool {
	hasFailed, resolverCount := make(chan bool, len(c.monitors)), 0
	for _, monitor := range c.monitors {
		if monitor.hasRecursed.Load() {
			resolverCount++
			go func() {
				if !monitor.hasFailedSince(startTime) {
					<-monitor.startProbe()
				}
				hasFailed <- monitor.hasFailedSince(startTime)
			}()
		}
	}
	for range resolverCount {
		if !<-hasFailed {
			return false
		}
	}
	return resolverCount > 0
}

func (m *recursionMonitor) hasFailedSince(startTime time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastFailure.After(startTime)
}
