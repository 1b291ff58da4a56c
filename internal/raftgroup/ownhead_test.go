package raftgroup

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
)

// failReads makes the objects whose names contain substring unreadable.
func (g *testGroup) failReads(substring string) {
	g.archive.IsUnreadable = func(name string) bool { return strings.Contains(name, substring) }
}

// denyReads makes the store deny that the objects whose names contain substring exist, although it lists them.
func (g *testGroup) denyReads(substring string) {
	g.archive.InterceptRead = func(_, name string) error {
		if strings.Contains(name, substring) && !strings.HasSuffix(name, "/") {
			return walarchive.ErrNotFound
		}
		return nil
	}
}

func (g *testGroup) endReadFaults() {
	g.archive.IsUnreadable, g.archive.IsReadCorrupted, g.archive.InterceptRead, g.archive.UnreadableLatency = nil, nil, nil, 0
}

// checkNoReplicaApplies runs the group for duration.
func (g *testGroup) checkNoReplicaApplies(command string, duration time.Duration) {
	g.t.Helper()
	startTime := g.Elapsed()
	if g.RunUntil(duration, func() bool {
		return slices.ContainsFunc(g.members, func(member *testMember) bool { return slices.Contains(member.list.commands, command) })
	}) {
		g.t.Fatalf("the group forks after %v", g.Elapsed()-startTime)
	}
}

// failNextAppend lets the next append arrive, and kills the leader before it gets the response.
func (g *testGroup) failNextAppend() (killed *testMember) {
	leader, hasArrived := g.findLeader(), false
	g.archive.InterceptCreate = func(_, name string, deliver func()) bool {
		if hasArrived = walarchive.IsLogName(name); hasArrived {
			deliver()
		}
		return hasArrived
	}
	g.propose(leader, "appended without a response")
	g.waitUntil(time.Second, "the append arrives", func() bool { return hasArrived })
	leader.Kill()
	g.archive.InterceptCreate = nil
	return leader
}

func TestSuccessorWithALongerLogWaitsForAnUnreadableHead(t *testing.T) {
	for faultName, injectFault := range map[string]func(*testGroup){
		"all objects": func(g *testGroup) { g.failReads("/") },
		"log":         func(g *testGroup) { g.failReads("/log/") },
		"head":        func(g *testGroup) { g.failReads(g.listObjectNames("/log/")[0]) },
		"hanging log": func(g *testGroup) { g.failReads("/log/"); g.archive.UnreadableLatency = archiveCallTimeout },
		"denied log":  func(g *testGroup) { g.denyReads("/log/") },
	} {
		for _, commands := range [][]string{{"first"}, {"first", "second"}} {
			for _, restartsAll := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %d appends, full restart=%t", faultName, len(commands), restartsAll), func(t *testing.T) {
					g := startGroupOvertakenBy(t, commands...)
					injectFault(g)
					leader := g.findLeader()
					for index := range 3 {
						g.propose(leader, fmt.Sprint("fenced ", index))
						g.Run(400 * time.Millisecond)
					}
					if leader.Kill(); restartsAll {
						g.restoreDisks(g.cloneDisks()...)
					}
					g.checkNoReplicaApplies("fenced 0", 2*time.Minute)
					g.endReadFaults()
					leader.Start()
					g.Run(5 * archiveCallTimeout)
					g.checkConvergence()
				})
			}
		}
	}
}

// No replica knows of the copy here, because the leader dies before any response of the store.
func TestSuccessorOfAnUnawareLeaderWaitsForAnUnreadableHead(t *testing.T) {
	g := startOvertakenGroup(t)
	g.failReads("/log/")
	leader := g.findLeader()
	g.Block(leader.Name, simenv.ArchiveName)
	for index := range 3 {
		g.propose(leader, fmt.Sprint("fenced ", index))
		g.Run(50 * time.Millisecond)
	}
	leader.Kill()
	g.checkNoReplicaApplies("fenced 0", 2*time.Minute)
	g.Heal()
	g.endReadFaults()
	leader.Start()
	g.checkConvergence()
}

