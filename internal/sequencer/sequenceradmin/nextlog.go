package sequenceradmin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

// CloseLog moves to the next log. Before it abandons the log of a halted sequencer, it restores what
// mirrors and readers hold of it.
func (s *Service) CloseLog(ctx context.Context, request *NextLogRequest) (*admin.Empty, error) {
	closing := &sequencerapi.NextLogRequest{LogNumber: request.LogNumber, Abandon: request.Abandon, IsNextLogUnused: request.IsNextLogUnused}
	reply, refusal := forwardOperation(s, sequencerapi.MoveToNextLog, closing)
	r := &restore{Service: s, isSalvage: true}
	// Only a halted sequencer accepts a step.
	if !request.Abandon || !errors.Is(refusal, rpc.ErrRejected) || r.commit(&sequencerapi.RestoreStep{}) != nil || r.progress.LogNumber != request.LogNumber {
		return reply, refusal
	}
	err := r.restoreData(ctx)
	switch {
	case err == nil && r.mirrorErrors != nil && !request.AcceptDataLoss:
		err = fmt.Errorf("log %d is not closed: a silent mirror may hold further entries, which only --accept-data-loss gives up: %w", request.LogNumber, r.mirrorErrors)
	case err == nil && !r.wasLogClosed && r.checkPending(ctx) == nil: // The pending entries of a closed log may be in the next one.
		closing.SignedSize, err = r.findSignedSize()
	case err == nil:
		closing.SignedSize = r.mirror.Size
	case request.AcceptDataLoss:
		s.Logger.Warn("restoring only what the readers hold of the abandoned log", "error", err)
		err = runSteps(ctx, r.selectReader, r.salvagePublished, r.markUnclaimed, r.restoreEvents)
	default:
		err = fmt.Errorf("%w; log %d is not closed: with --accept-data-loss it keeps its revocations, but the sequencer gives up the entries that no reader supplies", err, request.LogNumber)
	}
	if err != nil {
		return nil, err
	}
	closing.IsSalvaged, closing.MatchesReaders = true, len(r.foreignReaders) == 0 && (!request.AcceptDataLoss || r.matchesReaders(ctx))
	return forwardOperation(s, sequencerapi.MoveToNextLog, closing)
}

// matchesReaders reports whether the sequencer has the checkpoint and the events of every reader. It is false after an error.
func (r *restore) matchesReaders(ctx context.Context) bool {
	states, err := r.queryReaders(ctx)
	return err == nil && !slices.ContainsFunc(states, func(state readerState) bool {
		if state.differing != nil || state.nextEvent > r.progress.NextEvent || state.published.Size > r.progress.CertifiedSize {
			return true
		}
		root, err := r.fetchRoot(state.published.Size)
		return err != nil || root != state.published.Root
	})
}

// salvagePublished restores the log as far as the readers have published it, or else gives up its lost landmarks.
func (r *restore) salvagePublished(ctx context.Context) error {
	if err := runSteps(ctx, r.selectPublishedCheckpoint, r.restorePublishedEntries, r.restoreBatches, r.restoreHead); err != nil {
		r.Logger.Warn("restoring only the revocations of the abandoned log", "error", err)
		r.skipsLandmarks = true
	}
	return ctx.Err()
}
