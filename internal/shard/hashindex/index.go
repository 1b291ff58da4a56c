// Package hashindex maps hashes to small records that expire by age (journal/shard-store.md).
//
// In one range of random keys, compaction would rewrite every record again and again. So records are appended in generations,
// whose keys start with their number and which are deleted whole. Tables in memory, of 5 bytes per record, name the generation
// that contains a hash. A lookup therefore costs one read if the record exists, and none if it does not.
package hashindex

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/writebuffer"
)

// generationSize is the number of hashes that closes a generation. A flush of the write buffer divides only one.
const generationSize = 4096

// Hash is a truncated SHA-256 hash.
type Hash [12]byte

// Tables is the first bytes of the keys of an index.
type Tables struct {
	// Records: generation (4 bytes), hash -> record.
	Records byte
	// Summaries: closed generation (4) -> its time (8), and the tags of its hashes in ascending order. The byte alone is the key of
	// the generation (4) that was open at the last deletion.
	Summaries byte
}

type closedGeneration struct {
	number uint32
	time   int64
}

// Index is deterministic: the stored keys depend only on the calls of Put, CloseGeneration and DeleteBefore, and not on restarts.
// Find may be called from any goroutine, and the other methods from the one that updates the buffer.
type Index struct {
	tables Tables
	// segments is in ascending order, and the last one has room for the open generation. It is replaced, never modified.
	segments atomic.Pointer[[]*segment]
	// The generations below firstNumber are deleted.
	firstNumber atomic.Uint32

	closed     []closedGeneration // in ascending order
	openNumber uint32
	openHashes map[Hash]struct{}
}

func makeGenerationKey(table byte, generation uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 1+4+len(Hash{})), table), generation)
}

func (x *Index) makeRecordKey(generation uint32, hash Hash) []byte {
	return append(makeGenerationKey(x.tables.Records, generation), hash[:]...)
}

// Load reads an index from the summaries of its closed generations and the keys of the open one.
func Load(reader writebuffer.Reader, tables Tables) (*Index, error) {
	x := &Index{tables: tables, openHashes: make(map[Hash]struct{})}
	x.segments.Store(new([]*segment))
	if err := x.loadSummaries(reader); err != nil {
		return nil, err
	}
	x.reserveSegment(x.openNumber)
	x.updateFirstNumber()
	lower, upper := makeGenerationKey(tables.Records, x.openNumber), makeGenerationKey(tables.Records, x.openNumber+1)
	return x, reader.Scan(lower, upper, func(key, _ []byte) (bool, error) {
		if len(key) != len(lower)+len(Hash{}) || len(x.openHashes) == generationSize {
			return false, fmt.Errorf("index key %x is malformed, or follows %d others in its generation", key, generationSize)
		}
		x.addHash(Hash(key[len(lower):]))
		return true, nil
	})
}

// loadSummaries fills each segment on another goroutine, while it reads the summaries of the next.
func (x *Index) loadSummaries(reader writebuffer.Reader) error {
	var filling sync.WaitGroup
	defer filling.Wait()
	var current *segment
	var pending []summary // of current
	fillCurrent := func() {
		filling.Wait()
		if filled, summaries := current, pending; filled != nil {
			filling.Go(func() { filled.fill(summaries) })
		}
	}
	defer fillCurrent()
	return reader.Scan([]byte{x.tables.Summaries}, []byte{x.tables.Summaries + 1}, func(key, value []byte) (bool, error) {
		switch {
		case len(key) == 1 && len(value) == 4:
			x.openNumber = binary.BigEndian.Uint32(value)
			return true, nil
		case len(key) != 1+4 || len(value) < 8 || (len(value)-8)%tagBytes != 0 || len(value) > 8+generationSize*tagBytes:
			return false, fmt.Errorf("index summary %x has %d bytes, expected 8 and up to %d tags of %d", key, len(value), generationSize, tagBytes)
		}
		number := binary.BigEndian.Uint32(key[1:])
		x.closed = append(x.closed, closedGeneration{number, int64(binary.BigEndian.Uint64(value))})
		x.openNumber = max(x.openNumber, number+1)
		if last := x.reserveSegment(number); last != current {
			fillCurrent()
			current, pending = last, nil
		}
		current.recordCount += (len(value) - 8) / tagBytes
		pending = append(pending, summary{number, bytes.Clone(value[8:])})
		return true, nil
	})
}

