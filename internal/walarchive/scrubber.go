package walarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// A step reads this much of the snapshot and of the log, in whole objects.
const (
	scrubStepBytes   = 256 << 10
	scrubStepObjects = 64
)

// A step also reads scrubGrowthFactor times as many entries as the log has gained since the last, so that a cycle always ends.
const scrubGrowthFactor = 2

// The scrub reads minScrubBytesPerSecond, or as much as a cycle of maxScrubCycle needs.
const (
	minScrubBytesPerSecond = 256 << 10
	maxScrubCycle          = 72 * time.Hour
)

// Scrubber reads the newest snapshot and the log after it, cyclically, so that corruption is found while the group can
// still replace the data. It is not safe for concurrent use.
type Scrubber struct {
	archive  *Archive
	snapshot *Snapshot
	// nextPartName is the cursor in the snapshot. It survives a new snapshot, so that a long cycle completes.
	nextPartName string
	// startFraction, in units of 2^-32, selects the part at which the first cycle starts.
	startFraction uint64
	// lastObject is the cursor in the log: the last verified object without its entries, or nil at the snapshot.
	lastObject *logObject
	// headIndex is the end of the log at the last step that verified it, or 0.
	headIndex uint64
	// stepBytes is what the last step has read of the snapshot and the log, and snapshotBytes the size of all parts.
	stepBytes, snapshotBytes int64
}

// NewScrubber returns a scrubber that starts at a part determined by term; 0 selects the first. Fibonacci hashing spreads
// consecutive terms evenly, so that leaders whose terms are shorter than a cycle still verify all parts between them.
func (a *Archive) NewScrubber(term uint64) *Scrubber {
	return &Scrubber{archive: a, startFraction: term * 0x9e3779b97f4a7c15 >> 32}
}

// Step verifies the head, the manifest and the next objects. It returns ErrCorrupt only for corruption of the newest
// generation, never for a race with pruning. An empty or suspended archive need not be complete, so it is not checked.
func (s *Scrubber) Step(ctx context.Context) error {
	s.stepBytes = 0
	head, err := s.archive.FindHead(ctx)
	if err != nil || head.Generation == 0 || head.IsSuspended {
		return err
	}
	if head.IsCorrupt {
		name := s.archive.formatHeadName(head)
		return &CorruptObjectError{name, fmt.Errorf("%w: %s is unreadable", ErrCorrupt, name)}
	}
	err = s.verifyGeneration(ctx, head)
	if errors.Is(err, ErrPruned) {
		s.lastObject = nil
		return nil
	}
	if errors.Is(err, ErrCorrupt) {
		s.snapshot = nil
		s.lastObject = nil
	}
	return err
}

// GetDelay returns the time that should pass between the last step and the next.
func (s *Scrubber) GetDelay() time.Duration {
	bytesPerSecond := max(minScrubBytesPerSecond, s.snapshotBytes/int64(maxScrubCycle.Seconds()))
	return time.Duration(s.stepBytes) * time.Second / time.Duration(bytesPerSecond)
}

func (s *Scrubber) verifyGeneration(ctx context.Context, head Head) error {
	if err := s.loadSnapshot(ctx); err != nil {
		return err
	}
	if s.snapshot == nil || s.snapshot.Generation < head.Generation {
		return fmt.Errorf("%w: generation %d has no snapshot", ErrCorrupt, head.Generation)
	}
	if s.snapshot.Generation > head.Generation {
		return nil // It is newer than the head that this step has read.
	}
	if err := s.verifyParts(ctx); err != nil {
		return err
	}
	return s.verifyLog(ctx, head)
}

// loadSnapshot reads the manifest at each step, and its lists of parts when it changes and at the start of a cycle.
func (s *Scrubber) loadSnapshot(ctx context.Context) error {
	newest, err := s.archive.findManifest(ctx)
	if err != nil {
		return err
	}
	isUnchanged := newest != nil && s.snapshot != nil && newest.sequence == s.snapshot.manifest.sequence &&
		newest.generation == s.snapshot.Generation
	if !isUnchanged {
		s.lastObject = nil
	}
	if !isUnchanged || s.nextPartName == "" {
		s.snapshot, err = s.archive.FindSnapshot(ctx)
		s.snapshotBytes = 0
		for index := 0; s.snapshot != nil && index < len(s.snapshot.parts); index++ {
			s.snapshotBytes += s.snapshot.parts[index].size
		}
	}
	return err
}

func (s *Scrubber) verifyParts(ctx context.Context) error {
	parts := s.snapshot.parts
	start, _ := s.snapshot.searchPart(s.nextPartName)
	if s.startFraction != 0 {
		start, s.startFraction = int(s.startFraction*uint64(len(parts))>>32), 0
	}
	// The caller waits at least a second between steps.
	maxBytes := max(scrubStepBytes, s.snapshotBytes/int64(maxScrubCycle.Seconds()))
	for index := start; index < len(parts); index++ {
		s.nextPartName = parts[index].name
		if s.stepBytes >= maxBytes || index-start == scrubStepObjects {
			return nil
		}
		if _, err := s.snapshot.ReadPart(ctx, parts[index].name); err != nil {
			return err
		}
		s.stepBytes += parts[index].size
	}
	s.nextPartName = ""
	return nil
}

// verifyLog counts only its first read in stepBytes, because a longer delay would let the log grow further.
func (s *Scrubber) verifyLog(ctx context.Context, head Head) error {
	if s.lastObject != nil && (s.lastObject.Last.Index >= head.Last.Index || s.lastObject.Last.Index < s.snapshot.Index) {
		s.lastObject = nil
	}
	growth := head.Last.Index - min(cmp.Or(s.headIndex, head.Last.Index), head.Last.Index)
	err := s.verifyLogObjects(ctx, head)
	stepBytes, endIndex := s.stepBytes, s.getVerifiedIndex()+scrubGrowthFactor*growth
	for err == nil && s.lastObject != nil && s.getVerifiedIndex() < endIndex {
		err = s.verifyLogObjects(ctx, head)
	}
	s.stepBytes, s.headIndex = stepBytes, head.Last.Index
	return err
}

func (s *Scrubber) getVerifiedIndex() uint64 {
	if s.lastObject == nil {
		return s.snapshot.Index
	}
	return s.lastObject.Last.Index
}

func (s *Scrubber) verifyLogObjects(ctx context.Context, head Head) error {
	afterIndex := s.getVerifiedIndex()
	if afterIndex >= head.Last.Index {
		return nil
	}
	objects, err := s.archive.readLogObjects(ctx, head.Generation, afterIndex, scrubStepObjects, scrubStepBytes)
	if errors.Is(err, ErrPruned) {
		// The log after the newest snapshot is never pruned.
		err = fmt.Errorf("%w: the log does not continue after index %d: %s", ErrCorrupt, afterIndex, err.Error())
	}
	if err == nil && s.lastObject != nil && !objects[0].follows(s.lastObject) {
		err = fmt.Errorf("%w: %s does not follow the preceding object", ErrCorrupt, s.archive.names.formatLogName(objects[0].position))
	}
	if err != nil {
		return s.archive.classifySnapshotError(ctx, s.snapshot.manifest.sequence, err)
	}
	for _, object := range objects {
		s.stepBytes += int64(object.size)
	}
	s.lastObject = objects[len(objects)-1]
	s.lastObject.Entries = nil
	if s.lastObject.Last.Index >= head.Last.Index {
		s.lastObject = nil // Otherwise the cursor would follow the head of a busy group, and never return.
	}
	return nil
}
