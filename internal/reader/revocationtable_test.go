package reader

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

func TestRevocationTableEqualsAMap(t *testing.T) {
	const logSize = 5 << chunkBits
	var table revocationTable
	random, expected := rand.New(rand.NewPCG(1, 2)), make(map[mtc.Serial]revocation)
	for range 30_000 { // Many replace an earlier one.
		added := sequencerapi.Revocation{
			Serial: mtc.NewSerial(uint16(1+random.IntN(2)), random.Uint64N(logSize)), Reason: random.IntN(10), RevokedAt: random.Int64N(1 << 38), IsByOperator: random.IntN(2) == 0,
		}
		table.put(&added)
		expected[added.Serial] = revocation{added.RevokedAt, uint8(added.Reason), added.IsByOperator}
	}
	for _, expiredSize := range []uint64{0, 1 << chunkBits, 5000, logSize} {
		logs := []sequencerapi.LogHead{{ExpiredSize: expiredSize}, {ExpiredSize: expiredSize / 4}}
		table.deleteExpired(logs)
		maps.DeleteFunc(expected, func(serial mtc.Serial, _ revocation) bool { return isExpired(logs, serial) })
		for number := range uint64(2 * logSize) {
			serial := mtc.NewSerial(uint16(1+number%2), number/2)
			stored, isStored := expected[serial]
			if actual, isRevoked := table.get(serial); actual != stored || isRevoked != isStored {
				t.Fatalf("%s has the revocation %+v, expected %+v", serial.Describe(), actual, stored)
			}
		}
		if _, isMajority := table.takeExpiredMajority(); table.count != len(expected) || isMajority != (expiredSize == logSize) {
			t.Errorf("with %d expired entries, the count is %d, expected %d, and the expired ones are the majority: %v", expiredSize, table.count, len(expected), isMajority)
		}
	}
}

// BenchmarkRevocationTable has an incident of 10 million scattered serial numbers among 40 million.
func BenchmarkRevocationTable(b *testing.B) {
	const revokedCount, logSize = 10_000_000, 40_000_000
	var table revocationTable
	startTime := time.Now()
	for number := range uint64(revokedCount) {
		table.put(&sequencerapi.Revocation{Serial: mtc.NewSerial(1, number*2_654_435_761%logSize)})
	}
	putDuration := time.Since(startTime)
	startTime = time.Now()
	table.deleteExpired([]sequencerapi.LogHead{{ExpiredSize: logSize / 168}})
	expiryDuration := time.Since(startTime)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	for b.Loop() {
		table.get(mtc.NewSerial(1, rand.Uint64N(logSize)))
	}
	b.ReportMetric(float64(putDuration)/revokedCount, "ns/put")
	b.ReportMetric(expiryDuration.Seconds()*1000, "ms/expiry")
	b.ReportMetric(float64(memory.HeapAlloc)/revokedCount, "B/revocation")
}
