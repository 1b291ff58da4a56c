package tilestore

import (
	"fmt"
	"slices"
	"sync"

	"heliotrope.example/mtca/mtc"
)

// segmentTable records where each segment is: pruned, archived, in a local file, or in memory. It is safe for concurrent use.
type segmentTable struct {
	height    int // of a segment
	files     *segmentFiles
	retention retentionFile // says which segments are archived

	mutex sync.RWMutex // No I/O happens under it.
	// minimumIndex <= sealedCount<<height <= size. The first two are segment boundaries, and survive a crash. size does so
	// as of the last Sync.
	minimumIndex uint64
	sealedCount  uint64 // segments that are durable as segment files, or pruned
	size         uint64
	unsealed     []*memorySegment // segments from sealedCount on; all but the last are complete
	upper        hashTree         // its leaves are the roots of all complete segments
}

func (t *segmentTable) getSize() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.size
}

func (t *segmentTable) getMinimumIndex() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.minimumIndex
}

func (t *segmentTable) getSegmentSize() uint64 { return 1 << t.height }

func (t *segmentTable) getFirstLocalIndex() uint64 {
	return max(t.getMinimumIndex(), t.files.firstLocal.Load()<<t.height)
}

// getSealedRange returns the numbers of the sealed segments that are not pruned.
func (t *segmentTable) getSealedRange() (start, end uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.minimumIndex >> t.height, t.sealedCount
}

func (t *segmentTable) getRoots() []mtc.Hash {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.upper.levels[0][:t.sealedCount:t.sealedCount]
}

// isArchived reports whether a segment that is not pruned may have no file.
func (t *segmentTable) isArchived(number uint64) bool {
	record := t.retention.get()
	return number < t.files.firstLocal.Load() && record.isArchived(number)
}

// checkIndex reports whether the entry at index is readable. The caller holds mutex.
func (t *segmentTable) checkIndex(index uint64) error {
	if index >= t.size {
		return fmt.Errorf("%w: index %d, size %d", ErrOutOfRange, index, t.size)
	}
	if index < t.minimumIndex {
		return fmt.Errorf("%w: index %d, minimum index %d", ErrPruned, index, t.minimumIndex)
	}
	return nil
}

// checkRange checks that nodes [start, end) of a tree level are complete.
func (t *segmentTable) checkRange(level int, start, end uint64) error {
	if size := t.getSize(); level < 0 || start > end || end > size>>level {
		return fmt.Errorf("%w: nodes [%d, %d) of level %d, size %d", ErrOutOfRange, start, end, level, size)
	}
	return nil
}

// segmentView gives access to one segment, wherever it is stored.
type segmentView struct {
	isSealed bool
	sealed   sealedSegment   // if isSealed
	memory   segmentSnapshot // otherwise
}

// locateSegment returns the segment that contains the entry at index.
func (t *segmentTable) locateSegment(index uint64) (segmentView, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if err := t.checkIndex(index); err != nil {
		return segmentView{}, err
	}
	number := index >> t.height
	if number < t.sealedCount {
		return segmentView{isSealed: true, sealed: t.describeSealed(number)}, nil
	}
	return segmentView{memory: t.unsealed[number-t.sealedCount].takeSnapshot()}, nil
}

// locateTile returns the segment of a level 0 tile, and the tile's number within it.
func (t *segmentTable) locateTile(tileIndex uint64) (segmentView, int, error) {
	segment, err := t.locateSegment(tileIndex * TileWidth)
	return segment, int(tileIndex % (t.getSegmentSize() / TileWidth)), err
}

// describeSealed returns a reader of a complete segment's file. The caller holds mutex.
func (t *segmentTable) describeSealed(number uint64) sealedSegment {
	return sealedSegment{files: t.files, layout: segmentLayout{t.height}, number: number, root: t.upper.levels[0][number]}
}

// readUpperHashes returns the concatenation of nodes [start, end) of a level that is at least height.
func (t *segmentTable) readUpperHashes(level int, start, end uint64) []byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return AppendHashes(nil, t.upper.levels[level-t.height][start:end])
}

// findUnsealedBundle returns nil unless tileIndex is a full tile of a segment that is not sealed.
func (t *segmentTable) findUnsealedBundle(tileIndex uint64) *memoryBundle {
	segment, tile, err := t.locateTile(tileIndex)
	if err != nil || tile >= len(segment.memory.bundles) {
		return nil
	}
	return segment.memory.bundles[tile]
}

func (t *segmentTable) listCorruptBundles() (tileIndexes []uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, segment := range t.unsealed {
		for tile, bundle := range segment.bundles {
			if bundle.isCorrupt.Load() {
				tileIndexes = append(tileIndexes, segment.number<<(t.height-TileHeight)+uint64(tile))
			}
		}
	}
	return tileIndexes
}

// collectUnsealed returns the complete segments that have no file, and the entries after them.
func (t *segmentTable) collectUnsealed() (complete []*memorySegment, last segmentSnapshot) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	complete = slices.Clone(t.unsealed)
	if t.size%t.getSegmentSize() == 0 {
		return complete, segmentSnapshot{firstIndex: t.size}
	}
	return complete[:len(complete)-1], complete[len(complete)-1].takeSnapshot()
}

// extendLog lets addEntries add to the incomplete last segment, and publishes the result to readers.
func (t *segmentTable) extendLog(addEntries func(*memorySegment)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.size%t.getSegmentSize() == 0 {
		t.unsealed = append(t.unsealed, newMemorySegment(t.size>>t.height, t.height))
	}
	segment := t.unsealed[len(t.unsealed)-1]
	addEntries(segment)
	t.size = segment.number<<t.height + uint64(len(segment.tree.levels[0]))
	if segment.isComplete() {
		t.upper.appendLeaves(segment.getRoot())
	}
}

// markSealed releases the memory of the first count unsealed segments, whose files are durable.
func (t *segmentTable) markSealed(count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sealedCount += uint64(count)
	t.unsealed = slices.Delete(t.unsealed, 0, count)
}

// markPruned raises the minimum index to the end of the first count segments.
func (t *segmentTable) markPruned(count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setPrunedCount(count)
}

// resetToRoots appends the roots of sealed segments, and drops all entries after the last of them.
func (t *segmentTable) resetToRoots(addedRoots []mtc.Hash, prunedCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.upper.appendLeaves(addedRoots...)
	t.unsealed = nil
	t.sealedCount = uint64(len(t.upper.levels[0]))
	t.size = t.sealedCount << t.height
	t.setPrunedCount(prunedCount)
}

// setPrunedCount sets the minimum index. The caller holds mutex.
func (t *segmentTable) setPrunedCount(count uint64) {
	t.minimumIndex = count << t.height
	t.files.prunedCount.Store(count)
}
