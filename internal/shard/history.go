package shard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/state"
)

const (
	historyTimeout = 1500 * time.Millisecond
	// lostLogInterval paces the queries of pollLostLog.
	lostLogInterval = 2 * time.Second
)

var errHistoryUnchecked = fmt.Errorf("%w: the shard is comparing its state with the sequencer's records", rpc.ErrUnavailable)

// historyCheck asks the sequencer of every active CA, once in each history of the Raft group, how far it has logged this shard's
// entries and stored its restrictions. It has only what the shard has committed, so a position that the shard is missing proves a loss, which the replicas cannot tell if all
// their disks are old or empty.
//
// Until the result is committed the shard finalizes no order and submits no run, so neither position moves, and no order gets a
// second leaf. It also serves no account, unless the WAL archive confirms the history and the sequencer has failed to respond.
// With neither response it serves nothing, so that an archive which returns can replace the history.
//
// A sequencer that has lost a log may have lost the shard's position with it. So the check also fails, until an override, if
// the state predates the closing of that log. A shard that runs throughout is not affected; see pollLostLog.
type historyCheck struct {
	historyID uint64
	inFlight  bool
	hasFailed bool
	logged    loggedPositions
}

// loggedPositions is indexed by CA. An element is nil until its sequencer has responded.
type loggedPositions [shardapi.MaxCACount]*sequencerapi.ShardPosition

// historyChecker runs the historyCheck of a replica, and decides what the replica may serve meanwhile.
type historyChecker struct {
	config  *Config
	loop    eventloop.Loop
	logger  *slog.Logger
	replica *raftgroup.Replica
	state   *state.State
	check   *historyCheck // nil once the history is checked
}

// isChecked reports whether the sequence numbers of the group's current history are known to be unused.
func (h *historyChecker) isChecked() bool {
	id, _ := h.replica.GetHistory()
	return id == h.state.GetMetadata().CheckedHistoryID
}

// isConfirmed reports whether the WAL archive vouches for all that followed a check by this format version.
func (h *historyChecker) isConfirmed() bool {
	return h.state.GetMetadata().HasFinalCopy && h.replica.IsHistoryConfirmed(h.state.GetMetadata().CheckedHistoryID)
}

// checkSequenceNumbers returns an error while the log may contain finalizations that the shard has lost.
func (h *historyChecker) checkSequenceNumbers() error {
	if h.isChecked() {
		return nil
	}
	return errHistoryUnchecked
}

// checkAccounts returns an error while the accounts of a leader may be those of old disks.
func (h *historyChecker) checkAccounts() error {
	if check := h.check; h.isChecked() || check != nil && check.hasFailed && h.isConfirmed() {
		return nil
	}
	return errHistoryUnchecked
}

// checkHistory is historyChecker.checkAccounts on a leader. A follower rejects the request by itself, and names the leader.
func (s *Shard) checkHistory() error {
	if s.leader == nil {
		return nil
	}
	return s.history.checkAccounts()
}

// describeLoss returns what a sequencer has of the shard's current or a later epoch and the shard does not have, or "".
func (h *historyChecker) describeLoss(check *historyCheck) (loss string) {
	for caIndex, logged := range check.logged {
		if logged != nil && loss == "" {
			loss = h.describeStreamLoss(h.state.Streams.GetOpen(caIndex), logged)
		}
	}
	return loss
}

// findUnknownLostLog returns the number of a log that a sequencer has lost without the state's knowledge, or 0.
func (h *historyChecker) findUnknownLostLog(positions *loggedPositions) uint16 {
	for caIndex, known := range h.state.ListLostLogNumbers(len(h.config.Sequencers)) {
		if logged := positions[caIndex]; logged != nil && logged.LostLogNumber > known {
			return logged.LostLogNumber
		}
	}
	return 0
}

