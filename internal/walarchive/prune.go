package walarchive

import (
	"context"
	"errors"
	"slices"
)

// prune deletes what the committed snapshot replaces. No later snapshot or replay needs any of it, so the deletions
// may happen in any order and at any later time.
func (a *Archive) prune(ctx context.Context, snapshot *Snapshot, incarnation uint64) error {
	keptRanges, err := a.listKeptRanges(ctx)
	if err != nil {
		return err
	}
	logNames, err := a.listReplacedLogObjects(ctx, snapshot, keptRanges)
	if err != nil {
		return err
	}
	manifestNames, err := a.listReplacedManifests(ctx, snapshot, keptRanges)
	if err != nil {
		return err
	}
	blobNames, err := a.listReplacedBlobs(ctx, snapshot, keptRanges)
	if err != nil {
		return err
	}
	for names := range slices.Chunk(slices.Concat(manifestNames, logNames, blobNames), MaxListLimit) {
		// A store that has been rolled back or emptied no longer has the snapshot that justifies the deletions.
		newest, currentIncarnation, err := a.findNewestSequence(ctx)
		if err != nil {
			return err
		}
		if currentIncarnation != incarnation || newest != snapshot.manifest.sequence {
			return ErrHeadChanged
		}
		if err := a.deleteObjects(ctx, names); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) deleteObjects(ctx context.Context, names []string) error {
	return a.runInParallel(ctx, len(names), func(ctx context.Context, index int) error { return a.store.Delete(ctx, names[index]) })
}

func (a *Archive) listKeptRanges(ctx context.Context) ([]keptRange, error) {
	names, err := listAll(ctx, a.store, a.names.keptPrefix, "")
	if err != nil {
		return nil, err
	}
	keptRanges := make([]keptRange, len(names))
	for index, name := range names {
		keptRanges[index], err = a.names.parseKeptName(name)
		if err != nil {
			return nil, err
		}
	}
	return keptRanges, nil
}

// listReplacedLogObjects returns the oldest first. It omits the newest two objects, which Append checks.
func (a *Archive) listReplacedLogObjects(ctx context.Context, snapshot *Snapshot, keptRanges []keptRange) ([]string, error) {
	newest, _, err := a.store.List(ctx, a.names.logPrefix, "", 2)
	if err != nil || len(newest) < 2 {
		return nil, err
	}
	firstNeeded, err := a.findFirstNeededName(ctx, snapshot.manifest)
	if err != nil || firstNeeded == "" {
		return nil, err
	}
	names, err := listAll(ctx, a.store, a.names.logPrefix, max(firstNeeded, newest[1]))
	slices.Reverse(names)
	return slices.DeleteFunc(names, func(name string) bool {
		position, err := a.names.parseLogName(name)
		return err != nil || slices.ContainsFunc(keptRanges, func(kept keptRange) bool {
			return kept.firstGeneration <= position.generation && position.generation <= kept.lastGeneration
		})
	}), err
}

func (a *Archive) listReplacedManifests(ctx context.Context, snapshot *Snapshot, keptRanges []keptRange) ([]string, error) {
	names, err := listAll(ctx, a.store, a.names.manifestPrefix, a.names.formatManifestName(snapshot.manifest.sequence))
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(keptRanges, func(kept keptRange) bool { return name == a.names.formatManifestName(kept.sequence) })
	}), err
}

func (a *Archive) listReplacedBlobs(ctx context.Context, snapshot *Snapshot, keptRanges []keptRange) ([]string, error) {
	neededBlobs := snapshot.listBlobs()
	startAfter := ""
	for _, kept := range keptRanges {
		if kept.sequence == 0 {
			continue
		}
		keptSnapshot, err := a.readSnapshot(ctx, kept.sequence)
		switch {
		case err == nil:
			neededBlobs = append(neededBlobs, keptSnapshot.listBlobs()...)
		case errors.Is(err, ErrCorrupt): // It may name any blob up to its own sequence number.
			startAfter = max(startAfter, a.names.formatBlobPrefix(kept.sequence+1))
		default:
			return nil, err
		}
	}
	isNeeded := make(map[string]bool, len(neededBlobs))
	for _, blob := range neededBlobs {
		isNeeded[a.names.formatBlobName(blob)] = true
	}
	// No later manifest names an unused blob of this sequence number either.
	end := a.names.formatBlobPrefix(snapshot.manifest.sequence + 1)
	names, err := listAll(ctx, a.store, a.names.blobPrefix, startAfter)
	return slices.DeleteFunc(names, func(name string) bool { return name >= end || isNeeded[name] }), err
}
