package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

const (
	testRoundInterval = 30 * time.Millisecond
	testMirrorDelay   = 100 * time.Millisecond
)

// startRoundScenario returns an idle cluster with mirrors 1 to 3 at nearDelay, and the others at farDelay or more.
func startRoundScenario(t *testing.T, nearDelay, farDelay time.Duration) scenario {
	s := startShapedScenario(t, shape{
		sequencerCount: 3, shardReplicaCount: 3, roundInterval: testRoundInterval,
		mirrorDelays: [mirrorCount]time.Duration{nearDelay, nearDelay, nearDelay, farDelay, farDelay * 5 / 4},
	})
	s.run(5 * time.Second)
	s.issue(1)
	s.run(2 * time.Second)
	return s
}

// offerOrders starts an order in each round interval, and returns the number of seals.
func (s scenario) offerOrders(duration time.Duration) (sealCount int) {
	initialCount := len(s.audit.seals)
	for range duration / testRoundInterval {
		s.startOrder()
		s.run(testRoundInterval)
	}
	return len(s.audit.seals) - initialCount
}

func (s scenario) measureUntilIdle() time.Duration {
	startTime := s.Elapsed()
	s.waitUntil("all orders are valid", s.isIdle)
	return s.Elapsed() - startTime
}

func setSubtreeFault(fault subtreeFault, mirrors ...*node) {
	for _, mirror := range mirrors {
		mirror.subtreeFault = fault
	}
}

func TestRoundsOverlapWithDistantMirrors(t *testing.T) {
	s := startRoundScenario(t, testMirrorDelay, 3*testMirrorDelay)
	// A round takes two round trips, so fewer than 15 would fit without overlap.
	if sealCount := s.offerOrders(30 * testMirrorDelay); sealCount < 21 {
		t.Errorf("%d rounds began within 30 round trips, expected at least 21", sealCount)
	}
	s.finish()
}

// With these slow disks, 34 rounds fit if each seal waits for the last upload.
func TestSealOverlapsTheLastUpload(t *testing.T) {
	s := startRoundScenario(t, 3*testMirrorDelay, 9*testMirrorDelay)
	for _, replica := range s.sequencers.nodes {
		replica.WorkLatency = 30 * time.Millisecond
	}
	if sealCount := s.offerOrders(180 * testMirrorDelay); sealCount < 36 {
		t.Errorf("%d rounds began within 60 round trips, expected at least 36", sealCount)
	}
	s.finish()
}

// One round for each entry would take 40 s, so the last one must cover the rest after MaxRoundDuration.
func TestBacklogIsCertifiedInSeveralRounds(t *testing.T) {
	s := startShapedScenario(t, shape{
		sequencerCount: 3, shardReplicaCount: 3, roundInterval: testRoundInterval, backlogRoundEntries: 1,
		mirrorDelays: [mirrorCount]time.Duration(slices.Repeat([]time.Duration{10 * testMirrorDelay}, mirrorCount)),
	})
	s.run(10 * time.Second)
	s.issue(1)
	for _, mirror := range s.mirrors {
		mirror.Pause()
	}
	for range 40 {
		s.startOrder()
		s.run(300 * time.Millisecond)
	}
	initialCount := len(s.audit.seals)
	for _, mirror := range s.mirrors {
		mirror.Resume()
	}
	startTime := s.Elapsed()
	for !s.isIdle() && s.Elapsed() < startTime+time.Minute {
		s.run(time.Second)
	}
	if duration, sealCount := s.Elapsed()-startTime, len(s.audit.seals)-initialCount; sealCount < 10 || duration > 27*time.Second {
		t.Errorf("the backlog took %d rounds and %v, expected at least 10 rounds and at most 27s", sealCount, duration)
	}
	s.finish()
}

func TestOpenRoundsAreBounded(t *testing.T) {
	s := startRoundScenario(t, testMirrorDelay, testMirrorDelay)
	setSubtreeFault(subtreesLost, s.mirrors...)
	if sealCount := s.offerOrders(time.Second); sealCount != 3 {
		t.Errorf("%d rounds began while none completed, expected 3", sealCount)
	}
	setSubtreeFault(subtreesSigned, s.mirrors...)
	s.finish()
}

// Mirror 1 stores the rounds but signs no subtree, and mirrors 4 and 5 are too slow to receive each round.
func TestRoundWithoutAQuorumIsCertifiedByALaterOne(t *testing.T) {
	for _, duration := range []time.Duration{2 * testMirrorDelay, 5 * testMirrorDelay, 8 * testMirrorDelay} {
		t.Run(duration.String(), func(t *testing.T) {
			s := startRoundScenario(t, testMirrorDelay, 5*testMirrorDelay)
			s.offerOrders(duration)
			setSubtreeFault(subtreesLost, s.mirrors[0])
			s.offerOrders(8 * testMirrorDelay)
			if duration := s.measureUntilIdle(); duration > 5*time.Second {
				t.Errorf("the orders took %v, expected at most 5s, which is less than the timeout of a request", duration)
			}
			if s.counts["certifying earlier rounds with a later one"] == 0 {
				t.Error("every round had a batch record of its own")
			}
			setSubtreeFault(subtreesSigned, s.mirrors...)
			s.finish()
		})
	}
}

