package raftgroup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
)

func TestUnreadableObjectIsReplaced(t *testing.T) {
	for _, test := range []struct {
		name, substring string
		rank            int
		isRestarted     bool
	}{
		{"first blob", "/blob/", 0, false},
		{"second blob", "/blob/", 1, false},
		{"manifest", "/manifest/", 0, false},
		{"log", "/log/", 2, false},
		{"head", "/log/", 0, false},
		{"head at a start", "/log/", 0, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.commit(5)
			unreadableName := g.listObjectNames(test.substring)[test.rank]
			g.archive.IsUnreadable = func(name string) bool { return name == unreadableName }
			if test.isRestarted {
				g.restoreDisks(g.cloneDisks()...)
			}
			g.awaitArchiveProblem("cannot read the object")
			g.checkArchiveHasEverything()
		})
	}
}

func TestReadOutageKeepsTheGeneration(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	expected := g.findLeader().replica.Status().Archive
	g.archive.IsUnreadable = func(string) bool { return true }
	g.Run(5 * minUnreadableTime)
	g.archive.IsUnreadable = nil
	g.Run(3 * time.Second)
	if status := g.findLeader().replica.Status().Archive; status != expected {
		t.Errorf("the status is %+v, expected %+v", status, expected)
	}
}

func TestPartialReadOutageLosesNoCommand(t *testing.T) {
	for name, isUnreadable := range map[string]func(g *testGroup, name string) bool{
		"log":      func(_ *testGroup, name string) bool { return strings.Contains(name, "/log/") },
		"blobs":    func(_ *testGroup, name string) bool { return strings.Contains(name, "/blob/") },
		"manifest": func(_ *testGroup, name string) bool { return strings.Contains(name, "/manifest/") },
		"90%":      func(g *testGroup, _ string) bool { return g.SampleChance(0.9) },
	} {
		for duration := minUnreadableTime; duration <= 10*minUnreadableTime; duration += 3 * minUnreadableTime / 2 {
			t.Run(fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				g.commit(5)
				g.archive.IsUnreadable = func(name string) bool { return isUnreadable(g, name) }
				for endTime := g.Elapsed() + duration; g.Elapsed() < endTime; g.commit(1) {
					if g.RunUntil(3*minUnreadableTime/2, g.findLeader().replica.IsArchiveSuspended) {
						t.Fatalf("the archive is suspended: %+v", g.findLeader().replica.Status().Archive)
					}
				}
				g.restoreDisks()
				g.archive.IsUnreadable = nil
				g.checkConvergence()
				g.checkArchiveHasEverything()
			})
		}
	}
}

func TestFailedAppendDuringAReadOutageCausesNoSuspension(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.archive.IsUnreadable = func(name string) bool { return strings.Contains(name, "/log/") }
	g.archive.IsFull = true
	g.After(100*time.Millisecond, func() { g.archive.IsFull = false })
	g.commit(5)
	g.restoreDisks()
	g.archive.IsUnreadable = nil
	g.checkConvergence()
}

// findFirstPartName returns the blob of the snapshot's first part.
func (g *testGroup) findFirstPartName() (partName string) {
	snapshot := testutil.Must(g.findLeader().replica.config.Archive.FindSnapshot(g.t.Context()))
	g.archive.IsUnreadable = func(name string) bool { partName = name; return false }
	testutil.Must(snapshot.ReadPart(g.t.Context(), snapshot.ListParts("")[0]))
	g.archive.IsUnreadable = nil
	return partName
}

// startRepair returns a group whose leader has begun to replace an intact part, and cannot store a manifest.
func startRepair(t *testing.T) (g *testGroup, partName string) {
	g = startArchivedGroup(t, 3)
	g.commit(60)
	g.Run(2 * time.Second)
	partName = g.findFirstPartName()
	g.archive.IsUnreadable = func(name string) bool { return name == partName }
	g.archive.InterceptCreate = func(_, name string, _ func()) bool { return strings.Contains(name, "/manifest/") }
	g.Run(3 * minUnreadableTime)
	return g, partName
}

func TestUnreadablePartIsKeptUntilItIsReplaced(t *testing.T) {
	g, _ := startRepair(t)
	g.commit(1)
	g.restoreDisks()
	g.archive.IsUnreadable = nil
	g.checkConvergence()
}

