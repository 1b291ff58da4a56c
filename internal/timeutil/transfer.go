package timeutil

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// TransferStepBytes is what a transfer must move within its timeout.
const TransferStepBytes = 64 << 10

// TransferTimer ends a transfer that stalls or trickles, and never one that advances.
type TransferTimer struct {
	timeout   time.Duration
	timer     *time.Timer
	cancel    context.CancelCauseFunc
	byteCount atomic.Int64
}

// StartTransfer returns a context that ends after timeout, which starts again after each TransferStepBytes.
func StartTransfer(ctx context.Context, timeout time.Duration) (context.Context, *TransferTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &TransferTimer{timeout: timeout, cancel: cancel, timer: time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("%w: no progress for %v", context.DeadlineExceeded, timeout))
	})}
}

// Stop releases the timer and cancels the context.
func (t *TransferTimer) Stop() {
	t.timer.Stop()
	t.cancel(nil)
}

// Write counts data as transferred.
func (t *TransferTimer) Write(data []byte) (int, error) {
	if total := t.byteCount.Add(int64(len(data))); total%TransferStepBytes < int64(len(data)) {
		t.timer.Reset(t.timeout)
	}
	return len(data), nil
}

// Observe returns a reader of source that counts what it reads as transferred.
func (t *TransferTimer) Observe(source io.Reader) io.Reader { return io.TeeReader(source, t) }
