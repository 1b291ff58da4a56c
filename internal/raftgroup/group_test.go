package raftgroup

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// listMachine stores its commands in order. Apply returns the number of commands before this one.
type listMachine struct {
	commands []string
	leader   bool
	// applyError is returned for the command "fail".
	applyError error
}

func (m *listMachine) Load(state pebble.Reader) error {
	iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: []byte("c")})
	if err != nil {
		return err
	}
	m.commands = nil
	for iterator.First(); iterator.Valid(); iterator.Next() {
		m.commands = append(m.commands, string(iterator.Value()))
	}
	return iterator.Close()
}

func (m *listMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	if m.applyError != nil && string(command) == "fail" {
		return nil, m.applyError
	}
	index := len(m.commands)
	m.commands = append(m.commands, string(command))
	return index, batch.Set(fmt.Appendf(nil, "c%08d", index), command, nil)
}

func (m *listMachine) ApplyOverride(batch *pebble.Batch) error {
	_, err := m.Apply(batch, []byte("override"))
	return err
}

func (m *listMachine) SetLeader(leader bool) { m.leader = leader }

type testMember struct {
	*simenv.Machine
	replica *Replica
	list    *listMachine
	// wrap, unless it is nil, replaces the state machine of later processes.
	wrap func(*simenv.Process) StateMachine
	// configure, unless it is nil, adjusts the configuration of later processes.
	configure func(*Config)
	// file, unless it is zero, lists other replicas than all members.
	file groupFile
}

// testGroup is a simulated group with a short log.
type testGroup struct {
	*simenv.Environment
	t       *testing.T
	members []*testMember
	// acknowledged contains the commands that were committed, in order.
	acknowledged []string
	// commandPadding is added to the length of the commands from commit.
	commandPadding   int
	retainedLogBytes int64
	// archive, unless it is nil, is that of later processes.
	archive *simenv.ArchiveServer
}

func newTestGroup(t *testing.T, replicaCount int) *testGroup {
	t.Helper()
	environment := simenv.NewEnvironment(1, slog.NewTextHandler(t.Output(), nil))
	t.Cleanup(environment.Close)
	return addTestGroup(t, environment, "replica-", replicaCount)
}

func addTestGroup(t *testing.T, environment *simenv.Environment, namePrefix string, replicaCount int) *testGroup {
	g := &testGroup{Environment: environment, t: t, retainedLogBytes: 2 << 10}
	var names []string
	for i := range replicaCount {
		names = append(names, fmt.Sprint(namePrefix, i+1))
		member := &testMember{}
		member.Machine = g.AddMachine(names[i], rpc.RoleShard, func(p *simenv.Process) func() {
			member.list = &listMachine{}
			var machine StateMachine = member.list
			if member.wrap != nil {
				machine = member.wrap(p)
			}
			config := Config{
				Loop: p, FS: p.FS, Directory: "/data/raft", Group: "test", ID: uint64(i + 1), Peers: p.DialGroup(names), Mux: p.Mux,
				StateMachine: machine, Logger: p.Logger, Random: p.Random, TunePebble: simenv.TunePebble,
				Limits: Limits{
					SegmentBytes: 1 << 10, RetainedLogBytes: g.retainedLogBytes, PeerRetentionTime: 4 * tickInterval, SnapshotChunkBytes: 300,
					ArchiveSnapshotBytes: 50 * archiveEntryOverheadBytes,
				},
			}
			if member.file != (groupFile{}) {
				config.Peers, config.VoterCount = g.dialListed(p, member.file), member.file.voterCount
			}
			if g.archive != nil {
				config.Archive = g.archive.Open(p, config.Group)
			}
			if member.configure != nil {
				member.configure(&config)
			}
			replica, err := Start(config)
			if err != nil {
				t.Fatal(err)
			}
			member.replica = replica
			return replica.Stop
		})
		g.members = append(g.members, member)
	}
	return g
}

func startTestGroup(t *testing.T, replicaCount int) *testGroup {
	t.Helper()
	g := newTestGroup(t, replicaCount)
	g.startAll()
	return g
}