func TestNextLeaderContinuesARepair(t *testing.T) {
	g, partName := startRepair(t)
	g.archive.IsUnreadable = nil // Its own scrub finds nothing.
	g.restoreDisks(g.cloneDisks()...)
	g.commit(1)
	if status := g.findLeader().replica.Status().Archive; status.IsComplete {
		t.Errorf("the status is %+v before the replacement exists", status)
	}
	g.archive.InterceptCreate = nil
	if g.awaitCompleteArchive(); len(g.listObjectNames(partName)) > 0 {
		t.Errorf("the archive still has %s", partName)
	}
	g.checkArchiveHasEverything()
}

func TestOldDisksReturnAfterAnUnreadableHeadWasReplaced(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	disks := g.cloneDisks()
	g.commit(1)
	headName := g.listObjectNames("/log/")[0]
	g.archive.IsUnreadable = func(name string) bool { return name == headName }
	g.awaitArchiveProblem("cannot read the object")
	if g.awaitCompleteArchive(); len(g.listObjectNames(headName)) > 0 {
		t.Errorf("the archive still has %s", headName)
	}
	g.restoreDisks(disks...)
	g.checkConvergence()
}

func TestReplacementsThatDoNotHelpBecomeRare(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.IsUnreadable = func(name string) bool { return strings.Contains(name, "/blob/") }
	manifestCount := 0
	g.archive.InterceptCreate = func(_, name string, _ func()) bool {
		manifestCount += strings.Count(name, "/manifest/")
		return false
	}
	if g.Run(64 * minUnreadableTime); manifestCount == 0 || manifestCount > 6 {
		t.Errorf("the leader has stored %d snapshots, expected 1 to 6", manifestCount)
	}
}

func TestArchiveWithoutAReadableObjectIsReplaced(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.commit(5)
			unreadableNames := g.archive.Store.ListNames()
			g.archive.IsUnreadable = func(name string) bool { return slices.Contains(unreadableNames, name) }
			if isRestarted {
				g.restoreDisks(g.cloneDisks()...)
			}
			g.Run(5 * minUnreadableTime)
			g.checkArchiveHasEverything()
		})
	}
}

func TestUnreadableArchiveOfAnotherCAStaysUnchanged(t *testing.T) {
	for _, generation := range []uint64{1, 1 << 60} {
		for _, unreadableCount := range []int{1, 2} {
			g, store := startArchivedGroup(t, 3), walarchive.NewMemoryStore()
			foreign := testutil.Must(walarchive.New(walarchive.Options{Store: store, Group: "test", Key: make([]byte, walarchive.KeySize), CA: "another CA"}))
			for index := range uint64(2) {
				testutil.Must(foreign.Append(t.Context(), testutil.Must(foreign.FindHead(t.Context())), generation+index, walarchive.Batch{}))
			}
			expected := store.ListNames()
			g.archive.ReplaceStore(store)
			g.archive.IsUnreadable = func(name string) bool { return slices.Contains(expected[:unreadableCount], name) }
			g.Run(5 * minUnreadableTime)
			g.commit(1)
			if names := g.archive.Store.ListNames(); !slices.Equal(names, expected) {
				t.Errorf("the store has the objects %q, expected %q", names, expected)
			}
		}
	}
}

func TestFailoverDuringAReadOutage(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.archive.IsUnreadable = func(string) bool { return true }
	g.findLeader().Kill()
	startTime := g.Elapsed()
	if g.commit(1); g.Elapsed()-startTime > 4*time.Second {
		t.Errorf("the command took %v of virtual time", g.Elapsed()-startTime)
	}
}

// TestUnreadableSeeds makes objects unreadable, for a while or for good, beside the other faults of processes and of the archive.
func TestUnreadableSeeds(t *testing.T) {
	for seed := *firstArchiveSeed; seed < *firstArchiveSeed+max(*archiveSeedCount/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := startArchiveModel(t, seed)
			lostNames := map[string]bool{}
			for range 3 {
				substring, probability := sampleElement(m, []string{"/", "/log/", "/blob/", "/manifest/"}), sampleElement(m, []float64{0, 0.5, 0.9, 1})
				m.archive.IsUnreadable = func(name string) bool {
					return lostNames[name] || strings.Contains(name, substring) && m.SampleChance(probability)
				}
				for range 2 {
					m.runFaults(func(*testMember) { lostNames[sampleElement(m, m.archive.Store.ListNames())] = true })
					m.Run(m.SampleDuration(3 * minUnreadableTime))
				}
				probability = 0
				m.Run(20 * minUnreadableTime)
				m.checkRepair()
			}
			m.checkArchiveHasEverything()
		})
	}
}

