package reader

import (
	"fmt"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// view is an immutable snapshot of what the reader stores on its disk.
type view struct {
	// ready is set once the reader has reached its minimum head: the head that the sequencer had after the
	// reader's start (I7). See also confirmWithPeers. Until then the reader publishes only its storedView.
	ready     bool
	head      sequencerapi.Head
	logs      []*publishedLog // parallel to head.Logs once ready
	events    logstore.EventIndex
	lastEvent *sequencerapi.Event // nil before the first
}

// publishedLog contains the per-log state of the HTTP endpoints.
type publishedLog struct {
	*logstore.Log
	tileHandler  publichttp.Handler
	proofHandler publichttp.Handler
	landmarks    atomic.Pointer[landmarkDocument]
}

// getSize returns the certified size of a log, which is 0 for an unknown one.
func (v *view) getSize(logNumber uint16) uint64 {
	if logNumber == 0 || int(logNumber) > len(v.head.Logs) {
		return 0
	}
	return v.head.Logs[logNumber-1].Size
}

func (v *view) hasSerial(serial mtc.Serial) bool {
	return v.ready && serial.Index() < v.getSize(serial.LogNumber())
}

func (v *view) isArchived(serial mtc.Serial) bool {
	tiles := v.logs[serial.LogNumber()-1].Tiles
	return serial.Index() < tiles.FirstLocalIndex() && serial.Index() >= tiles.MinimumIndex()
}

// viewPublisher passes the follower's views to all other goroutines, with what is known about their age.
type viewPublisher struct {
	config    *Config
	current   atomic.Pointer[view] // replaced by the follower only
	lastReady atomic.Pointer[view]
	changes   chan struct{} // wakes followSummaries
	// Proofs for issuance have their own queue, so that no other request delays them.
	proofWaiters, lookupWaiters, keyWaiters *eventloop.WaitQueue

	progress copyProgress
	failure  atomic.Pointer[error] // of the follower's last step; nil after a success
	// confirmationTime is the monotonic time of the request for the last head that is completely copied, or nil.
	confirmationTime atomic.Pointer[time.Duration]
}

func (p *viewPublisher) publish(next view) {
	if next.ready {
		p.lastReady.Store(&next)
	}
	p.current.Store(&next)
	select {
	case p.changes <- struct{}{}:
	default:
	}
	p.config.Loop.Post(func() {
		p.proofWaiters.Notify()
		p.lookupWaiters.Notify()
		p.keyWaiters.Notify()
	})
}

// waitUntil calls done, on any goroutine, with the first view that satisfies isCurrent, or else
// with the latest one after the timeout of waiters.
func (p *viewPublisher) waitUntil(waiters *eventloop.WaitQueue, isCurrent func(*view) bool, done func(*view)) {
	if current := p.current.Load(); !current.ready || isCurrent(current) {
		done(current)
		return
	}
	p.config.Loop.Post(func() {
		waiters.Wait(func() bool { return isCurrent(p.current.Load()) }, func(bool) { done(p.current.Load()) })
	})
}

// checkAge returns for how long the view may have missed events, and an error if that exceeds readerapi.MaxViewAge.
func (p *viewPublisher) checkAge() (time.Duration, error) {
	confirmationTime := p.confirmationTime.Load()
	if confirmationTime == nil {
		return 0, errCatchingUp
	}
	age := p.config.Loop.Monotonic() - *confirmationTime
	if age > readerapi.MaxViewAge {
		return age, fmt.Errorf("%w: the sequencer has not confirmed the reader's revocations for over %v", rpc.ErrUnavailable, readerapi.MaxViewAge)
	}
	return age, nil
}

// getPublic returns the view from which checkpoints, landmarks and revoked ranges may be served, or nil.
func (p *viewPublisher) getPublic() *view {
	if current := p.current.Load(); current.ready && p.checkProgress() == nil {
		return current
	}
	return nil
}
