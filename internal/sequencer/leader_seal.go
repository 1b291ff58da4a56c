package sequencer

import (
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// confirmTimeout is how long a replica waits for the entries of a tree that it is asked to confirm.
const confirmTimeout = time.Second

// advanceSealing starts a round for all entries so far, once the previous round is complete. It also replaces a
// stalled round, so that the entries behind it are signed before their deadlines.
func (l *leader) advanceSealing() {
	log, now := l.machine.getCurrentLog(), l.loop.Monotonic()
	open := l.getOpenRound()
	isStalled := open != nil && open.checkpoint.Size == log.Seal.Size && now-open.startTime > l.config.Limits.MaxRoundDuration
	// Mirrors refuse a seal below a checkpoint that they hold, so its round could never complete.
	isWaiting := log.Seal.Size > log.CertifiedSize && log.Seal.Size >= l.check.largestSize && !isStalled
	if log.Size <= max(log.Seal.Size, log.CertifiedSize) || isWaiting || now < l.nextRound {
		return
	}
	proposed := &seal{LogNumber: l.log.Number, Size: log.Size, Root: log.Root}
	l.startTask(&l.sealTask, "seal", func(finish func(error)) {
		l.nextRound = now + l.config.Limits.RoundInterval
		l.after(l.config.Limits.RoundInterval, l.advance)
		l.commitConfirmed(proposed, &command{Seal: proposed}, finish)
	})
}

// commitConfirmed commits c once another replica has confirmed the root of tree, and the time. The times of seals and
// landmarks never decrease, so a wrong one would persist.
func (l *leader) commitConfirmed(tree *seal, c *command, finish func(error)) {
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
func (l *leader) confirmRoot(proposed *seal, done func(error)) {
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
