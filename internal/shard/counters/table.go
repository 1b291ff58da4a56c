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

// Table contains three kinds of records, each of which expires:
//
//   - A counter expires when the allowance of its subject is complete again. Each event postpones that by the interval,
//     Period/Count, which is the record's value (generic cell rate algorithm). A subject without recent events has no record.
//   - A receipt says that a counter includes an event, so that a repetition is granted without being counted. Its value is
//     the sum of the jobs that rely on the event, or 0 if it cannot be refunded. From the second job on, each also has its own receipt.
//   - A reservation sets aside one event of the counter whose key is its value. It has a receipt too.
//
// A counter may also have a list of provisional charges; see addProvisionalCharge.
//
// A Table is not safe for concurrent use.
type Table struct {
	store
	reservationCounts map[uint64]int64 // of store.reservations, by counter
}

// Load reads the table from the keys that start with prefix. shardTime is the last argument of SetTime.
func (t *Table) Load(reader writebuffer.Reader, prefix byte, shardTime time.Time) error {
	err := t.load(reader, prefix, shardTime)
	t.reservationCounts = make(map[uint64]int64)
	for _, reservation := range t.reservations {
		t.reservationCounts[reservation.value]++
	}
	return err
}

// SetTime sets the time of the following changes. Neither a step back nor clockStep, which is part of an advance, changes the
// remaining lifetime of a record.
func (t *Table) SetTime(batch *writebuffer.Buffer, shardTime time.Time, clockStep time.Duration) {
	previous := t.now
	t.setTime(batch, shardTime, clockStep)
	// Each read that arrives before the time command of its second is applied proposes another one, so most calls repeat the time.
	if t.now == previous {
		return
	}
	t.sweepCount++
	t.partitions[t.sweepCount].sweep(previous)
	for eventID, reservation := range t.reservations {
		if reservation.expiry <= t.now {
			t.forgetReservation(eventID, reservation)
		}
	}
}

// Check returns the rejection that quotaRequests would get at shardTime, without receipts and reservations, or nil.
func (t *Table) Check(quotaRequests []shardapi.QuotaRequest, shardTime time.Time) *shardapi.Rejection {
	return t.CheckEvent(&shardapi.Event{QuotaRequests: quotaRequests}, shardTime)
}

// CheckEvent returns the rejection that Apply would return at shardTime, so it grants an event that a counter includes already.
func (t *Table) CheckEvent(event *shardapi.Event, shardTime time.Time) *shardapi.Rejection {
	return t.findRejection(event, t.convertTime(shardTime))
}

// IsZero reports whether the counter with key has no event at shardTime.
func (t *Table) IsZero(key uint64, shardTime time.Time) bool {
	return t.getRecord(key).expiry <= t.convertTime(shardTime)
}

// Apply applies all quota requests of event, or returns a rejection and changes nothing.
func (t *Table) Apply(batch *writebuffer.Buffer, event *shardapi.Event) *shardapi.Rejection {
	if rejection := t.findRejection(event, t.now); rejection != nil {
		return rejection
	}
	for i := range event.QuotaRequests {
		switch quotaRequest := &event.QuotaRequests[i]; quotaRequest.Action {
		case shardapi.ActionCharge, shardapi.ActionCount:
			t.countEvent(batch, event, quotaRequest)
		case shardapi.ActionReserve:
			t.addReservation(batch, event, quotaRequest.Key)
		case shardapi.ActionRefund:
			t.refundEvent(batch, event, quotaRequest.Key)
		case shardapi.ActionConfirm, shardapi.ActionWaive:
			t.settleProvisionalCharge(batch, quotaRequest)
		case shardapi.ActionCheck:
		}
	}
	return nil
}

