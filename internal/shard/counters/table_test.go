package counters

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/internal/writebuffer/buffertest"
)

const testPrefix = 'n'

type fixture struct {
	testing.TB
	buffer     *writebuffer.Buffer
	table      *Table
	now        time.Time
	writeCount int
	// isEarlierRelease clears Event.TracksJobs.
	isEarlierRelease bool
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, buffer: buffertest.Open(t, vfs.NewMem()), now: time.Unix(1_800_000_000, 0)}
	f.table = f.loadTable()
	return f
}

func (f *fixture) loadTable() *Table {
	table := new(Table)
	testutil.RequireNoError(f, table.Load(f.buffer, testPrefix, f.now))
	return table
}

// write flushes after a few changes, so that deletions meet both buffered and flushed records.
func (f *fixture) write(change func(*writebuffer.Buffer)) {
	testutil.RequireNoError(f, f.buffer.Update(func() error {
		change(f.buffer)
		return nil
	}))
	if f.writeCount++; f.writeCount%50 == 0 {
		testutil.RequireNoError(f, f.buffer.Flush())
	}
}

func (f *fixture) advanceTime(step time.Duration) {
	f.now = f.now.Add(step)
	f.write(func(batch *writebuffer.Buffer) { f.table.SetTime(batch, f.now, 0) })
}

func (f *fixture) apply(id uint64, job shardapi.JobID, quotaRequests ...shardapi.QuotaRequest) (rejection *shardapi.Rejection) {
	f.write(func(batch *writebuffer.Buffer) {
		rejection = f.table.Apply(batch, &shardapi.Event{ID: id, Job: job, QuotaRequests: quotaRequests, TracksJobs: !f.isEarlierRelease})
	})
	return rejection
}

// newQuotaRequest has a period of a day.
func newQuotaRequest(action shardapi.Action, count int64) shardapi.QuotaRequest {
	return shardapi.QuotaRequest{Key: 1, Count: count, Period: 24 * time.Hour, Action: action}
}

// checkAllowed restarts the table, charges it until the limit of count rejects an event, and returns the wait.
func (f *fixture) checkAllowed(count int64, expectedCount int) time.Duration {
	f.Helper()
	f.table = f.loadTable()
	for allowedCount := 0; allowedCount <= expectedCount; allowedCount++ {
		if rejection := f.apply(0, 0, newQuotaRequest(shardapi.ActionCharge, count)); rejection != nil {
			if allowedCount < expectedCount {
				f.Fatalf("%d events were allowed, expected %d", allowedCount, expectedCount)
			}
			return rejection.Wait
		}
	}
	f.Fatalf("more than %d events were allowed", expectedCount)
	return 0
}

func TestLimitAllowsABurstAndRefills(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		pause, expectedWait time.Duration
		expectedCount       int
	}{{0, 6 * time.Hour, 4}, {6*time.Hour - time.Second, time.Second, 0}, {time.Second, 6 * time.Hour, 1}, {240 * time.Hour, 6 * time.Hour, 4}} {
		f.advanceTime(step.pause)
		if wait := f.checkAllowed(4, step.expectedCount); wait != step.expectedWait {
			t.Errorf("%+v: the wait is %v", step, wait)
		}
	}
}

func TestLimitWithSeveralEventsPerSecondApplies(t *testing.T) {
	f := newFixture(t)
	quotaRequest := shardapi.QuotaRequest{Key: 2, Count: 40, Period: 10 * time.Second, Action: shardapi.ActionCharge}
	for _, expectedCount := range []int{40, 4, 4} {
		count := 0
		for count < 100 && f.apply(0, 0, quotaRequest) == nil {
			count++
		}
		if f.advanceTime(time.Second); count != expectedCount {
			t.Errorf("%d events were allowed, expected %d", count, expectedCount)
		}
	}
}

func TestChangedLimitKeepsTheCounts(t *testing.T) {
	f := newFixture(t)
	for range 4 {
		f.apply(0, 0, newQuotaRequest(shardapi.ActionCharge, 6))
	}
	f.checkAllowed(5, 1)
	f.checkAllowed(4, 0)
	f.checkAllowed(8, 3)
}

func TestRejectionUnderALowerLimitKeepsTheCounts(t *testing.T) {
	f := newFixture(t)
	f.checkAllowed(24, 24)
	f.checkAllowed(5, 0)
	f.checkAllowed(24, 0)
	wait := f.checkAllowed(5, 0)
	if wait.Round(time.Minute) != 20*time.Hour {
		t.Errorf("the wait is %v, expected the 20 hours in which the count falls to 4", wait)
	}
	f.advanceTime(wait.Round(time.Second))
	f.checkAllowed(5, 1)
}

