package tilestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"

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
	Repairer Repairer
	archiver archiver
	writer   logWriter
	segments segmentTable
	suffixes suffixCache

	// Lock order: appendMutex, writer.syncMutex, segments.mutex.
	appendMutex      sync.Mutex
	preservesSkipped func() bool
}

// Open opens the store in options.Directory, or creates an empty one.
//
// After a crash the store contains a prefix of the appended entries that includes every synchronized
// one. Corruption of the tail file cannot be told from an interrupted write, so it shortens that
// prefix: the caller compares Size with the size it has recorded, and fetches the rest again.
func Open(options Options) (*Store, error) {
	directory := directory{fs: options.FS, path: options.Directory}
	manifest, err := loadManifest(directory, cmp.Or(options.SegmentHeight, DefaultSegmentHeight))
	if err != nil {
		return nil, fmt.Errorf("open tile store %s: %w", options.Directory, err)
	}
	s := &Store{preservesSkipped: options.PreservesSkipped}
	s.segments = segmentTable{
		height:    manifest.segmentHeight,
		files:     newSegmentFiles(directory, cmp.Or(options.OpenFileLimit, DefaultOpenFileLimit), options.Archive),
		retention: retentionFile{directory: directory},
	}
	s.writer = logWriter{
		segments:      &s.segments,
		directory:     directory,
		logger:        cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		residentBytes: cmp.Or(options.ResidentBytes, defaultResidentBytes),
		replacedPaths: findReplacedPaths(options),
	}
	s.archiver = archiver{segments: &s.segments, writer: &s.writer}
	s.Repairer = Repairer{segments: &s.segments, writer: &s.writer}
	if err = s.writer.recoverRoots(manifest.prunedRoots); err == nil {
		err = errors.Join(s.writer.replayTail(), s.archiver.loadRetention())
	}
	if err == nil && options.RecordsCorruption {
		err = errors.Join(s.Repairer.loadMarkers(), s.segments.markMissingSegments())
		s.segments.files.hasMarkers = true
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open tile store %s: %w", options.Directory, err), s.segments.files.close())
	}
	return s, nil
}

// Close releases the store's files. It does not call Sync.
func (s *Store) Close() error { return s.writer.close() }

// Size returns the number of appended entries, synchronized or not.
func (s *Store) Size() uint64 { return s.segments.getSize() }

// MinimumIndex returns the index of the first entry that is not pruned.
func (s *Store) MinimumIndex() uint64 { return s.segments.getMinimumIndex() }

// SegmentSize returns the number of entries in a complete segment.
func (s *Store) SegmentSize() uint64 { return s.segments.getSegmentSize() }

// Err returns the error that stopped the store from accepting writes, or nil.
func (s *Store) Err() error { return s.writer.getFailure() }

var _ mtc.HashReader = (*Store)(nil)

// SegmentRoots returns the root of each sealed segment, pruned ones included. The caller must not
// modify the result.
func (s *Store) SegmentRoots() []mtc.Hash { return s.segments.getRoots() }

// FirstLocalIndex returns the index from which no entry is pruned or archived.
func (s *Store) FirstLocalIndex() uint64 { return s.segments.getFirstLocalIndex() }

// Sync makes every entry that was appended before the call durable. It costs one fsync unless a
// segment was completed. After an error every write fails until Recover or Open succeeds.
func (s *Store) Sync() error { return s.writer.sync() }

// Recover is Sync for a store whose write has failed, for example on a full disk. It relies on no
// write that the failure may have affected: it writes the unsealed entries, which are in memory or
// were synchronized before, to new files. On success the store accepts writes again and has lost nothing.
func (s *Store) Recover() error { return s.writer.syncAfterFailure() }
