package admission

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	// counterCount is the size of the tables that are indexed by the hash of a client.
	counterCount = 1 << 14
	// A client gets a slot while it has fewer than shareFactor times as many as are left for it.
	shareFactor = 8
)

// Slots bounds a resource that cannot be taken back, such as validations in progress. The more a client
// has, the more must be free before it gets another slot: a network alone gets 8/9 of the capacity, an account
// alone 8/9 of that, and the last slots go only to small clients. It is safe for concurrent use.
type Slots struct {
	capacity           int64
	seed               maphash.Seed
	total              atomic.Int64
	networks, accounts [counterCount]atomic.Int64
}

// Slot is a part of Slots.
type Slot struct {
	counters [3]*atomic.Int64 // of all clients, the network and the account
	size     int64
}

// NewSlots returns capacity free slots.
func NewSlots(capacity int) *Slots {
	return &Slots{capacity: int64(capacity), seed: maphash.MakeSeed()}
}

// Acquire takes size slots for client without waiting.
func (s *Slots) Acquire(client Client, size int64) (slot Slot, ok bool) {
	slot = Slot{s.getCounters(client), size}
	total, network, account := slot.counters[0].Add(size), slot.counters[1].Add(size), slot.counters[2].Add(size)
	if total > s.capacity || !s.isBelowShare(total-size, network-size, account-size) {
		slot.Release()
		return Slot{}, false
	}
	return slot, true
}

// HasRoom reports whether client could acquire a slot.
func (s *Slots) HasRoom(client Client) bool {
	counters := s.getCounters(client)
	return s.isBelowShare(counters[0].Load(), counters[1].Load(), counters[2].Load())
}

func (s *Slots) getCounters(client Client) [3]*atomic.Int64 {
	return [...]*atomic.Int64{
		&s.total,
		&s.networks[maphash.Comparable(s.seed, client.Network)%counterCount],
		&s.accounts[maphash.Comparable(s.seed, client)%counterCount],
	}
}

// isBelowShare applies the rule to the slots that the network could still acquire, which is also what is left for the account.
func (s *Slots) isBelowShare(total, network, account int64) bool {
	return account*(shareFactor+1) < shareFactor*(shareFactor*(s.capacity-total)-network)
}

// Release returns the slots. It must be called once.
func (s Slot) Release() {
	for _, counter := range s.counters {
		counter.Add(-s.size)
	}
}