func TestStepBackKeepsTheRemainingWait(t *testing.T) {
	f := newFixture(t)
	f.checkAllowed(4, 4)
	f.advanceTime(-1000 * time.Hour)
	if wait := f.checkAllowed(4, 0); wait != 6*time.Hour {
		t.Errorf("the wait is %v, expected 6h", wait)
	}
	f.write(f.table.DeleteExpired)
	f.advanceTime(6 * time.Hour)
	f.checkAllowed(4, 1)
}

func TestEventCountsOnceAndItsLastJobRefundsIt(t *testing.T) {
	charge, refund := newQuotaRequest(shardapi.ActionCharge, 1), newQuotaRequest(shardapi.ActionRefund, 1)
	type step struct {
		job          shardapi.JobID
		quotaRequest shardapi.QuotaRequest
	}
	for name, test := range map[string]struct {
		steps         []step
		expectedCount int
	}{
		"repetition":              {[]step{{1, charge}, {1, charge}}, 0},
		"refund of a repetition":  {[]step{{1, charge}, {1, charge}, {1, refund}}, 1},
		"refund without a charge": {[]step{{1, refund}}, 1},
		"late refund":             {[]step{{1, charge}, {1, refund}, {2, charge}, {1, refund}}, 0},
		"two jobs":                {[]step{{1, charge}, {2, charge}, {1, refund}, {2, refund}}, 1},
		"first of two jobs":       {[]step{{1, charge}, {2, charge}, {1, charge}, {1, refund}, {1, refund}}, 0},
		"second of two jobs":      {[]step{{1, charge}, {2, charge}, {2, charge}, {2, refund}, {2, refund}, {5, refund}}, 0},
		"two of three jobs":       {[]step{{1, charge}, {3, charge}, {5, charge}, {3, refund}, {1, refund}}, 0},
		"three jobs":              {[]step{{1, charge}, {3, charge}, {1, refund}, {5, charge}, {3, refund}, {5, refund}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, next := range test.steps {
				if rejection := f.apply(7, next.job, next.quotaRequest); rejection != nil {
					t.Fatalf("%+v has the rejection %+v", next, rejection)
				}
				f.table = f.loadTable()
			}
			if wait := f.checkAllowed(1, test.expectedCount); wait != 24*time.Hour {
				t.Errorf("the wait is %v, expected that of one event", wait)
			}
		})
	}
}

// Replicas that apply one command with different releases must reach the same state.
func TestCommandsOfAnEarlierReleaseKeepTheChargeOfTwoJobs(t *testing.T) {
	f := newFixture(t)
	f.isEarlierRelease = true
	for _, action := range []shardapi.Action{shardapi.ActionCharge, shardapi.ActionRefund} {
		f.apply(7, 1, newQuotaRequest(action, 1))
		f.apply(7, 3, newQuotaRequest(action, 1))
	}
	f.checkAllowed(1, 0)
}

func TestReservationOutlastsTheFirstOfTwoJobs(t *testing.T) {
	f := newFixture(t)
	reserve := newQuotaRequest(shardapi.ActionReserve, 1)
	f.apply(10, 1, reserve)
	f.advanceTime(shardapi.ReservationLifetime / 2)
	f.apply(10, 3, reserve)
	f.apply(10, 1, newQuotaRequest(shardapi.ActionRefund, 1))
	for _, expectedRejection := range []bool{true, true, false} {
		f.table = f.loadTable()
		if rejection := f.apply(20, 1, reserve); (rejection != nil) != expectedRejection {
			t.Fatalf("another event has the rejection %+v at %v, expected one: %t", rejection, f.now, expectedRejection)
		}
		f.advanceTime(shardapi.ReservationLifetime / 2)
	}
}

func TestRejectedEventChangesNoCounter(t *testing.T) {
	f := newFixture(t)
	full := shardapi.QuotaRequest{Key: 2, Count: 1, Period: time.Hour, Action: shardapi.ActionCharge}
	f.apply(0, 0, full)
	if rejection := f.apply(0, 0, newQuotaRequest(shardapi.ActionCharge, 3), full); rejection == nil || rejection.Key != full.Key {
		t.Errorf("the rejection is %+v, expected one of the full counter", rejection)
	}
	f.checkAllowed(3, 3)
}

