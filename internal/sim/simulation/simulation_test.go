package simulation

import (
	"runtime/debug"
	"strings"
	"testing"
)

const testSeedCount = 60

func TestSeeds(t *testing.T) {
	expectedEvents := []string{
		"certified entry", "installed a snapshot", "discarding the corrupt disk", "failed sync",
		"handing over to the preferred replica", "failed entry", "null entry", "overlapping a round",
	}
	for _, kind := range listFaultKinds() {
		expectedEvents = append(expectedEvents, "fault: "+kind.name)
	}
	checkSeeds(t, 1, testSeedCount, expectedEvents...)
}

// Each of these events occurs in a few percent of the seeds, and any change of the code shifts all schedules.
func TestSeedsWithRareEvents(t *testing.T) {
	checkSeeds(t, 1+testSeedCount, 400,
		"late entry", "replaced the damaged state database", "certifying earlier rounds with a later one", "crashed after a signature")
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
	checkSeeds(t, FirstRecoverySeed, 60, expectedEvents...)
}

func TestArchiveSeeds(t *testing.T) {
	expectedEvents := []string{
		"fault: rollback of a group", "erasing all replicas", "copying a snapshot from the archive", "continuing without the archive",
		"the operator overrides the restart rule",
	}
	for _, kind := range listArchiveFaultKinds() {
		expectedEvents = append(expectedEvents, "fault: "+kind.name)
	}
	checkSeeds(t, FirstArchiveSeed, 90, expectedEvents...)
}

func TestReadFaultSeeds(t *testing.T) {
	checkSeeds(t, firstReadFaultSeed, 15, "maintaining the archive failed")
}

// In this seed the sequencer and its archive lose a certification, and a disk that has stored its batch record returns.
func TestReturningDiskGivesUpALostBatchRecord(t *testing.T) {
	checkSeeds(t, 2_800_000_928, 1, "a disk from before the loss returns")
}

// In this seed a full disk delays the advice of a halted sequencer that has given way.
func TestOperatorFollowsLateAdvice(t *testing.T) {
	checkSeeds(t, 1_002_000_601, 1, "the group has given way to a returned disk")
}

func TestKnownIssueOverridesOnTwoHistoriesElectNoLeader(t *testing.T) {
	var violation string
	RunSeeds(t.Context(), 2_002_003_175, 1, func(_ uint64, result Result) {
		if result.Violation != nil {
			violation = result.Violation.Error()
		}
	})
	if !strings.Contains(violation, "timeout until the shard group serves again") || strings.Count(violation, "Reason:no leader") != 2 {
		t.Errorf("the violation is %q, expected the recorded two replicas without a leader", violation)
	}
}

func TestAgingSeeds(t *testing.T) {
	checkSeeds(t, FirstAgingSeed, 40, "expired batch records", "copying a snapshot from the archive", "installed a snapshot")
}

// checkSeeds requires that no seed fails, and that each of expectedEvents occurs in one.
func checkSeeds(t *testing.T, firstSeed, seedCount uint64, expectedEvents ...string) {
	summary := RunSeeds(t.Context(), firstSeed, seedCount, func(seed uint64, result Result) {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/mtca-sim simulate --seed %d", result.Violation, seed)
		}
	})
	for _, event := range expectedEvents {
		if summary.Counts[event] == 0 {
			t.Errorf("no seed reached the event %q", event)
		}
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
