// Package workerpool runs functions on reused goroutines. A new goroutine copies its stack several
// times on the way into signature or network code; a reused one has already grown it.
package workerpool

import "sync"

// maxIdleCount bounds the goroutines that wait for work.
const maxIdleCount = 1024

// Pool starts a function without waiting for another to end. Its zero value is ready for use, and
// it is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	// idle is a stack, so that the worker with the most recently used memory goes next.
	idle   []chan func()
	closed bool
}

// Go runs work on another goroutine.
func (p *Pool) Go(work func()) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		worker := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		worker <- work
		return
	}
	p.mutex.Unlock()
	go p.runWorker(work)
}

// Run is Go that waits for work to end. A few reused goroutines then have the large stack that work needs, not each caller.
func (p *Pool) Run(work func()) {
	var done sync.WaitGroup
	done.Add(1)
	p.Go(func() {
		defer done.Done()
		work()
	})
	done.Wait()
}

func (p *Pool) runWorker(work func()) {
	for queue := make(chan func(), 1); work != nil; work = <-queue {
		work()
		if !p.addIdle(queue) {
			return
		}
	}
}

func (p *Pool) addIdle(worker chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed || len(p.idle) >= maxIdleCount {
		return false
	}
	p.idle = append(p.idle, worker)
	return true
}

// Close ends the idle goroutines. Running and later work completes on goroutines that then end too.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, worker := range p.idle {
		close(worker)
	}
	p.idle, p.closed = nil, true
}