func (g *testGroup) startAll() {
	g.t.Helper()
	for _, member := range g.members {
		member.Start()
	}
	g.checkConvergence()
}

func (g *testGroup) waitUntil(timeout time.Duration, description string, condition func() bool) {
	g.t.Helper()
	if !g.RunUntil(timeout, condition) {
		for _, member := range g.members {
			g.t.Logf("%s: %+v", member.Name, member.replica.Status())
		}
		g.t.Fatalf("timeout of %v while waiting until %s", timeout, description)
	}
}

// findLeader returns the running leader with the highest term, or nil.
func (g *testGroup) findLeader() (leader *testMember) {
	for _, member := range g.members {
		if p := member.Process(); p != nil && !p.IsPaused() && member.list.leader &&
			(leader == nil || member.replica.Status().Term > leader.replica.Status().Term) {
			leader = member
		}
	}
	return leader
}

// splitRoles waits for a leader, and returns it and the other members.
func (g *testGroup) splitRoles() (leader *testMember, followers []*testMember) {
	g.t.Helper()
	g.waitUntil(20*time.Second, "a leader is elected", func() bool { return g.findLeader() != nil })
	leader = g.findLeader()
	return leader, slices.DeleteFunc(slices.Clone(g.members), func(member *testMember) bool { return member == leader })
}

var errPending = errors.New("no response yet")

// propose returns the outcome, which is errPending until the replica responds.
func (g *testGroup) propose(member *testMember, command string) *error {
	outcome := new(errPending)
	member.replica.Propose([]byte(command), func(result any, err error) {
		if *outcome = err; err != nil {
			return
		}
		g.acknowledged = append(g.acknowledged, command)
		if stored := member.list.commands[result.(int)]; stored != command {
			g.t.Errorf("command %q received the result of %q", command, stored)
		}
	})
	return outcome
}

func (g *testGroup) read(member *testMember) *error {
	outcome := new(errPending)
	member.replica.Read(func(err error) { *outcome = err })
	return outcome
}

func (g *testGroup) awaitOutcome(outcome *error) error {
	g.t.Helper()
	g.waitUntil(10*time.Second, "the request is completed", func() bool { return !errors.Is(*outcome, errPending) })
	return *outcome
}

// commit commits commandCount new commands, one per entry.
func (g *testGroup) commit(commandCount int) {
	g.t.Helper()
	deadline := g.Elapsed() + time.Minute
	for target := len(g.acknowledged) + commandCount; len(g.acknowledged) < target; {
		leader, _ := g.splitRoles()
		command := fmt.Sprint("command-", g.Elapsed(), strings.Repeat(" ", g.commandPadding))
		if err := g.awaitOutcome(g.propose(leader, command)); err != nil && g.Elapsed() > deadline {
			g.t.Fatalf("proposal failed: %v", err)
		}
	}
}

// checkConvergence waits until all running replicas are ready and equal, and checks that they store
// every acknowledged command in order.
func (g *testGroup) checkConvergence() {
	g.t.Helper()
	g.waitUntil(30*time.Second, "all replicas are ready and equal", func() bool {
		leader := g.findLeader()
		return leader != nil && !slices.ContainsFunc(g.members, func(member *testMember) bool {
			status, expected := member.replica.Status(), leader.replica.Status()
			return member.Process() != nil && (!status.Ready || status.Term != expected.Term || status.Applied != expected.Applied)
		})
	})
	expected := g.findLeader().list.commands
	for _, member := range g.members {
		if member.Process() != nil && !slices.Equal(member.list.commands, expected) {
			g.t.Fatalf("%s has commands %q, expected %q", member.Name, member.list.commands, expected)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(expected), func(command string) bool { return !slices.Contains(g.acknowledged, command) })
	if !slices.Equal(kept, g.acknowledged) {
		g.t.Fatalf("the group has commands %q, but acknowledged %q", expected, g.acknowledged)
	}
}

func (m *testMember) restartWithDisk(disk *simenv.Disk) {
	m.Kill()
	m.Disk = disk
	m.Start()
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error = %v, expected %v", err, expected)
	}
}