// findRejection prefers a reached limit to an allowance that is only reserved, and returns the longest wait.
func (t *Table) findRejection(event *shardapi.Event, now time.Duration) (rejection *shardapi.Rejection) {
	for i := range event.QuotaRequests {
		quotaRequest := &event.QuotaRequests[i]
		if action := quotaRequest.Action; action != shardapi.ActionCheck && action != shardapi.ActionCharge && action != shardapi.ActionReserve {
			continue
		}
		counter, interval := t.getRecord(quotaRequest.Key), getInterval(quotaRequest)
		available := quotaRequest.Period - computeRemaining(counter, interval, now)
		isReserved := quotaRequest.Action == shardapi.ActionReserve && t.reservationCounts[quotaRequest.Key] >= int64(available/interval)
		if available >= interval && !isReserved || t.hasGranted(event.ID, quotaRequest.Key, now) {
			continue
		}
		var wait time.Duration
		if available < interval { // The counter falls at the rate of the limit under which it was last raised.
			wait = max(time.Duration(float64(interval-available)/float64(interval)*float64(counter.value)), 1)
			if time.Duration(counter.value) != interval {
				wait += time.Second // computeRemaining has subtracted it.
			}
		}
		if rejection == nil || wait > rejection.Wait {
			rejection = &shardapi.Rejection{Key: quotaRequest.Key, Wait: wait}
		}
	}
	if rejection != nil {
		rejection.ProvisionalOrders = t.listProvisionalCharges(rejection.Key, now)
	}
	return rejection
}

func (t *Table) hasGranted(eventID, key uint64, now time.Duration) bool {
	return eventID != 0 && (t.reservations[eventID].expiry > now || t.getRecord(makeReceiptKey(eventID, key)).expiry > now)
}

