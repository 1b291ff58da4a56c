package counters

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/tuning"
)

// A storm leaves a counter for each name set, 20 million on a shard of two. They have few different intervals, and each expires a
// whole number of seconds after the shard's time plus that interval. So a slot of 12 bytes contains one without loss.

// slot is an element of a hash table with linear probing.
type slot struct {
	// The key, whose lowest byte selects the partition, has the class of the interval in place of that byte.
	keyHigh, keyLow uint32
	// second is that of the expiry, or 0 in an empty slot. The fraction is that of the interval.
	second uint32
}

func (s slot) getKey() uint64 { return uint64(s.keyHigh)<<32 | uint64(s.keyLow&^0xff) }

// intervalTable numbers the first intervals that it sees.
type intervalTable []uint64

// pack returns the slot for stored, if there is one.
func (t *intervalTable) pack(key uint64, stored record) (_ slot, fits bool) {
	second := stored.expiry / time.Second
	if second <= 0 || second > math.MaxUint32 || uint64(stored.expiry%time.Second) != stored.value%uint64(time.Second) {
		return slot{}, false
	}
	class := slices.Index(*t, stored.value)
	if class < 0 {
		if class = len(*t); class > math.MaxUint8 {
			return slot{}, false
		}
		*t = append(*t, stored.value)
	}
	return slot{uint32(key >> 32), uint32(key)&^0xff | uint32(class), uint32(second)}, true
}

func (t intervalTable) unpack(s slot) record {
	value := t[uint8(s.keyLow)]
	return record{time.Duration(s.second)*time.Second + time.Duration(value%uint64(time.Second)), value}
}

// partition contains the records whose keys have the same lowest byte, each in slots or in others. Neither its layout
// nor the expired records that it still has influence a result.
type partition struct {
	// multiplier is odd and random, so that nobody can choose names whose slots are adjacent.
	multiplier uint64
	intervals  intervalTable
	slots      *tuning.HugeArray[slot] // at most 4/5 full
	usedCount  int

	others map[uint64]record
	// sweptSize is the size of others after the last sweep, and peakSize the highest for which it has allocated memory.
	sweptSize, peakSize int
}

func newPartition(multiplier uint64) partition {
	return partition{multiplier: multiplier | 1, slots: tuning.NewHugeArray[slot](minSlotCount), others: make(map[uint64]record)}
}

const minSlotCount = 8

func (p *partition) getHomeIndex(key uint64) int {
	index, _ := bits.Mul64(key>>8*p.multiplier, uint64(len(p.slots.Items)))
	return int(index)
}

func (p *partition) getNextIndex(index int) int {
	if index++; index == len(p.slots.Items) {
		return 0
	}
	return index
}

// findSlot returns the index of the slot with key, or of the empty one where it belongs.
func (p *partition) findSlot(key uint64) int {
	index := p.getHomeIndex(key)
	for slots := p.slots.Items; slots[index].second != 0 && slots[index].getKey() != key&^0xff; {
		index = p.getNextIndex(index)
	}
	return index
}

func (p *partition) get(key uint64) record {
	if found := p.slots.Items[p.findSlot(key)]; found.second != 0 {
		return p.intervals.unpack(found)
	}
	return p.others[key]
}

// put may forget the records that have expired at now.
func (p *partition) put(key uint64, stored record, now time.Duration) {
	packed, fits := p.intervals.pack(key, stored)
	if !fits {
		p.remove(key)
		if p.others[key] = stored; len(p.others) > max(2*p.sweptSize, minSweepSize) {
			p.sweepOthers(now)
		}
		return
	}
	delete(p.others, key)
	if 5*(p.usedCount+1) > 4*len(p.slots.Items) {
		p.resize(now)
	}
	p.putSlot(packed)
}

// appendRecord adds a record for a new key during a load, in which slots is a list. resize then makes it a table.
func (p *partition) appendRecord(key uint64, stored record) {
	packed, fits := p.intervals.pack(key, stored)
	if !fits {
		p.others[key] = stored
		return
	}
	if previous := p.slots; p.usedCount == len(previous.Items) {
		p.slots = tuning.NewHugeArray[slot](2 * p.usedCount)
		copy(p.slots.Items, previous.Items)
		previous.Free()
	}
	p.slots.Items[p.usedCount] = packed
	p.usedCount++
}

func (p *partition) putSlot(packed slot) {
	target := &p.slots.Items[p.findSlot(packed.getKey())]
	if target.second == 0 {
		p.usedCount++
	}
	*target = packed
}

func (p *partition) remove(key uint64) {
	delete(p.others, key)
	if index := p.findSlot(key); p.slots.Items[index].second != 0 {
		p.clearSlot(index)
	}
}

// clearSlot moves the following slots back, so that no search ends at the gap.
func (p *partition) clearSlot(gap int) {
	slots := p.slots.Items
	measureDistance := func(from, to int) int { return (to - from + len(slots)) % len(slots) }
	for index := p.getNextIndex(gap); slots[index].second != 0; index = p.getNextIndex(index) {
		if measureDistance(p.getHomeIndex(slots[index].getKey()), index) >= measureDistance(gap, index) {
			slots[gap], gap = slots[index], index
		}
	}
	slots[gap] = slot{}
	p.usedCount--
}

func (p *partition) hasExpired(s slot, now time.Duration) bool {
	return s.second != 0 && p.intervals.unpack(s).expiry <= now
}

// resize moves the unexpired slots to a table that they fill to 57%.
func (p *partition) resize(now time.Duration) {
	retained := slices.DeleteFunc(p.slots.Items, func(s slot) bool { return s.second == 0 || p.hasExpired(s, now) })
	previous := p.slots
	p.slots, p.usedCount = tuning.NewHugeArray[slot](minSlotCount+len(retained)*7/4), 0
	for _, moved := range retained {
		p.putSlot(moved)
	}
	previous.Free()
}

// sweep forgets the records that have expired at now.
func (p *partition) sweep(now time.Duration) {
	if slices.ContainsFunc(p.slots.Items, func(s slot) bool { return p.hasExpired(s, now) }) {
		p.resize(now)
	}
	p.sweepOthers(now)
}

func (p *partition) sweepOthers(now time.Duration) {
	p.peakSize = max(p.peakSize, len(p.others))
	maps.DeleteFunc(p.others, func(_ uint64, stored record) bool { return stored.expiry <= now })
	if p.sweptSize = len(p.others); p.peakSize > max(4*p.sweptSize, 4*minSweepSize) { // A map never shrinks.
		p.others, p.peakSize = maps.Collect(maps.All(p.others)), p.sweptSize
	}
}
