package admission

import (
	"hash/maphash"
	"sync/atomic"
	"time"
)

const (
	counterCount = 4096
	// Once half of a pool is taken, a client that holds 1/shareDivisor of it gets no more.
	shareDivisor = 64
	retryDelay   = 50 * time.Millisecond
)

// Pool bounds a number of concurrent operations so that no client can exhaust it. It is safe for
// concurrent use.
type Pool struct {
	capacity int64
	seed     maphash.Seed
	total    atomic.Int64
	counts   [counterCount]atomic.Int64 // by hash of the client
}

// Slot is one operation in a Pool.
type Slot struct{ total, count *atomic.Int64 }

// NewPool returns a pool of capacity slots.
func NewPool(capacity int) *Pool { return &Pool{capacity: int64(capacity), seed: maphash.MakeSeed()} }

// Acquire takes a slot for client without waiting.
func (p *Pool) Acquire(client string) (slot Slot, ok bool) {
	slot = Slot{&p.total, &p.counts[maphash.String(p.seed, client)%counterCount]}
	total, count := slot.total.Add(1), slot.count.Add(1)
	if total > p.capacity || total > p.capacity/2 && count > max(p.capacity/shareDivisor, 1) {
		slot.Release()
		return Slot{}, false
	}
	return slot, true
}

// AcquireWithin waits up to timeout for a slot. It polls, because a released slot is not open to
// every waiting client.
func (p *Pool) AcquireWithin(client string, timeout time.Duration) (slot Slot, ok bool) {
	for slot, ok = p.Acquire(client); !ok && timeout > 0; timeout -= retryDelay {
		time.Sleep(retryDelay)
		slot, ok = p.Acquire(client)
	}
	return slot, ok
}

// Release returns the slot. It must be called once.
func (s Slot) Release() {
	s.total.Add(-1)
	s.count.Add(-1)
}

// IsNearlyFull reports whether more slots are taken than one client alone can hold.
func (p *Pool) IsNearlyFull() bool { return p.total.Load() > p.capacity*3/4 }
