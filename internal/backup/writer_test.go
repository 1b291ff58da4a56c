package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/testutil"
)

func startBackedUpGroup(t *testing.T) (*testGroup, *faultyDirectory) {
	repository, destination := newRepository(t)
	g := startGroup(t, repository)
	g.writeKeys(5, 10)
	g.startWriters(time.Hour)
	g.waitUntilBackedUp()
	return g, destination
}

func TestNewLeaderContinuesTheGeneration(t *testing.T) {
	t.Parallel()
	g, _ := startBackedUpGroup(t)
	name := g.listGenerations()[len(g.listGenerations())-1].name
	for range 3 {
		g.writeKeys(5, 10)
		previous := g.waitForLeader()
		testutil.WaitUntil(t, testTimeout, func() error {
			if g.loops[previous].Run(g.replicas[previous].TransferLeadership); g.waitForLeader() == previous {
				return errors.New("the leader has not changed")
			}
			return nil
		})
		g.writeKeys(5, 10)
		g.waitUntilBackedUp()
		g.requireRestore(name)
	}
	if generations := g.listGenerations(); generations[len(generations)-1].name != name {
		t.Errorf("the changes of leader started generation %s after %s", generations[len(generations)-1].name, name)
	}
}

func TestBackupCatchesUpAfterAnOutageWhileTheLogStaysBounded(t *testing.T) {
	t.Parallel()
	g, destination := startBackedUpGroup(t)
	first := g.listGenerations()[len(g.listGenerations())-1]
	destination.isDown.Store(true)
	g.waitForStatus(func(status *Status) bool { return strings.Contains(status.Error, "the destination is down") })
	g.writeKeys(100, 16<<10) // The leader retains 512 KiB for the backup.
	testutil.WaitUntil(t, testTimeout, func() error {
		if _, err := g.replicas[g.waitForLeader()].ReadCommittedLog(t.Context(), first.manifest.Cursor); !errors.Is(err, raftgroup.ErrDiscontinued) {
			return fmt.Errorf("reading the old entries: %w, expected their compaction", err)
		}
		return nil
	})
	destination.isDown.Store(false)
	g.waitUntilBackedUp()
	g.requireRestore("")
}

func TestEmptiedDestinationGetsANewSnapshot(t *testing.T) {
	t.Parallel()
	g, destination := startBackedUpGroup(t)
	testutil.RequireNoError(t, os.Rename(filepath.Join(string(destination.Directory), "group"), filepath.Join(t.TempDir(), "group")))
	g.writeKeys(5, 10)
	g.waitUntilBackedUp()
	g.requireRestore("")
}

func TestOldGenerationsAreDeletedAndEachOtherRestoresEverything(t *testing.T) {
	t.Parallel()
	g, destination := startBackedUpGroup(t)
	otherFile := filepath.Join(string(destination.Directory), "group", "00000001-notes")
	testutil.RequireNoError(t, os.WriteFile(otherFile, nil, 0o600))
	g.startWriters(time.Nanosecond)
	for generations := g.listGenerations(); generations[len(generations)-1].number < 5; generations = g.listGenerations() {
		g.writeKeys(2, 10)
		g.waitUntilBackedUp()
	}
	g.startWriters(time.Hour)
	g.writeKeys(2, 10)
	testutil.WaitUntil(t, testTimeout, func() error {
		if g.waitUntilBackedUp(); len(g.listGenerations()) != 2 {
			return fmt.Errorf("%d generations exist, expected 2", len(g.listGenerations()))
		}
		return nil
	})
	for _, kept := range g.listGenerations() {
		g.requireRestore(kept.name)
	}
	testutil.Must(os.Stat(otherFile))
}

