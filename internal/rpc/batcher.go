package rpc

import (
	"context"
	"sync"
	"time"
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

	mutex       sync.Mutex
	frame       []byte
	recordCount int
	sizeHint    int // the size of the previous frame
}

func newBatcher(pacer *pacer) *batcher {
	return &batcher{pacer: pacer, wake: make(chan struct{}, 1)}
}

// add queues r and reports whether there was room for it.
func (b *batcher) add(r record) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.frame)+recordHeaderSize+len(r.payload) > maxQueuedBytes {
		return false
	}
	if b.recordCount == 0 {
		b.frame = make([]byte, 0, max(b.sizeHint+b.sizeHint/4, recordHeaderSize+len(r.payload)))
		b.flush()
	}
	b.frame = appendRecord(b.frame, r)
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
		frame, recordCount := b.frame, b.recordCount
		b.frame, b.recordCount, b.sizeHint = nil, 0, min(len(frame), fullFrameBytes)
		b.mutex.Unlock()
		if err := send(frame); err != nil {
			return err
		}
		if linger := b.pacer.countFrame(recordCount); linger >= time.Millisecond && len(frame) < fullFrameBytes {
			time.Sleep(linger)
		}
	}
}
