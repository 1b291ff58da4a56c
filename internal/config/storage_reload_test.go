package config

import (
	"math"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

func TestReloadPrunesNothingThatTheNewRetentionKeeps(t *testing.T) {
	const runningDays = 40
	caID := testutil.Must(mtc.ParseTrustAnchorID("32473.1"))
	for days, expected := range map[int]uint64{0: 0, runningDays + 1: 0, runningDays: math.MaxUint64, runningDays - 1: math.MaxUint64} {
		reloaded := &Node{Storage: Storage{RetentionDays: days}}
		if limit := reloaded.GetReloadedPruningLimit(runningDays, caID, 1); limit != expected {
			t.Errorf("after a reload with retention_days = %d the limit is %d, expected %d", days, limit, expected)
		}
	}
}
