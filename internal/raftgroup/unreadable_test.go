package raftgroup

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestKnownIssuePartialReadOutageAbandonsAnIntactGeneration(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	expected := g.findLeader().replica.Status().Archive.Generation
	g.archive.IsUnreadable = func(name string) bool { return strings.Contains(name, "/log/") }
	g.Run(5 * minUnreadableTime)
	var violation error
	if g.findLeader().replica.Status().Archive.Generation != expected {
		violation = errors.New("the leader has left an intact generation")
	}
	testutil.ExpectFailure(t, violation, "the leader has left an intact generation")
}

func TestKnownIssueArchiveWithoutAReadableObjectIsNeverReplaced(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	unreadableNames := g.archive.Store.ListNames()
	g.archive.IsUnreadable = func(name string) bool { return slices.Contains(unreadableNames, name) }
	g.restoreDisks(g.cloneDisks()...)
	g.Run(10 * minUnreadableTime)
	g.commit(1)
	var violation error
	if slices.Equal(g.archive.Store.ListNames(), unreadableNames) {
		violation = errors.New("the archive has no new object")
	}
	testutil.ExpectFailure(t, violation, "the archive has no new object")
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
