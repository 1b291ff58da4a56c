package hashindex

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"

	"heliotrope.example/mtca/internal/tuning"
)

const (
	// A slot contains a fingerprint, which is never 0, and a generation's offset in its segment.
	offsetBits, fingerprintBits = 10, 22
	// The remaining bits of a tag select the first slot to probe.
	positionBits = 8*tagBytes - fingerprintBits

	maxSegmentGenerations = 1 << offsetBits
	minSegmentRecords     = 2 * generationSize
	maxSegmentRecords     = maxSegmentGenerations * generationSize
	// segmentGrowthFactor is the capacity of a segment over the records in its predecessor.
	segmentGrowthFactor = 4
)

// tag is the first tagBytes bytes of a hash, as a big-endian number.
type tag uint64

const tagBytes = 6

func parseTag(prefix []byte) tag {
	return tag(binary.BigEndian.Uint32(prefix))<<16 | tag(binary.BigEndian.Uint16(prefix[4:]))
}

// segment maps tags to the consecutive generations from first that contain them. It is a hash table with linear probing that is
// at most 80% full, so a record takes 5 bytes, and a lookup of another hash has a false match with a probability of 3 in a million.
// It never grows and has no deletion, so lookups need no lock.
type segment struct {
	first uint32
	slots *tuning.HugeArray[uint32]
	// Only the writer reads these.
	recordCount, capacity int
}

func newSegment(first uint32, capacity int) *segment {
	return &segment{first: first, slots: tuning.NewHugeArray[uint32](capacity + capacity/4), capacity: capacity}
}

// hasRoomFor reports whether a full generation with number fits.
func (s *segment) hasRoomFor(number uint32) bool {
	return number-s.first < maxSegmentGenerations && s.recordCount+generationSize <= s.capacity
}

func (s *segment) locate(t tag) (index int, fingerprint uint32) {
	return int(uint64(t>>fingerprintBits) * uint64(len(s.slots.Items)) >> positionBits), max(uint32(t)%(1<<fingerprintBits), 1)
}

// findFreeSlot returns where t belongs, and the value that says that generation contains it. Only the writer may call it.
func (s *segment) findFreeSlot(t tag, generation uint32) (slot *uint32, value uint32) {
	slots := s.slots.Items
	index, fingerprint := s.locate(t)
	for slots[index] != 0 {
		if index++; index == len(slots) {
			index = 0
		}
	}
	return &slots[index], fingerprint<<offsetBits | (generation - s.first)
}

// summary is the tags of a closed generation, in ascending order.
type summary struct {
	generation uint32
	tags       []byte
}

// fill inserts summaries before any lookup. It completes one stripe of the table after the other, which stays in the processor's cache.
func (s *segment) fill(summaries []summary) {
	const stripeCount, stripeBits = 128, 8*tagBytes - 7
	for stripe := range tag(stripeCount) {
		for i := range summaries {
			tags := summaries[i].tags
			for ; len(tags) > 0 && parseTag(tags)>>stripeBits <= stripe; tags = tags[tagBytes:] {
				slot, value := s.findFreeSlot(parseTag(tags), summaries[i].generation)
				*slot = value
			}
			summaries[i].tags = tags
		}
	}
}

// appendGenerations appends the generations that may contain t.
func (s *segment) appendGenerations(generations []uint32, t tag) []uint32 {
	defer runtime.KeepAlive(s.slots)
	slots := s.slots.Items
	for index, fingerprint := s.locate(t); ; {
		slot := atomic.LoadUint32(&slots[index])
		if slot == 0 {
			return generations
		}
		if slot>>offsetBits == fingerprint {
			generations = append(generations, s.first+slot%maxSegmentGenerations)
		}
		if index++; index == len(slots) {
			index = 0
		}
	}
}
