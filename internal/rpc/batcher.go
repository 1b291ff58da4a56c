package rpc

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
)

const (
	// lingerPerRecordRate is the interval between the frames of a stream for each record per
	// second that the process sends. A lightly loaded node therefore adds no delay, and a busy
	// one amortizes each frame over many records.
	lingerPerRecordRate = 500 * time.Nanosecond
	maxLinger           = 10 * time.Millisecond
	rateWindow          = 250 * time.Millisecond
	// Frames of this size gain nothing from lingering.
	fullFrameBytes = 256 << 10
	// A payload of this size joins a frame by reference, because its sender is often an event loop.
	minReferencedBytes = 64 << 10
)

// pacer derives the linger time from the record rate of the streams that share it.
type pacer struct {
	mutex       sync.Mutex
	windowStart time.Time
	recordCount int
	linger      time.Duration
}

// countFrame records a frame and returns how long its stream waits before the next one.
func (p *pacer) countFrame(recordCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordCount += recordCount
	if elapsed := time.Since(p.windowStart); elapsed >= rateWindow {
		rate := float64(p.recordCount) / elapsed.Seconds()
		p.linger = min(time.Duration(rate)*lingerPerRecordRate, maxLinger)
		p.windowStart, p.recordCount = time.Now(), 0
	}
	return p.linger
}

// batcher collects the records of one direction of a stream into frames.
type batcher struct {
	pacer *pacer
	wake  chan struct{}

	mutex sync.Mutex
	// The next frame is the concatenation of parts and tail, and has byteCount bytes.
	parts       mem.BufferSlice
	tail        []byte
	byteCount   int
	recordCount int
	sizeHint    int // the size of the previous frame's tail
}

func newBatcher(pacer *pacer) *batcher {
	return &batcher{pacer: pacer, wake: make(chan struct{}, 1)}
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
		b.flush()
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
	return true
}

// flush causes a frame to be sent, even an empty one.
func (b *batcher) flush() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// run sends frames until ctx ends or send fails. It passes ownership of each frame to send.
func (b *batcher) run(ctx context.Context, send func(frame any) error) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-b.wake:
		}
		b.mutex.Lock()
		frame, byteCount, recordCount := append(b.parts, mem.SliceBuffer(b.tail)), b.byteCount, b.recordCount
		b.parts, b.tail, b.byteCount, b.recordCount, b.sizeHint = nil, nil, 0, 0, min(len(b.tail), fullFrameBytes)
		b.mutex.Unlock()
		if err := send(frame); err != nil {
			return err
		}
		if linger := b.pacer.countFrame(recordCount); linger >= time.Millisecond && byteCount < fullFrameBytes {
			time.Sleep(linger)
		}
	}
}
