package shard

import (
	"cmp"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

const historyTimeout = 1500 * time.Millisecond

var errHistoryUnchecked = fmt.Errorf("%w: the shard is asking the sequencer for its last sequence number", rpc.ErrUnavailable)

// isHistoryChecked reports whether the sequence numbers of the group's current history are known to be unused.
func (s *Shard) isHistoryChecked() bool {
	id, _ := s.replica.GetHistory()
	return id == s.checkedHistoryID
}

func (s *state) getLastStream() stream { return s.metadata.Streams[len(s.metadata.Streams)-1] }

// checkHistory asks the sequencer how far it has logged this shard's entries. It has only entries that the shard has
// committed, so a position beyond the shard's proves a loss, which the replicas cannot tell if all their disks are old or empty.
// unknownCount is the number of earlier replies without a handler.
func (s *Shard) checkHistory(l *leader, unknownCount int) {
	if s.leader != l || s.isHistoryChecked() {
		return
	}
	retry := func() { s.loop.After(retryDelay, func() { s.checkHistory(l, unknownCount) }) }
	request := &sequencerapi.ShardRequest{Shard: s.config.Number}
	sequencerapi.GetShardPosition.Go(s.config.Sequencer, request, historyTimeout, func(logged *sequencerapi.ShardPosition, err error) {
		s.loop.Post(func() {
			if rpc.IsUnknownMethod(err) {
				// The sequencer is too old to tell. A single such reply may come from a starting node.
				if unknownCount++; unknownCount > 1 {
					logged, err = new(sequencerapi.ShardPosition), nil
				}
			}
			if err != nil {
				retry()
				return
			}
			s.replica.Read(func(err error) { // A deposed leader would mistake its successor's entries for a loss.
				if err != nil || s.leader != l {
					retry()
					return
				}
				s.compareLoggedPosition(logged)
			})
		})
	})
}

func (s *Shard) compareLoggedPosition(logged *sequencerapi.ShardPosition) {
	own := s.state.getLastStream()
	switch id, isOverridden := s.replica.GetHistory(); {
	case cmp.Or(cmp.Compare(logged.Epoch, own.Epoch), cmp.Compare(logged.NextSequence, own.Next)) <= 0:
		s.checkedHistoryID = id
	case isOverridden:
		s.logger.Warn("starting another epoch, because a lost history has used this one", "epoch", own.Epoch)
		s.replica.RepeatOverride()
	default:
		s.replica.ReportLoss(fmt.Sprintf("the log has %d entries of this shard's epoch %d, but its replicas know only %d of epoch %d",
			logged.NextSequence, logged.Epoch, own.Next, own.Epoch))
	}
}
