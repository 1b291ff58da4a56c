package counters

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
)

// On the heap they would need twice their size between collections.
func TestCountersOfAStormAreOutsideTheHeap(t *testing.T) {
	const recordCount, maxHeapBytes = 1_000_000, 2 << 20
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	startBytes := testutil.ReadLiveHeapBytes()
	for range recordCount {
		key := random.Uint64()
		f.table.partitions[key%partitionCount].put(key, record{time.Hour, uint64(time.Hour)}, 0)
	}
	if byteCount := testutil.ReadLiveHeapBytes() - startBytes; byteCount > maxHeapBytes || f.table.Len() != recordCount {
		t.Errorf("%d counters take %d bytes of the heap, expected %d in at most %d", f.table.Len(), byteCount, recordCount, maxHeapBytes)
	}
}

// addEvents applies eventCount events with quotaRequest, each for another key.
func (f *fixture) addEvents(eventCount int, quotaRequest shardapi.QuotaRequest, hasID bool) {
	random := rand.New(rand.NewPCG(uint64(f.writeCount), 1))
	f.write(func(batch *writebuffer.Buffer) {
		for range eventCount {
			quotaRequest.Key = random.Uint64()
			event := shardapi.Event{Job: shardapi.JobID(random.Uint32() | 1), TracksJobs: true, QuotaRequests: []shardapi.QuotaRequest{quotaRequest}}
			if hasID {
				event.ID = random.Uint64()
			}
			f.table.Apply(batch, &event)
		}
	})
}

// Every shard counts every failed validation of the cluster.
func TestReceiptsOfFailedValidationsAreOutsideTheHeap(t *testing.T) {
	const failureCount, maxHeapBytes = 400_000, 2 << 20
	f := newFixture(t)
	f.addEvents(failureCount, shardapi.QuotaRequest{Count: 5, Period: time.Hour, Action: shardapi.ActionCount}, true)
	for name, table := range map[string]**Table{"running": &f.table, "loaded": new(f.loadTable())} {
		recordCount, startBytes := (*table).Len(), testutil.ReadLiveHeapBytes()
		*table = nil
		if byteCount := startBytes - testutil.ReadLiveHeapBytes(); byteCount > maxHeapBytes || recordCount != 2*failureCount {
			t.Errorf("%d records of the %s table take %d bytes of the heap, expected %d in at most %d", recordCount, name, byteCount, 2*failureCount, maxHeapBytes)
		}
	}
	runtime.KeepAlive(f)
}

// countSlotBytes returns the size of the arrays of t, which is 0 for no more than the minimum.
func countSlotBytes(t *Table) (byteCount int) {
	for i := range t.partitions {
		p := &t.partitions[i]
		byteCount += (len(p.counters.slots.Items) - minSlotCount) * int(unsafe.Sizeof(p.counters.slots.Items[0]))
		byteCount += (len(p.receipts.slots.Items) - minSlotCount) * int(unsafe.Sizeof(p.receipts.slots.Items[0]))
	}
	return byteCount
}

func TestExpiredCountersAndReceiptsReleaseTheirArrays(t *testing.T) {
	f := newFixture(t)
	f.addEvents(100_000, shardapi.QuotaRequest{Count: 5, Period: time.Hour, Action: shardapi.ActionCount}, true)
	f.advanceTime(time.Hour / 5)
	for range partitionCount {
		f.advanceTime(time.Second)
	}
	if byteCount := countSlotBytes(f.table); byteCount != 0 || f.table.Len() != 0 {
		t.Errorf("%d expired records take %d bytes, expected none", f.table.Len(), byteCount)
	}
}

func TestKnownIssueShardMemoryGrowsWithRenewals(t *testing.T) {
	const renewalCount = 100_000
	f, nameSetCharge := newFixture(t), shardapi.QuotaRequest{Count: 5, Period: 24 * time.Hour, Action: shardapi.ActionCharge}
	f.addEvents(renewalCount, nameSetCharge, false)
	startBytes := countSlotBytes(f.table)
	f.addEvents(2*renewalCount, nameSetCharge, false)
	var violation error
	if byteCount := countSlotBytes(f.table) - startBytes; byteCount > 0 {
		violation = fmt.Errorf("the counters grew by %d bytes for each renewal", byteCount/(2*renewalCount))
	}
	testutil.ExpectFailure(t, violation, `the counters grew by (\d+) bytes for each renewal`, testutil.Severity{Min: 12, Max: 24})
}
