package rpc

import (
	"context"
	"sync"
	"time"
)

const (
	// Frames of this size gain nothing from waiting.
	fullFrameBytes = 256 << 10
	// A payload of this size joins a frame by reference, because its sender is often an event loop.
	minReferencedBytes = 64 << 10
)

// frame is the concatenation of parts and tail. It starts with space for its header.
type frame struct {
	parts [][]byte
	tail  []byte
	// byteCount is the size of the records.
	byteCount, recordCount int
}

func newFrame() frame { return frame{tail: make([]byte, frameHeaderSize)} }

func (f *frame) addRecord(r record) {
	if len(r.payload) >= minReferencedBytes {
		f.parts, f.tail = append(f.parts, appendRecordHeader(f.tail, r), r.payload), nil
	} else {
		f.tail = appendRecord(f.tail, r)
	}
	f.byteCount += recordHeaderSize + len(r.payload)
	f.recordCount++
}

// reset removes all records. It keeps the buffer, unless that is unusually large.
func (f *frame) reset() {
	if len(f.parts) > 0 || cap(f.tail) > 2*fullFrameBytes {
		*f = newFrame()
	} else {
		*f = frame{tail: f.tail[:frameHeaderSize]}
	}
}

// batcher collects the records of one direction of a connection into frames.
type batcher struct {
	// Frames are sent at the multiples of the result of getPeriod, or at once if it is 0.
	getPeriod func() time.Duration
	// Either wake or timer starts the transmission of next.
	wake  chan struct{}
	timer *time.Timer

	mutex sync.Mutex
	next  frame
}

func newBatcher(getPeriod func() time.Duration) *batcher {
	timer := time.NewTimer(0)
	timer.Stop()
	return &batcher{getPeriod: getPeriod, wake: make(chan struct{}, 1), timer: timer, next: newFrame()}
}

// add queues r, and reports whether there was room for it. It copies a payload below minReferencedBytes; a larger one must not change.
func (b *batcher) add(r record) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next.byteCount+recordHeaderSize+len(r.payload) > maxQueuedBytes {
		return false
	}
	b.next.addRecord(r)
	if b.next.byteCount >= fullFrameBytes {
		b.flush()
	} else if b.next.recordCount == 1 {
		b.scheduleFrame()
	}
	return true
}

func (b *batcher) scheduleFrame() {
	if period := b.getPeriod(); period > 0 {
		b.timer.Reset(computeDelay(period, 0))
	} else {
		b.flush()
	}
}

// flush causes a frame to be sent without delay, even an empty one.
func (b *batcher) flush() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// run sends frames until ctx ends or send fails. send must not keep its frame.
func (b *batcher) run(ctx context.Context, send func(*frame) error) error {
	current := newFrame()
	for {
		select {
		case <-ctx.Done():
		case <-b.wake:
		case <-b.timer.C:
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		b.swapFrame(&current)
		if err := send(&current); err != nil {
			return err
		}
		current.reset()
	}
}

// swapFrame exchanges the queued records with an empty frame, and withdraws the signals that concern them.
func (b *batcher) swapFrame(empty *frame) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.timer.Stop()
	if len(b.wake) > 0 {
		<-b.wake
	}
	*empty, b.next = b.next, *empty
}