// reserveSegment makes the last segment one with room for generation, and returns it.
func (x *Index) reserveSegment(generation uint32) *segment {
	segments, capacity := *x.segments.Load(), minSegmentRecords
	if len(segments) > 0 {
		last := segments[len(segments)-1]
		if last.hasRoomFor(generation) {
			return last
		}
		capacity = min(max(segmentGrowthFactor*last.recordCount, minSegmentRecords), maxSegmentRecords)
	}
	added := newSegment(generation, capacity)
	x.segments.Store(new(append(slices.Clip(segments), added)))
	return added
}

func (x *Index) updateFirstNumber() {
	if len(x.closed) == 0 {
		x.firstNumber.Store(x.openNumber)
	} else {
		x.firstNumber.Store(x.closed[0].number)
	}
}

func (x *Index) addHash(hash Hash) {
	if _, isPresent := x.openHashes[hash]; !isPresent {
		x.openHashes[hash] = struct{}{}
		segments := *x.segments.Load()
		last := segments[len(segments)-1]
		last.recordCount++
		atomic.StoreUint32(last.findFreeSlot(parseTag(hash[:]), x.openNumber))
	}
}

// Find returns the latest record for hash that reader contains, or nil.
func (x *Index) Find(reader writebuffer.Reader, hash Hash) ([]byte, error) {
	generations, t := make([]uint32, 0, 8), parseTag(hash[:])
	for _, searched := range *x.segments.Load() {
		generations = searched.appendGenerations(generations, t)
	}
	slices.Sort(generations) // A false match may follow a later generation in the probe sequence.
	for i := len(generations) - 1; i >= 0 && generations[i] >= x.firstNumber.Load(); i-- {
		if record, err := reader.Get(x.makeRecordKey(generations[i], hash)); record != nil || err != nil {
			return record, err
		}
	}
	return nil, nil
}

// Put makes record the latest one for hash. If that fills the generation, closeTime is as for CloseGeneration.
func (x *Index) Put(buffer *writebuffer.Buffer, hash Hash, record []byte, closeTime int64) {
	x.addHash(hash)
	buffer.Set(x.makeRecordKey(x.openNumber, hash), record)
	if len(x.openHashes) >= generationSize {
		x.CloseGeneration(buffer, closeTime)
	}
}

// CloseGeneration starts another generation, unless the open one is empty. Its records count as written at closeTime.
func (x *Index) CloseGeneration(buffer *writebuffer.Buffer, closeTime int64) {
	if len(x.openHashes) == 0 {
		return
	}
	tags := make([]tag, 0, len(x.openHashes))
	for hash := range maps.Keys(x.openHashes) {
		tags = append(tags, parseTag(hash[:]))
	}
	slices.Sort(tags)
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(tags)*tagBytes), uint64(closeTime))
	for _, t := range tags {
		encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(encoded, uint32(t>>16)), uint16(t))
	}
	buffer.Set(makeGenerationKey(x.tables.Summaries, x.openNumber), encoded)
	x.closed = append(x.closed, closedGeneration{x.openNumber, closeTime})
	x.openNumber++
	clear(x.openHashes)
	x.reserveSegment(x.openNumber)
}

// DeleteBefore deletes the generations whose time is before cutoff. After a step back of the clock, older ones may remain.
func (x *Index) DeleteBefore(buffer *writebuffer.Buffer, cutoff int64) {
	var retained []closedGeneration
	for start := 0; start < len(x.closed); start++ {
		end := start
		for end < len(x.closed) && x.closed[end].time < cutoff {
			end++
		}
		if end > start {
			first := uint32(0) // Pebble drops a file without reading it only if one deletion covers all of it.
			if len(retained) > 0 {
				first = retained[len(retained)-1].number + 1
			}
			for _, table := range []byte{x.tables.Records, x.tables.Summaries} {
				buffer.DeleteRange(makeGenerationKey(table, first), makeGenerationKey(table, x.closed[end-1].number+1))
			}
			buffer.Set([]byte{x.tables.Summaries}, binary.BigEndian.AppendUint32(nil, x.openNumber))
		}
		if start = end; end < len(x.closed) {
			retained = append(retained, x.closed[end])
		}
	}
	x.closed = retained
	x.updateFirstNumber()
	x.dropEmptySegments()
}

func (x *Index) dropEmptySegments() {
	segments := *x.segments.Load()
	var retained []*segment
	for i, candidate := range segments[:len(segments)-1] {
		if slices.ContainsFunc(x.closed, func(g closedGeneration) bool { return candidate.first <= g.number && g.number < segments[i+1].first }) {
			retained = append(retained, candidate)
		}
	}
	x.segments.Store(new(append(retained, segments[len(segments)-1])))
}
