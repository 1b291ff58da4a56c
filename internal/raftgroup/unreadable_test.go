package raftgroup

import (
	"testing"
	"time"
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

func TestBrieflyUnreadableArchiveKeepsItsGeneration(t *testing.T) {
	g := startArchivedGroup(t, 3)
	g.commit(5)
	expected := g.findLeader().replica.Status().Archive
	g.archive.IsUnreadable = func(string) bool { return true }
	g.Run(minUnreadableTime - time.Second)
	g.archive.IsUnreadable = nil
	g.Run(3 * time.Second)
	if status := g.findLeader().replica.Status().Archive; status != expected {
		t.Errorf("the status is %+v, expected %+v", status, expected)
	}
}
