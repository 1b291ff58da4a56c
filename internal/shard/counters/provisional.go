package counters

import (
	"encoding/binary"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// A provisional charge counts like any other, but its order may be a renewal. A frontend settles it once the counter rejects an event
// (journal/fixes/acme/failover-charged-renewals.md). The provisional charges of a counter form a stack of ordinary records:
//
//   - The value of the header is the number of slots.
//   - The value of a slot is the second half of an order's ID.
//   - The value of a mark is the first half. A charge is provisional for as long as it has its mark.

const (
	// maxListedCharges bounds a rejection, and the reads of the frontend that settles its charges.
	maxListedCharges = 64
	// maxScannedSlots bounds the work for a stack whose top has many refunded or expired charges. Those below them stay counted.
	maxScannedSlots = 1024
)

func makeHeaderKey(key uint64) uint64 { return key + 0xbf58476d1ce4e5b9 }

func makeSlotKey(key, index uint64) uint64 { return makeHeaderKey(key) + (index+1)*0x94d049bb133111eb }

func makeMarkKey(eventID, key uint64) uint64 { return makeReceiptKey(eventID, makeHeaderKey(key)) }

// getHeader returns the zero record for an expired stack.
func (t *Table) getHeader(key uint64, now time.Duration) record {
	if header := t.getRecord(makeHeaderKey(key)); header.expiry > now {
		return header
	}
	return record{}
}

// addProvisionalCharge notes that the counter with key includes order until expiry.
func (t *Table) addProvisionalCharge(batch *writebuffer.Buffer, key uint64, order shardapi.OrderID, expiry time.Duration) {
	header := t.getHeader(key, t.now)
	t.putRecord(batch, makeSlotKey(key, header.value), record{expiry, binary.BigEndian.Uint64(order[8:])})
	t.putRecord(batch, makeMarkKey(order.GetEventID(), key), record{expiry, binary.BigEndian.Uint64(order[:8])})
	t.putRecord(batch, makeHeaderKey(key), record{max(header.expiry, expiry), header.value + 1})
}

// readSlot returns the order in a slot, if its charge is provisional at now.
func (t *Table) readSlot(key, index uint64, now time.Duration) (order shardapi.OrderID, isProvisional bool) {
	slot := t.getRecord(makeSlotKey(key, index))
	binary.BigEndian.PutUint64(order[8:], slot.value)
	mark := t.getRecord(makeMarkKey(order.GetEventID(), key))
	binary.BigEndian.PutUint64(order[:8], mark.value)
	return order, slot.expiry > now && mark.expiry > now
}

// listProvisionalCharges returns the latest orders whose charges on the counter with key are provisional at now.
func (t *Table) listProvisionalCharges(key uint64, now time.Duration) (orders []shardapi.OrderID) {
	slotCount := t.getHeader(key, now).value
	for offset := uint64(1); offset <= min(slotCount, maxScannedSlots) && len(orders) < maxListedCharges; offset++ {
		if order, isProvisional := t.readSlot(key, slotCount-offset, now); isProvisional {
			orders = append(orders, order)
		}
	}
	return orders
}

// settleProvisionalCharge applies ActionConfirm or ActionWaive. Only the first of them has an effect on a charge.
func (t *Table) settleProvisionalCharge(batch *writebuffer.Buffer, request *shardapi.QuotaRequest) {
	if request.ProvisionalOrder == nil {
		return
	}
	key, eventID := request.Key, request.ProvisionalOrder.GetEventID()
	if t.getRecord(makeMarkKey(eventID, key)).expiry <= t.now {
		return
	}
	t.putRecord(batch, makeMarkKey(eventID, key), record{})
	if request.Action == shardapi.ActionWaive {
		t.Decrement(batch, key)
		t.putRecord(batch, makeReceiptKey(eventID, key), record{}) // A later refund must not remove another event.
	}
	header := t.getHeader(key, t.now)
	for range min(header.value, maxScannedSlots) {
		if _, isProvisional := t.readSlot(key, header.value-1, t.now); isProvisional {
			break
		}
		header.value--
	}
	t.putRecord(batch, makeHeaderKey(key), header)
}
