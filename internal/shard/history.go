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

// CheckHistory implements raftgroup.HistoryChecker. The sequencer has only entries that the shard has
// committed, so a position beyond the shard's proves a loss. Only a shard without any entry waits for
// the answer before it serves, so that an outage of the sequencer does not extend to accounts and orders.
func (s *Shard) CheckHistory(object func(objection string) (isCurrent bool)) {
	s.isHistoryChecked = false
	own, objection := s.state.metadata.Streams[len(s.state.metadata.Streams)-1], ""
	if own.Epoch == 0 && own.Next == 0 {
		objection = "asking the sequencer whether the shard is new"
	}
	var query func()
	var unknownCount int
	reportLoss := func(reason string) {
		finish := func(err error) {
			if err != nil {
				s.loop.After(retryDelay, query)
			} else if object(reason) {
				s.logger.Warn("waiting for an operator", "reason", reason)
			}
		}
		if s.leader == nil {
			finish(nil)
		} else {
			s.replica.Read(finish) // A deposed leader would mistake its successor's entries for a loss.
		}
	}
	handleReply := func(logged *sequencerapi.ShardPosition, err error) {
		if rpc.IsUnknownMethod(err) {
			unknownCount++
		}
		switch {
		case unknownCount > 1: // The sequencer is too old to tell. A single such reply may come from a starting node.
		case err != nil:
			s.loop.After(retryDelay, query)
			return
		case cmp.Or(cmp.Compare(logged.Epoch, own.Epoch), cmp.Compare(logged.NextSequence, own.Next)) > 0:
			reportLoss(fmt.Sprintf("the log has %d entries of this shard's epoch %d, but its replicas know only %d of epoch %d, so %s",
				logged.NextSequence, logged.Epoch, own.Next, own.Epoch, raftgroup.OverrideAdvice))
			return
		}
		if !object("") {
			return
		}
		s.isHistoryChecked = true
		if s.leader != nil {
			s.leader.submitter.resume()
		}
	}
	query = func() {
		if !object(objection) {
			return
		}
		request := &sequencerapi.ShardRequest{Shard: s.config.Number}
		sequencerapi.GetShardPosition.Go(s.config.Sequencer, request, historyTimeout, func(logged *sequencerapi.ShardPosition, err error) {
			s.loop.Post(func() { handleReply(logged, err) })
		})
	}
	query()
}