// The default MaxRoundDuration outlasts the faults of a seed.
func TestRoundsStallAmongRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		result := runShaped(seed+1, nil, func(random *rand.Rand) shape {
			sampled := sampleShape(random)
			sampled.maxRoundDuration = 100 * time.Millisecond
			return sampled
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed+1, result.Violation)
		}
	}
}

// countCosignedCheckpoints returns the number of checkpoints that the mirror with index has cosigned.
func (a *auditor) countCosignedCheckpoints(index int) (count int) {
	for signed, signers := range a.signers {
		if signed.timestamp != 0 && signers&(1<<index) != 0 {
			count++
		}
	}
	return count
}

func TestStandbyMirrorsReceiveFewRoundsAndCatchUp(t *testing.T) {
	s := startRoundScenario(t, 0, 20*time.Millisecond)
	sealCount := s.offerOrders(2 * time.Second)
	s.run(time.Second)
	for i, mirror := range s.mirrors {
		if count := s.audit.countCosignedCheckpoints(i); (count > sealCount/4) != (i < mirrorQuorum) {
			t.Errorf("%s has cosigned %d checkpoints in %d rounds", mirror.Name, count, sealCount)
		}
		if size := uint64(len(s.audit.signingTimes)); mirror.key.cosignedSize != size {
			t.Errorf("%s has cosigned %d entries, expected all %d", mirror.Name, mirror.key.cosignedSize, size)
		}
	}
	s.finish()
}

func TestStandbyMirrorReplacesAPausedOne(t *testing.T) {
	s := startRoundScenario(t, 0, 0)
	for _, mirror := range s.mirrors {
		s.issue(1) // All mirrors get this round, so the next is too early for those on standby.
		mirror.Pause()
		for range 3 {
			s.startOrder()
			if duration := s.measureUntilIdle(); duration > 150*time.Millisecond {
				t.Errorf("an order took %v without %s, expected at most 150ms", duration, mirror.Name)
			}
		}
		mirror.Resume()
		s.run(2 * time.Second)
	}
	s.finish()
}

// startPunctualShard sends one entry in each run, at the times that the sequencer requests. Each run is delayed by latency.
func (s scenario) startPunctualShard(number uint16, latency time.Duration) {
	machine := s.AddMachine(fmt.Sprint("punctual-", number), rpc.RoleShard, func(*simenv.Process) func() { return nil })
	machine.Start()
	process, leader := machine.Process(), machine.Process().DialLeader(s.sequencers.listNames())
	var submitRun func(sequence uint64)
	submitRun = func(sequence uint64) {
		startTime := process.Monotonic()
		run := &sequencerapi.Run{Shard: number, FirstSequence: sequence, Entries: []sequencerapi.RunEntry{s.makeRunEntry(int(sequence))}}
		process.After(latency+s.SampleDuration(testRoundInterval/6), func() {
			sequencerapi.Submit.Go(leader, run, callTimeout, func(reply *sequencerapi.SubmitReply, err error) {
				if err != nil {
					s.t.Errorf("run %d of shard %d: %v", sequence, number, err)
					return
				}
				process.After(max(startTime+reply.NextRunDelay-process.Monotonic(), 0), func() { submitRun(reply.NextSequence) })
			})
		})
	}
	submitRun(0)
}

// With the distant mirrors, a round takes longer than the slot that the load alone would get.
func TestRunsOfAllShardsShareOneRaftEntry(t *testing.T) {
	for _, mirrorDelay := range []time.Duration{0, 4 * testMirrorDelay} {
		s := startShapedScenario(t, shape{
			sequencerCount: 3, shardReplicaCount: 3, roundInterval: 2 * testRoundInterval,
			mirrorDelays: [mirrorCount]time.Duration(slices.Repeat([]time.Duration{mirrorDelay}, mirrorCount)),
		})
		s.run(time.Minute) // The credit for short slots accrues.
		for i := range 4 {
			s.startPunctualShard(uint16(i+1), time.Duration(i)*3*time.Millisecond)
		}
		s.run(time.Second)
		replica := s.sequencers.findLeader().replica
		initialIndex, initialSealCount := replica.Status().Applied, len(s.audit.seals)
		s.run(10 * time.Second)
		entryCount, sealCount := int(replica.Status().Applied-initialIndex), len(s.audit.seals)-initialSealCount
		// A round has its runs, its seal and its batch record. Every 2 s a landmark and a revocation list add an entry each.
		if s.violation != nil || sealCount < 20 || entryCount > 3*sealCount+12 {
			t.Errorf("with mirrors at %v, %d rounds took %d Raft entries, expected at most 3 for each of 20 or more; violation: %v", mirrorDelay, sealCount, entryCount, s.violation)
		}
	}
}