func TestEventsInProgressReserveTheAllowance(t *testing.T) {
	f := newFixture(t)
	checkReservation := func(id uint64, expected string) {
		t.Helper()
		f.table = f.loadTable()
		actual := "granted"
		if rejection := f.apply(id, 1, newQuotaRequest(shardapi.ActionReserve, 2)); rejection != nil {
			actual = map[bool]string{true: "reserved", false: "limited"}[rejection.Wait == 0]
		}
		if actual != expected {
			t.Fatalf("event %d is %s, expected %s", id, actual, expected)
		}
	}
	checkReservation(10, "granted")
	checkReservation(20, "granted") // Its frontend dies.
	checkReservation(10, "granted")
	checkReservation(30, "reserved")
	f.apply(10, 1, newQuotaRequest(shardapi.ActionRefund, 2))
	checkReservation(30, "granted")
	f.apply(30, 1, newQuotaRequest(shardapi.ActionCount, 2))
	checkReservation(40, "reserved")
	f.advanceTime(shardapi.ReservationLifetime)
	if rejection := f.apply(40, 1, newQuotaRequest(shardapi.ActionReserve, 2)); rejection != nil {
		t.Fatalf("the rejection after the reservation's expiry is %+v", rejection)
	}
	f.apply(40, 1, newQuotaRequest(shardapi.ActionCount, 2))
	checkReservation(50, "limited")
}

func (f *fixture) countStoredRecords() (recordCount int) {
	testutil.RequireNoError(f, f.buffer.Scan([]byte{testPrefix}, []byte{testPrefix + 1}, func(_, _ []byte) (bool, error) {
		recordCount++
		return true, nil
	}))
	return recordCount
}

func TestExpiredRecordsLeaveMemoryAndDisk(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	for range 100 {
		f.write(func(batch *writebuffer.Buffer) {
			for range 2000 {
				quotaRequest := shardapi.QuotaRequest{Key: random.Uint64(), Count: 1, Period: time.Second, Action: shardapi.ActionCharge}
				f.table.Apply(batch, &shardapi.Event{QuotaRequests: []shardapi.QuotaRequest{quotaRequest}})
			}
		})
		if f.advanceTime(time.Second); f.table.Len() > partitionCount*minSweepSize {
			t.Fatalf("%d records are in memory, although each lasts a second", f.table.Len())
		}
	}
	for range partitionCount {
		f.advanceTime(time.Second)
	}
	if f.write(f.table.DeleteExpired); f.table.Len() != 0 || f.countStoredRecords() != 0 {
		t.Errorf("%d records are in memory and %d on disk, expected none", f.table.Len(), f.countStoredRecords())
	}
}

func TestOnlyALaterTimeStartsASweep(t *testing.T) {
	f := newFixture(t)
	for _, step := range []time.Duration{time.Second, 0, 0, -time.Minute, 0, time.Second} {
		f.advanceTime(step)
	}
	if f.table.sweepCount != 2 {
		t.Errorf("%d partitions were swept, expected one for each of the 2 steps forward", f.table.sweepCount)
	}
}

// A replica that restarts at random times must agree with one that does not.
func TestRestartsChangeNoResult(t *testing.T) {
	steady, restarted, random := newFixture(t), newFixture(t), rand.New(rand.NewPCG(2, 2))
	for index := range 20_000 {
		quotaRequest := shardapi.QuotaRequest{Key: random.Uint64N(5) << 32, Count: 1 + random.Int64N(3), Period: 100 * time.Second, Action: shardapi.Action(random.IntN(5))}
		id, job := 1+random.Uint64N(20), shardapi.JobID(1+random.IntN(2))
		if a, b := steady.apply(id, job, quotaRequest), restarted.apply(id, job, quotaRequest); !reflect.DeepEqual(a, b) {
			t.Fatalf("step %d has the rejections %+v and %+v", index, a, b)
		}
		switch random.IntN(20) {
		case 0, 1, 2:
			step := time.Duration(random.IntN(30)-5) * time.Second
			steady.advanceTime(step)
			restarted.advanceTime(step)
		case 3:
			restarted.write(restarted.table.DeleteExpired)
		case 4:
			restarted.table = restarted.loadTable()
		}
	}
	if !maps.Equal(steady.table.reservationCounts, restarted.table.reservationCounts) {
		t.Errorf("the numbers of reservations are %v and %v", steady.table.reservationCounts, restarted.table.reservationCounts)
	}
}

