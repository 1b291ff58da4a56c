package raftgroup

import (
	"fmt"
	"slices"
	"time"
)

// runResumedCopies pauses the group, lets copies of it take over, and resumes it beside them. The archive is reachable, but may
// be slow, and a firewall may have dropped the idle connections.
func (m *archiveModel) runResumedCopies() {
	m.runRequests(m.SampleDuration(time.Second))
	for i, disk := range m.cloneDisks() {
		m.members[i].Pause()
		m.clone.members[i].file = m.file
		m.clone.members[i].restartWithDisk(disk)
	}
	m.runRequests(minPause + m.SampleDuration(5*time.Second))
	if m.SampleChance(0.7) {
		m.archive.Latency, m.archive.WriteLatency = m.SampleDuration(750*time.Millisecond), m.SampleDuration(200*time.Millisecond)
	}
	m.logFault(fmt.Sprintf("resumption with the latency %v", m.archive.Latency), m.members[0])
	for _, member := range m.members {
		if m.SampleChance(0.7) {
			member.DropArchiveConnections()
		}
		m.After(m.SampleDuration(300*time.Millisecond), member.Resume)
	}
	m.runRequests(time.Second + m.SampleDuration(30*time.Second))
	m.archive.Latency, m.archive.WriteLatency = 0, 0
	m.runRequests(5 * time.Second)
	m.waitUntil(time.Minute, "either side has a complete archive", func() bool {
		for _, leader := range []*testMember{m.findLeader(), m.clone.findLeader()} {
			if leader != nil && leader.replica.Status().Archive.IsComplete {
				return true
			}
		}
		return false
	})
	for _, member := range m.clone.members {
		member.Kill()
	}
	// A simulated call keeps the latency that it had at its start, for each of its objects.
	m.RunUntil(5*time.Minute, func() bool {
		return m.findLeader() != nil && !slices.ContainsFunc(m.members, func(member *testMember) bool {
			return member.replica.session != nil && member.replica.session.replay.run != nil
		})
	})
	m.checkRepair()
}
