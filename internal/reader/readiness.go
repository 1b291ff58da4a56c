package reader

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
)

// maxCopyDuration exceeds the timeout of the copier's requests, so the loss of the sequencer ends a copy earlier.
const maxCopyDuration = 15 * time.Second

// copyProgress tells whether the reader knows of a head that it has not stored. Its view is then outdated for a cause
// of its own, so it is not ready. A reader that only cannot reach the sequencer stays ready.
type copyProgress struct {
	startTime    atomic.Pointer[time.Duration] // monotonic, of the copy in progress, or nil
	writeFailure atomic.Pointer[error]         // from a failure of the disk until a copy succeeds
}

// trackCopy is copyHead with a record in copyProgress.
func (f *follower) trackCopy(head *sequencerapi.Head) (isComplete bool, err error) {
	f.views.progress.startTime.Store(new(f.config.Loop.Monotonic()))
	defer f.views.progress.startTime.Store(nil)
	if isComplete, err = f.copyHead(head); err == nil {
		f.views.progress.writeFailure.Store(nil)
	} else if isDiskFailure(err) {
		f.views.progress.writeFailure.Store(new(err))
	}
	return isComplete, err
}

// checkProgress returns why the reader cannot store the sequencer's head, or nil.
func (p *viewPublisher) checkProgress() error {
	if failure := p.progress.writeFailure.Load(); failure != nil {
		return *failure
	}
	if startTime := p.progress.startTime.Load(); startTime != nil && p.config.Loop.Monotonic()-*startTime > maxCopyDuration {
		return fmt.Errorf("the reader has been storing one head of the sequencer for over %v", maxCopyDuration)
	}
	return nil
}

func isDiskFailure(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !isSequencerFailure(err)
}

func isSequencerFailure(err error) bool {
	return errors.Is(err, rpc.ErrUnavailable) || errors.Is(err, rpc.ErrOverloaded) || errors.Is(err, rpc.ErrNotLeader)
}
