package raftgroup

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const dependencyName = "dependency"

// probedGroup has two clients and a dependency. Its first member is preferred.
type probedGroup struct {
	*testGroup
	clients    []*simenv.Machine
	dependency *simenv.Machine
}

func serveLeaderProbes(p *simenv.Process) func() {
	methodProbe.Handle(p.Mux, func(_ *probeRequest, reply func(*probeReply, error)) {
		reply(&probeReply{Leader: true, Interval: ProbeInterval}, nil)
	})
	return nil
}

// startProbedGroup returns a busy group whose preferred replica leads.
func startProbedGroup(t *testing.T, replicaCount int) probedGroup {
	g := probedGroup{testGroup: newTestGroup(t, replicaCount)}
	g.retainedLogBytes = 1 << 20
	for i, member := range g.members {
		member.configure = func(config *Config) {
			config.Preferred, config.Limits.SegmentBytes = i == 0, 1<<20
			config.ListDependency = func() []rpc.Caller { return []rpc.Caller{config.Loop.(*simenv.Process).Dial(dependencyName)} }
		}
	}
	g.dependency = g.AddMachine(dependencyName, rpc.RoleSequencer, serveLeaderProbes)
	g.dependency.Start()
	for range 2 {
		g.addClient(0)
	}
	g.startAll()
	g.countLeaderChanges(20 * time.Second)
	if !g.members[0].list.leader {
		t.Fatal("the preferred replica does not lead")
	}
	return g
}

// lateLoop fires each timer late by timerDelay.
type lateLoop struct {
	*simenv.Process
	timerDelay time.Duration
}

func (l lateLoop) After(delay time.Duration, callback func()) (cancel func()) {
	return l.Process.After(delay+l.timerDelay, callback)
}

// addClient starts a node that probes all members, and whose timers are late by timerDelay.
func (g *probedGroup) addClient(timerDelay time.Duration) {
	var names []string
	for _, member := range g.members {
		names = append(names, member.Name)
	}
	name := fmt.Sprint("client-", len(g.clients)+1)
	client := g.AddMachine(name, rpc.RoleFrontend, func(p *simenv.Process) func() {
		peers := p.DialGroup(names)
		prober := &Prober{Loop: lateLoop{p, timerDelay}, Client: name, ListReplicas: func() (replicas []rpc.Caller) {
			for _, id := range slices.Sorted(maps.Keys(peers)) {
				replicas = append(replicas, peers[id])
			}
			return replicas
		}}
		prober.Start()
		return nil
	})
	g.clients = append(g.clients, client)
	client.Start()
}

// countLeaderChanges proposes 4 commands a second for duration, and returns the number of new terms.
func (g *testGroup) countLeaderChanges(duration time.Duration) uint64 {
	first, _ := g.splitRoles()
	term := first.replica.Status().Term
	for deadline := g.Elapsed() + duration; g.Elapsed() < deadline; g.Run(250 * time.Millisecond) {
		if leader := g.findLeader(); leader != nil {
			g.propose(leader, fmt.Sprint("command-", g.Elapsed()))
		}
	}
	last, _ := g.splitRoles()
	return last.replica.Status().Term - term
}

func (g *testGroup) cutLink(first, second string) {
	g.Block(first, second)
	g.Block(second, first)
}

// delayMessages delays all messages from the machines for whose name isDelayed is true.
func (g *testGroup) delayMessages(delay time.Duration, isDelayed func(name string) bool) {
	g.Network.Intercept = func(from, _ string, deliver func()) bool {
		if isDelayed(from) {
			g.After(delay, deliver)
		}
		return isDelayed(from)
	}
}

func (g *testGroup) removeFaults() {
	g.Heal()
	g.Network.Intercept = nil
	for _, member := range g.members {
		member.WorkLatency = time.Millisecond
	}
}

func TestLeaderTransfersOnceToAMoreEligibleFollower(t *testing.T) {
	faults := map[string]func(probedGroup, *testMember){
		"no dependency": func(g probedGroup, m *testMember) { g.cutLink(m.Name, dependencyName) },
		"no clients": func(g probedGroup, m *testMember) {
			g.cutLink(m.Name, g.clients[0].Name)
			g.cutLink(m.Name, g.clients[1].Name)
		},
		"no requests of one client": func(g probedGroup, m *testMember) { g.Block(g.clients[0].Name, m.Name) },
		"slow disk":                 func(_ probedGroup, m *testMember) { m.WorkLatency = 100 * time.Millisecond },
		"slow network": func(g probedGroup, m *testMember) {
			g.delayMessages(200*time.Millisecond, func(name string) bool { return name == m.Name })
		},
	}
	for name, inject := range faults {
		for _, replicaCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, "/", replicaCount), func(t *testing.T) {
				g := startProbedGroup(t, replicaCount)
				preferred := g.members[0]
				inject(g, preferred)
				if count := g.countLeaderChanges(4500 * time.Millisecond); count != 1 || preferred.list.leader {
					t.Fatalf("%d changes of leader within 4.5s, expected one", count)
				}
				if count := g.countLeaderChanges(time.Minute); count != 0 {
					t.Fatalf("%d more changes of leader while the preferred replica is impaired", count)
				}
				g.removeFaults()
				if count := g.countLeaderChanges(20 * time.Second); count != 1 || !preferred.list.leader {
					t.Errorf("%d changes of leader after the fault, expected one to the preferred replica", count)
				}
				g.checkConvergence()
			})
		}
	}
}

