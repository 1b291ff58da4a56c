package quota

import (
	"sync"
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
	}
	return next
}

func (t *table) get(key uint64) time.Duration {
	return t.update(key, func(current time.Duration) time.Duration { return current })
}
