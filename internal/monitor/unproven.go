package monitor

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/mtc"
)

// maxUnprovenCount bounds sourceState.Unproven. Beyond it the newest is replaced, so later checkpoints displace no earlier one.
const maxUnprovenCount = 16

// keepUnproven stores a CA-signed checkpoint whose consistency is unknown, because it may be half of the evidence of a fork.
func (f *follower) keepUnproven(signed *mtc.SignedCheckpoint) {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	kept := f.state.Unproven
	if !slices.ContainsFunc(kept, func(other storedCheckpoint) bool { return other.Checkpoint == signed.Checkpoint }) {
		f.state.Unproven = append(kept[:min(len(kept), maxUnprovenCount-1)], storedCheckpoint{signed})
	}
}

// resolveUnproven tries again to prove each stored checkpoint consistent or forked. It returns a problem if one remains.
func (f *follower) resolveUnproven(ctx context.Context) (remaining error) {
	for _, stored := range slices.Clone(f.state.Unproven) {
		err := f.mergeCheckpoint(ctx, stored.SignedCheckpoint)
		found, isProblem := errors.AsType[*problem](err)
		if err != nil && !isProblem {
			return err
		}
		if isProblem && found.kind != KindFork {
			remaining = found
			continue
		}
		f.monitor.mutex.Lock()
		if isProblem {
			f.reportEvent(Event{Kind: KindFork, Message: found.Error(), EvidenceFile: found.evidenceFile})
		}
		f.state.Unproven = slices.DeleteFunc(f.state.Unproven, func(other storedCheckpoint) bool { return other == stored })
		f.monitor.mutex.Unlock()
	}
	return remaining
}

// reportGap gives up on a checkpoint whose tiles are pruned, and reports that once for all sources.
func (f *follower) reportGap(pruned *mtc.SignedCheckpoint) error {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	if slices.Contains(f.log.reportedGaps, pruned.Checkpoint) {
		return nil
	}
	path := filepath.Join(f.monitor.config.StateDirectory, fmt.Sprintf("unproven-%d-%d-%x.txt", f.logNumber, pruned.Size, pruned.Root[:8]))
	if err := durablefile.Write(path, pruned.Marshal(), 0o644); err != nil {
		return err
	}
	f.log.reportedGaps = append(f.log.reportedGaps, pruned.Checkpoint)
	f.reportEvent(Event{Kind: KindGap, EvidenceFile: path, Message: fmt.Sprintf(
		"no source has the tiles to prove the checkpoint of size %d consistent; it is kept in %s, and the audit continues", pruned.Size, path)})
	return nil
}