func TestRestartedLeaderServesDuringAReadOutage(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.Run(time.Second)
	g.archive.IsUnreadable = func(string) bool { return true }
	leader := g.findLeader()
	leader.restartWithDisk(leader.Disk.Clone())
	startTime := g.Elapsed()
	g.waitUntil(5*time.Second, "the restarted replica has joined", func() bool { return leader.replica.session != nil && leader.replica.session.node != nil })
	s := leader.replica.session
	s.post(s.election.campaign)
	if g.commit(1); g.findLeader() != leader || g.Elapsed()-startTime > 4*time.Second {
		t.Errorf("the command took %v of virtual time with the leader %s, expected at most 4s with %s", g.Elapsed()-startTime, g.findLeader().Name, leader.Name)
	}
}

func TestOldDisksWaitForReadsThatFailSlowly(t *testing.T) {
	for _, latency := range []time.Duration{1500 * time.Millisecond, archiveCallTimeout} {
		for _, changesGeneration := range []bool{false, true} {
			t.Run(fmt.Sprintf("latency=%v, later generation=%t", latency, changesGeneration), func(t *testing.T) {
				g, disks := startGroupWithLaterCommands(t, changesGeneration)
				g.archive.IsUnreadable, g.archive.UnreadableLatency = func(name string) bool { return strings.Contains(name, "/log/") }, latency
				g.restoreDisks(disks...)
				g.checkNoLeaderOrAdvice(2 * time.Minute)
				g.archive.IsUnreadable = nil
				g.Run(5 * latency)
				g.checkConvergence()
			})
		}
	}
}

// hangHeadReads makes each read of the current head use up the timeout of its call.
func (g *testGroup) hangHeadReads() {
	headName := g.listObjectNames("/log/")[0]
	g.archive.IsUnreadable, g.archive.UnreadableLatency = func(name string) bool { return name == headName }, archiveCallTimeout
	// The requests of a simulated call share one virtual time. Those after the head's find their context canceled.
	hangTimes := map[string]time.Duration{}
	g.archive.InterceptRead = func(from, name string) error {
		member := g.members[slices.IndexFunc(g.members, func(member *testMember) bool { return member.Name == from })]
		if s := member.replica.session; s != nil && s.replay.run != nil {
			return nil // The calls of a replay have no timeout.
		}
		if name == headName {
			hangTimes[from] = g.Elapsed()
		} else if hangTimes[from] == g.Elapsed() {
			return context.Canceled
		}
		return nil
	}
}

func TestOverrideGivesUpOnlyAHeadWhoseReadHangs(t *testing.T) {
	g, _ := startGroupWithLaterCommands(t, false)
	g.hangHeadReads()
	g.restoreDisks()
	g.checkNoLeaderOrAdvice(30 * time.Second)
	g.members[0].replica.OverrideRestartRule()
	g.acknowledged = g.acknowledged[:14]
	g.waitUntil(time.Minute, "a replica leads", func() bool { return g.findLeader() != nil })
	g.checkConvergence()
}

func TestSuccessorOfAFencedLeaderWaitsForAHeadBeyondItsLog(t *testing.T) {
	g := startOvertakenGroup(t)
	g.archive.IsUnreadable = func(string) bool { return true }
	g.Run(time.Second)
	leader := g.findLeader()
	leader.Kill()
	if g.RunUntil(time.Minute, func() bool { return g.findLeader() != nil && g.findLeader().replica.IsArchiveSuspended() }) {
		t.Fatal("the successor has suspended the archive of the copy")
	}
	g.archive.IsUnreadable = nil
	leader.Start()
	g.checkConvergence()
}

func TestOwnUnreadableHeadDoesNotFenceTheLeader(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.archive.IsUnreadable = func(string) bool { return true }
	g.archive.InterceptCreate = func(_, _ string, deliver func()) bool { deliver(); return true }
	outcome := g.propose(g.findLeader(), "appended without a response")
	g.waitUntil(20*time.Second, "the command is applied", func() bool { return *outcome == nil })
	g.archive.IsUnreadable, g.archive.InterceptCreate = nil, nil
	g.checkArchiveHasEverything()
}

// checkRestoreOnEmptyDisks ends the read faults, erases all disks, and returns an error if acknowledged commands are lost.
func (g *testGroup) checkRestoreOnEmptyDisks() error {
	g.restoreDisks()
	g.endReadFaults()
	if !g.RunUntil(time.Minute, func() bool { return g.findLeader() != nil }) {
		g.overrideOnAdvice("")
		g.waitUntil(time.Minute, "a replica leads", func() bool { return g.findLeader() != nil })
	}
	if lostCount := len(g.acknowledged) - len(g.findLeader().list.commands); lostCount > 0 {
		return fmt.Errorf("the restore loses %d acknowledged commands", lostCount)
	}
	return nil
}

