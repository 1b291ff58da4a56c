package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/rpc"
)

var errEntriesDiscarded = errors.New("the operator has discarded the later entries")

// discardTimeout covers a replica's opening of its disk.
const discardTimeout = 15 * time.Second

// entryDiscarder carries out DiscardEntriesAfter, which spans two sessions.
type entryDiscarder struct {
	replica *Replica

	// lastKeptIndex, unless it is 0, is the argument of DiscardEntriesAfter, until the replica is ready.
	lastKeptIndex atomic.Uint64
	done          func(error) // of the discardLocally in progress, or nil
	// failedIndex, unless it is 0, is the entry that this process has last failed to apply.
	failedIndex uint64
}

func (d *entryDiscarder) observeReady() {
	d.lastKeptIndex.Store(0)
	d.failedIndex = 0
}

func (d *entryDiscarder) observeApplied(index uint64) {
	if index >= d.failedIndex {
		d.failedIndex = 0
	}
}

// observeFailure follows the failure of a session, which was applying the entry at index unless that is 0. A failure of
// storage says nothing about the entry, which may have been applied and acknowledged before.
func (d *entryDiscarder) observeFailure(index uint64, cause error) {
	if index != 0 && !storage.IsTransient(cause) && !storage.IsCorruption(cause) {
		d.failedIndex = index
	}
	d.finish(cause)
}

// checkFailedIndex accepts only the entry before the one that halts the replicas. The applied index says less, because it falls
// back whenever a replica reopens its disk.
func checkFailedIndex(conditions map[uint64]*condition, lastIndex uint64) error {
	var failedIndex uint64
	for _, current := range conditions {
		failedIndex = max(failedIndex, current.FailedIndex)
	}
	switch failedIndex {
	case 0:
		return fmt.Errorf("%w: nothing was changed, because no entry has halted a replica since its start, other than through a failure of storage", rpc.ErrRejected)
	case lastIndex + 1:
		return nil
	}
	return fmt.Errorf("%w: nothing was changed, because the entry that fails has index %d; expected index %d, not %d", rpc.ErrRejected, failedIndex, failedIndex-1, lastIndex)
}

// DiscardEntriesAfter removes the entries after lastIndex from the logs of all replicas, and keeps them from replaying
// those. It is the way past a command that halts every replica. The replicas then wait for an override. It calls done on
// the loop. It changes nothing unless the next entry has failed. Nor does it if a replica has applied that entry, or does
// not respond: that one would keep the longest log, and so win the next election.
func (r *Replica) DiscardEntriesAfter(lastIndex uint64, done func(error)) {
	r.peers.callAll(methodReport, func(reports map[uint64]*report) {
		if missingIDs := slices.DeleteFunc(slices.Clone(r.peers.ids), func(id uint64) bool { return reports[id] != nil }); len(missingIDs) > 0 {
			done(fmt.Errorf("%w: nothing was changed, because replicas %v do not respond and would restore those entries; start them, with empty disks if necessary",
				rpc.ErrRejected, missingIDs))
			return
		}
		if s := r.session; s != nil && s.opened {
			reports[r.config.ID] = s.makeReport()
		} else {
			reports[r.config.ID] = cmp.Or(r.recovery.haltedReport, &report{})
		}
		ids := slices.Sorted(maps.Keys(reports))
		for _, id := range ids {
			if index := reports[id].Applied.Position.Index; index > lastIndex {
				done(fmt.Errorf("replica %d: %w", id, makeAppliedError(index, lastIndex)))
				return
			}
		}
		r.collectConditions(func(conditions map[uint64]*condition) {
			if err := checkFailedIndex(conditions, lastIndex); err != nil {
				done(err)
			} else {
				r.discarder.discardOnReplicas(ids, lastIndex, done)
			}
		})
	})
}

func (d *entryDiscarder) discardOnReplicas(ids []uint64, lastIndex uint64, done func(error)) {
	r := d.replica
	if len(ids) == 0 {
		done(nil)
		return
	}
	next := func(err error) {
		if err != nil {
			done(fmt.Errorf("replica %d: %w", ids[0], err))
		} else {
			d.discardOnReplicas(ids[1:], lastIndex, done)
		}
	}
	if ids[0] != r.config.ID && r.config.Peers[ids[0]] == nil {
		next(nil) // A reload has removed it.
		return
	}
	if ids[0] == r.config.ID {
		d.discardLocally(lastIndex, next)
		return
	}
	methodDiscard.Go(r.config.Peers[ids[0]], &discardRequest{r.peers.makeAddress(ids[0]), lastIndex}, discardTimeout, func(_ *rpc.Empty, err error) {
		r.config.Loop.Post(func() { next(err) })
	})
}

func (d *entryDiscarder) handleDiscard(request *discardRequest, reply func(*rpc.Empty, error)) {
	r := d.replica
	if err := r.peers.checkAddress(request.Address); err != nil {
		reply(nil, err)
		return
	}
	r.config.Loop.Post(func() { d.discardLocally(request.LastIndex, func(err error) { reply(&rpc.Empty{}, err) }) })
}

// discardLocally opens the disk again, because the failed command may have left its effects in memory.
func (d *entryDiscarder) discardLocally(lastIndex uint64, done func(error)) {
	r := d.replica
	s := r.session
	switch {
	case r.stopped || d.done != nil:
		done(storage.ErrNotOpen)
	case r.releasing != nil || s != nil && !s.opened && !s.isLogOnly:
		r.config.Loop.After(tickInterval, func() { d.discardLocally(lastIndex, done) })
	case s != nil && s.applied.Position.Index > lastIndex:
		done(makeAppliedError(s.applied.Position.Index, lastIndex))
	default:
		d.lastKeptIndex.Store(lastIndex)
		d.done = done
		r.recovery.reopenWithoutReport()
	}
}

func makeAppliedError(appliedIndex, lastIndex uint64) error {
	return fmt.Errorf("%w: it has applied the entries up to index %d, which is after %d", rpc.ErrRejected, appliedIndex, lastIndex)
}

func (d *entryDiscarder) finish(err error) {
	if done := d.done; done != nil {
		d.done = nil
		if err != nil {
			d.lastKeptIndex.Store(0)
		}
		done(err)
	}
}

// discardEntries completes discardLocally in a session s that has just opened its disk, and then calls next.
//
// Recovery: lastKeptIndex is not stored. After a crash before the override, the replica replays the entries again, and the
// operator repeats the command. After the override, isOverrideUnarchived prevents that.
func (d *entryDiscarder) discardEntries(s *session, next func()) {
	lastIndex := d.lastKeptIndex.Load()
	finish := func(err error) {
		d.finish(err)
		next()
	}
	switch {
	case d.done == nil || s.tail.last.Index <= lastIndex:
		finish(nil)
	case s.applied.Position.Index > lastIndex:
		finish(makeAppliedError(s.applied.Position.Index, lastIndex))
	default:
		// An entry record replaces all later ones. Without one to repeat, a new segment starts at the base.
		var request writeRequest
		if lastIndex == s.log.Base.Index {
			request.reset = new(s.log.Base)
		} else if entries, err := s.log.Entries(lastIndex, lastIndex+1, 0); err != nil {
			s.fail(err)
			return
		} else {
			request.entries = entries
		}
		request.done = func() {
			s.tail.load()
			finish(nil)
		}
		s.writes.enqueue(request)
	}
}
