package sequencer

import (
	"testing"
	"time"
)

// runRounds spends budget from *now for duration while entries arrive at rate per second, and returns the number of rounds.
func runRounds(budget *roundBudget, now *time.Duration, rate float64, duration time.Duration) (roundCount int) {
	for end := *now + duration; *now < end; roundCount++ {
		previousInterval := *now - budget.slotTime
		interval := budget.startSlot(*now)
		budget.entryCount = uint64(rate*previousInterval.Seconds() + 0.5) // The runs of a slot arrive after its start.
		*now += interval
	}
	return roundCount
}

func TestRoundRateFollowsTheLoad(t *testing.T) {
	budget, now := roundBudget{minInterval: 50 * time.Millisecond}, time.Duration(0)
	for _, test := range []struct{ rate, expectedRoundRate float64 }{
		{70, 2 + 70.0/entriesPerRound}, {4000, 2 + 4000.0/entriesPerRound}, {10, 2}, {50_000, 20},
	} {
		runRounds(&budget, &now, test.rate, 10*time.Second) // The moving average converges.
		if roundRate := float64(runRounds(&budget, &now, test.rate, 100*time.Second)) / 100; roundRate < 0.98*test.expectedRoundRate || roundRate > 1.02*test.expectedRoundRate {
			t.Errorf("%v entries/s gave %v rounds/s, expected %v", test.rate, roundRate, test.expectedRoundRate)
		}
	}
}

func TestShortestBatchPeriodSetsTheRoundRate(t *testing.T) {
	const millisecond = time.Millisecond
	budget, now := roundBudget{minInterval: 50 * millisecond}, time.Duration(0)
	for _, test := range []struct {
		periods           [2]time.Duration
		expectedRoundRate float64
	}{
		{[2]time.Duration{20 * millisecond, 40 * millisecond}, 7}, {[2]time.Duration{40 * millisecond, 40 * millisecond}, 4.5},
		{[2]time.Duration{20 * millisecond, 10 * millisecond}, 12}, {[2]time.Duration{0, 40 * millisecond}, 12},
	} {
		var interval time.Duration
		for range 200 {
			interval = budget.startSlot(now)
			for _, period := range test.periods {
				budget.countRun(uint64(2000*interval.Seconds()+0.5), period)
			}
			now += interval
		}
		if roundRate := 1 / interval.Seconds(); roundRate < 0.98*test.expectedRoundRate || roundRate > 1.02*test.expectedRoundRate {
			t.Errorf("4,000 entries/s with the periods %v gave %v rounds/s, expected %v", test.periods, roundRate, test.expectedRoundRate)
		}
	}
}

func TestIdlePeriodPermitsABoundedBurstOfRounds(t *testing.T) {
	budget, now := roundBudget{minInterval: 50 * time.Millisecond}, 24*time.Hour
	budget.startSlot(now)
	if roundCount := runRounds(&budget, &now, 20, 5*time.Second); roundCount != 100 {
		t.Errorf("the first 5s have %d rounds, expected 100", roundCount)
	}
	// The credit lasts for 150 entries, because it accrues meanwhile. Then there are 2.05 rounds a second.
	if roundCount := runRounds(&budget, &now, 20, 95*time.Second); roundCount > 245 {
		t.Errorf("the next 95s have %d rounds, expected at most 245", roundCount)
	}
}

// A budget that repaid its debt in the next slot alternated between the shortest and the longest one.
func TestSlotsAreEvenUnderAConstantLoad(t *testing.T) {
	budget, now := roundBudget{minInterval: 50 * time.Millisecond}, time.Duration(0)
	runRounds(&budget, &now, 2*entriesPerRound, 10*time.Second)
	for range 100 {
		startTime := now
		runRounds(&budget, &now, 2*entriesPerRound, 1)
		if interval := now - startTime; (interval - 250*time.Millisecond).Abs() > 10*time.Millisecond {
			t.Fatalf("the slot at %v lasts %v, expected 250ms", startTime, interval)
		}
	}
}

func TestStormGetsNoBurstOfRounds(t *testing.T) {
	budget, now := roundBudget{minInterval: 50 * time.Millisecond}, 24*time.Hour
	budget.startSlot(now)
	if roundCount := runRounds(&budget, &now, 10*entriesPerRound, 10*time.Second); roundCount > 125 {
		t.Errorf("the first 10s have %d rounds, expected at most 125", roundCount)
	}
}

func TestSuddenStormGetsShortSlotsAtOnce(t *testing.T) {
	budget, now := roundBudget{minInterval: 50 * time.Millisecond}, time.Duration(0)
	runRounds(&budget, &now, 70, 10*time.Second)
	if roundCount := runRounds(&budget, &now, 50_000, time.Second); roundCount < 11 {
		t.Errorf("the first second has %d rounds, expected one long slot and 10 short ones", roundCount)
	}
	runRounds(&budget, &now, 0, time.Minute)
	runRounds(&budget, &now, 10, time.Second)
	if roundCount := runRounds(&budget, &now, 10*entriesPerRound, time.Second); roundCount < 12 {
		t.Errorf("the first second after an idle minute has %d rounds, expected 12", roundCount)
	}
}

// A longer slot would add no entry of such a client, and only slow it down.
func TestClientThatAwaitsEachCertificateGetsFourRoundsPerSecond(t *testing.T) {
	budget, roundCount := roundBudget{minInterval: 50 * time.Millisecond}, 0
	for now := time.Duration(0); now < 100*time.Second; roundCount++ {
		now += budget.startSlot(now)
		budget.entryCount = 1
	}
	if roundCount < 390 || roundCount > 405 {
		t.Errorf("100s have %d rounds, expected 400", roundCount)
	}
}

func TestFirstSlotsOfAnIdleLogFollowAStorm(t *testing.T) {
	budget, now := roundBudget{minInterval: 50 * time.Millisecond}, time.Minute
	now += budget.startSlot(now)
	budget.entryCount = 5 * entriesPerRound
	if interval := budget.startSlot(now); interval != budget.minInterval {
		t.Errorf("the second slot lasts %v, expected %v", interval, budget.minInterval)
	}
}
