package rpc

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// Frames of this size gain nothing from waiting.
	fullFrameBytes = 256 << 10
	// A payload of this size joins a frame by reference, because its sender is often an event loop.
	minReferencedBytes = 64 << 10
	// Replies and Raft messages come in bursts, which batches of requests have caused. So their streams only keep this
	// interval between frames, and only in a busy process.
	burstInterval = time.Millisecond
)

// framePacer decides when the streams of one Dialer or Server send.
type framePacer struct {
	// isCPUScarce is nil unless frames wait for the end of the batch period.
	isCPUScarce func() bool
	startTime   time.Time

	mutex sync.Mutex
	pacer Pacer
}

func newFramePacer() *framePacer { return &framePacer{startTime: time.Now()} }

func (p *framePacer) addRecords(recordCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pacer.AddRequests(time.Since(p.startTime), recordCount, func() bool { return p.isCPUScarce != nil && p.isCPUScarce() })
}

// getDelay returns how long a stream waits with its next frame, if it sent the last one at lastTime.
func (p *framePacer) getDelay(lastTime time.Time) time.Duration {
	p.mutex.Lock()
	period := p.pacer.GetPeriod()
	p.mutex.Unlock()
	switch {
	case period == 0:
		return 0
	case p.isCPUScarce == nil:
		return burstInterval - time.Since(lastTime)
	}
	return timeutil.UntilMultiple(time.Duration(time.Now().UnixNano()), period)
}

// batcher collects the records of one direction of a stream into frames.
type batcher struct {
	pacer *framePacer
	// wake starts the delay of a frame, and hurry ends it.
	wake, hurry chan struct{}

	mutex sync.Mutex
	// The next frame is the concatenation of parts and tail, and has byteCount bytes.
	parts       mem.BufferSlice
	tail        []byte
	byteCount   int
	recordCount int
	sizeHint    int // the size of the previous frame's tail
}

func newBatcher(pacer *framePacer) *batcher {
	return &batcher{pacer: pacer, wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1)}
}

// add queues r, whose payload must not change afterwards, and reports whether there was room for it.
func (b *batcher) add(r record) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	size := recordHeaderSize + len(r.payload)
	if b.byteCount+size > maxQueuedBytes {
		return false
	}
	if b.recordCount == 0 {
		signal(b.wake)
	}
	if len(r.payload) >= minReferencedBytes {
		b.parts, b.tail = append(b.parts, mem.SliceBuffer(appendRecordHeader(b.tail, r)), mem.SliceBuffer(r.payload)), nil
	} else {
		if b.recordCount == 0 {
			b.tail = make([]byte, 0, max(b.sizeHint+b.sizeHint/4, size))
		}
		b.tail = appendRecord(b.tail, r)
	}
	b.byteCount += size
	b.recordCount++
	if b.byteCount >= fullFrameBytes {
		signal(b.hurry)
	}
	return true
}

// flush causes a frame to be sent without delay, even an empty one.
func (b *batcher) flush() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	signal(b.hurry)
	signal(b.wake)
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// takeFrame returns the queued records, and withdraws the signals that concern them.
func (b *batcher) takeFrame() (frame mem.BufferSlice, recordCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, channel := range []chan struct{}{b.wake, b.hurry} {
		if len(channel) > 0 {
			<-channel
		}
	}
	frame, recordCount = append(b.parts, mem.SliceBuffer(b.tail)), b.recordCount
	b.parts, b.tail, b.byteCount, b.recordCount, b.sizeHint = nil, nil, 0, 0, min(len(b.tail), fullFrameBytes)
	return frame, recordCount
}

// run sends frames until ctx ends or send fails. It passes ownership of each frame to send.
func (b *batcher) run(ctx context.Context, send func(frame any) error) error {
	for lastTime := (time.Time{}); ; lastTime = time.Now() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-b.wake:
		}
		if delay := b.pacer.getDelay(lastTime); delay > 0 {
			select {
			case <-time.After(delay):
			case <-b.hurry:
			}
		}
		frame, recordCount := b.takeFrame()
		if err := send(frame); err != nil {
			return err
		}
		b.pacer.addRecords(recordCount)
	}
}
