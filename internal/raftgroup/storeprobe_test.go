package raftgroup

import (
	"fmt"
	"testing"
	"time"
)

// Each request of the store takes less than suspensionTicks, but a probe and the first create together take longer.
func TestProbeOfTheStoreLetsOnlyOneCopyServe(t *testing.T) {
	for _, latency := range []time.Duration{650 * time.Millisecond, 1500 * time.Millisecond} {
		for _, isHeadUnknown := range []bool{false, true} {
			t.Run(fmt.Sprintf("latency=%v, unknown head=%t", latency, isHeadUnknown), func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				if isHeadUnknown {
					g.failReads("/")
					g.failNextAppend()
				}
				g.archive.ProbeStepCount, g.archive.WriteLatency = 3, latency
				copies := g.restartBesideCopies()
				if checkOneHistory(g, copies, 30*time.Second); g.findLeader() == nil && copies.findLeader() == nil {
					t.Error("neither side serves")
				}
				if count := g.archive.ProbingCreateCount; count > 0 { // A simulated claim gets its result even after its timeout.
					t.Errorf("%d creates have included a probe, expected none", count)
				}
			})
		}
	}
}

func TestProbeOfTheStoreCausesNoSuspension(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.ProbeStepCount, g.archive.WriteLatency = 3, 500*time.Millisecond
	g.restoreDisks(g.cloneDisks()...)
	if g.commit(1); g.findLeader().replica.IsArchiveSuspended() {
		t.Errorf("the status is %+v, expected an active archive", g.findLeader().replica.Status().Archive)
	}
}

func TestHangingProbeOfTheStoreDoesNotDelayTheGroup(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.ProbeStepCount, g.archive.WriteLatency = 3, archiveCallTimeout
	startTime := g.Elapsed()
	g.findLeader().Kill()
	if g.commit(1); g.Elapsed()-startTime > 4*time.Second {
		t.Errorf("the command took %v of virtual time, expected at most 4s", g.Elapsed()-startTime)
	}
}

// The store responds to each request before suspensionTicks, but reading its head and the next listing together take longer.
func TestAbandonedReadLetsOnlyOneCopyServe(t *testing.T) {
	for name, injectFault := range map[string]func(*testGroup){
		"known head, hanging read": func(g *testGroup) { g.failReads("/"); g.archive.UnreadableLatency = archiveCallTimeout },
		"known head, failing read": func(g *testGroup) { g.failReads("/") },
		"unknown head, hanging read": func(g *testGroup) {
			g.failReads("/")
			g.failNextAppend()
			g.archive.UnreadableLatency = archiveCallTimeout
		},
		"unknown head, failing read": func(g *testGroup) { g.failReads("/"); g.failNextAppend() },
	} {
		for _, latency := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, 800 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s, latency=%v", name, latency), func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				g.Run(time.Second)
				injectFault(g)
				g.archive.Latency = latency
				copies := g.restartBesideCopies()
				if checkOneHistory(g, copies, time.Minute); g.findLeader() == nil && copies.findLeader() == nil {
					t.Error("neither side serves")
				}
			})
		}
	}
}

func (g *testGroup) restartBesideCopies() (copies *testGroup) {
	copies = addTestGroup(g.t, g.Environment, "clone-", len(g.members))
	copies.archive = g.archive
	copies.restoreDisks(g.cloneDisks()...)
	g.restoreDisks(g.cloneDisks()...)
	return copies
}