func TestSuccessorWaitsForAnUnreadableGenerationOfACopy(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	leader, generation := g.findLeader(), g.findLeader().replica.Status().Archive.Generation
	archive := leader.replica.config.Archive
	testutil.Must(archive.Append(t.Context(), testutil.Must(archive.FindHead(t.Context())), generation+1, walarchive.Batch{}))
	g.failReads("/")
	g.propose(leader, "fenced")
	g.Run(50 * time.Millisecond)
	leader.Kill()
	g.checkNoReplicaApplies("fenced", 2*time.Minute)
}

func TestOverrideGivesUpAnUnprovenHead(t *testing.T) {
	g := startOvertakenGroup(t)
	g.failReads("/log/")
	leader := g.findLeader()
	for index := range 3 {
		g.propose(leader, fmt.Sprint("fenced ", index))
		g.Run(50 * time.Millisecond)
	}
	leader.restartWithDisk(leader.Disk.Clone())
	g.Run(10 * time.Second)
	g.awaitArchiveProblem("a copy of the group may have changed the archive")
	if !slices.ContainsFunc(g.members, func(member *testMember) bool {
		return strings.Contains(member.replica.Status().Reason, "only if no copy runs")
	}) {
		t.Error("no replica names the remedy in its reason")
	}
	if diagnosis := g.awaitDiagnosis(leader); diagnosis.IsServing || diagnosis.Progress != "" {
		t.Fatalf("the diagnosis %+v rejects an override", diagnosis)
	}
	leader.replica.OverrideRestartRule()
	g.acknowledged = g.acknowledged[:5]
	g.commit(1)
	g.endReadFaults()
	g.checkArchiveHasEverything()
}

func TestLeaderChangeInAReadOutageCausesNoSuspension(t *testing.T) {
	for _, substring := range []string{"/", "/log/"} {
		for _, latency := range []time.Duration{0, archiveCallTimeout} {
			for _, restartsAll := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, latency=%v, full restart=%t", substring, latency, restartsAll), func(t *testing.T) {
					g := startArchivedGroup(t, 3)
					g.commit(5)
					g.failReads(substring)
					g.archive.UnreadableLatency = latency
					leader, generation := g.findLeader(), g.findLeader().replica.Status().Archive.Generation
					if restartsAll {
						g.Run((ownHeadStoreTicks + 2) * tickInterval)
						g.restoreDisks(g.cloneDisks()...)
					} else {
						leader.restartWithDisk(leader.Disk.Clone())
					}
					for range 30 {
						g.commitEverySecond(1)
						if replica := g.findLeader().replica; replica.IsArchiveSuspended() || replica.Status().Archive.Generation != generation {
							t.Fatalf("the status is %+v, expected an active generation %d", replica.Status().Archive, generation)
						}
					}
					if err := g.checkRestoreOnEmptyDisks(); err != nil {
						t.Fatal(err)
					}
				})
			}
		}
	}
}

// checkSuspensionEnds commits commands until the archive is active, and then erases the group.
func (g *testGroup) checkSuspensionEnds(timeout time.Duration) {
	g.t.Helper()
	for endTime := g.Elapsed() + timeout; g.findLeader().replica.IsArchiveSuspended(); g.commitEverySecond(1) {
		if g.Elapsed() > endTime {
			g.t.Fatalf("the archive is suspended after %v: %+v", timeout, g.findLeader().replica.Status().Archive)
		}
	}
	g.commitEverySecond(30)
	testutil.RequireNoError(g.t, g.checkRestoreOnEmptyDisks())
}

