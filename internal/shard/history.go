package shard

import (
	"cmp"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

const historyTimeout = 1500 * time.Millisecond

var errHistoryUnchecked = fmt.Errorf("%w: the shard is comparing its state with the sequencer's records", rpc.ErrUnavailable)

// historyCheck asks the sequencer how far it has logged this shard's entries and copied its accounts. It has only what the shard has
// committed, so a position that the shard lacks proves a loss, which the replicas cannot tell if all their disks are old or empty.
type historyCheck struct {
	historyID uint64
	inFlight  bool
	// unknownMethodCount is the number of replies without a handler.
	unknownMethodCount int
	logged             *sequencerapi.ShardPosition // nil until the sequencer has answered
}

// isHistoryChecked reports whether the sequence numbers of the group's current history are known to be unused,
// and its accounts to be current.
func (s *Shard) isHistoryChecked() bool {
	id, _ := s.replica.GetHistory()
	return id == s.state.metadata.CheckedHistoryID
}

func (s *state) getLastStream() stream { return s.metadata.Streams[len(s.metadata.Streams)-1] }

// describeLoss returns what the sequencer has of the shard's current or a later epoch and the shard lacks, or "".
func (s *Shard) describeLoss(logged *sequencerapi.ShardPosition) string {
	switch own, accounts := s.state.getLastStream(), logged.Accounts; {
	case cmp.Or(cmp.Compare(logged.Epoch, own.Epoch), cmp.Compare(logged.NextSequence, own.Next)) > 0:
		return fmt.Sprintf("the log has %d entries of this shard's epoch %d, but its replicas know only %d of epoch %d",
			logged.NextSequence, logged.Epoch, own.Next, own.Epoch)
	case accounts.Epoch > own.Epoch || accounts.Epoch == own.Epoch && s.lacksCopy(accounts):
		return fmt.Sprintf("the sequencer has this shard's accounts as of entry %d of term %d, which its replicas lack", accounts.Index, accounts.Term)
	}
	return ""
}

// lacksCopy reports whether the sequencer's copy at position may have changes that the state lacks.
func (s *Shard) lacksCopy(position sequencerapi.CopyPosition) bool {
	entry := sequencerapi.CopyPosition{Term: position.Term, Index: position.Index}
	return s.replica.LacksEntry(position.Term, position.Index) ||
		position.IsAfter(s.state.metadata.CopyPosition) && entry.IsAfter(s.state.metadata.CheckedEnd) && s.replica.IsTermForgotten(position.Term)
}

// isEmpty reports whether the shard has never stored a key claim or an order.
func (s *state) isEmpty() bool { return s.metadata.ClaimCount == 0 && s.metadata.ExpiryClock == 0 }

// CheckServing implements raftgroup.ServingChecker.
func (s *Shard) CheckServing() string {
	if s.isHistoryChecked() {
		s.historyCheck = nil
		return ""
	}
	id, isOverridden := s.replica.GetHistory()
	if s.historyCheck == nil || s.historyCheck.historyID != id {
		s.historyCheck = &historyCheck{historyID: id}
	}
	switch check := s.historyCheck; {
	case check.inFlight:
	case check.logged == nil:
		s.fetchLoggedPosition(check)
	case s.describeLoss(check.logged) == "":
		if s.leader != nil {
			s.leader.copier.completeHistoryCheck(id, check.logged.Accounts)
		}
		return ""
	case isOverridden:
		s.skipUsedEpoch(check)
	default:
		return s.describeLoss(check.logged) + ", so " + raftgroup.OverrideAdvice
	}
	if s.state.isEmpty() && !isOverridden {
		return "asking the sequencer whether this empty shard is new"
	}
	return ""
}

func (s *Shard) fetchLoggedPosition(check *historyCheck) {
	check.inFlight = true
	request := &sequencerapi.ShardRequest{Shard: s.config.Number}
	sequencerapi.GetShardPosition.Go(s.config.Sequencer, request, historyTimeout, func(logged *sequencerapi.ShardPosition, err error) {
		s.loop.Post(func() {
			if rpc.IsUnknownMethod(err) {
				// The sequencer is too old to tell. A single such reply may come from a starting node.
				if check.unknownMethodCount++; check.unknownMethodCount > 1 {
					logged, err = new(sequencerapi.ShardPosition), nil
				}
			}
			if err != nil {
				s.loop.After(retryDelay, func() { check.inFlight = false })
				return
			}
			check.inFlight, check.logged = false, logged
		})
	})
}

// skipUsedEpoch starts another epoch if a lost history has used the current one.
func (s *Shard) skipUsedEpoch(check *historyCheck) {
	if s.leader == nil {
		return
	}
	check.inFlight = true
	s.loop.Post(func() {
		s.replica.Read(func(err error) { // A deposed leader would mistake its successor's entries for a loss.
			if check.inFlight = false; err == nil && s.describeLoss(check.logged) != "" {
				s.logger.Warn("starting another epoch, because a lost history has used this one", "epoch", s.state.getLastStream().Epoch)
				s.replica.RepeatOverride()
			}
		})
	})
}
