package sequencer

import (
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// confirmTimeout is how long a replica waits for the entries of a tree that it is asked to confirm.
const confirmTimeout = time.Second

// leadership is what all parts of a leader share: the period in which this replica leads one log. A move to the next log,
// and the start or end of a halt, begin another one. Callbacks that outlive it do nothing.
type leadership struct {
	*Sequencer
	log       *logstore.Log
	halted    bool
	startTime time.Duration
	ended     bool
}

func (l *leadership) isCurrent() bool {
	return l.log == l.machine.getCurrentStore() && l.halted == (l.machine.HaltReason != "")
}

func (l *leadership) isActive() bool { return !l.ended && l.isCurrent() }

// task keeps a recurring job of the leader from overlapping itself.
type task struct {
	running   bool
	notBefore time.Duration
	failing   bool
}

// startTask runs step unless t is running or has just failed. step calls finish once, on the loop.
func (l *leadership) startTask(t *task, name string, step func(finish func(error))) {
	if t.running || l.loop.Monotonic() < t.notBefore {
		return
	}
	t.running = true
	step(func(err error) {
		if err != nil {
			t.notBefore = l.loop.Monotonic() + retryDelay
			if !t.failing && l.isActive() {
				l.logger.Warn("leader task failed; retrying", "task", name, "error", err)
			}
		}
		t.running, t.failing = false, err != nil
		l.postChange()
	})
}

// commit proposes c and passes on only the error.
func (l *leadership) commit(c *command, done func(error)) {
	l.propose(c, func(_ any, err error) { done(err) })
}

// runWork calls work off the loop, and then done on it unless the leadership has ended.
func (l *leadership) runWork(work, done func()) {
	l.loop.Go(work, func() {
		if l.isActive() {
			done()
		}
	})
}

// runOffLoop is runWork for work with a result. It calls next, or fail if work fails.
func runOffLoop[T any](l interface{ runWork(work, done func()) }, work func() (T, error), fail func(error), next func(T)) {
	var result T
	var err error
	l.runWork(func() { result, err = work() }, func() {
		if err != nil {
			fail(err)
			return
		}
		next(result)
	})
}

// post runs callback on the loop unless the leadership has ended. It may be called from any goroutine.
func (l *leadership) post(callback func()) {
	l.loop.Post(func() {
		if l.isActive() {
			callback()
		}
	})
}

// after is post with a delay.
func (l *leadership) after(delay time.Duration, callback func()) (cancel func()) {
	return l.loop.After(delay, func() {
		if l.isActive() {
			callback()
		}
	})
}

// commitConfirmed commits c once another replica has confirmed the root of tree, and the time. The times of seals and
// landmarks never decrease, so a wrong one would persist.
func (l *leadership) commitConfirmed(tree *seal, c *command, finish func(error)) {
	l.confirmRoot(tree, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		l.commit(c, finish)
	})
}

// confirmRoot succeeds once another replica has computed the proposed root too (I2). If instead a
// majority agrees on another root, this replica halts.
func (l *leadership) confirmRoot(proposed *seal, done func(error)) {
	peers := l.replica.ListPeers()
	awaitedCount, confirmed := len(peers), false
	otherRoots := make(map[mtc.Hash]int)
	var failures error
	countAnswer := func(reply *sequencerapi.ConfirmReply, err error) {
		if confirmed {
			return
		}
		if err == nil && reply.Root == proposed.Root {
			err = checkClockOffset(l.loop.Now().Unix(), reply.Time, "another replica")
		}
		if confirmed = err == nil && reply.Root == proposed.Root; confirmed {
			done(nil)
			return
		}
		if err == nil {
			err = fmt.Errorf("another replica has the root %v for size %d, this one %v", reply.Root, proposed.Size, proposed.Root)
			if otherRoots[reply.Root]++; otherRoots[reply.Root] > (len(peers)+1)/2 {
				l.replica.Halt(fmt.Errorf("%w: a majority disagrees: %w", raftgroup.ErrCorrupt, err))
				return
			}
		}
		failures = errors.Join(failures, err)
		if awaitedCount--; awaitedCount == 0 {
			done(fmt.Errorf("no replica confirms the root: %w", failures))
		}
	}
	request := &sequencerapi.ConfirmRequest{LogNumber: proposed.LogNumber, Size: proposed.Size}
	for _, peer := range peers {
		sequencerapi.ConfirmRoot.Go(peer, request, 2*confirmTimeout, func(reply *sequencerapi.ConfirmReply, err error) {
			l.post(func() { countAnswer(reply, err) })
		})
	}
}
