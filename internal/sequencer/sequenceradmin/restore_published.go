package sequenceradmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// restorePublished restores the log as far as the readers have published it, or else sets isForked.
func (r *restore) restorePublished(ctx context.Context) error {
	if r.published.Size == 0 {
		return nil
	}
	err := runSteps(ctx, r.selectPublishedCheckpoint, r.restorePublishedEntries, r.restoreBatches, r.restoreHead)
	if !isConflict(err) {
		return err
	}
	r.Logger.Warn("restoring only the revocations of the log", "error", err)
	r.isForked = true
	return nil
}

// selectPublishedCheckpoint uses the readers' largest checkpoint in place of the mirrors'.
func (r *restore) selectPublishedCheckpoint(context.Context) error {
	checkpoint, err := mtc.ParseSignedCheckpoint(r.published.Checkpoint)
	if err != nil {
		return fmt.Errorf("the readers' checkpoint of size %d: %w", r.published.Size, err)
	}
	signature, err := r.CASigner.Verifier().VerifyCheckpoint(checkpoint)
	r.mirror = mirrorCheckpoint{Checkpoint: checkpoint.Checkpoint, timestamp: signature.Timestamp()}
	return err
}

// restorePublishedEntries takes from the readers the entries that they have published.
func (r *restore) restorePublishedEntries(ctx context.Context) (err error) {
	for isFirst := true; r.progress.Size < r.published.Size && err == nil; isFirst = false {
		if err = cmp.Or(ctx.Err(), r.restoreReaderReply()); isFirst && errors.Is(err, tilestore.ErrConflict) && r.hasUnsealedEntries() {
			err = r.discardUnsealedEntries("they differ from the readers'")
		}
	}
	return err
}

// restoreReaderReply commits the next entries of any reader. If all have pruned them, it skips to their lowest minimum index.
func (r *restore) restoreReaderReply() error {
	request := &sequencerapi.EntriesRequest{LogNumber: r.progress.LogNumber, Start: r.progress.Size, TreeSize: r.published.Size}
	frontier := logstore.Frontier{Size: r.progress.Size, Hashes: r.progress.Frontier}
	var pruned *sequencerapi.EntriesReply
	failures := fmt.Errorf("no reader supplies the entries [%d, %d)", request.Start, request.TreeSize)
	for _, reader := range r.sourceReaders {
		reply, err := sequencerapi.FetchEntries.Call(reader, request, callTimeout)
		switch {
		case err != nil:
		case len(reply.SegmentRoots) == 0:
			var entries [][]byte
			if entries, err = frontier.VerifyEntries(reply, logstore.Target{Size: r.published.Size, Root: r.published.Root}); err == nil {
				return r.commitEntries(request.Start, entries)
			}
		case pruned == nil || len(reply.SegmentRoots) < len(pruned.SegmentRoots):
			pruned = reply
		}
		failures = errors.Join(failures, err)
	}
	if pruned == nil || errors.Is(failures, tilestore.ErrConflict) {
		return failures
	}
	if r.hasUnsealedEntries() {
		if err := r.discardUnsealedEntries("they are pruned and cannot be compared"); err != nil {
			return err
		}
	}
	r.Logger.Warn("skipping expired entries that the readers have pruned", "size", r.progress.Size, "pruned_segment_count", len(pruned.SegmentRoots))
	return r.commit(&sequencerapi.RestoreStep{Pruned: &sequencerapi.PrunedEntries{Reply: *pruned, Published: r.published}})
}
