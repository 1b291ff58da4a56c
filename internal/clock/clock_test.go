package clock_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/clock"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const day = 24 * time.Hour

// node is a machine that runs only a Clock.
type node struct {
	*simenv.Machine
	host      string
	clock     *clock.Clock
	readCount int
	reported  error // the last argument of OnChange
	// monotonicOffset is added to its monotonic clock.
	monotonicOffset time.Duration
}

type shiftedLoop struct {
	*simenv.Process
	node *node
}

func (l shiftedLoop) Monotonic() time.Duration { return l.Process.Monotonic() + l.node.monotonicOffset }

type cluster struct {
	*simenv.Environment
	t                *testing.T
	nodes            []*node
	peersAreOptional bool
}

// newCluster returns stopped nodes, one for each letter of hosts, which names its host.
func newCluster(t *testing.T, hosts string) *cluster {
	c := &cluster{Environment: simenv.NewEnvironment(1, slog.DiscardHandler), t: t}
	t.Cleanup(c.Close)
	for index, host := range hosts {
		added := &node{host: string(host)}
		added.Machine = c.AddMachine(fmt.Sprint("node-", index), rpc.RoleShard, func(process *simenv.Process) func() {
			c.startClock(added, process)
			return nil
		})
		c.nodes = append(c.nodes, added)
	}
	return c
}

func (c *cluster) startClock(self *node, process *simenv.Process) {
	var peers []clock.Peer
	for _, other := range c.nodes {
		read := clock.NewReader(process.Dial(other.Name))
		if other != self {
			peers = append(peers, clock.Peer{Name: other.Name, Host: other.host, Read: func(timeout time.Duration, done func(time.Time, error)) {
				self.readCount++
				read(timeout, done)
			}})
		}
	}
	self.clock = clock.Start(clock.Config{
		Loop: shiftedLoop{process, self}, ReadSystemClock: process.Now, Host: self.host, ListPeers: func() []clock.Peer { return peers },
		Interval: 2 * time.Second, PeersAreOptional: c.peersAreOptional, OnChange: func(err error) { self.reported = err }, Logger: process.Logger,
	})
	self.clock.Serve(process.Mux)
}

func (c *cluster) startNodes(nodes ...*node) {
	for _, started := range nodes {
		started.Start()
	}
}

// runAndCheck fails if, at any moment of duration, a node reports as confirmed a time that is not within MaxOffset of the true one.
func (c *cluster) runAndCheck(duration time.Duration) {
	c.t.Helper()
	c.RunUntil(duration, func() bool {
		for _, current := range c.nodes {
			if current.clock != nil && current.clock.CheckClock() == nil && current.clock.Now().Sub(c.Now()).Abs() > clock.MaxOffset {
				c.t.Fatalf("%s reports the confirmed time %v at %v", current.Name, current.clock.Now(), c.Now())
			}
		}
		return false
	})
}

func (c *cluster) requireCause(expected error, nodes ...*node) {
	c.t.Helper()
	for _, current := range nodes {
		if err := current.clock.CheckClock(); !errors.Is(err, expected) || !errors.Is(current.reported, expected) {
			c.t.Fatalf("%s has the error %v and reported %v, expected %v", current.Name, err, current.reported, expected)
		}
	}
}

func TestWrongClockIsNeverUsedAndRecovers(t *testing.T) {
	for offset, text := range map[time.Duration]string{90 * time.Minute: "1h30m0s ahead", -2 * day: "48h0m0s behind", 15 * time.Second: "15s ahead"} {
		for _, isWrongAtStart := range []bool{false, true} {
			c := newCluster(t, "abc")
			wrong := c.nodes[0]
			if !isWrongAtStart {
				c.startNodes(c.nodes...)
				c.runAndCheck(5 * time.Second)
			}
			wrong.ClockOffset = offset
			c.startNodes(c.nodes...)
			if wrong.clock.CheckClock() == nil {
				t.Fatalf("the offset %v is accepted before any comparison", offset)
			}
			c.runAndCheck(time.Minute)
			c.requireCause(clock.ErrWrong, wrong)
			c.requireCause(nil, c.nodes[1:]...)
			if err := wrong.clock.CheckClock(); !strings.Contains(err.Error(), text) || (wrong.clock.Offset()-offset).Abs() > time.Second {
				t.Errorf("error is %q with the offset %v, expected %q", err, wrong.clock.Offset(), text)
			}
			if difference := wrong.clock.Now().Sub(c.Now()); !isWrongAtStart && difference.Abs() > time.Second {
				t.Errorf("Now followed a step by %v", difference)
			}
			wrong.ClockOffset = 0
			c.runAndCheck(time.Second)
			c.requireCause(nil, c.nodes...)
		}
	}
}

func TestRightClockReportsNoOffsetBesideAWrongOne(t *testing.T) {
	c := newCluster(t, "abc")
	c.nodes[0].ClockOffset = day
	c.startNodes(c.nodes...)
	c.RunUntil(time.Minute, func() bool {
		if offset := c.nodes[1].clock.Offset(); offset.Abs() > time.Second {
			t.Fatalf("offset is %v", offset)
		}
		return false
	})
}