func (h *historyChecker) describeStreamLoss(own state.Stream, logged *sequencerapi.ShardPosition) string {
	switch accounts, unarchived := logged.Accounts, logged.Unarchived; {
	case cmp.Or(cmp.Compare(logged.Epoch, own.Epoch), cmp.Compare(logged.NextSequence, own.Next)) > 0:
		return fmt.Sprintf("the log has %d entries of this shard's epoch %d, but its replicas know only %d of epoch %d",
			logged.NextSequence, logged.Epoch, own.Next, own.Epoch)
	case logged.LastRestriction > h.state.GetRestrictionLimit():
		return "the sequencer has key changes, deactivations, suspensions or rules of this shard that its replicas are missing"
	case unarchived.Epoch > own.Epoch || unarchived.Epoch == own.Epoch && h.replica.IsMissingEntry(unarchived.Term, unarchived.Index):
		return fmt.Sprintf("this shard has applied entry %d of term %d while its WAL archive was suspended, and its replicas are missing it", unarchived.Index, unarchived.Term)
	case accounts.Epoch > own.Epoch || accounts.Epoch == own.Epoch && h.isMissingCopy(accounts):
		return fmt.Sprintf("the sequencer has this shard's accounts as of entry %d of term %d, which its replicas are missing", accounts.Index, accounts.Term)
	}
	return ""
}

// advanceCheck takes the next step of the check, and returns why the replica must not serve, or "". l is nil on a follower.
func (h *historyChecker) advanceCheck(l *leader) string {
	if h.isChecked() {
		h.check = nil
		return ""
	}
	id, isOverridden := h.replica.GetHistory()
	if h.check == nil || h.check.historyID != id {
		h.check = &historyCheck{historyID: id}
	}
	switch check := h.check; {
	case !isOverridden && h.describeLoss(check) != "":
		return h.describeLoss(check) + ", so " + raftgroup.OverrideAdvice
	case !isOverridden && h.findUnknownLostLog(&check.logged) != 0:
		return fmt.Sprintf("the sequencer has lost its records of log %d and cannot confirm that this shard has all changes of its accounts, so %s",
			h.findUnknownLostLog(&check.logged), raftgroup.OverrideAdvice)
	case check.inFlight:
	case len(h.listUnresponsiveCAs(check)) > 0:
		h.fetchLoggedPositions(check)
	case h.describeLoss(check) == "":
		if l != nil {
			l.completeHistoryCheck(id, &check.logged)
		}
		return ""
	case l != nil:
		h.skipUsedEpoch(check)
	}
	if !isOverridden && !h.isConfirmed() {
		return "waiting for the sequencer or the WAL archive to confirm that the shard has lost no data" + h.describeRetirement()
	}
	return ""
}

// describeRetirement returns the advice for a check that only some of the active CAs have responded to, or "".
func (h *historyChecker) describeRetirement() string {
	if len(h.listUnresponsiveCAs(h.check)) == 0 || h.check.logged == (loggedPositions{}) {
		return ""
	}
	return "; if a CA is lost, reload the shards with its retirement before set-shares (docs/operation/keys.md)"
}

// listUnresponsiveCAs returns the indexes of the active CAs whose position is not in check.
func (h *historyChecker) listUnresponsiveCAs(check *historyCheck) (caIndexes []int) {
	for caIndex, sequencer := range h.config.Sequencers {
		if sequencer.Caller != nil && check.logged[caIndex] == nil {
			caIndexes = append(caIndexes, caIndex)
		}
	}
	return caIndexes
}

func (h *historyChecker) fetchLoggedPositions(check *historyCheck) {
	check.inFlight = true
	caIndexes, request := h.listUnresponsiveCAs(check), &sequencerapi.ShardRequest{Shard: h.config.Number}
	awaitedCount := len(caIndexes)
	var failures error
	for _, caIndex := range caIndexes {
		sequencerapi.GetShardPosition.Go(h.config.Sequencers[caIndex].Caller, request, historyTimeout, func(logged *sequencerapi.ShardPosition, err error) {
			h.loop.Post(func() {
				if failures = errors.Join(failures, err); err == nil {
					check.logged[caIndex] = logged
				}
				if awaitedCount--; awaitedCount > 0 {
					return
				}
				// A halted sequencer rejects requests as an overloaded one does, and its archive may have been rolled back with the shard's.
				if check.hasFailed = failures != nil && !errors.Is(failures, rpc.ErrOverloaded); failures != nil {
					h.loop.After(retryDelay, func() { check.inFlight = false })
					return
				}
				check.inFlight = false
			})
		})
	}
}

