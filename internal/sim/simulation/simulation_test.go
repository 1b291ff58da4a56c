package simulation

import (
	"runtime/debug"
	"slices"
	"testing"
)

const testSeedCount, testRecoverySeedCount = 60, 30

func TestSeeds(t *testing.T) {
	expectedEvents := []string{
		"certified entry", "installed a snapshot", "discarding the corrupt disk", "failed sync", "crashed after a signature",
		"handing over to the preferred replica", "failed entry", "null entry", "late entry",
		"replaced the damaged state database",
	}
	for _, kind := range listFaultKinds() {
		expectedEvents = append(expectedEvents, "fault: "+kind.name)
	}
	runSeedsUntilEvents(t, 1, testSeedCount, expectedEvents)
}

func TestRecoverySeeds(t *testing.T) {
	expectedEvents := []string{
		"lost order", "the operator overrides the restart rule", "the sequencer stays halted",
		"setting the local data aside, because it may hold writes that the group has lost",
		"starting another epoch, because a lost history has used this one",
	}
	for _, kind := range listLossKinds() {
		expectedEvents = append(expectedEvents, "loss: "+kind.name)
	}
	runSeedsUntilEvents(t, FirstRecoverySeed, testRecoverySeedCount, expectedEvents)
}

// runSeedsUntilEvents runs seedCount seeds, and more until each event has occurred. Any change of the code shifts all
// schedules, so no fixed number of seeds is certain to reach a rare event.
func runSeedsUntilEvents(t *testing.T, firstSeed, seedCount uint64, events []string) {
	for seed := firstSeed; len(events) > 0 && !t.Failed(); seed += seedCount {
		if seed-firstSeed >= 20*seedCount {
			t.Fatalf("no seed from %d to %d reached the events %q", firstSeed, seed-1, events)
		}
		summary := RunSeeds(t.Context(), seed, seedCount, func(seed uint64, result Result) {
			if result.Violation != nil {
				t.Errorf("%v\nreplay: go run ./cmd/mtca-sim simulate --seed %d", result.Violation, seed)
			}
		})
		events = slices.DeleteFunc(events, func(event string) bool { return summary.Counts[event] > 0 })
	}
}

func TestSeedsAreDeterministic(t *testing.T) {
	const seedCount = 12
	hashes, seeds := make(map[uint64]uint64), make(map[uint64]uint64)
	RunSeeds(t.Context(), 1, seedCount, func(seed uint64, result Result) { hashes[seed], seeds[result.TraceHash] = result.TraceHash, seed })
	if len(seeds) != seedCount {
		t.Errorf("%d seeds have only %d different trace hashes", seedCount, len(seeds))
	}
	RunSeeds(t.Context(), 1, seedCount, func(seed uint64, result Result) {
		if result.TraceHash != hashes[seed] {
			t.Errorf("seed %d has the trace hashes %x and %x", seed, hashes[seed], result.TraceHash)
		}
	})
}

func BenchmarkSeed(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, nil)
	}
}
