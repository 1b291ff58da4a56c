package tilestore

import (
	"fmt"
	"sync"

	"heliotrope.example/mtca/mtc"
)

// ReadHash returns the hash of the perfect subtree [index<<level, (index+1)<<level). It may read
// the disk on every call; the methods below share one read between the hashes of a path.
func (s *Store) ReadHash(level int, index uint64) (mtc.Hash, error) {
	reader := s.segments.newPathReader()
	defer reader.release()
	return reader.ReadHash(level, index)
}

// Root returns the root hash of the tree of the first size entries.
func (s *Store) Root(size uint64) (mtc.Hash, error) {
	return s.HashSubtree(mtc.Subtree{End: size})
}

// HashSubtree is mtc.HashSubtree with at most one disk read.
func (s *Store) HashSubtree(subtree mtc.Subtree) (mtc.Hash, error) {
	reader := s.segments.newPathReader(subtree.End)
	defer reader.release()
	return mtc.HashSubtree(reader, subtree)
}

// ProveInclusion is mtc.ProveInclusion with at most two disk reads: one for the leaf, and one for
// the right edge of a subtree that ends inside a sealed segment, unless that edge is cached.
func (s *Store) ProveInclusion(subtree mtc.Subtree, index uint64) ([]mtc.Hash, error) {
	if err := s.segments.checkRange(0, subtree.Start, subtree.End); err != nil {
		return nil, err
	}
	reader := s.segments.newPathReader(index, subtree.End)
	defer reader.release()
	peak := locatePeak(subtree, index)
	suffix, isCached := s.suffixes.get(peak)
	if !isCached || !subtree.Contains(index) {
		proof, err := mtc.ProveInclusion(reader, subtree, index)
		if err == nil {
			s.suffixes.put(peak, proof[peak.height:])
		}
		return proof, err
	}
	proof := make([]mtc.Hash, peak.height+len(suffix))
	copy(proof[peak.height:], suffix)
	// The upper levels have a loop without calls, in which their CPU cache misses overlap.
	for level := s.segments.height; level < peak.height; level++ {
		proof[level] = reader.upperLevels[level-s.segments.height][index>>level^1]
	}
	for level := range min(s.segments.height, peak.height) {
		var err error
		if proof[level], err = reader.ReadHash(level, index>>level^1); err != nil {
			return nil, err
		}
	}
	return proof, nil
}

// ProveConsistency is mtc.ProveConsistency with at most three disk reads.
func (s *Store) ProveConsistency(subtree mtc.Subtree, treeSize uint64) ([]mtc.Hash, error) {
	if err := s.segments.checkRange(0, 0, treeSize); err != nil {
		return nil, err
	}
	reader := s.segments.newPathReader(subtree.End-1, treeSize)
	defer reader.release()
	return mtc.ProveConsistency(reader, subtree, treeSize)
}

// pathReader is the mtc.HashReader of one proof. Nearly every node of a proof is a sibling on the
// path of one of two leaves, and a sealed segment gives all siblings of a path in one read.
type pathReader struct {
	segments *segmentTable
	// A copy of the table's state at the start, so that most nodes of a proof need no lock.
	upperLevels [][]mtc.Hash
	sealedSize  uint64
	// paths has one element per expected leaf, and the last for any other.
	paths     [3]cachedPath
	pathCount int
}

type cachedPath struct {
	leafIndex uint64
	isLoaded  bool
	leafPath
}

var pathReaders = sync.Pool{New: func() any { return new(pathReader) }}

func (t *segmentTable) newPathReader(expectedLeaves ...uint64) *pathReader {
	reader := pathReaders.Get().(*pathReader)
	reader.segments, reader.pathCount = t, len(expectedLeaves)+1
	t.mutex.RLock()
	reader.upperLevels, reader.sealedSize = append(reader.upperLevels[:0], t.upper.levels...), t.sealedCount<<t.height
	t.mutex.RUnlock()
	for i := range reader.pathCount {
		reader.paths[i].isLoaded = false
	}
	for i, leafIndex := range expectedLeaves {
		reader.paths[i].leafIndex = leafIndex
	}
	return reader
}

func (r *pathReader) release() {
	r.segments = nil
	clear(r.upperLevels)
	pathReaders.Put(r)
}

func (r *pathReader) ReadHash(level int, index uint64) (mtc.Hash, error) {
	if level < 0 || index >= r.sealedSize>>level {
		if hash, isSealed, err := r.segments.readMemoryHash(level, index); !isSealed {
			return hash, err
		}
	} else if level >= r.segments.height {
		return r.upperLevels[level-r.segments.height][index], nil
	}
	path := r.selectPath(level, index^1)
	if !path.isLoaded {
		segment, err := r.segments.locateSegment(path.leafIndex)
		if err != nil {
			return mtc.Hash{}, err
		}
		if err := segment.sealed.readPath(&path.leafPath, int(path.leafIndex%r.segments.getSegmentSize())); err != nil {
			return mtc.Hash{}, err
		}
		path.isLoaded = true
	}
	return path.hashSibling(level), nil
}

// selectPath returns the path of a leaf below the given node.
func (r *pathReader) selectPath(level int, index uint64) *cachedPath {
	for i := range r.pathCount {
		if r.paths[i].leafIndex>>level == index {
			return &r.paths[i]
		}
	}
	last := &r.paths[r.pathCount-1]
	last.leafIndex, last.isLoaded = index<<level, false
	return last
}

// readMemoryHash returns a node's hash, unless the node is inside a sealed segment.
func (t *segmentTable) readMemoryHash(level int, index uint64) (hash mtc.Hash, isSealed bool, err error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if level < 0 || index >= t.size>>level {
		return hash, false, fmt.Errorf("%w: node %d of level %d, size %d", ErrOutOfRange, index, level, t.size)
	}
	if level >= t.height {
		return t.upper.levels[level-t.height][index], false, nil
	}
	number := index >> (t.height - level)
	if number < t.sealedCount {
		return hash, true, nil
	}
	return t.unsealed[number-t.sealedCount].tree.levels[level][index-number<<(t.height-level)], false, nil
}
