package quota

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	setSize   = 8
	lockCount = 64
)

type slot struct {
	key  uint64
	time time.Duration
}

// table maps keys to future times in fixed memory. When a set is full, it forgets the key with
// the earliest time, which is the subject furthest from its limit.
type table struct {
	sets  [][setSize]slot
	locks [lockCount]sync.Mutex
	// isUsed is set by the first write. Until then a scan would only fault pages in.
	isUsed atomic.Bool
}

func newTable(capacity int) *table { return &table{sets: make([][setSize]slot, capacity/setSize)} }

// update replaces the time of key, which is 0 if it is absent, by the result of change, unless
// that is the same.
func (t *table) update(key uint64, change func(time.Duration) time.Duration) time.Duration {
	index := key % uint64(len(t.sets))
	t.locks[index%lockCount].Lock()
	defer t.locks[index%lockCount].Unlock()
	set := &t.sets[index]
	target, current := &set[0], time.Duration(0)
	for i := range set {
		if set[i].key == key {
			target, current = &set[i], set[i].time
			break
		}
		if set[i].time < target.time {
			target = &set[i]
		}
	}
	next := change(current)
	if next != current {
		*target = slot{key, next}
		if !t.isUsed.Load() {
			t.isUsed.Store(true)
		}
	}
	return next
}

// extend sets the time of key to end, unless it is later.
func (t *table) extend(key uint64, end time.Duration) {
	t.update(key, func(current time.Duration) time.Duration { return max(current, end) })
}

func (t *table) get(key uint64) time.Duration {
	return t.update(key, func(current time.Duration) time.Duration { return current })
}

// visitPart calls visit with each key whose time is after now, in one of partCount equal parts of the table.
func (t *table) visitPart(part, partCount int, now time.Duration, visit func(key uint64, remaining time.Duration)) {
	if !t.isUsed.Load() {
		return
	}
	for index := part * len(t.sets) / partCount; index < (part+1)*len(t.sets)/partCount; index++ {
		t.locks[index%lockCount].Lock()
		set := t.sets[index]
		t.locks[index%lockCount].Unlock()
		for _, element := range set {
			if element.time > now {
				visit(element.key, element.time-now)
			}
		}
	}
}
