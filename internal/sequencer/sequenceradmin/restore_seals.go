package sequenceradmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// heldSeal is a seal record of the restored log.
type heldSeal struct {
	sequencerapi.SealedTree
	holder string
	reader rpc.Caller // nil for a mirror, whose record has no entries
}

// fetchSeals returns the records of a mirror.
func (r *restore) fetchSeals(ctx context.Context, mirrorURL string) (seals []heldSeal, err error) {
	origin := mtc.LogOrigin(r.CAVerifier.ID(), r.progress.LogNumber)
	response, err := r.fetchText(ctx, mirrorURL+"/"+mtc.OriginHash(origin)+mirrorapi.PathSeals)
	if err != nil {
		return nil, err
	}
	trees, err := response.ParseSeals(origin, r.CAVerifier)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return nil, fmt.Errorf("%s: %w", mirrorURL, err)
	}
	for _, tree := range trees {
		seals = append(seals, heldSeal{sequencerapi.SealedTree{LogNumber: r.progress.LogNumber, Size: tree.Size, Root: tree.Root}, mirrorURL, nil})
	}
	return seals, nil
}

// listOpenSeals returns the records beyond the mirrors' checkpoint, in order of size. A log that was closed before
// cannot continue and has none: the entries of a late record may be in the next log.
func (r *restore) listOpenSeals() []heldSeal {
	seals := slices.DeleteFunc(slices.Clone(r.seals), func(held heldSeal) bool {
		return r.wasLogClosed || held.LogNumber != r.progress.LogNumber || held.Size <= max(r.mirror.Size, r.progress.CertifiedSize)
	})
	slices.SortStableFunc(seals, func(left, right heldSeal) int { return cmp.Compare(left.Size, right.Size) })
	return seals
}

// findLostSeal returns the first open record that is not a prefix of the log, or nil.
func (r *restore) findLostSeal() (*heldSeal, error) {
	for _, held := range r.listOpenSeals() {
		if held.Size > r.progress.Size {
			return &held, nil
		}
		if root, err := r.fetchRoot(held.Size); err != nil || root != held.Root {
			return &held, err
		}
	}
	return nil, nil
}

// restoreSealedEntries appends the entries that the CA may have signed, and that no mirror serves.
func (r *restore) restoreSealedEntries(context.Context) error {
	if err := r.appendRecordedEntries(); err != nil {
		return err
	}
	lost, err := r.findLostSeal()
	if err != nil || lost == nil || lost.reader == nil || !r.hasUnsealedEntries() {
		return err
	}
	if err := r.discardUnsealedEntries("a seal record does not extend them"); err != nil {
		return err
	}
	return r.appendRecordedEntries()
}

// appendRecordedEntries skips a record that is damaged or does not extend the log. checkSeals reports it.
func (r *restore) appendRecordedEntries() error {
	for _, held := range r.listOpenSeals() {
		if held.reader == nil || held.Size <= r.progress.Size {
			continue
		}
		record, err := sequencerapi.FetchSealRecord.Call(held.reader, &held.SealedTree, callTimeout)
		if err == nil {
			err = r.commit(&sequencerapi.RestoreStep{SealRecord: record})
		}
		if errors.Is(err, rpc.ErrRejected) {
			r.Logger.Warn("skipping a seal record", "holder", held.holder, "size", held.Size, "error", err)
		} else if err != nil {
			return fmt.Errorf("restoring the seal record of size %d from %s: %w", held.Size, held.holder, err)
		}
	}
	return nil
}

// checkSeals is checkPending for the checkpoints that may be in the network or on a paused leader.
func (r *restore) checkSeals(context.Context) error {
	lost, err := r.findLostSeal()
	if err != nil || lost == nil {
		return err
	}
	return r.newLostEntriesError(lost.holder, "a seal record", lost.Size)
}

// findSignedSize returns the largest size that the CA may have signed. The records count only if the log has all of them.
func (r *restore) findSignedSize() (uint64, error) {
	size := max(r.mirror.Size, r.pending.Size)
	lost, err := r.findLostSeal()
	if seals := r.listOpenSeals(); lost == nil && len(seals) > 0 {
		size = max(size, seals[len(seals)-1].Size)
	}
	return size, err
}
