package sequencer

import (
	"context"

	"heliotrope.example/mtca/internal/raftgroup"
)

// ReleaseEntries returns an index below which the replica needs no entry of a log, even after a crash.
// It blocks, and must not be called on the loop.
//
// Recovery: a start verifies the root of the flushed state, and replays the commands after it. Pebble
// flushes by volume, not by age, so the state is flushed here before anything is deleted.
func (s *Sequencer) ReleaseEntries(ctx context.Context, logNumber uint16) (uint64, error) {
	type need struct {
		firstIndex uint64
		state      raftgroup.SharedState
	}
	result := make(chan need, 1)
	s.loop.Post(func() {
		if s.loaded {
			result <- need{s.getFirstNeededIndex(logNumber), s.replica.ShareState()}
		} else {
			result <- need{} // Its Flush fails.
		}
	})
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case current := <-result:
		return current.firstIndex, current.state.Flush()
	}
}

// getFirstNeededIndex returns where the next batch or landmark of a log starts, whose hashes come from the store.
func (s *Sequencer) getFirstNeededIndex(logNumber uint16) uint64 {
	switch {
	case logNumber > s.state.GetLogNumber():
		return 0
	case logNumber < s.state.GetLogNumber():
		return s.state.GetLog(logNumber).CertifiedSize
	}
	return s.state.GetLatestLandmark(logNumber).Size
}
