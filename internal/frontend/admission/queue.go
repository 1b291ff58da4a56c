package admission

import (
	"container/list"
	"hash/maphash"
	"time"
)

const (
	bucketCount = 1024
	// Once the oldest waiter of a bucket has waited for staleAge, the newest is served first. In order,
	// every waiter would be served just as its client gives up, and no work would be of use.
	staleAge = 2 * time.Second
)

type waiter struct {
	startTime time.Time
	admitted  chan bool
}

// fairQueue serves its clients in turn, and the waiters of one client in order. Clients share
// buckets by hash. It is not safe for concurrent use.
type fairQueue struct {
	seed    maphash.Seed
	buckets [bucketCount][]waiter
	active  list.List // indexes of the non-empty buckets, in serving order
	length  int
	longest int // a bucket that is close to the longest
	// refusalCount counts the arrivals that found the queue full.
	refusalCount int
}

func (q *fairQueue) selectBucket(client string) int {
	return int(maphash.String(q.seed, client) % bucketCount)
}

func (q *fairQueue) countClients() int { return q.active.Len() }

// takeRefusalCount returns refusalCount and resets it.
func (q *fairQueue) takeRefusalCount() (count int) {
	count, q.refusalCount = q.refusalCount, 0
	return count
}

// push returns nil if the waiter is refused at once. At maxLength it displaces the newest waiter
// of a longer bucket, so a flooding client only loses its own requests.
func (q *fairQueue) push(index, maxLength int) chan bool {
	if q.length >= maxLength {
		q.refusalCount++
		if len(q.buckets[q.longest]) <= len(q.buckets[index])+1 {
			return nil
		}
		q.answerNewest(q.longest, false)
	}
	if len(q.buckets[index]) == 0 {
		q.active.PushBack(index)
	}
	added := waiter{time.Now(), make(chan bool, 1)}
	q.buckets[index] = append(q.buckets[index], added)
	q.length++
	if len(q.buckets[index]) > len(q.buckets[q.longest]) {
		q.longest = index
	}
	return added.admitted
}

// admitNext admits one waiter of the bucket whose turn it is. The queue must not be empty.
func (q *fairQueue) admitNext(now time.Time) {
	element := q.active.Front()
	q.active.MoveToBack(element)
	if index := element.Value.(int); len(q.buckets[index]) > 1 && now.Sub(q.buckets[index][0].startTime) > staleAge {
		q.answerNewest(index, true)
	} else {
		q.answerOldest(element, true)
	}
}

// refuseExcess refuses those that have waited for maxWait, and then shortens the longest buckets
// until maxLength waiters are left.
func (q *fairQueue) refuseExcess(maxWait time.Duration, maxLength int) {
	cutoff := time.Now().Add(-maxWait)
	for element := q.active.Front(); element != nil; {
		current, bucket := element, &q.buckets[element.Value.(int)]
		element = element.Next()
		for len(*bucket) > 0 && !(*bucket)[0].startTime.After(cutoff) {
			q.answerOldest(current, false)
		}
	}
	for longest := q.findLongest(); q.length > maxLength; longest = q.findLongest() {
		q.answerOldest(longest, false)
	}
}

// findLongest updates q.longest and returns its element of q.active, or nil if nobody waits.
func (q *fairQueue) findLongest() (longest *list.Element) {
	for element := q.active.Front(); element != nil; element = element.Next() {
		if index := element.Value.(int); longest == nil || len(q.buckets[index]) > len(q.buckets[q.longest]) {
			longest, q.longest = element, index
		}
	}
	return longest
}

// answerNewest requires a bucket with at least two waiters.
func (q *fairQueue) answerNewest(index int, admitted bool) {
	bucket := q.buckets[index]
	bucket[len(bucket)-1].admitted <- admitted
	q.buckets[index] = bucket[:len(bucket)-1]
	q.length--
}

func (q *fairQueue) answerOldest(element *list.Element, admitted bool) {
	bucket := &q.buckets[element.Value.(int)]
	(*bucket)[0].admitted <- admitted
	q.length--
	if *bucket = (*bucket)[1:]; len(*bucket) == 0 {
		*bucket = nil
		q.active.Remove(element)
	}
}
