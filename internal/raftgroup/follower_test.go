package raftgroup

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"

	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// slowLink delivers requests in order at bytesPerSecond, as a connection does.
type slowLink struct {
	rpc.Caller
	environment    *simenv.Environment
	bytesPerSecond int
	busyUntil      time.Duration
	byteCount      int
}

func (l *slowLink) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	l.byteCount += len(request)
	l.busyUntil = max(l.busyUntil, l.environment.Elapsed()) + time.Duration(len(request))*time.Second/time.Duration(l.bytesPerSecond)
	l.environment.After(l.busyUntil-l.environment.Elapsed(), func() { l.Caller.Send(method, request, timeout, done) })
}

// startLinkedGroup returns a group with a long log, in which each connection is a slowLink.
func startLinkedGroup(t *testing.T) *testGroup {
	g := newTestGroup(t, 3)
	g.retainedLogBytes = 1 << 30
	for _, member := range g.members {
		member.configure = func(config *Config) {
			config.AppendPeers = make(map[uint64]rpc.Caller)
			for id, peer := range config.Peers {
				config.Peers[id] = &slowLink{Caller: peer, environment: g.Environment, bytesPerSecond: 1 << 30}
				config.AppendPeers[id] = &slowLink{Caller: peer, environment: g.Environment, bytesPerSecond: 1 << 30}
			}
		}
	}
	g.startAll()
	return g
}

func getLinks(from, to *testMember) []*slowLink {
	config, id := from.replica.config, to.replica.config.ID
	return []*slowLink{config.Peers[id].(*slowLink), config.AppendPeers[id].(*slowLink)}
}

func TestFollowerOnASlowLinkKeepsItsLeader(t *testing.T) {
	g := startLinkedGroup(t)
	leader, followers := g.splitRoles()
	for _, link := range getLinks(leader, followers[0]) {
		link.bytesPerSecond = 10_000
	}
	g.commandPadding = 30_000
	g.commit(5)
	if g.RunUntil(20*time.Second, func() bool { return followers[0].replica.Status().LeaderID == 0 }) {
		t.Error("the follower lost its leader")
	}
	g.checkConvergence()
}

func TestFollowerWithAStalledDiskCostsBoundedResources(t *testing.T) {
	g := startLinkedGroup(t)
	oldLeader, _ := g.splitRoles()
	oldLeader.WorkLatency = time.Hour
	g.commandPadding = 10_000
	g.commit(20) // The next leader never learns where the log of this one ends.
	leader, _ := g.splitRoles()
	link := getLinks(leader, oldLeader)[1]
	link.byteCount = 0
	g.Run(5 * time.Minute)
	if link.byteCount > 200_000 {
		t.Errorf("the idle leader sent %d bytes, expected fewer than the log has", link.byteCount)
	}
	if count := len(oldLeader.replica.session.writes.requests); count > 2*maxInFlightCount {
		t.Errorf("%d write requests are queued, expected at most %d", count, 2*maxInFlightCount)
	}
}

func TestProbeReadsOneEntryFromTheLeadersDisk(t *testing.T) {
	g := newTestGroup(t, 3)
	g.retainedLogBytes, g.commandPadding = 1<<30, maxMessageBytes/10
	var readCount atomic.Int64
	for _, member := range g.members {
		member.configure = func(config *Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".log") {
					readCount.Add(1)
				}
				return nil
			}))
			config.TunePebble = func(options *pebble.Options) {
				simenv.TunePebble(options)
				options.MemTableSize = 2 * wal.MaxCachedEntryBytes // The simulation allows no background flush.
			}
		}
	}
	g.startAll()
	oldLeader, _ := g.splitRoles()
	oldLeader.WorkLatency = time.Hour
	g.commit(wal.MaxCachedEntryBytes/g.commandPadding + 20)
	readCount.Store(0)
	const heartbeatCount = 100
	g.Run(heartbeatCount * tickInterval)
	if count := readCount.Load(); count > heartbeatCount {
		t.Errorf("the leader read %d entries for %d heartbeats, expected at most one each", count, heartbeatCount)
	}
}

