package simulation

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
)

// startLaggingScenario isolates the sequencer replica lagging until it needs a snapshot.
func startLaggingScenario(t *testing.T) (s scenario, leader, lagging *node) {
	s = startShapedScenario(t, shape{sequencerCount: 3, shardReplicaCount: 3, raftLimits: raftgroup.Limits{SegmentBytes: 256, RetainedLogBytes: 256}})
	leader, followers := splitRoles(s.sequencers)
	s.Isolate(followers[0].Name)
	s.issue(5)
	return s, leader, followers[0]
}

func TestLeaderChangeWithASnapshotNeedsOnlyAQuorumOfMirrors(t *testing.T) {
	s, leader, lagging := startLaggingScenario(t)
	state := lagging.replica.ShareState()
	s.mirrors[0].Kill()
	leader.Kill()
	s.Heal()
	if s.issue(1); lagging.replica.ShareState() == state {
		t.Errorf("%s has installed no snapshot", lagging.Name)
	}
}

func TestSnapshotAcrossAnOverrideEndsContinuity(t *testing.T) {
	s, leader, lagging := startLaggingScenario(t)
	state := lagging.replica.ShareState()
	s.mirrors[0].Kill()
	leader.replica.RepeatOverride()
	s.run(time.Second)
	s.Heal()
	s.waitUntil("the snapshot is installed", func() bool { return lagging.isReady() && lagging.replica.ShareState() != state })
	if s.run(time.Second); lagging.sequencer.Status().Ready {
		t.Errorf("%s is ready, although no leader has ruled out a rollback", lagging.Name)
	}
}
