package sequencer

import (
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// confirmTimeout is how long a replica waits for the entries of a tree that it is asked to confirm.
const confirmTimeout = time.Second

// leadership is what all parts of a leader share: the period in which this replica leads one log. A move to the next log,
// and the start or end of a halt, begin another one. Callbacks that outlive it do nothing.
type leadership struct {
	*Sequencer
	*leadertask.Runner
	log       *logstore.Log
	halted    bool
	startTime time.Duration
	ended     bool
	// advanceLeader is leader.advance, for a part that has made other work due.
	advanceLeader func()
}

func newLeadership(s *Sequencer, advanceLeader func()) *leadership {
	l := &leadership{Sequencer: s, log: s.state.GetCurrentStore(), halted: s.state.GetHaltReason() != "", startTime: s.loop.Monotonic(), advanceLeader: advanceLeader}
	l.Runner = &leadertask.Runner{Loop: s.loop, Logger: s.logger, IsActive: func() bool { return !l.ended && l.isCurrent() }, OnFinish: s.postChange}
	return l
}

func (l *leadership) isCurrent() bool {
	return l.log == l.state.GetCurrentStore() && l.halted == (l.state.GetHaltReason() != "")
}

// commit proposes c and passes on only the error.
func (l *leadership) commit(c *state.Command, done func(error)) {
	l.propose(c, func(_ any, err error) { done(err) })
}

// commitConfirmed commits c once another replica has confirmed the root of tree, and the time. The times of seals and
// landmarks never decrease, so a wrong one would persist.
func (l *leadership) commitConfirmed(tree *state.Seal, c *state.Command, finish func(error)) {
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
func (l *leadership) confirmRoot(proposed *state.Seal, done func(error)) {
	peers := l.replica.ListPeers()
	awaitedCount, confirmed := len(peers), false
	otherRoots := make(map[mtc.Hash]int)
	var failures error
	countResponse := func(reply *sequencerapi.ConfirmReply, err error) {
		if confirmed {
			return
		}
		if err == nil && reply.Root == proposed.Root {
			err = checkClockOffset(l.loop.Now().Unix(), reply.Time, "another replica")
		}
		confirmed = err == nil && reply.Root == proposed.Root
		if confirmed {
			done(nil)
			return
		}
		if err == nil {
			err = fmt.Errorf("another replica has the root %v for size %d, this one %v", reply.Root, proposed.Size, proposed.Root)
			otherRoots[reply.Root]++
			if otherRoots[reply.Root] > (len(peers)+1)/2 {
				l.replica.Halt(fmt.Errorf("%w: a majority disagrees: %w", raftgroup.ErrCorrupt, err))
				return
			}
		}
		failures = errors.Join(failures, err)
		awaitedCount--
		if awaitedCount == 0 {
			done(fmt.Errorf("no replica confirms the root: %w", failures))
		}
	}
	request := &sequencerapi.ConfirmRequest{LogNumber: proposed.LogNumber, Size: proposed.Size}
	for _, peer := range peers {
		sequencerapi.ConfirmRoot.Go(peer, request, 2*confirmTimeout, func(reply *sequencerapi.ConfirmReply, err error) {
			l.Post(func() { countResponse(reply, err) })
		})
	}
}
