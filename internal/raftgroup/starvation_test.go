package raftgroup

import (
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/simenv"
)

// cpuModel has the simulated CPU times of one member.
type cpuModel struct {
	pausedTime time.Duration
	// queueDelay is that of busyLoop, and stealShare the part of the machine's CPU time that its host withholds.
	queueDelay time.Duration
	stealShare float64

	readTime, busyTime, stealTime time.Duration
}

// startMeteredGroup returns a busy group whose first member is preferred and leads. A process computes whenever it is not paused.
func startMeteredGroup(t *testing.T) (*testGroup, []cpuModel) {
	g, models := newTestGroup(t, 3), make([]cpuModel, 3)
	g.retainedLogBytes = 1 << 20
	for i, member := range g.members {
		model := &models[i]
		member.configure = func(config *Config) {
			config.Preferred, config.Limits.SegmentBytes = i == 0, 1<<20
			config.Loop = busyLoop{config.Loop.(*simenv.Process), member, &model.queueDelay}
			config.ReadCPUTime = func() time.Duration { return g.Elapsed() - model.pausedTime }
			config.ReadMachineTimes = func() (busyTime, stealTime time.Duration) {
				elapsed := 4 * (g.Elapsed() - model.readTime)
				stolen := time.Duration(model.stealShare * float64(elapsed))
				model.readTime, model.busyTime, model.stealTime = g.Elapsed(), model.busyTime+elapsed-stolen, model.stealTime+stolen
				return model.busyTime, model.stealTime
			}
		}
	}
	g.startAll()
	g.countLeaderChanges(20 * time.Second)
	if !g.members[0].list.leader {
		t.Fatal("the preferred replica does not lead")
	}
	return g, models
}

// pauseFirstMember repeats a pause of the first member and runTime without one, for duration. It returns the number of new terms.
func (g *testGroup) pauseFirstMember(model *cpuModel, pause, runTime, duration time.Duration) uint64 {
	member, follower := g.members[0], g.members[1]
	term := follower.replica.Status().Term
	for deadline := g.Elapsed() + duration; g.Elapsed() < deadline; {
		member.Pause()
		g.Run(pause)
		model.pausedTime += pause
		member.Resume()
		for end := g.Elapsed() + runTime; g.Elapsed() < end; g.Run(min(runTime, 250*time.Millisecond)) {
			if leader := g.findLeader(); leader != nil {
				g.propose(leader, fmt.Sprint("command-", g.Elapsed()))
			}
		}
	}
	return follower.replica.Status().Term - term
}

func TestLeaderThatIsMostlyPausedTransfersOnce(t *testing.T) {
	const runTime = 20 * time.Millisecond
	for _, pause := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			g, models := startMeteredGroup(t)
			if count := g.pauseFirstMember(&models[0], pause, runTime, 4300*time.Millisecond); count != 1 || g.members[0].list.leader {
				t.Fatalf("%d changes of leader within 5s, expected one", count)
			}
			if count := g.pauseFirstMember(&models[0], pause, runTime, time.Minute); count != 0 {
				t.Fatalf("%d more changes of leader while the preferred replica is starved", count)
			}
			if count := g.countLeaderChanges(20 * time.Second); count != 1 || !g.members[0].list.leader {
				t.Errorf("%d changes of leader after the pauses, expected one to the preferred replica", count)
			}
			g.checkConvergence()
		})
	}
}

func TestOccasionalPausesCauseNoTransfer(t *testing.T) {
	g, models := startMeteredGroup(t)
	if count := g.pauseFirstMember(&models[0], 600*time.Millisecond, 2*time.Second, time.Minute); count != 0 {
		t.Errorf("%d changes of leader, expected none", count)
	}
}

func TestLeaderStaysUnlessItsHostDelaysIt(t *testing.T) {
	for name, test := range map[string]struct {
		queueDelay  time.Duration
		stealShares [3]float64
	}{
		"load alone":              {200 * time.Millisecond, [3]float64{}},
		"load and little steal":   {200 * time.Millisecond, [3]float64{0.2, 0, 0}},
		"load and steal on all":   {200 * time.Millisecond, [3]float64{0.6, 0.5, 0.5}},
		"steal without any delay": {10 * time.Millisecond, [3]float64{0.6, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			g, models := startMeteredGroup(t)
			for i := range models {
				models[i].queueDelay, models[i].stealShare = test.queueDelay, test.stealShares[i]
			}
			if count := g.countLeaderChanges(time.Minute); count != 0 {
				t.Errorf("%d changes of leader, expected none", count)
			}
		})
	}
}

func TestLeadershipAvoidsHostsThatWithholdCPUTime(t *testing.T) {
	g, models := startMeteredGroup(t)
	models[0].queueDelay, models[0].stealShare, models[1].stealShare = 120*time.Millisecond, 0.55, 0.25
	if count := g.countLeaderChanges(7 * time.Second); count != 1 || !g.members[2].list.leader {
		t.Fatalf("%d changes of leader within 7s, expected one to the third replica", count)
	}
	count := g.countLeaderChanges(3 * time.Minute)
	models[0].queueDelay, models[0].stealShare = 0, 0
	if count += g.countLeaderChanges(30 * time.Second); count != 0 {
		t.Fatalf("%d more changes of leader until 30s after the shortage", count)
	}
	if count := g.countLeaderChanges(2 * time.Minute); count != 1 || !g.members[0].list.leader {
		t.Errorf("%d changes of leader after the shortage, expected one to the preferred replica", count)
	}
}
