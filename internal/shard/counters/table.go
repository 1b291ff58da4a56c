// Package counters is the part of a shard's replicated state that enforces rate limits (journal/rate-limits-in-shards.md).
// It knows keys, limits and events, but no accounts or orders.
package counters

import (
	"math"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

const (
	// maxReceiptLifetime bounds the time within which a repeated event counts once.
	maxReceiptLifetime = time.Hour
	// maxRemaining keeps a rescaled counter from overflowing. It is twice the longest period.
	maxRemaining = 2 * 366 * 24 * time.Hour
)

// Table holds three kinds of records, each of which expires:
//
//   - A counter expires when the allowance of its subject is complete again. Each event postpones that by the interval,
//     Period/Count, which is the record's value (generic cell rate algorithm). A subject without recent events has no record.
//   - A receipt says that a counter includes an event, so that a repetition is granted without being counted. Its value is
//     the job that may refund the event, or 0.
//   - A hold reserves one event of the counter whose key is its value.
//
// An expired record has no effect on any result, so replicas may forget it at different times. A Table is not safe for
// concurrent use. Each change goes to memory and to the batch of its command, and Load restores both together.
type Table struct {
	store
	reservationCounts map[uint64]int64 // of store.holds, by counter
}

// Load reads the table from the keys that start with prefix. shardTime is the last argument of SetTime.
func (t *Table) Load(reader writebuffer.Reader, prefix byte, shardTime time.Time) error {
	err := t.load(reader, prefix, shardTime)
	t.reservationCounts = make(map[uint64]int64)
	for _, hold := range t.holds {
		t.reservationCounts[hold.value]++
	}
	return err
}

// SetTime sets the time of the following changes. After a step back, every record keeps its remaining lifetime.
func (t *Table) SetTime(batch *writebuffer.Buffer, shardTime time.Time) {
	t.setTime(batch, shardTime)
	for eventID, hold := range t.holds {
		if hold.expiry <= t.now {
			t.forgetReservation(eventID, hold)
		}
	}
}

// Check returns the refusal that demands would get at shardTime, without receipts and holds, or nil.
func (t *Table) Check(demands []shardapi.QuotaRequest, shardTime time.Time) *shardapi.Rejection {
	return t.CheckEvent(&shardapi.Event{QuotaRequests: demands}, shardTime)
}

// CheckEvent returns the refusal that Apply would return at shardTime, so it grants an event that a counter includes already.
func (t *Table) CheckEvent(event *shardapi.Event, shardTime time.Time) *shardapi.Rejection {
	return t.findRejection(event, t.convertTime(shardTime))
}

// IsZero reports whether the counter with key has no event at shardTime.
func (t *Table) IsZero(key uint64, shardTime time.Time) bool {
	return t.getRecord(key).expiry <= t.convertTime(shardTime)
}

// Apply applies all demands of event, or returns a refusal and changes nothing.
func (t *Table) Apply(batch *writebuffer.Buffer, event *shardapi.Event) *shardapi.Rejection {
	if refusal := t.findRejection(event, t.now); refusal != nil {
		return refusal
	}
	for i := range event.QuotaRequests {
		switch demand := &event.QuotaRequests[i]; demand.Action {
		case shardapi.ActionCharge, shardapi.ActionCount:
			t.countEvent(batch, event, demand)
		case shardapi.ActionReserve:
			t.addReservation(batch, event.ID, demand.Key)
		case shardapi.ActionRefund:
			t.refundEvent(batch, event, demand.Key)
		case shardapi.ActionCheck:
		}
	}
	return nil
}

// findRejection prefers a reached limit to an allowance that is only held, and returns the longest wait.
func (t *Table) findRejection(event *shardapi.Event, now time.Duration) (refusal *shardapi.Rejection) {
	for i := range event.QuotaRequests {
		demand := &event.QuotaRequests[i]
		if demand.Action == shardapi.ActionCount || demand.Action == shardapi.ActionRefund {
			continue
		}
		counter, interval := t.getRecord(demand.Key), getInterval(demand)
		available := demand.Period - computeRemaining(counter, interval, now)
		isHeld := demand.Action == shardapi.ActionReserve && t.reservationCounts[demand.Key] >= int64(available/interval)
		if available >= interval && !isHeld || t.hasGranted(event.ID, demand.Key, now) {
			continue
		}
		var wait time.Duration
		if available < interval { // The counter falls at the rate of the limit under which it was last raised.
			wait = max(time.Duration(float64(interval-available)/float64(interval)*float64(counter.value)), 1)
			if time.Duration(counter.value) != interval {
				wait += time.Second // computeRemaining has subtracted it.
			}
		}
		if refusal == nil || wait > refusal.Wait {
			refusal = &shardapi.Rejection{Key: demand.Key, Wait: wait}
		}
	}
	return refusal
}

func (t *Table) hasGranted(eventID, key uint64, now time.Duration) bool {
	return eventID != 0 && (t.holds[eventID].expiry > now || t.getRecord(makeReceiptKey(eventID, key)).expiry > now)
}

func getInterval(demand *shardapi.QuotaRequest) time.Duration {
	return max(demand.Period/time.Duration(max(demand.Count, 1)), 1)
}

// computeRemaining returns the number of events in counter, multiplied by interval. A changed limit thus keeps that number.
func computeRemaining(counter record, interval, now time.Duration) time.Duration {
	remaining := max(counter.expiry-now, 0)
	if remaining == 0 || time.Duration(counter.value) == interval {
		return remaining
	}
	// The shard's time advances in seconds, so up to a second of the counter may be over already.
	eventCount := float64(max(remaining-time.Second, 0)) / float64(counter.value)
	return time.Duration(math.Min(eventCount*float64(interval), float64(maxRemaining)))
}

// makeReceiptKey needs no hash function, because both arguments are pseudorandom.
func makeReceiptKey(eventID, key uint64) uint64 { return key + eventID }

// countEvent raises no counter to more than two events beyond its limit.
func (t *Table) countEvent(batch *writebuffer.Buffer, event *shardapi.Event, demand *shardapi.QuotaRequest) {
	t.ReleaseReservation(batch, event.ID)
	receiptKey := makeReceiptKey(event.ID, demand.Key)
	if receipt := t.getRecord(receiptKey); event.ID != 0 && receipt.expiry > t.now {
		if receipt.value != uint64(event.Job) {
			t.putRecord(batch, receiptKey, record{expiry: receipt.expiry})
		}
		return
	}
	interval := getInterval(demand)
	remaining := computeRemaining(t.getRecord(demand.Key), interval, t.now)
	if remaining > demand.Period+interval {
		return
	}
	remaining += interval
	t.putRecord(batch, demand.Key, record{t.now + remaining, uint64(interval)})
	if event.ID != 0 {
		t.putRecord(batch, receiptKey, record{t.now + min(remaining, maxReceiptLifetime), uint64(event.Job)})
	}
}

func (t *Table) refundEvent(batch *writebuffer.Buffer, event *shardapi.Event, key uint64) {
	receiptKey := makeReceiptKey(event.ID, key)
	if receipt := t.getRecord(receiptKey); receipt.expiry <= t.now || receipt.value != uint64(event.Job) || event.Job == 0 {
		t.ReleaseReservation(batch, event.ID)
		return
	}
	t.putRecord(batch, receiptKey, record{})
	t.Decrement(batch, key)
}

// Decrement removes one event from the counter with key.
func (t *Table) Decrement(batch *writebuffer.Buffer, key uint64) {
	counter := t.getRecord(key)
	counter.expiry -= time.Duration(counter.value)
	t.putRecord(batch, key, counter)
}

// addReservation keeps the expiry of a hold that exists.
func (t *Table) addReservation(batch *writebuffer.Buffer, eventID, key uint64) {
	if t.hasGranted(eventID, key, t.now) {
		return
	}
	hold := record{t.now + shardapi.ReservationLifetime, key}
	t.holds[eventID] = hold
	t.reservationCounts[key]++
	t.writeRecord(batch, kindReservation, eventID, hold, true)
}

// ReleaseReservation ends the hold of the event with eventID, if it has one.
func (t *Table) ReleaseReservation(batch *writebuffer.Buffer, eventID uint64) {
	if hold, found := t.holds[eventID]; found {
		t.forgetReservation(eventID, hold)
		batch.Delete(t.makeKey(kindReservation, eventID, hold))
	}
}

func (t *Table) forgetReservation(eventID uint64, hold record) {
	delete(t.holds, eventID)
	if t.reservationCounts[hold.value]--; t.reservationCounts[hold.value] == 0 {
		delete(t.reservationCounts, hold.value)
	}
}
