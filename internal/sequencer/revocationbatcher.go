package sequencer

import (
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

// After a batch of n revocations, the next one waits n times delayPerRevocation, up to maxRevocationDelay. Batches therefore
// grow above 100 revocations a second, and a client that sends one at a time does not wait.
const delayPerRevocation, maxRevocationDelay = 10 * time.Millisecond, 50 * time.Millisecond

// revocationBatcher proposes revocations together. Each proposal costs a Raft entry, a signed revocation list, and synchronized
// writes on every reader: about 4 ms of CPU time in all (journal/cold-endpoints.md). It belongs to the loop.
type revocationBatcher struct {
	waiting  []func()
	nextTime time.Duration // monotonic
}

func (b *revocationBatcher) enqueue(loop eventloop.Loop, run func()) {
	b.waiting = append(b.waiting, run)
	if len(b.waiting) > 1 {
		return
	}
	flush := func() {
		batch := b.waiting
		b.waiting, b.nextTime = nil, loop.Monotonic()+min(time.Duration(len(batch))*delayPerRevocation, maxRevocationDelay)
		for _, run := range batch {
			run()
		}
	}
	if delay := b.nextTime - loop.Monotonic(); delay > 0 {
		loop.After(delay, flush)
	} else {
		flush()
	}
}
