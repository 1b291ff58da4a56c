package raftgroup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
)

// delayReplies delays the messages to clients from the members for which isDelayed is true.
func (g probedGroup) delayReplies(delay time.Duration, clients []*simenv.Machine, isDelayed func(*testMember) bool) {
	g.Network.Intercept = func(from, to string, deliver func()) bool {
		isIntercepted := slices.ContainsFunc(clients, func(client *simenv.Machine) bool { return client.Name == to }) &&
			slices.ContainsFunc(g.members, func(member *testMember) bool { return member.Name == from && isDelayed(member) })
		if isIntercepted {
			g.After(delay, deliver)
		}
		return isIntercepted
	}
}

func isLeading(member *testMember) bool { return member.list.leader }

func TestLeaderWithACongestedLinkToItsClientsTransfersOnce(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			g := startProbedGroup(t, 3)
			preferred := g.members[0]
			g.delayReplies(delay, g.clients, func(member *testMember) bool { return member == preferred && isLeading(member) })
			if count := g.countLeaderChanges(4500 * time.Millisecond); count != 1 || preferred.list.leader {
				t.Fatalf("%d changes of leader within 4.5s, expected one", count)
			}
			if count := g.countLeaderChanges(55 * time.Second); count != 0 {
				t.Fatalf("%d more changes of leader while the link is congested", count)
			}
			g.removeFaults()
			if count := g.countLeaderChanges(20 * time.Second); count != 1 || !preferred.list.leader {
				t.Errorf("%d changes of leader after the fault, expected one to the preferred replica", count)
			}
		})
	}
}

// The connections that share a congested link stall at different times.
func TestLeaderTransfersIfItsClientsAreDelayedAlternately(t *testing.T) {
	g := startProbedGroup(t, 3)
	preferred := g.members[0]
	isDelayed := func(member *testMember) bool { return member == preferred && isLeading(member) }
	for i := range 3 {
		g.After(time.Duration(i)*2*time.Second, func() { g.delayReplies(400*time.Millisecond, g.clients[i%2:][:1], isDelayed) })
	}
	if count := g.countLeaderChanges(6 * time.Second); count != 1 {
		t.Errorf("%d changes of leader within 6s, expected one", count)
	}
}

// A connection that loses no packet waits only for the queue of the link.
func TestLeaderTransfersIfAShortDelayConfirmsALongOne(t *testing.T) {
	g := startProbedGroup(t, 3)
	preferred := g.members[0]
	isDelayed := func(member *testMember) bool { return member == preferred && isLeading(member) }
	g.delayReplies(130*time.Millisecond, g.clients, isDelayed)
	g.After(time.Second, func() { g.delayReplies(800*time.Millisecond, g.clients[:1], isDelayed) })
	if count := g.countLeaderChanges(6 * time.Second); count != 1 {
		t.Errorf("%d changes of leader within 6s, expected one", count)
	}
}

func TestSlowClientsCauseNoTransfer(t *testing.T) {
	const delay = 800 * time.Millisecond
	faults := map[string]func(probedGroup){
		"links of all replicas":  func(g probedGroup) { g.delayReplies(delay, g.clients, func(*testMember) bool { return true }) },
		"queue of a busy leader": func(g probedGroup) { g.delayReplies(250*time.Millisecond, g.clients, isLeading) },
		"one client of two":      func(g probedGroup) { g.delayReplies(delay, g.clients[:1], isLeading) },
		"two clients of four": func(g probedGroup) {
			g.addClient(0)
			g.addClient(0)
			g.delayReplies(delay, g.clients[2:], isLeading)
		},
		"one client of three": func(g probedGroup) {
			g.addClient(0)
			g.delayReplies(delay, g.clients[2:], isLeading)
		},
		"clients without CPU time": func(g probedGroup) {
			for range 3 {
				g.addClient(100 * time.Millisecond)
			}
			g.delayReplies(delay, g.clients[2:], isLeading)
		},
		"one burst": func(g probedGroup) {
			g.delayReplies(delay, g.clients, isLeading)
			g.After(time.Second, g.removeFaults)
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			g := startProbedGroup(t, 3)
			inject(g)
			if count := g.countLeaderChanges(time.Minute); count != 0 {
				t.Errorf("%d changes of leader, expected none", count)
			}
		})
	}
}

func TestTransfersBackOffIfEveryLeaderCongestsItsLink(t *testing.T) {
	g := startProbedGroup(t, 3)
	g.delayReplies(800*time.Millisecond, g.clients, isLeading)
	if count := g.countLeaderChanges(20 * time.Minute); count > 15 {
		t.Errorf("%d changes of leader in 20 minutes, expected at most 15", count)
	}
}

// A queue in the link of a client delays only its busy connections, which are those to the leaders.
func TestKnownIssueCongestedLinksOfMostFrontendsMoveLeaders(t *testing.T) {
	g := startProbedGroup(t, 3)
	g.delayReplies(800*time.Millisecond, g.clients, isLeading)
	if count := g.countLeaderChanges(time.Minute); count != 2 {
		t.Errorf("%d changes of leader in the first minute, expected the recorded 2", count)
	}
}
