package main

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
)

func TestGracePeriodEndsADayAfterTheWindow(t *testing.T) {
	windowEnd := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		windowEnd      time.Time
		counts         *sequenceradmin.ReplacementCounts
		elapsed        time.Duration
		expectedToFail bool
	}{
		"at the window's end":     {windowEnd, &sequenceradmin.ReplacementCounts{Total: 2, Unreplaced: 1}, 0, true},
		"second server of a name": {windowEnd, &sequenceradmin.ReplacementCounts{Total: 2, Uncertain: 2}, 23 * time.Hour, true},
		"unknown count":           {windowEnd, nil, 23 * time.Hour, true},
		"all replaced":            {windowEnd, &sequenceradmin.ReplacementCounts{Total: 2}, -time.Hour, false},
		"a day later":             {windowEnd, &sequenceradmin.ReplacementCounts{Total: 2, Unreplaced: 2}, 24 * time.Hour, false},
		"no window":               {time.Time{}, nil, 0, false},
	} {
		progress := renewalProgress{&sequenceradmin.RenewalSchedule{LastWindowEnd: test.windowEnd}, test.counts}
		if err := progress.checkGracePeriod(windowEnd.Add(test.elapsed)); (err != nil) != test.expectedToFail {
			t.Errorf("%s: error %v, expected a failure: %v", name, err, test.expectedToFail)
		}
	}
}
