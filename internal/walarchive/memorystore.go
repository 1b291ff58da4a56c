package walarchive

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
)

// MemoryStore is a Store for tests and simulations.
type MemoryStore struct {
	mutex       sync.Mutex
	incarnation uint64
	// lastIncarnation is shared with all clones, so that none of them repeats an incarnation.
	lastIncarnation *incarnationCounter
	names           []string // the keys of objects, sorted
	objects         map[string][]byte
}

type incarnationCounter struct {
	mutex sync.Mutex
	value uint64
}

func (c *incarnationCounter) increment() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.value++
	return c.value
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore {
	return &MemoryStore{incarnation: 1, lastIncarnation: &incarnationCounter{value: 1}, objects: map[string][]byte{}}
}

// Clone returns a copy with the same incarnation, like a snapshot of a running virtual machine.
func (s *MemoryStore) Clone() *MemoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &MemoryStore{
		incarnation:     s.incarnation,
		lastIncarnation: s.lastIncarnation,
		names:           slices.Clone(s.names),
		objects:         maps.Clone(s.objects),
	}
}

// Restart gives the store an incarnation that neither it nor a clone has had.
func (s *MemoryStore) Restart() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.incarnation = s.lastIncarnation.increment()
}

// ListNames returns the names of all objects in ascending order.
func (s *MemoryStore) ListNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.names)
}

// Corrupt inverts one bit of the object, if it exists.
func (s *MemoryStore) Corrupt(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if data := bytes.Clone(s.objects[name]); len(data) > 0 {
		data[len(data)/2] ^= 1
		s.objects[name] = data
	}
}

// Create implements Store.
func (s *MemoryStore) Create(_ context.Context, incarnation uint64, name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if incarnation != s.incarnation {
		return ErrIncarnationChanged
	}
	index, exists := slices.BinarySearch(s.names, name)
	if exists {
		return ErrExists
	}
	s.names = slices.Insert(s.names, index, name)
	s.objects[name] = bytes.Clone(data)
	return nil
}

// Get implements Store.
func (s *MemoryStore) Get(_ context.Context, name string) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, exists := s.objects[name]
	if !exists {
		return nil, ErrNotFound
	}
	return bytes.Clone(data), nil
}

// List implements Store.
func (s *MemoryStore) List(_ context.Context, prefix, startAfter string, limit int) ([]string, uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start, _ := slices.BinarySearch(s.names, max(prefix, startAfter+"\x00"))
	end := start
	for end < len(s.names) && end-start < limit && strings.HasPrefix(s.names[end], prefix) {
		end++
	}
	return slices.Clone(s.names[start:end]), s.incarnation, nil
}

// Delete implements Store.
func (s *MemoryStore) Delete(_ context.Context, name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, exists := slices.BinarySearch(s.names, name); exists {
		s.names = slices.Delete(s.names, index, index+1)
		delete(s.objects, name)
	}
	return nil
}