func TestUnknownOwnHeadIsReplacedDuringAReadOutage(t *testing.T) {
	for _, substring := range []string{"/", "/log/"} {
		for _, latency := range []time.Duration{0, archiveCallTimeout} {
			t.Run(fmt.Sprintf("%s, latency=%v", substring, latency), func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				g.commit(5)
				g.failReads(substring)
				g.archive.UnreadableLatency = latency
				startTime := g.Elapsed()
				g.failNextAppend().Start()
				if g.commit(1); g.Elapsed()-startTime > 4*time.Second {
					t.Errorf("the command took %v of virtual time, expected at most 4s", g.Elapsed()-startTime)
				}
				if substring == "/" { // The snapshot follows only after the reads of the manifest have failed.
					g.checkSuspensionEnds(10*time.Second + 4*latency)
					return
				}
				g.commitEverySecond(30)
				testutil.RequireNoError(t, g.checkRestoreOnEmptyDisks())
			})
		}
	}
}

func TestSuspensionEndsDuringAReadOutage(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.failReads("/")
	g.archive.IsDown = true
	g.commit(5)
	g.archive.IsDown = false
	g.checkSuspensionEnds(12 * time.Second)
}

func TestHangingHeadIsReplaced(t *testing.T) {
	for _, isSuspended := range []bool{false, true} {
		t.Run(fmt.Sprint("suspended=", isSuspended), func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.commit(5)
			if g.archive.IsDown = isSuspended; isSuspended {
				g.commit(1)
				g.archive.Store.Restart() // The replicas know no head of this incarnation.
			}
			g.hangHeadReads()
			g.archive.IsDown = false
			g.restoreDisks(g.cloneDisks()...)
			g.waitUntil(2*time.Minute, "the archive is complete", func() bool { return g.findLeader() != nil && g.findLeader().replica.Status().Archive.IsComplete })
			g.checkArchiveHasEverything()
		})
	}
}

// The followers get a deferred notice only with the next entry, and none follows here.
func TestSuccessorServesAfterTwoAppendsWithDeferredNotices(t *testing.T) {
	g := newTestGroup(t, 3)
	g.archive = simenv.NewArchiveServer()
	for _, member := range g.members {
		member.configure = func(config *Config) { config.DeferCommitNotices = true }
	}
	g.startAll()
	g.awaitCompleteArchive()
	g.failReads("/")
	g.archive.WriteLatency = 20 * time.Millisecond
	leader, objectCount := g.findLeader(), len(g.listObjectNames("/log/"))
	for index := range 2 {
		g.propose(leader, fmt.Sprint("pipelined ", index))
		g.Run(10 * time.Millisecond)
	}
	g.waitUntil(time.Second, "both appends arrive", func() bool { return len(g.listObjectNames("/log/")) == objectCount+2 })
	leader.Kill()
	g.commit(1)
}

// The stored hardState.OwnHead is several appends old here.
func TestIntactPredecessorProvesAnUnreadableHead(t *testing.T) {
	for name, injectFault := range map[string]func(*testGroup){
		"corrupt":    func(g *testGroup) { g.corruptObject("/log/", 0) },
		"unreadable": func(g *testGroup) { g.failReads(g.listObjectNames("/log/")[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.archive.WriteLatency = 20 * time.Millisecond
			for index := range 2 {
				g.propose(g.findLeader(), fmt.Sprint("pipelined ", index))
				g.Run(10 * time.Millisecond)
			}
			g.Run(50 * time.Millisecond)
			injectFault(g)
			g.restoreDisks(g.cloneDisks()...)
			g.commit(1)
			g.checkArchiveHasEverything()
		})
	}
}

// TestCopySeeds lets the reads of the archive fail, hang or deny objects while a group resumes beside its copy, and while the
// leaders of both change. Listings and writes work.
func TestCopySeeds(t *testing.T) {
	for seed := *firstArchiveSeed; seed < *firstArchiveSeed+max(*archiveSeedCount/2, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := startArchiveModel(t, seed)
			m.runCopiesInAReadOutage()
			m.checkArchiveHasEverything()
		})
	}
}

func (m *archiveModel) runRequests(duration time.Duration) {
	for endTime := m.Elapsed() + duration; m.Elapsed() < endTime; m.Run(m.SampleDuration(100 * time.Millisecond)) {
		m.sendRequests()
	}
}

