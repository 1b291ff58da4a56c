package quota

import "time"

const setSize = 8

// slot holds when the allowance of a subject is complete again (generic cell rate algorithm).
type slot struct {
	key        uint64
	refillTime time.Duration
	interval   time.Duration // that refillTime was computed with
}

// table holds slots in fixed memory. When a set is full, it forgets the slot with the earliest
// time, which is the subject furthest from its limit.
type table [][setSize]slot

// find returns the slot of key, or else the one that it would displace.
func (t table) find(key uint64) *slot {
	set := &t[key%uint64(len(t))]
	target := &set[0]
	for i := range set {
		if set[i].key == key {
			return &set[i]
		}
		if set[i].refillTime < target.refillTime {
			target = &set[i]
		}
	}
	return target
}

// getRemaining returns the time from now until the allowance of key is complete, if it grows by one event per interval.
// The number of counted events is independent of interval, so a changed limit keeps it. The slot keeps the shorter
// interval, so that the events beyond a lowered limit do not last longer than they would have.
func (t table) getRemaining(key uint64, interval, now time.Duration) time.Duration {
	found := t.find(key)
	if found.key != key || found.refillTime <= now {
		return 0
	}
	if found.interval != interval {
		const maxRemaining = float64(2 * maxPeriodHours * time.Hour)
		remaining := time.Duration(min(float64(found.refillTime-now)/float64(found.interval)*float64(interval), maxRemaining))
		if interval < found.interval {
			*found = slot{key, now + remaining, interval}
		}
		return remaining
	}
	return found.refillTime - now
}

func (t table) put(counted usage, now time.Duration) {
	*t.find(counted.Key) = slot{counted.Key, now + counted.Remaining, counted.Interval}
}