// pollLostLog records each log that a sequencer loses during a checked history, so that the next check passes. It asks the
// active CAs in turn, from caIndex, and also tells the copier what each has.
func (l *leader) pollLostLog(caIndex int) {
	caIndex %= len(l.config.Sequencers)
	historyID, _ := l.replica.GetHistory()
	repeat := func(error) {
		l.after(lostLogInterval/time.Duration(len(l.config.Sequencers)), func() { l.pollLostLog(caIndex + 1) })
	}
	sequencer := l.config.Sequencers[caIndex].Caller
	if !l.history.isChecked() || sequencer == nil {
		l.recordPoll(caIndex, false)
		repeat(nil)
		return
	}
	request := &sequencerapi.ShardRequest{Shard: l.config.Number}
	sequencerapi.GetShardPosition.Go(sequencer, request, historyTimeout, func(logged *sequencerapi.ShardPosition, err error) {
		l.after(0, func() {
			l.recordPoll(caIndex, err != nil && !errors.Is(err, rpc.ErrOverloaded))
			if err == nil {
				l.copier.observeCursor(caIndex, logged.LastRestriction)
			}
			var positions loggedPositions
			if positions[caIndex] = logged; err != nil || l.history.findUnknownLostLog(&positions) == 0 {
				repeat(err)
				return
			}
			l.proposeCheckedHistory(historyID, &positions, repeat)
		})
	})
}

func (l *leader) proposeCheckedHistory(historyID uint64, positions *loggedPositions, done func(error)) {
	numbers := l.state.ListLostLogNumbers(len(l.config.Sequencers))
	for caIndex := range numbers {
		if logged := positions[caIndex]; logged != nil {
			numbers[caIndex] = logged.LostLogNumber
		}
	}
	progress := &state.HistoryProgress{CheckedHistoryID: historyID, HasFinalCopy: true, LostLogNumber: numbers[0], FurtherLostLogNumbers: numbers[1:]}
	l.propose(state.CommandCertified, &state.CertifiedCommand{HistoryProgress: progress}, done)
}

// completeHistoryCheck commits that the history is checked.
func (l *leader) completeHistoryCheck(historyID uint64, logged *loggedPositions) {
	if l.isCompletingCheck {
		return
	}
	l.isCompletingCheck = true
	finish := func(err error) {
		if err != nil {
			l.after(retryDelay, func() { l.isCompletingCheck = false })
			return
		}
		l.after(0, l.handleBacklogGrowth)
		l.after(0, l.copier.resume)
	}
	continueWith := func(step func()) func(error) {
		return func(err error) {
			if err != nil || l.stopped {
				finish(err)
				return
			}
			step()
		}
	}
	commitCheck := continueWith(func() { l.proposeCheckedHistory(historyID, logged, finish) })
	l.after(0, func() {
		l.restoreAccounts(cmp.Or(logged[0], new(sequencerapi.ShardPosition)).Accounts, continueWith(func() { l.restoreRestrictions(logged, 0, commitCheck) }))
	})
}

// skipUsedEpoch starts another epoch if a lost history has used the current one. Only a leader calls it.
func (h *historyChecker) skipUsedEpoch(check *historyCheck) {
	check.inFlight = true
	h.loop.Post(func() {
		h.replica.Read(func(err error) { // A deposed leader would mistake its successor's entries for a loss.
			if check.inFlight = false; err == nil && !h.isChecked() && h.describeLoss(check) != "" {
				h.logger.Warn("starting another epoch, because a lost history has used this one", "epoch", h.state.Streams.GetOpen(0).Epoch)
				h.replica.RepeatOverride()
			}
		})
	})
}
