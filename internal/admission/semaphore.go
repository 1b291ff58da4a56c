package admission

import (
	"sync"
	"time"
)

// channelWaiter lets a goroutine block until its item is resumed.
type channelWaiter chan bool

func (c channelWaiter) Resume(admitted bool) { c <- admitted }

// Semaphore bounds concurrent operations that end soon, such as disk reads, and gives the waiting clients
// turns of equal cost. It is safe for concurrent use.
type Semaphore struct {
	queueLength int64
	timeout     time.Duration

	mutex     sync.Mutex
	freeCount int // 0 while queue has items
	queue     *Queue
}

// NewSemaphore allows count operations at once. Up to queueLength more wait, each for up to timeout.
func NewSemaphore(count, queueLength int, timeout time.Duration) *Semaphore {
	return &Semaphore{queueLength: int64(queueLength), timeout: timeout, freeCount: count, queue: NewQueue()}
}

// Acquire waits for the turn of client, and reports false if it is rejected. After true, call Release once.
func (s *Semaphore) Acquire(client Client, cost int64) bool {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return true
	}
	waiter, startTime := make(channelWaiter, 1), time.Now()
	isQueued := s.queue.Push(Item{Client: client, Cost: cost, Size: 1, StartTime: startTime, Waiter: waiter}, s.queueLength)
	s.mutex.Unlock()
	if !isQueued {
		return false
	}
	defer time.AfterFunc(s.timeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.queue.RejectBefore(startTime)
	}).Stop()
	return <-waiter
}

// Release ends an operation.
func (s *Semaphore) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue.Len() == 0 {
		s.freeCount++
	} else {
		s.queue.Pop(time.Now()).Waiter.Resume(true)
	}
}
