package shard

import (
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
	"heliotrope.example/mtca/internal/writebuffer"
)

var errCopyPending = fmt.Errorf("%w: no sequencer has stored the account's key change or deactivation", rpc.ErrUnavailable)

// restrictionCopier gives the restrictions of state/restrictions.go a second holder, the sequencer of each active CA. It has at most
// one numbering command in flight, and one batch for each CA.
type restrictionCopier struct {
	*leader
	mayHavePending, isNumbering bool
	// cursors has, by CA, the last number that the sequencer is assumed to have. Its replies and pollLostLog correct that.
	cursors   [shardapi.MaxCACount]uint64
	isSending [shardapi.MaxCACount]bool
}

func newRestrictionCopier(l *leader) *restrictionCopier {
	c := &restrictionCopier{leader: l, mayHavePending: true}
	for caIndex := range c.cursors {
		c.cursors[caIndex] = l.state.GetMetadata().CopiedRestriction
	}
	return c
}

// handlePendingRestriction is state.Observer.OnRestrictionPending.
func (s *Shard) handlePendingRestriction() {
	if l := s.leader; l != nil {
		l.copier.mayHavePending = true
		l.after(0, l.copier.resume)
	}
}

// resume starts the steps that have work.
func (c *restrictionCopier) resume() {
	if !c.history.isChecked() {
		return
	}
	c.numberPending()
	for caIndex := range c.config.Sequencers {
		c.sendBatch(caIndex)
	}
}

// finishStep clears the flag isBusy of a step, after a delay if that has failed.
func (c *restrictionCopier) finishStep(isBusy *bool, err error) {
	var delay time.Duration
	if err != nil {
		c.logger.Debug("copying restrictions failed", "error", err)
		delay = retryDelay
	}
	c.after(delay, func() {
		*isBusy = false
		c.resume()
	})
}

func (c *restrictionCopier) numberPending() {
	if c.isNumbering || !c.mayHavePending {
		return
	}
	keys, err := state.ListPendingRestrictions(c.replica.BufferedState())
	if err == nil && len(keys) == 0 {
		keys, err = c.state.ListUnmarkedRules(c.replica.BufferedState())
	}
	if c.mayHavePending = len(keys) > 0; reportReadError(c.replica, err) != nil || !c.mayHavePending {
		return
	}
	c.isNumbering = true
	c.propose(state.CommandRestrictions, &state.RestrictionCommand{PendingKeys: keys}, func(err error) { c.finishStep(&c.isNumbering, err) })
}

func (c *restrictionCopier) sendBatch(caIndex int) {
	sequencer, batch := c.config.Sequencers[caIndex].Caller, &sequencerapi.RestrictionBatch{Shard: c.config.Number, After: c.cursors[caIndex]}
	if c.isSending[caIndex] || sequencer == nil || batch.After >= c.state.GetMetadata().LastRestriction {
		return
	}
	var err error
	if batch.Records, err = state.ListRestrictions(c.replica.BufferedState(), batch.After); reportReadError(c.replica, err) != nil {
		return
	}
	c.isSending[caIndex] = true
	finish := func(err error) { c.finishStep(&c.isSending[caIndex], err) }
	sequencerapi.StoreRestrictions.Go(sequencer, batch, callTimeout, func(stored *sequencerapi.RestrictionCursor, err error) {
		c.after(0, func() {
			switch own := c.state.GetMetadata(); {
			case err != nil:
				finish(err)
			case stored.Number > own.LastRestriction || stored.Number == batch.After: // The former is the reply to a deposed leader.
				finish(fmt.Errorf("the sequencer has the restrictions up to %#x, and this replica up to %#x", stored.Number, own.LastRestriction))
			default:
				c.recordCopy(caIndex, stored.Number, finish)
			}
		})
	})
}

// recordCopy commits that a sequencer has the restrictions up to number, so that a later leader reveals them without that sequencer.
func (c *restrictionCopier) recordCopy(caIndex int, number uint64, done func(error)) {
	setCursor := func(err error) {
		if err == nil {
			c.cursors[caIndex] = number
		}
		done(err)
	}
	if number <= c.state.GetMetadata().CopiedRestriction {
		setCursor(nil)
		return
	}
	c.propose(state.CommandRestrictions, &state.RestrictionCommand{CopiedNumber: number}, setCursor)
}

// observeCursor makes the copier repeat what a sequencer has lost, or has missed before its CA was activated.
func (c *restrictionCopier) observeCursor(caIndex int, number uint64) {
	c.cursors[caIndex] = min(c.cursors[caIndex], number)
	c.resume()
}

// awaitCopy calls done once a sequencer has every key change and deactivation of the account id, or with an error after deadline.
// A suspension does not wait, so that an operator needs no sequencer for it.
func (l *leader) awaitCopy(id shardapi.AccountID, deadline time.Duration, done func(error)) {
	if l.stopped {
		done(rpc.NotLeaderError{})
		return
	}
	copiedNumber, isAwaiting := l.state.GetMetadata().CopiedRestriction, false
	if !l.copier.mayHavePending && copiedNumber == l.state.GetMetadata().LastRestriction {
		done(nil)
		return
	}
	l.reads.queueRead(&l.reads.pointReads, func(reader writebuffer.Reader) (err error) {
		isAwaiting, err = state.IsAwaitingCopy(reader, id, copiedNumber)
		return err
	}, func(err error) {
		switch {
		case err != nil || !isAwaiting:
			done(err)
		case l.loop.Monotonic() >= deadline:
			done(errCopyPending)
		default:
			l.loop.After(waiterCheckInterval, func() { l.awaitCopy(id, deadline, done) })
		}
	})
}

// restoreRestrictions commits the restrictions that the sequencers from caIndex on have beyond the state's last one. That
// number rises only at the end, so after a failure any leader starts again from the first page.
func (l *leader) restoreRestrictions(logged *loggedPositions, caIndex int, done func(error)) {
	own, highest := l.state.GetMetadata().LastRestriction, uint64(0)
	for index, position := range logged[:len(l.config.Sequencers)] {
		if position == nil || position.LastRestriction <= own {
			continue
		}
		if highest = max(highest, position.LastRestriction); index >= caIndex {
			l.logger.Warn("fetching lost key changes, deactivations, suspensions and rules from the sequencer", "ca_index", index)
			request := &sequencerapi.RestrictionsRequest{Shard: l.config.Number, After: own}
			l.restoreRestrictionPages(l.config.Sequencers[index].Caller, request, done, func() { l.restoreRestrictions(logged, index+1, done) })
			return
		}
	}
	if highest == 0 {
		done(nil)
		return
	}
	l.propose(state.CommandRestrictions, &state.RestrictionCommand{RestoredNumber: highest, CopiedNumber: highest}, done)
}

func (l *leader) restoreRestrictionPages(sequencer rpc.Caller, request *sequencerapi.RestrictionsRequest, fail func(error), finish func()) {
	if sequencer == nil {
		finish()
		return
	}
	sequencerapi.ListRestrictions.Go(sequencer, request, callTimeout, func(page *sequencerapi.RestrictionPage, err error) {
		if err != nil {
			fail(err)
			return
		}
		l.after(0, func() {
			l.propose(state.CommandRestrictions, &state.RestrictionCommand{Restored: page.Records}, func(err error) {
				switch request.StartKey = page.NextKey; {
				case err != nil || l.stopped:
					fail(err)
				case len(page.NextKey) == 0:
					finish()
				default:
					l.restoreRestrictionPages(sequencer, request, fail, finish)
				}
			})
		})
	})
}