func TestRefundsDeleteARecordThatWasOverwrittenAfterAFlush(t *testing.T) {
	f, quotaRequest := newFixture(t), shardapi.QuotaRequest{Key: 1, Count: 100, Period: 10 * time.Second, Action: shardapi.ActionCharge}
	for range 12 {
		f.apply(0, 0, quotaRequest)
	}
	testutil.RequireNoError(t, f.buffer.Flush())
	f.apply(0, 0, quotaRequest) // It expires in the same second.
	for range 13 {
		f.write(func(batch *writebuffer.Buffer) { f.table.Decrement(batch, quotaRequest.Key) })
	}
	if testutil.RequireNoError(t, f.buffer.Flush()); f.countStoredRecords() != 0 {
		t.Errorf("%d records are stored, expected none", f.countStoredRecords())
	}
}

func TestLargeTableIsLoadedWhole(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(4, 4))
	var keys []uint64
	for range 150 {
		f.write(func(batch *writebuffer.Buffer) {
			for range serialRecordCount / 100 {
				keys = append(keys, random.Uint64())
				quotaRequest := shardapi.QuotaRequest{Key: keys[len(keys)-1], Count: 7, Period: time.Duration(1+random.IntN(2)) * time.Hour, Action: shardapi.ActionCharge}
				f.table.Apply(batch, &shardapi.Event{QuotaRequests: []shardapi.QuotaRequest{quotaRequest}})
			}
		})
		f.advanceTime(3 * time.Second)
	}
	loaded := f.loadTable()
	for _, key := range keys {
		if actual, expected := loaded.getRecord(key), f.table.getRecord(key); actual != expected || expected.expiry == 0 {
			t.Fatalf("key %x has %+v after a load, expected %+v", key, actual, expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(make([]byte, keySize-1), make([]byte, valueSize))
	f.Add([]byte("\x7f2345678\x0112345678"), []byte("\x7f234567812345678"))
	f.Add([]byte{}, []byte("12345678"))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		stored := newFixture(t)
		stored.buffer.Set(append([]byte{testPrefix}, key[:min(len(key), 100)]...), value)
		if err := stored.table.Load(stored.buffer, testPrefix, stored.now); err == nil && stored.table.Len() > 1 {
			t.Errorf("one key has yielded %d records", stored.table.Len())
		}
	})
}

func TestPartitionMatchesAMap(t *testing.T) {
	for seed := range uint64(20) {
		random, expected, now := rand.New(rand.NewPCG(seed, 3)), map[uint64]record{}, 1000*time.Second
		p := newPartition(random.Uint64())
		for step := range 20_000 {
			key := random.Uint64N(1+seed*seed*10)<<(8+seed*2) | 7
			if actual := p.get(key); actual != expected[key] && (actual.expiry > now || expected[key].expiry > now) {
				t.Fatalf("seed %d, step %d: key %x has %+v, expected %+v", seed, step, key, actual, expected[key])
			}
			stored := record{value: random.Uint64N(300) * uint64(700*time.Millisecond)} // There are more intervals than classes.
			stored.expiry = now + time.Duration(1+random.IntN(2))*time.Duration(stored.value)
			if random.IntN(3) == 0 { // A receipt, whose sum of jobs may exceed 32 bits
				stored = record{now + time.Duration(1+random.IntN(400))*time.Second/2, random.Uint64N(1 << 33)}
			}
			switch choice := random.IntN(100); {
			case choice == 0:
				p.sweep(now)
			case choice < 3:
				now += time.Second
			case choice < 30:
				p.remove(key)
				delete(expected, key)
			default:
				p.put(key, stored, now)
				expected[key] = stored
			}
		}
	}
}

// BenchmarkTable reports the cost of a name set's counter: to add it to 20 million others, and to load it.
func BenchmarkTable(b *testing.B) {
	const recordCount, batchSize = 20_000_000, 1000
	f := newFixture(b)
	addBatch := func(batch *writebuffer.Buffer) {
		for range batchSize {
			quotaRequest := shardapi.QuotaRequest{Key: rand.Uint64(), Count: 5, Period: 24 * time.Hour, Action: shardapi.ActionCharge}
			f.table.Apply(batch, &shardapi.Event{QuotaRequests: []shardapi.QuotaRequest{quotaRequest}})
		}
	}
	startTime := time.Now()
	for index := range recordCount / batchSize {
		if f.write(addBatch); index%6 == 0 {
			f.advanceTime(time.Second)
		}
	}
	addDuration := time.Since(startTime)
	for b.Loop() {
		f.table = f.loadTable()
	}
	slotCount := 0
	for i := range f.table.partitions {
		slotCount += len(f.table.partitions[i].counters.slots.Items)
	}
	b.ReportMetric(float64(addDuration.Nanoseconds())/recordCount, "ns/charge")
	b.ReportMetric(float64(slotCount)*float64(unsafe.Sizeof(slot[struct{}]{}))/float64(f.table.Len()), "B/record")
}
