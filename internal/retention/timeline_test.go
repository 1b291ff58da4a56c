package retention

import (
	"bytes"
	"testing"
	"time"
)

const day = 24 * time.Hour

func TestThinningNeverOverestimatesAnAge(t *testing.T) {
	const interval = 2 * time.Hour
	var timeline Timeline
	for end := uint64(1); timeline.Now() < 3650*day; end++ {
		timeline.Advance(time.Duration(end) * interval)
		timeline.Record(end)
		for _, period := range []time.Duration{10 * day, 42 * day, 746 * day} {
			agedEnd := timeline.FindAgedEnd(period)
			age := time.Duration(end-agedEnd) * interval
			if agedEnd > 0 && age < period || age > period+period/50+interval {
				t.Fatalf("at position %d, the end for the period %v has the age %v", end, period, age)
			}
		}
	}
	if size := len(timeline.Marshal()); size != MaxEncodedSize {
		t.Errorf("the encoding has %d bytes, expected %d", size, MaxEncodedSize)
	}
}

func TestPositionsThatAreUsedAgainHaveNoAge(t *testing.T) {
	var timeline Timeline
	timeline.Record(100)
	timeline.Advance(day)
	timeline.Record(200)
	timeline.Advance(5 * day)
	timeline.Rewind(150)
	timeline.Record(300)
	for age, expected := range map[time.Duration]uint64{0: 300, day: 150, 4 * day: 150, 5 * day: 100, 6 * day: 0} {
		if end := timeline.FindAgedEnd(age); end != expected {
			t.Errorf("the end for the age %v is %d, expected %d", age, end, expected)
		}
	}
}

func TestStopwatchCountsNoIntervalTwice(t *testing.T) {
	var timeline Timeline
	var stopwatch Stopwatch
	observeAt := func(monotonic time.Duration) { stopwatch.Observe(&timeline, func() time.Duration { return monotonic }) }
	observeAt(100 * day)
	observeAt(101 * day)
	if now := stopwatch.Read(102 * day); now != 2*day {
		t.Errorf("the running time is %v, expected 2 days", now)
	}
	timeline.Advance(time.Hour) // The leader has restarted, and lost its own interval.
	observeAt(103 * day)
	if now := stopwatch.Read(104 * day); now != day+time.Hour {
		t.Errorf("the running time is %v, expected 25 hours", now)
	}
}

func FuzzParseTimeline(f *testing.F) {
	f.Add((&Timeline{now: day, marks: []mark{{1, 0}, {7, time.Hour}}}).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := ParseTimeline(data); err == nil && len(data) > 0 && !bytes.Equal(parsed.Marshal(), data) {
			t.Errorf("%x is encoded again as %x", data, parsed.Marshal())
		}
	})
}