func (m *archiveModel) runCopiesInAReadOutage() {
	m.runRequests(m.SampleDuration(time.Second))
	for i, disk := range m.cloneDisks() {
		m.members[i].Pause()
		m.clone.members[i].restartWithDisk(disk)
	}
	m.runRequests(minPause + m.SampleDuration(time.Second))
	m.waitUntil(time.Minute, "the copy serves", func() bool { return m.clone.findLeader() != nil })
	substring := sampleElement(m, []string{"/", "/log/"})
	if m.SampleChance(0.25) {
		m.denyReads(substring)
	} else {
		m.failReads(substring)
		m.archive.UnreadableLatency = sampleElement(m, []time.Duration{0, 0, time.Second, archiveCallTimeout})
	}
	m.logFault("read outage of "+substring, m.members[0])
	for _, member := range m.members {
		member.Resume()
	}
	for range 4 {
		m.runRequests(m.SampleDuration(20 * time.Second >> m.Random.IntN(8)))
		g, restartsAll := sampleElement(m, []*testGroup{m.testGroup, m.testGroup, m.clone}), m.SampleChance(0.2)
		for _, member := range g.members {
			if s := member.replica.session; restartsAll || s != nil && s.leaderTerm != 0 {
				m.logFault("power loss", member)
				member.CutPower()
				m.After(m.SampleDuration(2*time.Second), member.Start)
			}
		}
	}
	m.runRequests(20 * time.Second)
	m.endReadFaults()
	m.runRequests(5 * time.Second)
	m.waitUntil(5*time.Minute, "either side has a complete archive", func() bool {
		return slices.ContainsFunc([]*testMember{m.findLeader(), m.clone.findLeader()}, func(leader *testMember) bool {
			return leader != nil && leader.replica.Status().Archive.IsComplete
		})
	})
	for _, member := range m.clone.members {
		member.Kill()
	}
	m.RunUntil(5*time.Minute, func() bool { return m.findLeader() != nil })
	m.checkRepair()
}

// The replicas know no head of the store's next incarnation, and the time of the outage must not count against its read.
func TestRestartOfTheStoreKeepsTheGeneration(t *testing.T) {
	for duration := time.Second; duration <= 2*time.Second; duration += tickInterval {
		t.Run(duration.String(), func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			generation := g.findLeader().replica.Status().Archive.Generation
			g.archive.IsDown = true
			g.archive.Store.Restart()
			g.After(duration, func() { g.archive.IsDown = false })
			g.commit(1)
			g.awaitCompleteArchive()
			if status := g.findLeader().replica.Status().Archive; status.Generation != generation {
				t.Errorf("the status is %+v, expected the generation %d", status, generation)
			}
		})
	}
}

func TestLeaderWithAnotherKeyChangesNothing(t *testing.T) {
	for name, substring := range map[string]string{"readable": "no object", "unreadable log": "/log/", "unreadable": "/"} {
		t.Run(name, func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.commit(5)
			g.Run(time.Second)
			expected := g.archive.Store.ListNames()
			g.failReads(substring)
			g.archive.Key[0] ^= 1
			g.restoreDisks(g.cloneDisks()...)
			if g.commitEverySecond(30); !slices.Equal(g.archive.Store.ListNames(), expected) {
				t.Errorf("the store has the objects %q, expected %q", g.archive.Store.ListNames(), expected)
			}
		})
	}
}

func TestKnownHeadIsReplacedBeforeTheArchiveIsComplete(t *testing.T) {
	for name, injectFault := range map[string]func(*testGroup){
		"corrupt":    func(g *testGroup) { g.corruptObject("/log/", 0) },
		"unreadable": func(g *testGroup) { g.failReads(g.listObjectNames("/log/")[0]) },
		"hanging":    (*testGroup).hangHeadReads,
	} {
		t.Run(name, func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			g.commit(5)
			g.Run(time.Second)
			headName := g.listObjectNames("/log/")[0]
			injectFault(g)
			g.restoreDisks(g.cloneDisks()...)
			if g.awaitCompleteArchive(); len(g.listObjectNames(headName)) > 0 {
				t.Errorf("the archive is complete with %s", headName)
			}
			g.checkArchiveHasEverything()
		})
	}
}

