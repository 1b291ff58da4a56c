package tilestore

import (
	"fmt"
	"sync"

	"heliotrope.example/mtca/mtc"
)

// ReadHash returns the hash of the perfect subtree [index<<level, (index+1)<<level). It may read
// the disk on every call; the methods below share one read between the hashes of a path.
func (s *Store) ReadHash(level int, index uint64) (mtc.Hash, error) {
	reader := s.newPathReader()
	defer reader.release()
	return reader.ReadHash(level, index)
}

// Root returns the root hash of the tree of the first size entries.
func (s *Store) Root(size uint64) (mtc.Hash, error) {
	return s.HashSubtree(mtc.Subtree{End: size})
}

// HashSubtree is mtc.HashSubtree with at most one disk read.
func (s *Store) HashSubtree(subtree mtc.Subtree) (mtc.Hash, error) {
	reader := s.newPathReader(subtree.End)
	defer reader.release()
	return mtc.HashSubtree(reader, subtree)
}

// ProveInclusion is mtc.ProveInclusion with at most two disk reads: one for the leaf, and one for
// the right edge of a subtree that ends inside a sealed segment, unless that edge is cached.
func (s *Store) ProveInclusion(subtree mtc.Subtree, index uint64) ([]mtc.Hash, error) {
	if err := s.checkRange(0, subtree.Start, subtree.End); err != nil {
		return nil, err
	}
	reader := s.newPathReader(index, subtree.End)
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
	for level := s.height; level < peak.height; level++ {
		proof[level] = reader.upperLevels[level-s.height][index>>level^1]
	}
	for level := range min(s.height, peak.height) {
		var err error
		if proof[level], err = reader.ReadHash(level, index>>level^1); err != nil {
			return nil, err
		}
	}
	return proof, nil
}

// ProveConsistency is mtc.ProveConsistency with at most three disk reads.
func (s *Store) ProveConsistency(subtree mtc.Subtree, treeSize uint64) ([]mtc.Hash, error) {
	if err := s.checkRange(0, 0, treeSize); err != nil {
		return nil, err
	}
	reader := s.newPathReader(subtree.End-1, treeSize)
	defer reader.release()
	return mtc.ProveConsistency(reader, subtree, treeSize)
}

// pathReader is the mtc.HashReader of one proof. Nearly every node of a proof is a sibling on the
// path of one of two leaves, and a sealed segment gives all siblings of a path in one read.
type pathReader struct {
	store *Store
	// A copy of the store's state at the start, so that most nodes of a proof need no lock.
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

func (s *Store) newPathReader(expectedLeaves ...uint64) *pathReader {
	reader := pathReaders.Get().(*pathReader)
	reader.store, reader.pathCount = s, len(expectedLeaves)+1
	s.mutex.RLock()
	reader.upperLevels, reader.sealedSize = append(reader.upperLevels[:0], s.upper.levels...), s.sealedCount<<s.height
	s.mutex.RUnlock()
	for i := range reader.pathCount {
		reader.paths[i].isLoaded = false
	}
	for i, leafIndex := range expectedLeaves {
		reader.paths[i].leafIndex = leafIndex
	}
	return reader
}

func (r *pathReader) release() {
	r.store = nil
	clear(r.upperLevels)
	pathReaders.Put(r)
}

func (r *pathReader) ReadHash(level int, index uint64) (mtc.Hash, error) {
	if level < 0 || index >= r.sealedSize>>level {
		if hash, isSealed, err := r.store.readMemoryHash(level, index); !isSealed {
			return hash, err
		}
	} else if level >= r.store.height {
		return r.upperLevels[level-r.store.height][index], nil
	}
	path := r.selectPath(level, index^1)
	if !path.isLoaded {
		segment, err := r.store.locateSegment(path.leafIndex)
		if err != nil {
			return mtc.Hash{}, err
		}
		if err := segment.sealed.readPath(&path.leafPath, int(path.leafIndex%r.store.SegmentSize())); err != nil {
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
func (s *Store) readMemoryHash(level int, index uint64) (hash mtc.Hash, isSealed bool, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if level < 0 || index >= s.size>>level {
		return hash, false, fmt.Errorf("%w: node %d of level %d, size %d", ErrOutOfRange, index, level, s.size)
	}
	if level >= s.height {
		return s.upper.levels[level-s.height][index], false, nil
	}
	number := index >> (s.height - level)
	if number < s.sealedCount {
		return hash, true, nil
	}
	return s.unsealed[number-s.sealedCount].tree.levels[level][index-number<<(s.height-level)], false, nil
}
