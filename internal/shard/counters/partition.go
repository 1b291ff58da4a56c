package counters

import (
	"maps"
	"math"
	"time"
)

// A storm leaves a counter for each name set, 20 million on a shard of two. They have few different intervals, and each expires a
// whole number of seconds after the shard's time plus that interval. So a slot of 12 bytes contains one without loss. Each failed
// validation also leaves a receipt on every shard. That expires at a whole second, and its job takes 4 more bytes.

// partition contains the records whose keys have the same lowest byte, each in one of its three tables. Neither its layout
// nor the expired records that it still has influence a result.
type partition struct {
	counters slotTable[struct{}]
	// receipts has the record's value as its payload, and the interval 0.
	receipts slotTable[uint32]

	others map[uint64]record
	// sweptSize is the size of others after the last sweep, and peakSize the highest for which it has allocated memory.
	sweptSize, peakSize int
}

func newPartition(multiplier uint64) partition {
	return partition{counters: newSlotTable[struct{}](multiplier), receipts: newSlotTable[uint32](multiplier), others: make(map[uint64]record)}
}

// packReceipt returns the slot of p.receipts for stored, if there is one.
func (p *partition) packReceipt(key uint64, stored record) (packed slot[uint32], fits bool) {
	packed, fits = p.receipts.pack(key, record{expiry: stored.expiry})
	packed.payload = uint32(stored.value)
	return packed, fits && stored.value <= math.MaxUint32
}

func (p *partition) get(key uint64) record {
	if found := p.counters.get(key); found.second != 0 {
		return p.counters.unpack(found)
	}
	if found := p.receipts.get(key); found.second != 0 {
		return record{p.receipts.unpack(found).expiry, uint64(found.payload)}
	}
	return p.others[key]
}

// put may forget the records that have expired at now.
func (p *partition) put(key uint64, stored record, now time.Duration) {
	if packed, fits := p.counters.pack(key, stored); fits {
		p.receipts.remove(key)
		delete(p.others, key)
		p.counters.put(packed, now)
		return
	}
	p.remove(key)
	if packed, fits := p.packReceipt(key, stored); fits {
		p.receipts.put(packed, now)
	} else if p.others[key] = stored; len(p.others) > max(2*p.sweptSize, minSweepSize) {
		p.sweepOthers(now)
	}
}

// appendRecord adds a record for a new key during a load, which must end with finishLoad.
func (p *partition) appendRecord(key uint64, stored record) {
	if packed, fits := p.counters.pack(key, stored); fits {
		p.counters.appendSlot(packed)
	} else if packed, fits := p.packReceipt(key, stored); fits {
		p.receipts.appendSlot(packed)
	} else {
		p.others[key] = stored
	}
}

func (p *partition) finishLoad(now time.Duration) {
	p.counters.resize(now)
	p.receipts.resize(now)
	p.sweptSize = len(p.others)
}

func (p *partition) remove(key uint64) {
	p.counters.remove(key)
	p.receipts.remove(key)
	delete(p.others, key)
}

// sweep forgets the records that have expired at now.
func (p *partition) sweep(now time.Duration) {
	p.counters.sweep(now)
	p.receipts.sweep(now)
	p.sweepOthers(now)
}

func (p *partition) sweepOthers(now time.Duration) {
	p.peakSize = max(p.peakSize, len(p.others))
	maps.DeleteFunc(p.others, func(_ uint64, stored record) bool { return stored.expiry <= now })
	if p.sweptSize = len(p.others); p.peakSize > max(4*p.sweptSize, 4*minSweepSize) { // A map never shrinks.
		p.others, p.peakSize = maps.Collect(maps.All(p.others)), p.sweptSize
	}
}
