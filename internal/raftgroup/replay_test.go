package raftgroup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/walarchive"
)

var errReadFailed = errors.New("the connection to the archive was reset")

// findAdvisingMember returns a running member whose status asks for an override, or nil.
func (g *testGroup) findAdvisingMember() *testMember {
	for _, member := range g.members {
		if member.Process() != nil && strings.HasSuffix(member.replica.Status().Reason, OverrideAdvice) {
			return member
		}
	}
	return nil
}

func (g *testGroup) checkNoLeaderOrAdvice(duration time.Duration) {
	g.t.Helper()
	if g.RunUntil(duration, func() bool { return g.findLeader() != nil || g.findAdvisingMember() != nil }) {
		g.t.Fatalf("expected no leader and no advice, but the first member has the status %+v", g.members[0].replica.Status())
	}
}

// startInterruptedReplay returns a group on old disks that can find the head of its archive, but cannot read one object before it.
func startInterruptedReplay(t *testing.T) *testGroup {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	disks := g.cloneDisks()
	g.commit(10)
	failingName := g.listObjectNames("/log/")[4]
	g.archive.InterceptRead = func(_, name string) error {
		if name == failingName {
			return errReadFailed
		}
		return nil
	}
	g.restoreDisks(disks...)
	g.checkNoLeaderOrAdvice(15 * time.Second)
	return g
}

func TestInterruptedReplayContinuesAfterAnOutageAndARestart(t *testing.T) {
	g := startInterruptedReplay(t)
	g.archive.IsDown, g.archive.InterceptRead = true, nil
	g.checkNoLeaderOrAdvice(15 * time.Second)
	g.restoreDisks(g.cloneDisks()...)
	g.checkNoLeaderOrAdvice(15 * time.Second)
	g.archive.IsDown = false
	g.checkConvergence()
}

func TestOverrideGivesUpAnObjectThatKeepsFailing(t *testing.T) {
	g := startInterruptedReplay(t)
	g.members[0].replica.OverrideRestartRule()
	g.acknowledged = g.acknowledged[:10]
	g.checkConvergence()
	g.archive.InterceptRead = nil
	g.checkArchiveHasEverything()
}

func TestArchiveThatLosesAKnownHeadNeedsAnOverride(t *testing.T) {
	g := startInterruptedReplay(t)
	g.archive.ReplaceStore(walarchive.NewMemoryStore())
	g.overrideOnAdvice("missing the archived entries")
	g.acknowledged = g.acknowledged[:10]
	g.checkConvergence()
}

func TestUnreadableObjectOfAnUnknownGenerationIsNotRemembered(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	backup, name := g.archive.Store.Clone(), "test/log/0fffffffffffffff-fffffffffffffff0"
	_, incarnation, err := g.archive.Store.List(t.Context(), "test/log/", "", 1)
	requireErrorIs(t, errors.Join(err, g.archive.Store.Create(t.Context(), incarnation, name, []byte("not an object of this group"))), nil)
	g.waitUntil(30*time.Second, "a replica reports the object", func() bool { return g.findAdvisingMember() != nil })
	g.archive.ReplaceStore(backup)
	g.restoreDisks(g.cloneDisks()...)
	g.checkConvergence()
}

// startGroupWithLaterCommands returns the disks from before 10 further commands, which may be in a later generation.
func startGroupWithLaterCommands(t *testing.T, changesGeneration bool) (*testGroup, []*simenv.Disk) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	disks := g.cloneDisks()
	if changesGeneration {
		g.archive.ReplaceStore(walarchive.NewMemoryStore())
		g.awaitArchiveProblem("is empty")
		g.awaitCompleteArchive()
	}
	g.commit(10)
	return g, disks
}

func TestOldDisksWaitForAHeadThatIsOnlyListed(t *testing.T) {
	for _, test := range []struct {
		name, substring   string
		changesGeneration bool
	}{
		{"all objects", "/", false},
		{"log", "/log/", false},
		{"log of a later generation", "/log/", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			g, disks := startGroupWithLaterCommands(t, test.changesGeneration)
			g.archive.IsUnreadable = func(name string) bool { return strings.Contains(name, test.substring) }
			g.restoreDisks(disks...)
			g.checkNoLeaderOrAdvice(30 * time.Second)
			g.archive.IsDown, g.archive.IsUnreadable = true, nil
			g.restoreDisks(g.cloneDisks()...)
			g.checkNoLeaderOrAdvice(15 * time.Second)
			g.archive.IsDown = false
			g.checkConvergence()
		})
	}
}

func TestOldDisksRememberALaterGenerationWithACorruptHead(t *testing.T) {
	g, disks := startGroupWithLaterCommands(t, true)
	g.corruptObject("/log/", 0)
	g.archive.InterceptRead = func(from, _ string) error {
		for _, member := range g.members {
			if s := member.replica.session; member.Name == from && s != nil && s.replay.run != nil {
				g.archive.IsDown = true
				return errReadFailed
			}
		}
		return nil
	}
	g.restoreDisks(disks...)
	g.checkNoLeaderOrAdvice(30 * time.Second)
	g.archive.IsDown, g.archive.InterceptRead = false, nil
	g.overrideOnAdvice("the archive cannot be replayed")
	g.acknowledged = g.acknowledged[:14]
	g.checkConvergence()
}

