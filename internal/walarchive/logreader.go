package walarchive

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// ReadLog returns whole consecutive objects of a generation, from the one that contains afterIndex+1, until they have
// maxBytes. If an object is unreadable, it returns the objects before it, or the error if there are none: ErrPruned if
// the generation's log starts later, and ErrCorrupt for a gap or a corrupt object. afterIndex is below the head.
//
// A fenced writer can leave an object at a pruned name, with entries that were never acknowledged. No object follows
// it in the hash chain. So ReadLog returns an object only if it has read its successor, or if no snapshot permits
// pruning it.
func (a *Archive) ReadLog(ctx context.Context, generation, afterIndex uint64, maxBytes int) (Batch, error) {
	objects, err := a.readLogObjects(ctx, generation, afterIndex, MaxListLimit, maxBytes)
	if err != nil {
		return Batch{}, err
	}
	last := objects[len(objects)-1]
	batch := Batch{Previous: objects[0].Previous, Last: last.Last, IsSuspended: last.IsSuspended}
	for _, object := range objects {
		batch.Entries = append(batch.Entries, object.Entries...)
	}
	return batch, nil
}

// readLogObjects is ReadLog for at most maxObjects objects. It returns at least one, or an error.
func (a *Archive) readLogObjects(ctx context.Context, generation, afterIndex uint64, maxObjects, maxBytes int) ([]*logObject, error) {
	positions, err := a.listLogPositions(ctx, generation, afterIndex, maxObjects)
	if err != nil {
		return nil, err
	}
	objects, readErr := a.readChain(ctx, positions, maxBytes)
	if len(objects) > 0 && objects[0].Previous.Index > afterIndex {
		return nil, fmt.Errorf("%w: generation %d starts after index %d, not %d", ErrPruned, generation, objects[0].Previous.Index, afterIndex)
	}
	if len(objects) == 0 || objects[0].Last.Index <= afterIndex {
		return nil, a.explainUnreadableIndex(ctx, generation, afterIndex+1, readErr)
	}
	mayBePruned, err := a.mayBePruned(ctx, objects[len(objects)-1].position)
	if err != nil {
		return nil, err
	}
	if mayBePruned {
		objects = objects[:len(objects)-1]
	}
	if len(objects) == 0 {
		return nil, a.explainUnreadableIndex(ctx, generation, afterIndex+1, readErr)
	}
	return objects, nil
}

// listLogPositions returns up to maxObjects positions in ascending order, from the last one up to afterIndex+1. It
// returns none if there is no such object.
func (a *Archive) listLogPositions(ctx context.Context, generation, afterIndex uint64, maxObjects int) ([]logPosition, error) {
	// Each object contains an entry, so fewer than maxObjects start between afterIndex+1 and end.
	end := logPosition{generation, afterIndex + 1 + uint64(maxObjects)}
	names, _, err := a.store.List(ctx, a.names.logPrefix, a.names.formatLogName(end), maxObjects)
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", a.names.logPrefix, err)
	}
	var positions []logPosition
	for _, name := range names {
		position, err := a.names.parseLogName(name)
		if err != nil || position.generation != generation {
			return nil, err
		}
		positions = append(positions, position)
		if position.firstIndex <= afterIndex+1 {
			slices.Reverse(positions)
			return positions, nil
		}
	}
	return nil, nil
}

// readChain reads objects until it has two and maxBytes. With an error it returns the chain that precedes it.
func (a *Archive) readChain(ctx context.Context, positions []logPosition, maxBytes int) ([]*logObject, error) {
	var chain []*logObject
	size := 0
	for len(chain) < len(positions) {
		// Objects have from 100 bytes to 16 MiB, so the earlier ones determine how many more are needed.
		windowLength := 2
		if len(chain) > 0 {
			windowLength = max(maxBytes-size, 0)/(size/len(chain)) + 1
		}
		window := positions[len(chain):min(len(positions), len(chain)+min(windowLength, a.parallelism))]
		objects := make([]*logObject, len(window))
		errs := make([]error, len(window))
		err := a.runInParallel(ctx, len(window), func(ctx context.Context, index int) error {
			objects[index], errs[index] = a.readLogObject(ctx, window[index])
			return nil
		})
		if err != nil {
			return chain, err
		}
		for index, object := range objects {
			if errs[index] != nil {
				return chain, errs[index]
			}
			if len(chain) > 0 && !object.follows(chain[len(chain)-1]) {
				return chain, fmt.Errorf("%w: %s does not follow the preceding object", ErrCorrupt, a.names.formatLogName(object.position))
			}
			chain = append(chain, object)
			size += object.size
		}
		if size >= maxBytes && len(chain) >= 2 {
			break
		}
	}
	return chain, nil
}

// mayBePruned reports whether the object at position may have been deleted by pruning, and created again.
func (a *Archive) mayBePruned(ctx context.Context, position logPosition) (bool, error) {
	newest, err := a.findManifest(ctx)
	if errors.Is(err, ErrCorrupt) {
		head, _, err := a.findNewestPosition(ctx)
		return head != position, err
	}
	if err != nil || newest == nil || newest.generation < position.generation {
		return false, err
	}
	if newest.generation == position.generation && newest.index < position.firstIndex {
		return false, nil
	}
	firstNeeded, err := a.findFirstNeededName(ctx, newest)
	if err != nil || firstNeeded != "" && a.names.formatLogName(position) > firstNeeded {
		return true, err
	}
	// If a later snapshot has pruned the needed object before the listing, a stale one was listed instead.
	sequence, _, err := a.findNewestSequence(ctx)
	if err != nil || sequence == newest.sequence {
		return false, err
	}
	return a.mayBePruned(ctx, position)
}

// findFirstNeededName returns the oldest log object that a replay from the snapshot needs, or "".
func (a *Archive) findFirstNeededName(ctx context.Context, snapshot *manifest) (string, error) {
	startAfter := a.names.formatLogName(logPosition{snapshot.generation, snapshot.index + 2})
	name, _, err := a.findFirstName(ctx, a.names.logPrefix, startAfter)
	return name, err
}

// explainUnreadableIndex distinguishes pruning from corruption. readErr is nil if no object contains the index.
func (a *Archive) explainUnreadableIndex(ctx context.Context, generation, index uint64, readErr error) error {
	if readErr != nil && !errors.Is(readErr, ErrCorrupt) {
		return readErr
	}
	newest, err := a.findManifest(ctx)
	if err != nil {
		return err
	}
	if newest != nil && newest.covers(generation, index) {
		return fmt.Errorf("%w: a snapshot has replaced index %d of generation %d", ErrPruned, index, generation)
	}
	if readErr != nil {
		return readErr
	}
	return fmt.Errorf("%w: no object contains index %d of generation %d", ErrCorrupt, index, generation)
}
