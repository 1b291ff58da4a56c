package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
)

const (
	testRoundInterval = 32 * time.Millisecond
	testMirrorDelay   = 100 * time.Millisecond
)

// startRoundScenario returns a cluster with mirrors 1 to 3 at testMirrorDelay, and the others at standbyDelay or more.
func startRoundScenario(t *testing.T, standbyDelay time.Duration) scenario {
	s := startShapedScenario(t, shape{
		sequencerCount: 3, shardReplicaCount: 3, roundInterval: testRoundInterval,
		mirrorDelays: [mirrorCount]time.Duration{testMirrorDelay, testMirrorDelay, testMirrorDelay, standbyDelay, standbyDelay + testMirrorDelay/2},
	})
	s.run(5 * time.Second)
	s.issue(1)
	s.run(time.Second)
	return s
}

// offerOrders starts an order in each round interval, and returns the number of seals.
func (s scenario) offerOrders(duration time.Duration) (sealCount int) {
	sealCount = -len(s.audit.seals)
	for range duration / testRoundInterval {
		s.startOrder()
		s.run(testRoundInterval)
	}
	return sealCount + len(s.audit.seals)
}

func (s scenario) measureUntilIdle() time.Duration {
	startTime := s.Elapsed()
	s.waitUntil("all orders are valid", s.isIdle)
	return s.Elapsed() - startTime
}

// dropSubtreeRequests loses the sign-subtree requests to the mirrors.
func (s scenario) dropSubtreeRequests(mirrors ...*node) {
	s.shouldDropRequest = func(target *node, request *mirrorclient.Request) bool {
		return request.Path == mirrorapi.PathSignSubtree && slices.Contains(mirrors, target)
	}
}

func TestRoundsOverlapWithDistantMirrors(t *testing.T) {
	s := startRoundScenario(t, 3*testMirrorDelay)
	// A round takes two round trips, so 15 would fit without overlap.
	if sealCount := s.offerOrders(30 * testMirrorDelay); sealCount < 22 {
		t.Errorf("%d rounds began within 30 round trips, expected at least 22", sealCount)
	}
	s.finish()
}

func TestOpenRoundsAreBounded(t *testing.T) {
	s := startRoundScenario(t, testMirrorDelay)
	s.dropSubtreeRequests(s.mirrors...)
	if sealCount := s.offerOrders(time.Second); sealCount != 3 {
		t.Errorf("%d rounds began while none completed, expected 3", sealCount)
	}
	s.shouldDropRequest = nil
	s.finish()
}

// With the default MaxRoundDuration, which outlasts the faults, about one seed of 200 replaces a round.
func TestRoundsAreReplacedAmongRandomFaults(t *testing.T) {
	replacingSeedCount := 0
	for seed := range uint64(30) {
		result := runShaped(seed+1, nil, func(random *rand.Rand) shape {
			drawn := drawShape(random)
			drawn.maxRoundDuration, drawn.reportsVersion1 = 100*time.Millisecond, false
			return drawn
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed+1, result.Violation)
		}
		replacingSeedCount += min(result.Counts["replacing the open rounds"], 1)
	}
	if t.Logf("%d seeds replaced a round", replacingSeedCount); replacingSeedCount == 0 {
		t.Error("no round was replaced")
	}
}

// Mirror 1 stores the rounds but signs no subtree. Mirrors 4 and 5 are too slow to see each round.
func TestRoundThatAQuorumCannotCompleteIsReplaced(t *testing.T) {
	replacementCount := 0
	// At some log sizes the replacement has the same subtree as the last round, and at others not.
	for _, duration := range []time.Duration{2 * testMirrorDelay, 5 * testMirrorDelay, 8 * testMirrorDelay} {
		s := startRoundScenario(t, 5*testMirrorDelay)
		s.offerOrders(duration)
		s.dropSubtreeRequests(s.mirrors[0])
		s.offerOrders(8 * testMirrorDelay)
		if duration := s.measureUntilIdle(); duration > 5*time.Second {
			t.Errorf("the orders took %v, expected at most 5s, which is less than the timeout of a request", duration)
		}
		s.shouldDropRequest = nil
		s.finish()
		replacementCount += s.counts["replacing the open rounds"]
	}
	if replacementCount == 0 {
		t.Error("no round was replaced")
	}
}

func TestStandbyMirrorsCatchUpAndReplaceAFailedOne(t *testing.T) {
	s := startShapedScenario(t, shape{sequencerCount: 3, shardReplicaCount: 3, roundInterval: testRoundInterval})
	s.run(5 * time.Second)
	sealCount := s.offerOrders(2 * time.Second)
	s.run(time.Second)
	var active []*node
	for i, mirror := range s.mirrors {
		cosignedCount := 0
		for signed, signers := range s.audit.signers {
			if signed.timestamp != 0 && signers&(1<<i) != 0 {
				cosignedCount++
			}
		}
		if cosignedCount > sealCount/2 {
			active = append(active, mirror)
		}
		if size := uint64(len(s.audit.signingTimes)); mirror.key.cosignedSize != size {
			t.Fatalf("%s has cosigned %d entries, expected all %d", mirror.Name, mirror.key.cosignedSize, size)
		}
	}
	if len(active) != mirrorQuorum {
		t.Fatalf("%d mirrors cosigned most of the %d rounds, expected %d", len(active), sealCount, mirrorQuorum)
	}

	s.issue(1) // All mirrors get this round, so the next is too early for those on standby.
	for _, mirror := range s.mirrors {
		mirror.Pause()
		s.startOrder()
		if duration := s.measureUntilIdle(); duration > 200*time.Millisecond {
			t.Errorf("an order took %v without %s, expected at most 200ms", duration, mirror.Name)
		}
		mirror.Resume()
	}
	s.finish()
}