func TestGroupThatLacksTheEntriesOfItsBackupWaitsForOverride(t *testing.T) {
	t.Parallel()
	lost, destination := startBackedUpGroup(t)
	lost.writeKeys(50, 10)
	lost.waitUntilBackedUp()
	lost.stopWriters()
	before := testutil.ReadTree(t, string(destination.Directory))

	g := startGroup(t, lost.repository)
	g.startWriters(time.Hour)
	index := g.waitForLossReport()
	if !maps.Equal(before, testutil.ReadTree(t, string(destination.Directory))) {
		t.Fatal("the empty group has changed the backup")
	}
	name := lost.listGenerations()[0].name
	g.loops[index].Run(g.replicas[index].OverrideFloor)
	g.writeKeys(3, 10)
	g.waitUntilBackedUp()
	g.requireRestore("")
	if _, _, err := restoreKeys(t, g.repository, name, false); err == nil || !strings.Contains(err.Error(), "does not continue") {
		t.Errorf("restoring the generation before the override: %v, expected a refusal", err)
	}
	if keys, _, err := restoreKeys(t, g.repository, name, true); err != nil || !slices.Equal(keys, lost.keys) {
		t.Errorf("restored %d keys with the error %v, expected the %d before the override", len(keys), err, len(lost.keys))
	}
}

func TestBackupOfAnotherCAIsNeitherChangedNorRestored(t *testing.T) {
	t.Parallel()
	owner, destination := startBackedUpGroup(t)
	owner.stopWriters()
	before := testutil.ReadTree(t, string(destination.Directory))
	g := startGroup(t, &Repository{Destination: destination, Identity: Identity{"other", "group"}})
	g.startWriters(time.Nanosecond)
	g.writeKeys(3, 10)
	g.waitForStatus(func(status *Status) bool { return strings.Contains(status.Error, "is a backup of the CA") })
	if _, _, err := restoreKeys(t, g.repository, "", true); err == nil || !maps.Equal(before, testutil.ReadTree(t, string(destination.Directory))) {
		t.Errorf("the restore returned %v, expected an error and an unchanged backup", err)
	}
}

// overrideFloor gives the replica with index an override, and returns the cursor after it.
func (g *testGroup) overrideFloor(index int) (cursor raftgroup.Cursor) {
	getCursor := func() raftgroup.Cursor {
		snapshot := testutil.Must(g.replicas[index].TakeSnapshot())
		defer snapshot.Close()
		return snapshot.Cursor
	}
	previous := getCursor()
	g.loops[index].Run(g.replicas[index].OverrideFloor)
	testutil.WaitUntil(g.t, testTimeout, func() error {
		if cursor = getCursor(); cursor.Override == previous.Override {
			return errors.New("the override is not applied")
		}
		return nil
	})
	return cursor
}

// waitForLossReport returns the index of the replica that has found the backup ahead of the group.
func (g *testGroup) waitForLossReport() (index int) {
	g.t.Helper()
	testutil.WaitUntil(g.t, testTimeout, func() error {
		if index = slices.IndexFunc(g.replicas, func(r *raftgroup.Replica) bool {
			return !r.Status().Leader && strings.Contains(r.Status().Reason, "the backup ends at")
		}); index < 0 {
			return errors.New("no replica reports the loss")
		}
		return nil
	})
	return index
}

func TestGroupThatLacksTheLastOverrideOfItsBackupWaitsForAnother(t *testing.T) {
	t.Parallel()
	repository, destination := newRepository(t)
	g, lost := startGroup(t, repository), startGroup(t, repository)
	own, lostCursor := g.overrideFloor(g.waitForLeader()), raftgroup.Cursor{}
	for lostCursor.Override < own.Override+10 {
		lostCursor = lost.overrideFloor(lost.waitForLeader())
	}
	lost.writeKeys(5, 10)
	lost.startWriters(time.Hour)
	lost.waitUntilBackedUp()
	lost.stopWriters()
	before := testutil.ReadTree(t, string(destination.Directory))

	g.startWriters(time.Hour)
	index := g.waitForLossReport()
	if !maps.Equal(before, testutil.ReadTree(t, string(destination.Directory))) {
		t.Fatal("the outdated group has changed the backup")
	}
	// A replica with an empty disk derives the next override number from the term.
	if cursor := g.overrideFloor(index); cursor.Override <= lostCursor.Override || cursor.Term < lostCursor.Override {
		t.Fatalf("the cursor after the override is %+v, expected an override number and a term beyond %+v", cursor, lostCursor)
	}
	g.writeKeys(3, 10)
	g.waitUntilBackedUp()
	g.requireRestore("")
}
