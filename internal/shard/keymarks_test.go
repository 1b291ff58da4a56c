package shard

import (
	"testing"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/testutil"
)

func TestWitnessIsCompleteOnlyAfterEveryPageSinceItsLastLoss(t *testing.T) {
	f := newFixture(t)
	middle, end := shardapi.KeyCursor{Next: shardapi.Thumbprint{0x80}}, shardapi.KeyCursor{IsComplete: true}
	checkPage := func(page shardapi.KeyPage, expected shardapi.KeyCursor) {
		t.Helper()
		if cursor := call(f, shardapi.MarkKeys, &shardapi.MarkKeysRequest{Source: 1, Page: page}); *cursor != expected {
			t.Fatalf("the cursor is %+v, expected %+v", cursor, expected)
		}
	}
	first, second := shardapi.KeyPage{End: middle}, shardapi.KeyPage{Start: middle, End: end}
	checkPage(second, shardapi.KeyCursor{})
	checkPage(first, middle)
	checkPage(second, end)
	checkPage(first, end)
	f.machine.CutPower()
	f.machine.Start()
	checkPage(shardapi.KeyPage{Thumbprints: []shardapi.Thumbprint{{1}}}, end)

	batch := f.shard.buffer
	testutil.RequireNoError(t, f.shard.ApplyOverride(nil))
	if reply := testutil.Must(state.GetKeyMark(batch, &shardapi.KeyMarkRequest{Source: 1, Thumbprint: shardapi.Thumbprint{1}})); reply.Cursor.IsComplete || !reply.IsMarked {
		t.Errorf("after an override the reply is %+v, expected the mark and an incomplete cursor", reply)
	}
}
