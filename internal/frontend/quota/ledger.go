package quota

import (
	"sync"
	"time"
)

const (
	// countedSubjectCount makes the table take 48 MiB.
	countedSubjectCount = 1 << 21
	// pageCount divides the table into replies of under 1 MiB.
	pageCount = 64
	// holdLifetime outlasts a validation or CAA check and the attempts to store its result.
	holdLifetime = 45 * time.Second
	maxHoldCount = 1 << 20
)

type holdKey struct{ subjectKey, holdID uint64 }

// ledger holds the counts and holds of the subjects that one frontend owns. It is safe for concurrent use.
type ledger struct {
	startTime time.Time // the origin of all times below

	mutex       sync.Mutex
	counts      table
	changeCount uint64 // of counts
	holdEnds    map[holdKey]time.Duration
	holdCounts  map[uint64]int64 // of holdEnds, by subject
}

func newLedger() *ledger {
	return &ledger{
		startTime: time.Now(), counts: make(table, countedSubjectCount/setSize),
		holdEnds: make(map[holdKey]time.Duration), holdCounts: make(map[uint64]int64),
	}
}

// lock returns the current time.
func (l *ledger) lock() time.Duration {
	l.mutex.Lock()
	return time.Since(l.startTime)
}

// addEvent counts one event of counted. It lowers no count, and raises none to more than two events beyond the limit.
func (l *ledger) addEvent(counted subject, now time.Duration) {
	interval := counted.getInterval()
	if remaining := l.counts.getRemaining(counted.Key, interval, now); remaining <= counted.Period+interval {
		l.counts.put(usage{counted.Key, remaining + interval, interval}, now)
	}
}

func (l *ledger) reserve(request *reserveRequest) *reserveReply {
	reply := &reserveReply{Waits: make([]time.Duration, len(request.Demands))}
	now := l.lock()
	defer l.mutex.Unlock()
	for i, demanded := range request.Demands {
		counted, interval := demanded.Subject, demanded.Subject.getInterval()
		available, key := counted.Period-l.counts.getRemaining(counted.Key, interval, now), holdKey{counted.Key, request.HoldID}
		switch {
		case available < interval:
			refillRatio := float64(l.counts.find(counted.Key).interval) / float64(interval) // below 1 after a lowered limit
			reply.Waits[i] = max(time.Duration(float64(interval-available)*refillRatio), 1)
		case !demanded.NeedsHold || l.holdEnds[key] != 0:
		case l.holdCounts[counted.Key] >= int64(available/interval) || len(l.holdEnds) >= maxHoldCount:
			reply.Waits[i] = waitForHolds
		default:
			l.holdEnds[key] = now + holdLifetime
			l.holdCounts[counted.Key]++
		}
	}
	return reply
}

func (l *ledger) settle(settlements []settlement) {
	now := l.lock()
	defer l.mutex.Unlock()
	for _, settled := range settlements {
		counted := settled.Subject
		l.removeHold(holdKey{counted.Key, settled.HoldID})
		if settled.IsCharge {
			l.changeCount++
			l.addEvent(counted, now)
		}
	}
}

func (l *ledger) removeHold(key holdKey) {
	if l.holdEnds[key] == 0 {
		return
	}
	delete(l.holdEnds, key)
	if l.holdCounts[key.subjectKey]--; l.holdCounts[key.subjectKey] == 0 {
		delete(l.holdCounts, key.subjectKey)
	}
}

// expireHolds ends the holds whose frontend has died, or whose settlement was lost.
func (l *ledger) expireHolds() {
	now := l.lock()
	defer l.mutex.Unlock()
	for key, end := range l.holdEnds {
		if end <= now {
			l.removeHold(key)
		}
	}
}

func (l *ledger) getChangeCount() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.changeCount
}

// listPage returns the counts in one of pageCount parts of the table.
func (l *ledger) listPage(page int) (usages []usage) {
	now := l.lock()
	defer l.mutex.Unlock()
	if l.changeCount == 0 { // A scan would only fault pages in.
		return nil
	}
	sets := l.counts[page*len(l.counts)/pageCount : (page+1)*len(l.counts)/pageCount]
	for i := range sets {
		for _, counted := range &sets[i] {
			if counted.refillTime > now {
				usages = append(usages, usage{counted.key, counted.refillTime - now, counted.interval})
			}
		}
	}
	return usages
}

// merge raises the counts to those of usages.
func (l *ledger) merge(usages []usage) {
	now := l.lock()
	defer l.mutex.Unlock()
	for _, other := range usages {
		if other.Interval > 0 && other.Remaining > l.counts.getRemaining(other.Key, other.Interval, now) {
			l.changeCount++
			l.counts.put(other, now)
		}
	}
}