func getInterval(quotaRequest *shardapi.QuotaRequest) time.Duration {
	return max(quotaRequest.Period/time.Duration(max(quotaRequest.Count, 1)), 1)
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

// makeJobReceiptKey returns the key of the receipt of job. The multiplier spreads its 32 bits.
func makeJobReceiptKey(receiptKey, job uint64) uint64 { return receiptKey + job*0x9e3779b97f4a7c15 }

// makeReservationReceiptKey differs from the key of a counter's receipt.
func makeReservationReceiptKey(eventID, key uint64) uint64 { return ^makeReceiptKey(eventID, key) }

// countEvent raises no counter to more than two events beyond its limit.
func (t *Table) countEvent(batch *writebuffer.Buffer, event *shardapi.Event, quotaRequest *shardapi.QuotaRequest) {
	t.ReleaseReservation(batch, event.ID)
	receiptKey := makeReceiptKey(event.ID, quotaRequest.Key)
	if receipt := t.getRecord(receiptKey); event.ID != 0 && receipt.expiry > t.now {
		t.shareReceipt(batch, event, receiptKey, receipt)
		return
	}
	interval := getInterval(quotaRequest)
	remaining := computeRemaining(t.getRecord(quotaRequest.Key), interval, t.now)
	if remaining > quotaRequest.Period+interval {
		return
	}
	remaining += interval
	t.putRecord(batch, quotaRequest.Key, record{t.now + remaining, uint64(interval)})
	if event.ID != 0 {
		t.putRecord(batch, receiptKey, record{t.now + min(remaining, maxReceiptLifetime), uint64(event.Job)})
	}
	if quotaRequest.ProvisionalOrder != nil {
		t.addProvisionalCharge(batch, quotaRequest.Key, *quotaRequest.ProvisionalOrder, t.now+remaining)
	}
}

// hasJob reports whether job relies on receipt, which has receiptKey.
func (t *Table) hasJob(receiptKey uint64, receipt record, job uint64) bool {
	return receipt.expiry > t.now && receipt.value != 0 && (receipt.value == job || t.getRecord(makeJobReceiptKey(receiptKey, job)).expiry > t.now)
}

// shareReceipt adds the job of event to the unexpired receipt with receiptKey.
func (t *Table) shareReceipt(batch *writebuffer.Buffer, event *shardapi.Event, receiptKey uint64, receipt record) {
	switch job := uint64(event.Job); {
	case receipt.value == 0 || t.hasJob(receiptKey, receipt, job):
	case !event.TracksJobs:
		t.putRecord(batch, receiptKey, record{expiry: receipt.expiry})
	default: // If the value is a sum already, its receipt is never read.
		t.putRecord(batch, makeJobReceiptKey(receiptKey, receipt.value), record{expiry: receipt.expiry})
		t.putRecord(batch, makeJobReceiptKey(receiptKey, job), record{expiry: receipt.expiry})
		t.putRecord(batch, receiptKey, record{receipt.expiry, receipt.value + job})
	}
}

// releaseReceipt removes job from the receipt with receiptKey, and reports whether it was the last one.
func (t *Table) releaseReceipt(batch *writebuffer.Buffer, receiptKey, job uint64) bool {
	receipt := t.getRecord(receiptKey)
	if !t.hasJob(receiptKey, receipt, job) {
		return false
	}
	if receipt.value -= job; receipt.value == 0 {
		receipt = record{}
	}
	t.putRecord(batch, makeJobReceiptKey(receiptKey, job), record{})
	t.putRecord(batch, receiptKey, receipt)
	return receipt.value == 0
}

// refundEvent removes event from the counter with key, or ends its reservation, once no job relies on it.
func (t *Table) refundEvent(batch *writebuffer.Buffer, event *shardapi.Event, key uint64) {
	switch reservationKey := makeReservationReceiptKey(event.ID, key); {
	case t.releaseReceipt(batch, makeReceiptKey(event.ID, key), uint64(event.Job)):
		t.Decrement(batch, key)
		t.putRecord(batch, makeMarkKey(event.ID, key), record{})
	case t.getRecord(reservationKey).expiry <= t.now || t.releaseReceipt(batch, reservationKey, uint64(event.Job)):
		t.ReleaseReservation(batch, event.ID)
	}
}

// Decrement removes one event from the counter with key.
func (t *Table) Decrement(batch *writebuffer.Buffer, key uint64) {
	counter := t.getRecord(key)
	counter.expiry -= time.Duration(counter.value)
	t.putRecord(batch, key, counter)
}

// addReservation renews a reservation that exists, and adds the job of event to it.
func (t *Table) addReservation(batch *writebuffer.Buffer, event *shardapi.Event, key uint64) {
	receiptKey := makeReservationReceiptKey(event.ID, key)
	reservation, receipt := record{t.now + shardapi.ReservationLifetime, key}, t.getRecord(receiptKey)
	switch {
	case receipt.expiry > t.now:
		t.ReleaseReservation(batch, event.ID)
	case t.hasGranted(event.ID, key, t.now):
		return
	default:
		receipt.value = uint64(event.Job)
	}
	t.reservations[event.ID] = reservation
	t.reservationCounts[key]++
	t.writeRecord(batch, kindReservation, event.ID, reservation, true)
	if receipt.expiry = reservation.expiry; event.TracksJobs {
		t.putRecord(batch, receiptKey, receipt)
		t.shareReceipt(batch, event, receiptKey, receipt)
	}
}

// ReleaseReservation ends the reservation of the event with eventID, if it has one.
func (t *Table) ReleaseReservation(batch *writebuffer.Buffer, eventID uint64) {
	if reservation, found := t.reservations[eventID]; found {
		t.forgetReservation(eventID, reservation)
		batch.Delete(t.makeKey(kindReservation, eventID, reservation))
		t.putRecord(batch, makeReservationReceiptKey(eventID, reservation.value), record{})
	}
}

func (t *Table) forgetReservation(eventID uint64, reservation record) {
	delete(t.reservations, eventID)
	if t.reservationCounts[reservation.value]--; t.reservationCounts[reservation.value] == 0 {
		delete(t.reservationCounts, reservation.value)
	}
}
