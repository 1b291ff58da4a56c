// Package tilestore stores a Merkle tree log and reads it as tiles (c2sp.org/tlog-tiles) and proofs.
//
// The log is divided into segments of 2^SegmentHeight entries. A complete segment is an immutable
// file. The incomplete last segment is held in memory and recorded in an append-only tail file.
// The root of every segment, and the tree above those roots, are always in memory.
// docs/reference/formats.md describes the files.
package tilestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/mtc"
)

const (
	// TileHeight is the number of tree levels that one tile spans.
	TileHeight = mtc.TileHeight
	// TileWidth is the number of hashes in a full tile, and of entries in a full bundle.
	TileWidth = mtc.TileWidth
	// DefaultSegmentHeight, the largest supported, gives segments of 65,536 entries.
	DefaultSegmentHeight = 16
	// DefaultOpenFileLimit is the default of Options.OpenFileLimit.
	DefaultOpenFileLimit = 4096
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentHeight is the base-2 logarithm of the entry count of a segment, from TileHeight to
	// DefaultSegmentHeight (the default). An existing store keeps the height it was created with.
	SegmentHeight int
	// OpenFileLimit bounds the segment files that stay open. The default is 4,096.
	OpenFileLimit int
	// ResidentBytes is the offset in the tail file beyond which bundles are not kept in memory. The default is 64 MiB.
	ResidentBytes int64
	// Archive, if not nil, receives the segments that Offload moves, and serves reads of them.
	Archive Archive
	// PreservesSkipped, if not nil, reports whether SkipTo must keep a clone of a store that has entries, because
	// the owner's policy may retain them.
	PreservesSkipped func() bool
	// RecordsCorruption makes the local segments of CorruptSegments outlast Close, and lists missing ones without a read.
	RecordsCorruption bool
	// ReplacedDirectory, if not empty, is where Discard moves the store. The segments of such stores are deleted as
	// equal ones are sealed.
	ReplacedDirectory string
	// Logger, if not nil, reports data that recovery discards.
	Logger *slog.Logger
}

// Store is a log on disk. All methods are safe for concurrent use, and none leaves a goroutine
// running. Append changes only memory; Sync compresses and writes, and blocks neither Append nor
// reads while it does.
type Store struct {
	directory directory
	height    int // of a segment
	files     *segmentFiles
	retention retentionFile
	logger    *slog.Logger
	suffixes  suffixCache

	preservesSkipped func() bool
	residentBytes    int64
	replacedPaths    []string

	// Lock order: appendMutex, syncMutex, mutex. No I/O happens under mutex.
	appendMutex sync.Mutex

	syncMutex sync.Mutex
	roots     *rootsFile  // guarded by syncMutex
	tail      *tailWriter // guarded by syncMutex; nil until the first Sync

	mutex sync.RWMutex
	// minimumIndex <= sealedCount<<height <= size. The first two are segment boundaries.
	minimumIndex uint64
	sealedCount  uint64 // segments that are durable as segment files, or pruned
	size         uint64
	unsealed     []*memorySegment // segments from sealedCount on; all but the last are complete
	upper        hashTree         // its leaves are the roots of all complete segments
	failure      error            // a failed write until Recover, or ErrClosed

	repairCount   atomic.Uint64
	unsyncedBytes atomic.Int64 // memory appended since the last Sync began
}

// Open opens the store in options.Directory, or creates an empty one.
//
// After a crash the store holds a prefix of the appended entries that includes every synchronized
// one. Damage to the tail file cannot be told from an interrupted write, so it shortens that
// prefix: the caller compares Size with the size it has recorded, and fetches the rest again.
func Open(options Options) (*Store, error) {
	directory := directory{fs: options.FS, path: options.Directory}
	manifest, err := loadManifest(directory, cmp.Or(options.SegmentHeight, DefaultSegmentHeight))
	if err != nil {
		return nil, fmt.Errorf("open tile store %s: %w", options.Directory, err)
	}
	s := &Store{
		directory: directory,
		height:    manifest.segmentHeight,
		files:     newSegmentFiles(directory, cmp.Or(options.OpenFileLimit, DefaultOpenFileLimit), options.Archive),
		retention: retentionFile{directory: directory},
		logger:    cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),

		preservesSkipped: options.PreservesSkipped,
		residentBytes:    cmp.Or(options.ResidentBytes, defaultResidentBytes),
		replacedPaths:    findReplacedPaths(options),
	}
	if err = s.recoverRoots(manifest.prunedRoots); err == nil {
		err = errors.Join(s.replayTail(), s.loadRetention())
	}
	if err == nil && options.RecordsCorruption {
		err = errors.Join(s.loadMarkers(), s.markMissingSegments())
		s.files.hasMarkers = true
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open tile store %s: %w", options.Directory, err), s.files.close())
	}
	return s, nil
}

// Close releases the store's files. It does not call Sync.
func (s *Store) Close() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.setFailure(ErrClosed)
	return errors.Join(s.closeTail(), s.roots.close(), s.files.close())
}

// Size returns the number of appended entries, synchronized or not.
func (s *Store) Size() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.size
}

// MinimumIndex returns the index of the first entry that is not pruned.
func (s *Store) MinimumIndex() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.minimumIndex
}

// SegmentSize returns the number of entries in a complete segment.
func (s *Store) SegmentSize() uint64 { return 1 << s.height }

// Err returns the error that stopped the store from accepting writes, or nil.
func (s *Store) Err() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.failure
}

// setFailure makes err the result of later writes: after a failed write or fsync the contents of
// the file are unknown. The caller holds syncMutex.
func (s *Store) setFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = err
}

// segmentView gives access to one segment, wherever it is stored.
type segmentView struct {
	isSealed bool
	sealed   sealedSegment   // if isSealed
	memory   segmentSnapshot // otherwise
}

// locateSegment returns the segment that holds the entry at index.
func (s *Store) locateSegment(index uint64) (segmentView, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := s.checkIndex(index); err != nil {
		return segmentView{}, err
	}
	number := index >> s.height
	if number < s.sealedCount {
		return segmentView{isSealed: true, sealed: s.describeSealed(number)}, nil
	}
	return segmentView{memory: s.unsealed[number-s.sealedCount].takeSnapshot()}, nil
}

// getSealedRange returns the numbers of the sealed segments that are not pruned.
func (s *Store) getSealedRange() (start, end uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.minimumIndex >> s.height, s.sealedCount
}

// checkIndex reports whether the entry at index is readable. The caller holds mutex.
func (s *Store) checkIndex(index uint64) error {
	if index >= s.size {
		return fmt.Errorf("%w: index %d, size %d", ErrOutOfRange, index, s.size)
	}
	if index < s.minimumIndex {
		return fmt.Errorf("%w: index %d, minimum index %d", ErrPruned, index, s.minimumIndex)
	}
	return nil
}

// describeSealed returns a reader of a complete segment's file. The caller holds mutex.
func (s *Store) describeSealed(number uint64) sealedSegment {
	return sealedSegment{files: s.files, layout: segmentLayout{s.height}, number: number, root: s.upper.levels[0][number]}
}

var _ mtc.HashReader = (*Store)(nil)
