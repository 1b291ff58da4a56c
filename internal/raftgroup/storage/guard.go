package storage

import "sync"

// Guard lets work off the loop use a resource that another goroutine may close.
type Guard struct {
	mutex  sync.RWMutex
	closed bool
}

// Run calls work, unless the resource is closed.
func (g *Guard) Run(work func() error) error {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.closed {
		return ErrNotOpen
	}
	return work()
}

// Close waits for work in progress, rejects later work, and calls release the first time.
func (g *Guard) Close(release func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.closed {
		g.closed = true
		release()
	}
}
