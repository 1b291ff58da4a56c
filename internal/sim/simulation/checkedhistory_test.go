package simulation

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

var shortLogLimits = raftgroup.Limits{SegmentBytes: 256, RetainedLogBytes: 256, PeerRetentionTime: 400 * time.Millisecond}

// startLaggingScenario isolates the sequencer replica lagging until it needs a snapshot.
func startLaggingScenario(t *testing.T) (s scenario, leader, lagging *node) {
	s = startShapedScenario(t, shape{sequencerCount: 3, shardReplicaCount: 3, raftLimits: shortLogLimits})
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

func TestSnapshotAcrossAnOverrideNeedsAnotherCheck(t *testing.T) {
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

func TestSnapshotAcrossAHaltNeedsAnotherCheck(t *testing.T) {
	c := newCluster(1, nil)
	t.Cleanup(c.Close)
	var head sequencerapi.Head
	c.AddMachine(rollbackReaderName, rpc.RoleReader, func(p *simenv.Process) func() {
		serveSealRecords(p, func() sequencerapi.Head { return head })
		return nil
	}).Start()
	operator := c.AddMachine("operator", rpc.RoleSequencer, func(*simenv.Process) func() { return nil })
	operator.Start()
	c.build(shape{sequencerCount: 3, shardReplicaCount: 3, readerNames: []string{rollbackReaderName}, raftLimits: shortLogLimits})
	s := scenario{newClient(c), t}
	s.issue(2)
	_, followers := splitRoles(s.sequencers)
	lagging, witness := followers[0], followers[1]
	s.waitUntil("the follower is ready", func() bool { return lagging.sequencer.Status().Ready })
	s.Isolate(lagging.Name)
	s.issue(5)
	state := lagging.replica.ShareState()

	head.Logs = make([]sequencerapi.LogHead, 2) // The next leader halts for the reader's log 2.
	witness.Pause()
	s.run(5 * time.Second)
	witness.Resume()
	s.waitUntil("the sequencer has halted", func() bool { return witness.sequencer.Status().Halted })
	head.Logs = nil
	s.mirrors[0].Kill()
	leader := operator.Process().DialLeader(s.sequencers.listNames())
	sequencerapi.Restore.Go(leader, &sequencerapi.RestoreStep{Resume: true}, recoveryTimeout, func(*sequencerapi.Progress, error) {})
	s.waitUntil("the halt has ended", func() bool { return !witness.sequencer.Status().Halted })
	s.Heal()
	s.waitUntil("the snapshot is installed", func() bool { return lagging.isReady() && lagging.replica.ShareState() != state })
	if s.run(time.Second); lagging.sequencer.Status().Ready {
		t.Errorf("%s is ready, although no leader has ruled out a rollback", lagging.Name)
	}
}
