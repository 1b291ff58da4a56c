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
		{70, 2 + 70.0/entriesPerRound}, {4000, 2 + 4000.0/entriesPerRound}, {5, 2}, {50_000, 20},
	} {
		runRounds(&budget, &now, test.rate, 10*time.Second) // The moving average settles.
		if roundRate := float64(runRounds(&budget, &now, test.rate, 100*time.Second)) / 100; roundRate < 0.98*test.expectedRoundRate || roundRate > 1.02*test.expectedRoundRate {
			t.Errorf("%v entries/s gave %v rounds/s, expected %v", test.rate, roundRate, test.expectedRoundRate)
		}
	}
}

func TestIdlePeriodPermitsABoundedBurstOfRounds(t *testing.T) {
	budget, now := roundBudget{minInterval: 50 * time.Millisecond}, 24*time.Hour
	budget.startSlot(now)
	if roundCount := runRounds(&budget, &now, 20, 5*time.Second); roundCount != 100 {
		t.Errorf("the first 5s have %d rounds, expected 100", roundCount)
	}
	if roundCount := runRounds(&budget, &now, 20, 95*time.Second); roundCount > maxEntryCredit-100+210 {
		t.Errorf("the next 95s have %d rounds, expected at most %d", roundCount, maxEntryCredit-100+210)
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