func (g *testGroup) commitEverySecond(commandCount int) {
	for range commandCount {
		g.commit(1)
		g.Run(time.Second)
	}
}

func TestFalseCorruptionLosesNoCommand(t *testing.T) {
	for faultName, injectFault := range map[string]func(*testGroup, string){
		"denied": (*testGroup).denyReads,
		"wrong bytes": func(g *testGroup, substring string) {
			g.archive.IsReadCorrupted = func(name string) bool { return strings.Contains(name, substring) }
		},
	} {
		for _, substring := range []string{"/", "/log/", "/blob/", "/manifest/"} {
			t.Run(faultName+" "+substring, func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				g.commit(5)
				generation, manifestCount := g.findLeader().replica.Status().Archive.Generation, 0
				g.archive.InterceptCreate = func(_, name string, _ func()) bool {
					manifestCount += strings.Count(name, "/manifest/")
					return false
				}
				injectFault(g, substring)
				g.commitEverySecond(30)
				if status := g.findLeader().replica.Status().Archive; status.IsComplete || status.Generation != generation || manifestCount > 3 {
					t.Errorf("the status is %+v after %d snapshots, expected an incomplete generation %d after at most 3", status, manifestCount, generation)
				}
				if err := g.checkRestoreOnEmptyDisks(); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestPartWithWrongBytesIsKeptUntilItIsReplaced(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(60)
	g.Run(2 * time.Second)
	partName := g.findFirstPartName()
	g.archive.IsReadCorrupted = func(name string) bool { return name == partName }
	g.archive.InterceptCreate = func(_, name string, _ func()) bool { return strings.Contains(name, "/manifest/") }
	g.awaitArchiveProblem("checksum")
	g.commit(1)
	if err := g.checkRestoreOnEmptyDisks(); err != nil {
		t.Fatal(err)
	}
}

func TestHangingReadsDoNotDelayAStart(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	leader := g.findLeader()
	g.members[slices.IndexFunc(g.members, func(member *testMember) bool { return member != leader })].Kill()
	g.commit(5)
	g.archive.IsUnreadable, g.archive.UnreadableLatency = func(string) bool { return true }, archiveCallTimeout
	disks := g.cloneDisks()
	disks[slices.Index(g.members, leader)] = simenv.NewDisk()
	g.restoreDisks(disks...)
	g.waitUntil(10*time.Second, "a replica leads", func() bool { return g.findLeader() != nil })
	g.checkConvergence()
}

// startOnEmptyDisksWithHangingReads returns a group that is in its first reads of the archive.
func startOnEmptyDisksWithHangingReads(t *testing.T) *testGroup {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.failReads("/log/")
	g.archive.UnreadableLatency = archiveCallTimeout
	g.restoreDisks()
	g.Run(time.Second)
	return g
}

func TestDiagnosisNamesAnArchiveWhoseReadsHang(t *testing.T) {
	g := startOnEmptyDisksWithHangingReads(t)
	if diagnosis := g.awaitDiagnosis(g.members[0]); !strings.Contains(strings.Join(diagnosis.Omissions, " "), "What only the WAL archive has") {
		t.Errorf("the diagnosis is %+v, expected the archive among its omissions", diagnosis)
	}
}

func TestWithdrawnOverrideHasNoLaterEffect(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			g := startOnEmptyDisksWithHangingReads(t)
			replica := g.members[0].replica
			replica.RequestOverride(func(err error) { t.Errorf("the withdrawn override has finished with the error %v", err) })
			if g.Run(delay); !replica.WithdrawOverride() {
				t.Fatal("the override cannot be withdrawn")
			}
			g.checkNoLeaderOrAdvice(3 * time.Minute)
			g.endReadFaults()
			g.Run(5 * archiveCallTimeout)
			g.checkConvergence()
		})
	}
}

func TestOverrideThatReplaysASuspendedArchiveIsNotWithdrawn(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.WriteLatency = time.Second
	g.commit(10)
	g.Run(10 * time.Second)
	g.restoreDisks()
	g.archive.WriteLatency, g.archive.Latency = 0, 100*time.Millisecond
	g.checkNoLeaderAmong(g.members...)
	replica, outcome := g.members[0].replica, new(errPending)
	replica.RequestOverride(func(err error) { *outcome = err })
	g.waitUntil(time.Minute, "the replica has replayed an entry", func() bool { return replica.Status().Applied > 1 })
	if replica.WithdrawOverride() {
		t.Error("the override is withdrawn after it has adopted a suspended archive")
	}
	requireErrorIs(t, g.awaitOutcome(outcome), nil)
}