func TestSuccessorRepairsACorruptHead(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.Run(time.Second)
	headName := g.listObjectNames("/log/")[0]
	g.corruptObject("/log/", 0)
	var writerName string
	g.archive.InterceptCreate = func(from, name string, deliver func()) bool {
		if !walarchive.IsLogName(name) {
			return false
		}
		deliver()
		writerName = from
		return true
	}
	g.restoreDisks(g.cloneDisks()...)
	g.waitUntil(time.Minute, "the first append arrives", func() bool { return writerName != "" })
	g.members[slices.IndexFunc(g.members, func(member *testMember) bool { return member.Name == writerName })].Kill()
	g.archive.InterceptCreate = nil
	if g.awaitCompleteArchive(); len(g.listObjectNames(headName)) > 0 {
		t.Errorf("the archive is complete with %s", headName)
	}
	g.checkArchiveHasEverything()
}

func TestGroupServesAfterAPowerLossBetweenSlowAppends(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.failReads("/")
	g.archive.WriteLatency = 20 * time.Millisecond
	g.commit(1)
	objectCount := len(g.listObjectNames("/log/"))
	for index := range 2 {
		g.propose(g.findLeader(), fmt.Sprint("pipelined ", index))
		g.Run(10 * time.Millisecond)
	}
	g.waitUntil(time.Second, "both appends arrive", func() bool { return len(g.listObjectNames("/log/")) == objectCount+2 })
	g.Run(10 * time.Millisecond)
	g.restoreDisks(g.cloneDisks()...)
	g.commit(1)
}

func TestGroupServesAfterAPowerLossThatFollowsABurst(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.WriteLatency = minSlowAppendLatency / 2
	for index := range 2 {
		g.propose(g.findLeader(), fmt.Sprint("pipelined ", index))
		g.Run(4 * time.Millisecond)
	}
	g.Run(50 * time.Millisecond)
	g.failReads("/log/")
	g.restoreDisks(g.cloneDisks()...)
	g.commit(1)
}

func TestSuspendedSuccessorWaitsForAnUnreadableGenerationOfACopy(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.IsFull = true
	g.commit(1)
	leader := g.findLeader()
	g.archive.IsFull = false
	archive := leader.replica.config.Archive
	head := testutil.Must(archive.FindHead(t.Context()))
	testutil.Must(archive.Append(t.Context(), head, head.Generation+1, walarchive.Batch{}))
	g.failReads("/")
	leader.Kill()
	g.Run(5 * time.Second)
	if successor := g.findLeader(); successor != nil {
		g.propose(successor, "fenced")
	}
	g.checkNoReplicaApplies("fenced", time.Minute)
}

func TestUnknownOwnHeadIsReplacedDuringASuspension(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.failReads("/")
	g.failNextAppend().Start()
	g.commit(1)
	g.Run(time.Second)
	g.failNextAppend().Start()
	g.commit(1)
	g.checkSuspensionEnds(20 * time.Second)
}

func TestOnlyOneCopyReplacesAnUnknownHead(t *testing.T) {
	for _, writeLatency := range []time.Duration{0, 200 * time.Millisecond, time.Second} {
		for _, readLatency := range []time.Duration{0, archiveCallTimeout} {
			for _, restartsWinner := range []bool{false, true} {
				t.Run(fmt.Sprintf("write=%v, read=%v, restart=%t", writeLatency, readLatency, restartsWinner), func(t *testing.T) {
					g := startArchivedGroup(t, 3)
					g.failReads("/")
					g.failNextAppend()
					g.archive.WriteLatency, g.archive.UnreadableLatency = writeLatency, readLatency
					if count := g.countServingCopies(restartsWinner); count != 1 {
						t.Errorf("%d groups have applied a command, expected 1", count)
					}
				})
			}
		}
	}
}

// Both suspend the archive before it has rejected the append of one.
func TestKnownIssueCopiesBothServeBesideAnArchiveWithSlowWrites(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.WriteLatency = 2 * time.Second
	if count := g.countServingCopies(false); count != 2 {
		t.Errorf("%d groups have applied a command, expected the recorded 2", count)
	}
}

