package raftgroup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/walarchive"
)

func (g *testGroup) listObjectNames(substring string) []string {
	return slices.DeleteFunc(g.archive.Store.ListNames(), func(name string) bool { return !strings.Contains(name, substring) })
}

func TestSnapshotCorruptedDuringASuspensionStartsAGeneration(t *testing.T) {
	for _, test := range []struct {
		name, substring, expectedProblem string
		isDeleted                        bool
	}{
		{"corrupt blobs", "/blob/", "corrupt", false},
		{"corrupt manifest", "/manifest/", "corrupt", false},
		{"missing blobs", "/blob/", "corrupt", true},
		{"missing manifest", "/manifest/", "missing", true},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarted=%t", test.name, isRestarted), func(t *testing.T) {
				g := startArchivedGroup(t, 3)
				g.commit(5)
				oldGeneration := g.findLeader().replica.Status().Archive.Generation
				g.archive.IsDown = true
				g.commit(5)
				for _, name := range g.listObjectNames(test.substring) {
					if test.isDeleted {
						testutil.RequireNoError(t, g.archive.Store.Delete(t.Context(), name))
					} else {
						g.archive.CorruptObject(name)
					}
				}
				if isRestarted {
					g.restoreDisks(g.cloneDisks()...)
					g.commit(1)
				}
				g.archive.IsDown = false
				g.awaitCompleteArchive()
				status := g.findLeader().replica.Status().Archive
				if status.Generation <= oldGeneration || !strings.Contains(status.LastProblem, test.expectedProblem) {
					t.Errorf("the archive has the status %+v, expected a generation after %d because of %q", status, oldGeneration, test.expectedProblem)
				}
				g.checkArchiveHasEverything()
			})
		}
	}
}

func TestGenerationIsIncompleteUntilItHasASnapshot(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.ReplaceStore(walarchive.NewMemoryStore())
	g.archive.InterceptCreate = func(_, name string, _ func()) bool { return strings.Contains(name, "/manifest/") }
	g.waitUntil(5*time.Second, "the new generation has a log object", func() bool { return len(g.listObjectNames("/log/")) > 0 })
	for range 20 {
		g.commit(1)
		g.Run(200 * time.Millisecond)
		if status := g.findLeader().replica.Status().Archive; status.IsComplete {
			t.Fatalf("the archive is complete without a snapshot: %+v", status)
		}
	}
	g.archive.InterceptCreate = nil
	g.checkArchiveHasEverything()
}

func TestOutageDuringARepairDoesNotReplaceItsCause(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.ReplaceStore(walarchive.NewMemoryStore())
	g.archive.InterceptCreate = func(_, name string, _ func()) bool { return strings.Contains(name, "/manifest/") }
	g.awaitArchiveProblem("was reset")
	g.archive.InterceptCreate = nil
	g.awaitCompleteArchive()
	if status := g.findLeader().replica.Status().Archive; !strings.Contains(status.LastProblem, "is empty") {
		t.Errorf("LastProblem is %q, expected the empty archive", status.LastProblem)
	}

	g.archive.IsDown = true
	g.commit(1)
	g.archive.IsDown = false
	g.awaitCompleteArchive()
	if status := g.findLeader().replica.Status().Archive; !strings.Contains(status.LastProblem, "refused") {
		t.Errorf("LastProblem is %q, expected the later outage", status.LastProblem)
	}
}

// startGroupWithCorruptLatePart corrupts a part that every later snapshot reuses, and that follows several scrub steps of other parts.
func startGroupWithCorruptLatePart(t *testing.T) (g *testGroup, corruptName string) {
	g = newTestGroup(t, 3)
	g.archive, g.commandPadding = simenv.NewArchiveServer(), 4<<10 // Each command is one part.
	for _, member := range g.members {
		member.configure = func(config *Config) { config.Limits.ArchiveSnapshotEntries = 10 }
	}
	g.startAll()
	g.awaitCompleteArchive()
	commitAndListBlobs := func(commandCount int) []string {
		g.commit(commandCount)
		g.Run(2 * time.Second)
		return g.listObjectNames("/blob/")
	}
	earlyNames, lateNames, retainedNames := commitAndListBlobs(400), commitAndListBlobs(30), commitAndListBlobs(30)
	index := slices.IndexFunc(lateNames, func(name string) bool {
		return !slices.Contains(earlyNames, name) && slices.Contains(retainedNames, name)
	})
	g.archive.CorruptObject(lateNames[index])
	return g, lateNames[index]
}

// checkScrubRepairsArchive repeats interruptScrub until the archive is complete without the object corruptName.
func (g *testGroup) checkScrubRepairsArchive(corruptName string, interruptScrub func()) {
	g.t.Helper()
	isRepaired := func() bool {
		g.awaitCompleteArchive()
		return len(g.listObjectNames(corruptName)) == 0
	}
	for count := 0; !isRepaired(); count++ {
		if count == 20 {
			g.t.Fatalf("the archive is complete with a corrupt part after %d interruptions of the scrub", count)
		}
		interruptScrub()
	}
	g.checkArchiveHasEverything()
}

func TestScrubContinuesAfterASnapshot(t *testing.T) {
	g, corruptName := startGroupWithCorruptLatePart(t)
	g.checkScrubRepairsArchive(corruptName, func() {
		g.commit(10)
		g.Run(time.Second)
	})
}

func TestScrubCoversAllPartsDespiteLeaderChanges(t *testing.T) {
	g, corruptName := startGroupWithCorruptLatePart(t)
	g.checkScrubRepairsArchive(corruptName, func() {
		leader := g.findLeader()
		leader.Kill()
		g.awaitCompleteArchive()
		leader.Start()
		g.Run(2 * time.Second)
	})
}

func TestSnapshotIsPacedUnlessItIsAwaitedOrOverdue(t *testing.T) {
	for name, test := range map[string]struct {
		isActive, isLocated bool
		logBytes            uint64
		expected            bool
	}{
		"periodic":                       {true, true, 99, true},
		"suspension that needs none":     {false, true, 99, true},
		"after an error of an append":    {true, false, 99, true},
		"suspension that needs the call": {false, false, 99, false},
		"overdue":                        {true, true, 100, false},
	} {
		a := &archiver{session: &session{}, upload: &snapshotUpload{overdueLogBytes: 100}}
		a.record.IsActive, a.snapshots.isLocated, a.session.applied.Archive.LogBytes = test.isActive, test.isLocated, test.logBytes
		if a.updatePacing(); a.upload.isPaced.Load() != test.expected {
			t.Errorf("%s: isPaced = %t, expected %t", name, !test.expected, test.expected)
		}
	}
}
