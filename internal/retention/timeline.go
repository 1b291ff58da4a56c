// Package retention measures the age of stored data in running time: the sum of the monotonic clock's intervals while
// the data's owner ran.
//
// A step of all wall clocks cannot be told from downtime, so no rule on wall clocks makes a deletion safe. Each owner
// therefore deletes only what has passed its retention period both by the wall clock and in its Timeline. That assumes
// only that the rate of the monotonic clock is right. Every loss of running time or of a mark delays a deletion.
package retention

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"
)

const (
	maxMarkCount = 1000
	// shortestPeriod is that of orders. Marks that are younger are thinned as if they had this age.
	shortestPeriod = 10 * 24 * time.Hour

	headerSize, markSize = 8, 16
	// MaxEncodedSize bounds the result of Marshal.
	MaxEncodedSize = headerSize + maxMarkCount*markSize
)

// Timeline records when the positions of a growing sequence, such as indexes or timestamps, came to exist. Its size is
// bounded, so it underestimates an age by up to 2%, and by a few hours for the first 10 days. The zero value is empty.
type Timeline struct {
	now   time.Duration
	marks []mark // Positions increase. Times never decrease, and are at most now.
}

// mark says that every position below end existed at a running time.
type mark struct {
	end  uint64
	time time.Duration
}

// Now returns the running time.
func (t *Timeline) Now() time.Duration { return t.now }

// Advance raises the running time to now.
func (t *Timeline) Advance(now time.Duration) { t.now = max(t.now, now) }

// Record notes that every position below end exists now, and reports whether any of them is new.
func (t *Timeline) Record(end uint64) (isNew bool) {
	if end <= t.FindAgedEnd(0) {
		return false
	}
	t.marks = append(slices.Clip(t.marks), mark{end, t.now}) // A copy of t keeps its marks.
	if len(t.marks) > maxMarkCount {
		index := t.findDensestMark()
		t.marks = slices.Delete(t.marks, index, index+1)
	}
	return true
}

// findDensestMark returns the index of the mark whose removal leaves the smallest gap in relation to its age.
func (t *Timeline) findDensestMark() int {
	computeGap := func(index int) float64 {
		next := t.marks[index+1].time
		return float64(next-t.marks[index-1].time) / float64(max(t.now-next, shortestPeriod))
	}
	densest := 1
	for index := 2; index < len(t.marks)-1; index++ {
		if computeGap(index) < computeGap(densest) {
			densest = index
		}
	}
	return densest
}

// Rewind notes that the positions from end on will be used again, so that they have no age.
func (t *Timeline) Rewind(end uint64) {
	if index := sort.Search(len(t.marks), func(i int) bool { return t.marks[i].end >= end }); index < len(t.marks) {
		t.marks = append(t.marks[:index:index], mark{end, t.marks[index].time})
	}
}

// FindAgedEnd returns the end of the positions that have existed for at least age, or 0.
func (t *Timeline) FindAgedEnd(age time.Duration) uint64 {
	count := sort.Search(len(t.marks), func(i int) bool { return t.now-t.marks[i].time < age })
	if count == 0 {
		return 0
	}
	return t.marks[count-1].end
}

// Marshal returns the form that docs/reference/formats.md describes.
func (t *Timeline) Marshal() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, headerSize+len(t.marks)*markSize), uint64(t.now))
	for _, encoded := range t.marks {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, encoded.end), uint64(encoded.time))
	}
	return data
}

// ParseTimeline is the inverse of Marshal. Without data it returns an empty timeline.
func ParseTimeline(data []byte) (Timeline, error) {
	if len(data) == 0 {
		return Timeline{}, nil
	}
	if len(data)%markSize != headerSize || len(data) > MaxEncodedSize {
		return Timeline{}, fmt.Errorf("a timeline has %d bytes, expected %d and up to %d marks of %d", len(data), headerSize, maxMarkCount, markSize)
	}
	parsed := Timeline{now: time.Duration(binary.BigEndian.Uint64(data))}
	var previous mark
	for encoded := range slices.Chunk(data[headerSize:], markSize) {
		next := mark{binary.BigEndian.Uint64(encoded), time.Duration(binary.BigEndian.Uint64(encoded[8:]))}
		if len(parsed.marks) > 0 && next.end <= previous.end || next.time < previous.time || next.time > parsed.now {
			return Timeline{}, fmt.Errorf("mark %d of a timeline, %+v, cannot follow %+v at running time %v", len(parsed.marks), next, previous, parsed.now)
		}
		parsed.marks = append(parsed.marks, next)
		previous = next
	}
	return parsed, nil
}
