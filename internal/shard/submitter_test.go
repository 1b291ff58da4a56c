package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

func TestBacklogCrossesASlowLink(t *testing.T) {
	const entryCount, entrySize, bytesPerSecond = 200, 20_000, 62_500
	f := newFixture(t)
	f.stalled = true
	var last *shardapi.Order
	for index := range entryCount {
		last = f.createReadyOrder(fmt.Sprint(index, ".test"))
		f.finalize(last, strings.Repeat("k", entrySize))
	}
	f.stalled, f.timePerRunByte = false, time.Second/bytesPerSecond
	f.environment.Run(2 * entryCount * entrySize * f.timePerRunByte)
	f.checkStatus(last, acme.StatusValid)
}

func TestDeletedRecordsAreResubmittedAsNullEntries(t *testing.T) {
	f := newFixture(t)
	for index := range 3 {
		f.finalize(f.createReadyOrder(fmt.Sprint(index, ".test")), "key")
	}
	f.environment.Run(time.Second)
	f.advanceExpiry(testRetention + 2*expiryStep)
	f.leaves = f.leaves[:1] // The sequencer is restored.
	order := f.createReadyOrder("new.test")
	f.finalize(order, "key")
	f.environment.Run(10 * time.Second)
	nullHash := mtc.HashLeaf(mtc.NullEntry())
	if expected := []mtc.Hash{nullHash, nullHash, f.checkStatus(order, acme.StatusValid).Issuance.LeafHash}; !slices.Equal(f.leaves[1:], expected) {
		t.Errorf("the leaves after the restore are %v, expected %v", f.leaves[1:], expected)
	}
}

func TestStalledBacklogIsAnOutageOnlyWithAReadySequencer(t *testing.T) {
	for name, outcomeError := range map[string]error{"empty replies": nil, "errors": rpc.ErrUnavailable} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			checkOutage := func(duration time.Duration, isExpected bool) {
				t.Helper()
				f.environment.Run(duration)
				if outage := f.shard.DescribeOutage(); (outage != "") != isExpected {
					t.Fatalf("the outage is %q; expected one: %v", outage, isExpected)
				}
			}
			f.stalled, f.withholdsOutcomes, f.outcomeError = true, true, outcomeError
			f.finalize(f.createReadyOrder("a.test"), "key")
			checkOutage(2*outcomeTimeout, false)
			f.stalled = false
			checkOutage(outcomeTimeout/2, false)
			checkOutage(outcomeTimeout, true)
			f.withholdsOutcomes = false
			checkOutage(callTimeout, false)
			checkOutage(2*outcomeTimeout, false)
		})
	}
}
