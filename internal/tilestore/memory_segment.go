package tilestore

import (
	"fmt"
	"runtime"
	"sync"

	"heliotrope.example/mtca/mtc"
)

// bundlesPerWorker is the least compression work, about 2 ms, that justifies a goroutine.
const bundlesPerWorker = 8

// memorySegment is a segment that has no segment file yet. Its slices only grow.
type memorySegment struct {
	number  uint64
	height  int
	tree    hashTree
	bundles []*memoryBundle // one per full tile
	partial []byte          // the entries after the last full tile, as an uncompressed bundle
}

func newMemorySegment(number uint64, height int) *memorySegment {
	return &memorySegment{number: number, height: height, tree: newHashTree(height)}
}

func (m *memorySegment) isComplete() bool { return len(m.tree.levels[m.height]) == 1 }

// getRoot returns the root of a complete segment.
func (m *memorySegment) getRoot() mtc.Hash { return m.tree.levels[m.height][0] }

// appendEntries adds entries that do not extend beyond the current tile.
func (m *memorySegment) appendEntries(entries [][]byte, leafHashes []mtc.Hash) {
	if m.partial == nil {
		m.partial = make([]byte, 0, measureBundle(entries))
	}
	m.partial = EncodeBundle(m.partial, entries)
	m.tree.appendLeaves(leafHashes...)
	if len(m.tree.levels[0])%TileWidth == 0 {
		m.bundles = append(m.bundles, &memoryBundle{raw: m.partial})
		m.partial = nil
	}
}

// completeTile fills the current tile from its compressed bundle and all TileWidth leaf hashes.
func (m *memorySegment) completeTile(compressed []byte, leafHashes []mtc.Hash) {
	m.tree.appendLeaves(leafHashes[len(m.tree.levels[0])%TileWidth:]...)
	m.bundles = append(m.bundles, &memoryBundle{compressed: compressed})
	m.partial = nil
}

// segmentSnapshot is the contents of a memorySegment at one time, readable without a lock.
type segmentSnapshot struct {
	firstIndex uint64
	leaves     []mtc.Hash
	tileRoots  []mtc.Hash
	bundles    []*memoryBundle
	partial    []byte
}

func (m *memorySegment) takeSnapshot() segmentSnapshot {
	return segmentSnapshot{
		firstIndex: m.number << m.height,
		leaves:     m.tree.levels[0],
		tileRoots:  m.tree.levels[TileHeight],
		bundles:    m.bundles,
		partial:    m.partial,
	}
}

// measureBundle returns the length of the uncompressed bundle of entries.
func measureBundle(entries [][]byte) int {
	length := 2 * len(entries)
	for _, entry := range entries {
		length += len(entry)
	}
	return length
}

// compressBundles compresses the bundles that need it, in parallel when there are many, because
// a caller of Sync is waiting.
func compressBundles(bundles []*memoryBundle) {
	var pending []*memoryBundle
	for _, bundle := range bundles {
		if bundle.getRaw() != nil {
			pending = append(pending, bundle)
		}
	}
	workerCount := max(1, min(runtime.GOMAXPROCS(0), len(pending)/bundlesPerWorker))
	compressShare := func(worker int) {
		for i := worker; i < len(pending); i += workerCount {
			pending[i].compress()
		}
	}
	var group sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		group.Go(func() { compressShare(worker) })
	}
	compressShare(0)
	group.Wait()
}

func (m *memorySegment) getNextTileIndex() uint64 {
	return m.number<<(m.height-TileHeight) + uint64(len(m.bundles))
}

// hashNextBundle completes the next tile with the entries of compressed, and returns its bundle.
func (m *memorySegment) hashNextBundle(compressed []byte) (*memoryBundle, error) {
	if m.isComplete() {
		return nil, fmt.Errorf("%w: bundle %d is beyond segment %d", ErrOutOfRange, m.getNextTileIndex(), m.number)
	}
	entries, err := DecodeBundle(compressed)
	if err != nil {
		return nil, fmt.Errorf("%w %d: %w", errInvalidBundle, m.getNextTileIndex(), err)
	}
	m.completeTile(compressed, HashEntries(entries))
	return m.bundles[len(m.bundles)-1], nil
}