func TestStepOfAllClocksIsAdopted(t *testing.T) {
	c := newCluster(t, "abcde")
	for _, current := range c.nodes {
		current.ClockOffset = -time.Hour
	}
	c.startNodes(c.nodes...)
	for _, current := range c.nodes {
		c.Run(time.Second)
		current.ClockOffset = 0
	}
	c.Run(3 * time.Second)
	c.requireCause(nil, c.nodes...)
	c.runAndCheck(time.Second)
}

func TestSuspendedMachineAdoptsItsSystemClock(t *testing.T) {
	c := newCluster(t, "abc")
	c.startNodes(c.nodes...)
	c.Run(time.Second)
	suspended := c.nodes[0]
	suspended.Pause()
	c.Run(time.Hour)
	suspended.monotonicOffset = -time.Hour
	suspended.Resume()
	c.runAndCheck(time.Second)
	c.requireCause(nil, c.nodes...)
}

func TestDriftIsNoticedWithoutAlternating(t *testing.T) {
	c := newCluster(t, "abc")
	c.startNodes(c.nodes...)
	drifting := c.nodes[0]
	for _, step := range []struct {
		seconds  int
		expected error
	}{{0, nil}, {9, nil}, {11, clock.ErrWrong}, {9, clock.ErrWrong}, {4, nil}} {
		offset := time.Duration(step.seconds) * time.Second
		drifting.ClockOffset, drifting.monotonicOffset = offset, offset
		c.Run(3 * time.Second)
		c.requireCause(step.expected, drifting)
		c.requireCause(nil, c.nodes[1:]...)
	}
}

func TestNodesOfOneHostShareAVote(t *testing.T) {
	c := newCluster(t, "aaaaabc")
	for _, current := range c.nodes[:5] {
		current.ClockOffset = day
	}
	c.startNodes(c.nodes...)
	c.runAndCheck(time.Minute)
	c.requireCause(clock.ErrWrong, c.nodes[:5]...)
	c.requireCause(nil, c.nodes[5:]...)
}

func TestClusterOnOneHostComparesProcesses(t *testing.T) {
	c := newCluster(t, "aaa")
	c.nodes[0].ClockOffset = day
	c.startNodes(c.nodes...)
	c.runAndCheck(time.Minute)
	c.requireCause(clock.ErrWrong, c.nodes[0])
	c.requireCause(nil, c.nodes[1:]...)
}

func TestWithoutAMajorityOnlyAnUnchangedClockIsUsed(t *testing.T) {
	c := newCluster(t, "abcde")
	first, second := c.nodes[0], c.nodes[1]
	second.ClockOffset = day
	for _, started := range []*node{first, second} {
		started.Start()
		c.runAndCheck(time.Minute)
		c.requireCause(clock.ErrUnconfirmed, first, started)
	}
	c.nodes[2].Start()
	c.runAndCheck(5 * time.Second)
	c.requireCause(nil, first)

	c.Isolate(first.Name)
	c.runAndCheck(time.Minute)
	c.requireCause(nil, first)
	first.ClockOffset = day
	c.runAndCheck(time.Minute)
	c.requireCause(clock.ErrUnconfirmed, first)
	first.ClockOffset = 0
	c.runAndCheck(5 * time.Second)
	c.requireCause(nil, first)
}

func TestOptionalPeersAreAwaitedButNotRequired(t *testing.T) {
	c := newCluster(t, "abc")
	c.peersAreOptional = true
	first := c.nodes[0]
	first.ClockOffset = day
	first.Start()
	c.Run(4 * time.Second)
	c.requireCause(clock.ErrUnconfirmed, first)
	c.Run(5 * time.Second)
	c.requireCause(nil, first)
	c.startNodes(c.nodes...)
	c.Run(10 * time.Second)
	c.requireCause(clock.ErrWrong, first)
	c.Isolate(first.Name)
	c.runAndCheck(time.Minute)
}

func TestStepWaitsForOptionalPeers(t *testing.T) {
	c := newCluster(t, "abc")
	c.peersAreOptional = true
	c.startNodes(c.nodes...)
	c.Run(time.Second)
	first := c.nodes[0]
	c.Isolate(first.Name)
	c.Run(time.Minute)
	first.ClockOffset = day
	c.runAndCheck(4 * time.Second)
	c.Run(5 * time.Second)
	c.requireCause(nil, first)
}

func TestRightClockReadsOnePeerPerInterval(t *testing.T) {
	c := newCluster(t, "abcdefghijkl")
	c.startNodes(c.nodes...)
	c.Run(time.Second)
	c.nodes[0].readCount = 0
	c.Run(time.Minute)
	if count := c.nodes[0].readCount; count < 25 || count > 30 {
		t.Errorf("%d reads in a minute, expected one every 2 s", count)
	}
}