// countServingCopies starts the group and a copy of its disks together. Appends fail until 5 s after the first of them serves.
func (g *testGroup) countServingCopies(restartsWinner bool) int {
	copies := addTestGroup(g.t, g.Environment, "clone-", len(g.members))
	copies.archive = g.archive
	g.archive.InterceptCreate = func(_, name string, _ func()) bool { return walarchive.IsLogName(name) }
	copies.restoreDisks(g.cloneDisks()...)
	g.restoreDisks(g.cloneDisks()...)
	g.waitUntil(2*time.Minute, "either side has a leader", func() bool { return g.findLeader() != nil || copies.findLeader() != nil })
	g.After(5*time.Second, func() { g.archive.InterceptCreate = nil })
	servingGroups := map[*testGroup]bool{}
	for range 120 {
		for _, side := range []*testGroup{g, copies} {
			leader := side.findLeader()
			if leader == nil {
				continue
			}
			side.propose(leader, "new")
			if slices.Contains(leader.list.commands, "new") {
				if restartsWinner && len(servingGroups) == 0 {
					leader.restartWithDisk(leader.Disk.Clone())
				}
				servingGroups[side] = true
			}
		}
		g.Run(500 * time.Millisecond)
	}
	return len(servingGroups)
}

// The snapshot of the copy's generation has pruned that copy's claim.
func TestClaimOfAReplacedHeadIsRejected(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.failReads("/")
	leader := g.failNextAppend()
	leader.Start()
	g.archive.InterceptCreate = func(_, name string, _ func()) bool {
		if strings.Contains(name, "/blob/") {
			g.archive.InterceptCreate = nil
			archive := leader.replica.config.Archive
			head := testutil.Must(archive.ListHead(t.Context()))
			testutil.Must(archive.Append(t.Context(), head, head.Generation+1, walarchive.Batch{}))
		}
		return false
	}
	g.checkNoReplicaApplies("appended without a response", time.Minute)
}

// A claim expires while its history is unchecked, so both copies have had one after 15 s.
func TestOnlyOneCopyServesAfterALongCheck(t *testing.T) {
	for _, test := range []struct {
		checkDuration, readLatency time.Duration
		restartsLeaders            bool
	}{
		{12 * time.Second, 0, false}, {18 * time.Second, 0, false}, {25 * time.Second, 0, false}, {40 * time.Second, 0, false},
		{40 * time.Second, 0, true}, {40 * time.Second, archiveCallTimeout, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			m := startArchiveModel(t, 1)
			m.failReads("/")
			m.failNextAppend()
			m.witnessCount, m.archive.Latency = math.MaxInt, 100*time.Millisecond
			m.clone.restoreDisks(m.cloneDisks()...)
			m.restoreDisks(m.cloneDisks()...)
			m.Run(test.checkDuration)
			if test.restartsLeaders {
				m.archive.UnreadableLatency = test.readLatency
				for _, member := range slices.Concat(m.members, m.clone.members) {
					if member.replica.session.archiver != nil {
						member.restartWithDisk(member.Disk.Clone())
					}
				}
				m.Run(3 * time.Second)
			}
			m.witnessCount = 0
			for _, member := range slices.Concat(m.members, m.clone.members) {
				if s := member.replica.session; s.archiver != nil {
					s.post(func() { s.archiver.proposeEmptyEntry() }) // It stands for the command that records the check.
				}
			}
			for range 20 {
				m.Run(10 * time.Millisecond)
				m.sendRequests()
			}
			if m.runRequests(20*time.Second + test.readLatency); m.acknowledgedCount == 0 {
				t.Error("neither side has acknowledged a command")
			}
		})
	}
}

func TestFailedClaimDoesNotDelayTheGroup(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.failReads("/")
	startTime := g.Elapsed()
	g.failNextAppend().Start()
	g.archive.IsFull = true
	if g.commit(1); g.Elapsed()-startTime > 4*time.Second {
		t.Errorf("the command took %v of virtual time, expected at most 4s", g.Elapsed()-startTime)
	}
}

