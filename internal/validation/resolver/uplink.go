package resolver

import "time"

// uplinkFailureCount consecutive probes must fail, because a few unreachable root name servers fail single ones.
const uplinkFailureCount = 2

// ProbeUplink starts a recursion probe at each resolver that has completed one. It does not wait for the results.
func (c *Client) ProbeUplink() {
	for _, monitor := range c.uplinkMonitors {
		if monitor.hasRecursed.Load() {
			monitor.startProbe()
		}
	}
}

// HasLostUplink reports whether some resolvers have completed a recursion probe, and each of them has failed
// uplinkFailureCount consecutive ones since startTime or does so now. It waits for at most that many probes.
func (c *Client) HasLostUplink(startTime time.Time) bool {
	hasFailed, resolverCount := make(chan bool, len(c.uplinkMonitors)), 0
	for _, monitor := range c.uplinkMonitors {
		if monitor.hasRecursed.Load() {
			resolverCount++
			go func() { hasFailed <- monitor.hasLostUplink(startTime) }()
		}
	}
	for range resolverCount {
		if !<-hasFailed {
			return false
		}
	}
	return resolverCount > 0
}

// hasLostUplink starts probes until one succeeds, or until uplinkFailureCount consecutive ones have failed, the last after startTime.
func (m *recursionMonitor) hasLostUplink(startTime time.Time) bool {
	for probeCount := 0; ; probeCount++ {
		m.mutex.Lock()
		isLost, isWorking := m.lastUplinkLoss.After(startTime), probeCount > 0 && m.failureCount == 0
		m.mutex.Unlock()
		if isLost || isWorking || probeCount == uplinkFailureCount {
			return isLost
		}
		if probeCount > 0 {
			time.Sleep(recursionProbeInterval) // Until then, startProbe returns the same probe.
		}
		<-m.startProbe()
	}
}

// recordRootAnswer sets reachesRoot, and starts a probe of the uplink until one has succeeded, which HasLostUplink needs before an outage.
func (m *recursionMonitor) recordRootAnswer() {
	m.reachesRoot.Store(true)
	if uplink := m.client.uplinkMonitors[m.server]; uplink != m && !uplink.hasRecursed.Load() {
		uplink.startProbe()
	}
}