func TestOverrideGivesUpOnlyAnUnreadableHead(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		for _, changesGeneration := range []bool{false, true} {
			t.Run(fmt.Sprintf("erased=%t, later generation=%t", isErased, changesGeneration), func(t *testing.T) {
				g, disks := startGroupWithLaterCommands(t, changesGeneration)
				headName := g.listObjectNames("/log/")[0]
				if g.archive.IsUnreadable = func(name string) bool { return name == headName }; isErased {
					disks = nil
				}
				g.restoreDisks(disks...)
				g.checkNoLeaderOrAdvice(30 * time.Second)
				g.members[0].replica.OverrideRestartRule()
				g.acknowledged = g.acknowledged[:14]
				g.checkConvergence()
				g.checkArchiveHasEverything()
			})
		}
	}
}

func TestOverrideReplaysASuspendedArchiveUpToItsUnreadableHead(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.archive.WriteLatency = time.Second
	g.commit(10)
	g.Run(5 * time.Second)
	g.restoreDisks()
	headName := g.listObjectNames("/log/")[0]
	g.archive.WriteLatency, g.archive.IsUnreadable = 0, func(name string) bool { return name == headName }
	g.checkNoLeaderOrAdvice(30 * time.Second)
	g.members[0].replica.OverrideRestartRule()
	g.checkConvergence()
}

func TestHeadThatOneReplicaHasSeenStopsItsPeers(t *testing.T) {
	g := startArchivedGroup(t, 3)
	disks := g.cloneDisks()
	g.commit(10)
	headName := g.listObjectNames("/log/")[0]
	g.archive.InterceptRead = func(from, name string) error {
		if from == g.members[0].Name && (name == headName || strings.HasSuffix(name, "/")) {
			return nil
		}
		return errReadFailed
	}
	g.restoreDisks(disks...)
	g.checkNoLeaderOrAdvice(20 * time.Second)
	g.archive.InterceptRead = nil
	g.checkConvergence()
}

func TestLostMajorityAdvisesNoOverrideWhileItsArchiveIsDown(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	g.archive.IsDown = true
	g.restoreDisks(g.cloneDisks()[0])
	g.checkNoLeaderOrAdvice(20 * time.Second)
	g.archive.IsDown = false
	g.checkConvergence()
}

func TestOverrideOnOldDisksReplaysAnEarlierGeneration(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	disks := g.cloneDisks()
	g.commit(10)
	backup := g.archive.Store.Clone()
	g.commit(1)
	g.acknowledged = g.acknowledged[:15]
	g.archive.InterceptCreate = func(_, name string, _ func()) bool { return !walarchive.IsLogName(name) }
	g.archive.ReplaceStore(backup)
	g.Run(5 * time.Second) // The next generation gets no snapshot.
	g.restoreDisks(disks...)
	g.archive.InterceptCreate = nil
	g.overrideOnAdvice("the archive cannot be replayed")
	g.checkConvergence()
}

func TestSnapshotCopyContinuesWhereItStopped(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commandPadding = 2000
	g.commit(120)
	g.Run(2 * time.Second)
	blobCount, readCounts, outageEnd := len(g.listObjectNames("/blob/")), map[string]int{}, time.Duration(0)
	g.archive.InterceptRead = func(from, name string) error {
		if g.Elapsed() < outageEnd {
			return errReadFailed
		}
		if !strings.Contains(name, "/blob/") {
			return nil
		}
		if readCounts[from]++; readCounts[from] == blobCount*3/4 && outageEnd == 0 {
			outageEnd = g.Elapsed() + 10*time.Second
		}
		if readCounts[from]%8 == 0 {
			return errReadFailed
		}
		return nil
	}
	g.restoreDisks()
	g.waitUntil(30*time.Second, "a replica has installed the snapshot", func() bool {
		return slices.ContainsFunc(g.members, func(member *testMember) bool { return len(member.list.commands) > 0 })
	})
	for name, readCount := range readCounts {
		if blobCount < 24 || readCount > blobCount*3/2 {
			t.Errorf("%s has read %d times for %d blobs, expected at least 24 blobs and 1.5 reads of each at most", name, readCount, blobCount)
		}
	}
	g.checkConvergence()
}

func TestArchiveWithAnUnlistedLogIsNotEmpty(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(70)
	g.Run(2 * time.Second)
	backup := g.archive.Store.Clone()
	for _, name := range g.listObjectNames("/log/") {
		requireErrorIs(t, g.archive.Store.Delete(t.Context(), name), nil)
	}
	names := g.archive.Store.ListNames()
	g.restoreDisks()
	g.checkNoLeaderAmong(g.members...)
	if remaining := g.archive.Store.ListNames(); !slices.Equal(remaining, names) {
		t.Errorf("the archive has the objects %q, expected %q", remaining, names)
	}
	g.archive.ReplaceStore(backup)
	g.checkConvergence()
}

func TestCorruptStatesAreReplacedFromTheArchiveBesideADeadReplica(t *testing.T) {
	g := startArchivedGroup(t, 5)
	g.commit(70)
	g.members[4].Kill()
	for _, member := range g.members[:4] {
		member.Kill()
		corruptTables(member)
		member.Start()
	}
	g.checkConvergence()
	g.commit(1)
}