func TestClaimOfAFailedLeaderExpires(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.failReads("/")
	leader := g.failNextAppend()
	leader.Start()
	archive := leader.replica.config.Archive
	for attempt := range uint32(3) {
		testutil.RequireNoError(t, archive.ClaimHead(t.Context(), testutil.Must(archive.ListHead(t.Context())), attempt))
	}
	g.waitUntil(20*time.Second, "the group serves", func() bool { return g.findLeader() != nil })
	g.endReadFaults()
	g.commit(1)
	g.checkArchiveHasEverything()
	if names := g.listObjectNames("/blob/0000000000000000-"); len(names) > 0 {
		t.Errorf("the store has the claims %q, expected none", names)
	}
}

// repeatNextAppend makes the store get that create twice, as from an S3 client that has lost the first response.
func (g *testGroup) repeatNextAppend() {
	g.archive.InterceptCreate = func(_, name string, deliver func()) bool {
		if walarchive.IsLogName(name) {
			deliver()
			g.archive.InterceptCreate = nil
		}
		return false
	}
}

func TestLeaderRecognizesItsRepeatedAppendInAReadOutage(t *testing.T) {
	for name, injectFault := range map[string]func(*testGroup){
		"failing": func(g *testGroup) { g.failReads("/") },
		"hanging": func(g *testGroup) { g.failReads("/"); g.archive.UnreadableLatency = archiveCallTimeout },
		"denied":  func(g *testGroup) { g.denyReads("/log/") },
		"corrupt": func(g *testGroup) { g.archive.IsReadCorrupted = walarchive.IsLogName },
	} {
		t.Run(name, func(t *testing.T) {
			g := startArchivedGroup(t, 3)
			injectFault(g)
			g.repeatNextAppend()
			outcome := g.propose(g.findLeader(), "retried")
			g.Run(g.archive.UnreadableLatency)
			testutil.RequireNoError(t, g.awaitOutcome(outcome))
			g.commit(1)
			g.endReadFaults()
			g.checkArchiveHasEverything()
		})
	}
}

func TestSuccessorServesAfterARecognizedAppend(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.failReads("/")
	g.repeatNextAppend()
	leader, objectCount := g.findLeader(), len(g.listObjectNames("/log/"))
	g.archive.WriteLatency = 50 * time.Millisecond
	g.propose(leader, "retried")
	g.waitUntil(5*time.Second, "the next append arrives", func() bool { return len(g.listObjectNames("/log/")) == objectCount+2 })
	leader.Kill()
	g.commit(1)
}

func TestLeaderDoesNotTakeTheAppendOfACopyForItsOwn(t *testing.T) {
	g := startGroupOvertakenBy(t, "first")
	g.failReads("/")
	g.propose(g.findLeader(), "fenced")
	g.checkNoReplicaApplies("fenced", time.Minute)
}

func TestKnownIssueRetriedAppendStopsTheGroupInAReadOutage(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.HasOpaqueETags = true
	g.failReads("/")
	g.repeatNextAppend()
	g.propose(g.findLeader(), "retried")
	var violation error
	if !g.RunUntil(time.Minute, func() bool { return slices.Contains(g.members[0].list.commands, "retried") }) {
		violation = errors.New("the group applies nothing for 1 minute")
	}
	testutil.ExpectFailure(t, violation, "the group applies nothing for 1 minute")
	g.endReadFaults()
	g.commit(1)
	g.checkArchiveHasEverything()
}

func TestRepairThatOutlastsASuspensionKeepsItsCause(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.IsDown = true
	g.commit(5)
	g.corruptObject("/log/", 0)
	g.archive.IsDown, g.archive.WriteLatency = false, 20*time.Millisecond
	g.awaitCompleteArchive()
	if status := g.findLeader().replica.Status().Archive; !strings.Contains(status.LastProblem, "corrupt") {
		t.Errorf("the status is %+v, expected the corruption as its last problem", status)
	}
}
