package counters

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/tuning"
)

const minSlotCount = 8

// slot is an element of a slotTable. Payload has no pointers.
type slot[Payload any] struct {
	payload Payload // is first, because an empty last field is padded
	// The key, whose lowest byte selects the partition, has the class of the interval in place of that byte.
	keyHigh, keyLow uint32
	// second is that of the expiry, or 0 in an empty slot. The fraction is that of the interval.
	second uint32
}

func (s slot[Payload]) getKey() uint64 { return uint64(s.keyHigh)<<32 | uint64(s.keyLow&^0xff) }

// slotTable is a hash table with linear probing. A large one is outside the heap.
type slotTable[Payload any] struct {
	// multiplier is odd and random, so that nobody can choose names whose slots are adjacent.
	multiplier uint64
	// intervals numbers the first intervals that the table sees. An index is a class.
	intervals []uint64
	slots     *tuning.HugeArray[slot[Payload]] // at most 4/5 full
	usedCount int
}

func newSlotTable[Payload any](multiplier uint64) slotTable[Payload] {
	return slotTable[Payload]{multiplier: multiplier | 1, slots: tuning.NewHugeArray[slot[Payload]](minSlotCount)}
}

// pack returns the slot for stored, if there is one.
func (t *slotTable[Payload]) pack(key uint64, stored record) (_ slot[Payload], fits bool) {
	second := stored.expiry / time.Second
	if second <= 0 || second > math.MaxUint32 || uint64(stored.expiry%time.Second) != stored.value%uint64(time.Second) {
		return slot[Payload]{}, false
	}
	class := slices.Index(t.intervals, stored.value)
	if class < 0 {
		if class = len(t.intervals); class > math.MaxUint8 {
			return slot[Payload]{}, false
		}
		t.intervals = append(t.intervals, stored.value)
	}
	return slot[Payload]{keyHigh: uint32(key >> 32), keyLow: uint32(key)&^0xff | uint32(class), second: uint32(second)}, true
}

func (t *slotTable[Payload]) unpack(s slot[Payload]) record {
	value := t.intervals[uint8(s.keyLow)]
	return record{time.Duration(s.second)*time.Second + time.Duration(value%uint64(time.Second)), value}
}

func (t *slotTable[Payload]) getHomeIndex(key uint64) int {
	index, _ := bits.Mul64(key>>8*t.multiplier, uint64(len(t.slots.Items)))
	return int(index)
}

func (t *slotTable[Payload]) getNextIndex(index int) int {
	if index++; index == len(t.slots.Items) {
		return 0
	}
	return index
}

// findSlot returns the index of the slot with key, or of the empty one where it belongs.
func (t *slotTable[Payload]) findSlot(key uint64) int {
	index := t.getHomeIndex(key)
	for slots := t.slots.Items; slots[index].second != 0 && slots[index].getKey() != key&^0xff; {
		index = t.getNextIndex(index)
	}
	return index
}

// get returns the slot with key, or an empty one.
func (t *slotTable[Payload]) get(key uint64) slot[Payload] { return t.slots.Items[t.findSlot(key)] }

// put may forget the slots that have expired at now.
func (t *slotTable[Payload]) put(packed slot[Payload], now time.Duration) {
	if 5*(t.usedCount+1) > 4*len(t.slots.Items) {
		t.resize(now)
	}
	t.putSlot(packed)
}

// appendSlot adds a slot for a new key during a load, in which slots is a list. resize then makes it a table.
func (t *slotTable[Payload]) appendSlot(packed slot[Payload]) {
	if previous := t.slots; t.usedCount == len(previous.Items) {
		t.slots = tuning.NewHugeArray[slot[Payload]](2 * t.usedCount)
		copy(t.slots.Items, previous.Items)
		previous.Free()
	}
	t.slots.Items[t.usedCount] = packed
	t.usedCount++
}

func (t *slotTable[Payload]) putSlot(packed slot[Payload]) {
	target := &t.slots.Items[t.findSlot(packed.getKey())]
	if target.second == 0 {
		t.usedCount++
	}
	*target = packed
}

func (t *slotTable[Payload]) remove(key uint64) {
	if index := t.findSlot(key); t.slots.Items[index].second != 0 {
		t.clearSlot(index)
	}
}

// clearSlot moves the following slots back, so that no search ends at the gap.
func (t *slotTable[Payload]) clearSlot(gap int) {
	slots := t.slots.Items
	measureDistance := func(from, to int) int { return (to - from + len(slots)) % len(slots) }
	for index := t.getNextIndex(gap); slots[index].second != 0; index = t.getNextIndex(index) {
		if measureDistance(t.getHomeIndex(slots[index].getKey()), index) >= measureDistance(gap, index) {
			slots[gap], gap = slots[index], index
		}
	}
	slots[gap] = slot[Payload]{}
	t.usedCount--
}

func (t *slotTable[Payload]) hasExpired(s slot[Payload], now time.Duration) bool {
	return s.second != 0 && t.unpack(s).expiry <= now
}

// resize moves the unexpired slots to a table that they fill to 57%.
func (t *slotTable[Payload]) resize(now time.Duration) {
	retained := slices.DeleteFunc(t.slots.Items, func(s slot[Payload]) bool { return s.second == 0 || t.hasExpired(s, now) })
	previous := t.slots
	t.slots, t.usedCount = tuning.NewHugeArray[slot[Payload]](minSlotCount+len(retained)*7/4), 0
	for _, moved := range retained {
		t.putSlot(moved)
	}
	previous.Free()
}

// sweep forgets the slots that have expired at now.
func (t *slotTable[Payload]) sweep(now time.Duration) {
	if slices.ContainsFunc(t.slots.Items, func(s slot[Payload]) bool { return t.hasExpired(s, now) }) {
		t.resize(now)
	}
}