func TestLeaderStaysIfNoFollowerIsMoreEligible(t *testing.T) {
	faults := map[string]func(probedGroup){
		"dead dependency": func(g probedGroup) { g.Isolate(dependencyName) },
		"dead client":     func(g probedGroup) { g.Isolate(g.clients[0].Name) },
		"slow network":    func(g probedGroup) { g.delayMessages(100*time.Millisecond, func(string) bool { return true }) },
		"slow disks": func(g probedGroup) {
			for i, member := range g.members {
				member.WorkLatency = time.Duration(150-20*i) * time.Millisecond
			}
		},
		"one slow write": func(g probedGroup) {
			g.members[0].WorkLatency = 500 * time.Millisecond
			g.After(300*time.Millisecond, g.removeFaults)
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			g := startProbedGroup(t, 3)
			inject(g)
			count := g.countLeaderChanges(2 * time.Minute)
			g.removeFaults()
			if count += g.countLeaderChanges(10 * time.Second); count != 0 {
				t.Errorf("%d changes of leader, expected none", count)
			}
		})
	}
}

func TestIdleLeaderTransfersOnlyToAMoreEligibleFollower(t *testing.T) {
	g := startProbedGroup(t, 3)
	preferred := g.members[0]
	term := preferred.replica.Status().Term
	for range 10 {
		g.Run(20 * time.Second)
		g.Isolate(dependencyName)
		g.Isolate(g.clients[0].Name)
		g.Run(10*time.Second + 300*time.Millisecond)
		g.Heal()
	}
	g.requireLeader(preferred, term)
	g.cutLink(preferred.Name, g.clients[0].Name)
	g.waitUntil(10*time.Second, "the leader transfers leadership", func() bool { return !preferred.list.leader })
}

func TestSlowLeaderTransfersSoonAfterTransfersForReachability(t *testing.T) {
	g := startProbedGroup(t, 3)
	for range 2 {
		leader, _ := g.splitRoles()
		g.cutLink(leader.Name, dependencyName)
		if count := g.countLeaderChanges(3 * time.Second); count != 1 {
			t.Fatalf("%d changes of leader without the dependency, expected one", count)
		}
	}
	g.Heal()
	leader, _ := g.splitRoles()
	g.delayMessages(200*time.Millisecond, func(name string) bool { return name == leader.Name })
	if g.countLeaderChanges(15 * time.Second); leader.list.leader {
		t.Error("the slow replica still leads after 15s")
	}
}

// An overloaded group is the case in which the leader is the slowest replica because it leads.
func TestTransfersBackOffIfEveryLeaderIsSlow(t *testing.T) {
	g := startProbedGroup(t, 3)
	var slowDownLeader func()
	slowDownLeader = func() {
		g.After(tickInterval, slowDownLeader)
		for _, member := range g.members {
			if member.WorkLatency = time.Millisecond; member.list.leader {
				member.WorkLatency = 200 * time.Millisecond
			}
		}
	}
	slowDownLeader()
	if count := g.countLeaderChanges(10 * time.Minute); count < 2 || count > 4 {
		t.Errorf("%d changes of leader in 10 minutes, expected 2 to 4", count)
	}
}

func TestLeaderMustReachTheLeaderOfEveryDependency(t *testing.T) {
	checkTransferAfterLossOfADependency(t, false)
}

func TestLeaderThatMissesMoreDependenciesThanItsFollowersTransfers(t *testing.T) {
	checkTransferAfterLossOfADependency(t, true)
}

func checkTransferAfterLossOfADependency(t *testing.T, isFirstDown bool) {
	const secondName = "second-dependency"
	g := startProbedGroup(t, 3)
	g.AddMachine(secondName, rpc.RoleSequencer, serveLeaderProbes).Start()
	for _, member := range g.members {
		configure := member.configure
		member.configure = func(config *Config) {
			configure(config)
			process := config.Loop.(*simenv.Process)
			config.ListDependency = func() []rpc.Caller { return []rpc.Caller{process.Dial(dependencyName), process.Dial(secondName)} }
			config.CountDependencies = func() int { return 2 }
		}
		member.restartWithDisk(member.Disk)
		g.Run(10 * time.Second)
	}
	g.countLeaderChanges(30 * time.Second)
	if isFirstDown {
		for _, member := range g.members {
			g.cutLink(member.Name, dependencyName)
		}
		if count := g.countLeaderChanges(30 * time.Second); count != 0 {
			t.Errorf("the leadership has changed %d times in an outage of one group, expected no change", count)
		}
	}
	leader, _ := g.splitRoles()
	g.cutLink(leader.Name, secondName)
	if count := g.countLeaderChanges(30 * time.Second); count != 1 || leader.list.leader {
		t.Errorf("the leadership has changed %d times, expected one change to a replica that reaches the second group", count)
	}
}

// busyLoop delays timers and the completion of work by queueDelay while its replica leads.
type busyLoop struct {
	*simenv.Process
	member     *testMember
	queueDelay *time.Duration
}

func (l busyLoop) getDelay() time.Duration {
	if l.member.list.leader {
		return *l.queueDelay
	}
	return 0
}

func (l busyLoop) After(delay time.Duration, callback func()) (cancel func()) {
	return l.Process.After(delay+l.getDelay(), callback)
}

func (l busyLoop) GoMeasured(work func(), done func(time.Duration)) {
	l.Process.GoMeasured(work, func(duration time.Duration) { l.Process.After(l.getDelay(), func() { done(duration) }) })
}

func TestBusyEventLoopCausesNoTransfer(t *testing.T) {
	g, queueDelay := newTestGroup(t, 3), new(time.Duration)
	for _, member := range g.members {
		member.configure = func(config *Config) { config.Loop = busyLoop{config.Loop.(*simenv.Process), member, queueDelay} }
	}
	g.startAll()
	*queueDelay = 200 * time.Millisecond
	if count := g.countLeaderChanges(time.Minute); count != 0 {
		t.Errorf("%d changes of leader, expected none", count)
	}
}
