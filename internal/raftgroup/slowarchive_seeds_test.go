package raftgroup

import (
	"fmt"
	"testing"
	"time"
)

// TestSlowArchiveSeeds makes the archive slow, and then one of its objects unreadable, beside faults of processes and the network.
func TestSlowArchiveSeeds(t *testing.T) {
	for seed := *firstArchiveSeed; seed < *firstArchiveSeed+*archiveSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := startArchiveModel(t, seed)
			m.runSlowArchive()
			m.runUnreadableObject()
		})
	}
}

// runSlowArchive requires that commands do not wait for an archive that has been slow for 10 s of commands.
func (m *archiveModel) runSlowArchive() {
	const commandCount = 25
	latency := 300*time.Millisecond + m.SampleDuration(2200*time.Millisecond)
	m.logFault(fmt.Sprint("slow archive with the latency ", latency), m.members[0])
	m.archive.WriteLatency = latency
	m.runFaults(m.injectTransientFault)
	m.commit(1)
	for endTime := m.Elapsed() + 10*time.Second; m.Elapsed() < endTime; m.Run(50 * time.Millisecond) {
		m.commit(1)
	}
	startTime := m.Elapsed()
	if m.commit(commandCount); m.Elapsed()-startTime > commandCount*latency/2 {
		m.t.Fatalf("%d commands waited %v for a slow archive with the latency %v", commandCount, m.Elapsed()-startTime, latency)
	}
	m.archive.WriteLatency = 0
	m.awaitCompleteArchive()
	m.checkRepair()
}

// runUnreadableObject requires that the group can return from an archive that is complete a minute later, without that object.
func (m *archiveModel) runUnreadableObject() {
	unreadableName := sampleElement(m, m.archive.Store.ListNames())
	m.logFault("unreadable object "+unreadableName, m.members[0])
	m.archive.IsUnreadable = func(name string) bool { return name == unreadableName }
	m.injectTransientFault(sampleElement(m, m.members))
	m.Run(time.Minute)
	m.Network.DelayProbability, m.Network.LossProbability, m.Network.DuplicateProbability = 0, 0, 0
	m.checkArchiveHasEverything()
}

// TestSuspendedHeadSeeds starts a copy of the group on old disks, while the originals keep a slow archive suspended.
func TestSuspendedHeadSeeds(t *testing.T) {
	for seed := *firstArchiveSeed; seed < *firstArchiveSeed+max(*archiveSeedCount/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := startArchiveModel(t, seed)
			m.runRequests(m.SampleDuration(time.Second))
			oldDisks := m.cloneDisks()
			m.archive.WriteLatency = 500*time.Millisecond + m.SampleDuration(time.Second)
			m.runRequests(8*time.Second + m.SampleDuration(2*time.Second))
			m.awaitArchiveProblem("slow")
			m.clone.restoreDisks(oldDisks...)
			m.runRequests(10 * time.Second)
			for _, member := range m.clone.members {
				member.Kill()
			}
			m.archive.WriteLatency = 0
			m.checkRepair()
			m.checkArchiveHasEverything()
		})
	}
}