func TestFollowerWithALossyLinkDisturbsNothing(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	term, lossy := leader.replica.Status().Term, followers[0].Name
	g.Network.Intercept = func(from, to string, deliver func()) bool {
		if from != lossy && to != lossy {
			return false
		}
		if g.SampleChance(0.1) {
			g.After(g.SampleDuration(3*time.Second), deliver)
		}
		return true
	}
	if longest := g.commitFor(time.Minute); longest > 20*time.Millisecond {
		t.Errorf("a command took %v, expected at most 20ms", longest)
	}
	g.requireLeader(leader, term)
}

// Each return deposes the leader.
func TestFollowerThatKeepsFailingReturnsLessOften(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	firstTerm := leader.replica.Status().Term
	followers[0].list.applyError = syscall.EIO
	g.commit(1)
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, "fail")), nil)
	g.Run(2 * time.Minute)
	if termCount := followers[1].replica.Status().Term - firstTerm; termCount > 2*13 {
		t.Errorf("%d terms passed in 2 minutes, expected two for each of at most 13 returns", termCount)
	}
}

// slowMachine pauses its process after each command, which makes applying take time.
type slowMachine struct {
	*listMachine
	delay func()
}

func (m slowMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	m.delay()
	return m.listMachine.Apply(batch, command)
}

// buildApplyBacklog lets slow store many entries that it has not yet applied.
func (g *testGroup) buildApplyBacklog(slow *testMember) {
	slow.replica.config.StateMachine = slowMachine{slow.list, func() {
		slow.Pause()
		g.After(90*time.Millisecond, slow.Resume)
	}}
	g.commandPadding = maxMessageBytes / 2
	g.commit(60)
	g.Run(500 * time.Millisecond)
	if s := slow.replica.session; s.tail.last.Index < s.applied.Position.Index+15 {
		g.t.Fatalf("the follower has applied %v of %v, expected a backlog of at least 15", s.applied.Position, s.tail.last)
	}
}

func TestFollowerWithAnApplyBacklogDoesNotCampaign(t *testing.T) {
	g := startLinkedGroup(t)
	_, followers := g.splitRoles()
	g.buildApplyBacklog(followers[0])
	g.Isolate(followers[0].Name)
	s := followers[0].replica.session
	g.waitUntil(time.Minute, "the follower campaigns", func() bool { return s.node.BasicStatus().RaftState == raft.StatePreCandidate })
	if commit := s.node.BasicStatus().GetCommit(); s.applied.Position.Index < commit {
		t.Errorf("the candidate has applied index %d of %d", s.applied.Position.Index, commit)
	}
}

func TestTransferAvoidsTheFollowerWithAnApplyBacklog(t *testing.T) {
	for slowIndex := range 2 {
		g := startLinkedGroup(t)
		leader, followers := g.splitRoles()
		g.buildApplyBacklog(followers[slowIndex])
		leader.replica.TransferLeadership()
		g.waitUntil(50*time.Millisecond, "the other follower leads", func() bool { return followers[1-slowIndex].list.leader })
	}
}

// The followers still receive its heartbeats, so none campaigns before it has stepped down.
func TestLeaderThatReceivesNothingIsReplacedPromptly(t *testing.T) {
	for phaseTicks := range checkQuorumTicks {
		g := newTestGroup(t, 3)
		g.startAll()
		g.commit(1)
		g.Run(time.Duration(phaseTicks) * tickInterval)
		leader, followers := g.splitRoles()
		for _, follower := range followers {
			g.Block(follower.Name, leader.Name)
		}
		g.waitUntil(19*tickInterval, "a follower leads", func() bool {
			next := g.findLeader()
			return next != nil && next != leader
		})
	}
}
