package simulation

import (
	"flag"
	"runtime/debug"
	"testing"
)

var testSeedCount = flag.Uint64("seeds", 60, "the number of seeds of TestSeeds")

func TestSeeds(t *testing.T) {
	summary := RunSeeds(t.Context(), 1, *testSeedCount, func(seed uint64, result Result) {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/mtca-sim simulate --seed %d", result.Violation, seed)
		}
	})
	expectedEvents := []string{
		"certified entry", "installed a snapshot", "discarding the corrupt disk", "failed sync", "crashed after a signature",
		"handing over to the preferred replica", "failed entry", "null entry", "overlapping a round",
		"membership changed", "retired replicas", "restored an old cluster file",
		"moved to the successor", "reopened order", "fault: failed token",
	}
	for _, kind := range listFaultKinds() {
		expectedEvents = append(expectedEvents, "fault: "+kind.name)
	}
	for _, event := range expectedEvents {
		if summary.Counts[event] == 0 {
			t.Errorf("no seed reached the event %q", event)
		}
	}
}

func TestRareSeeds(t *testing.T) {
	for _, firstSeed := range []uint64{
		7025026, 7063915, 7084639, // A handover drops a shard's time command, and the same leader then finalizes an expired order.
		8061499, // The revocation of a late entry expires before its submitter asks for the outcome.
	} {
		RunSeeds(t.Context(), firstSeed, 1, func(seed uint64, result Result) {
			if result.Violation != nil {
				t.Errorf("seed %d: %v", seed, result.Violation)
			}
		})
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
