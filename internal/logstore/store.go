package logstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
)

const tileDirectoryName, batchDirectoryName = "tiles", "batches"

// Options configures Open.
type Options struct {
	// Tiles is the template for the tile store of each log. Its Directory is the store's root, in
	// which log number n has the directories log-n/tiles and log-n/batches.
	Tiles tilestore.Options
	// GetArchive, if not nil, returns the archive of a log's tile store, or nil.
	GetArchive func(logNumber uint16) tilestore.Archive
	// GetCertifiedSize, if not nil, returns the end of a log's committed batch records. Otherwise all stored ones are
	// committed. It is called on any goroutine.
	GetCertifiedSize func(logNumber uint16) uint64
	Logger           *slog.Logger
}

// Store is the logs of one CA. It is safe for concurrent use.
type Store struct {
	options Options

	mutex  sync.RWMutex
	logs   []*Log // log number n has index n-1
	closed bool

	repairCount atomic.Uint64 // calls of Copier.Repair that found corruption
}

// Log is one issuance log.
type Log struct {
	Number  uint16
	Tiles   *tilestore.Store
	Batches *BatchStore
	// Summaries is empty, except on a reader.
	Summaries *SummaryStore

	// importSource is the snapshot from which an import has taken all uncommitted batch records, or nil.
	importSource atomic.Pointer[walarchive.Snapshot]
}

// Open opens the logs that exist in the store's directory.
func Open(options Options) (*Store, error) {
	s := &Store{options: options}
	fs, root := options.Tiles.FS, options.Tiles.Directory
	if err := durablefile.CreateDirectory(fs, root, 0o700); err != nil {
		return nil, err
	}
	names, err := fs.List(root)
	for number := uint16(1); err == nil && slices.Contains(names, formatLogDirectory(number)); number++ {
		_, err = s.OpenLog(number)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// NewClosedStore returns a store without logs, whose other files can be read from a disk that fails all writes.
func NewClosedStore(options Options) *Store { return &Store{options: options, closed: true} }

func formatLogDirectory(number uint16) string { return "log-" + strconv.Itoa(int(number)) }

// GetLog returns the log with number, or nil if it is not open.
func (s *Store) GetLog(number uint16) *Log {
	if logs := s.listLogs(); number >= 1 && int(number) <= len(logs) {
		return logs[number-1]
	}
	return nil
}

func (s *Store) listLogs() []*Log {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.logs
}

// OpenLog returns the log with number, after creating it and all earlier ones if necessary.
func (s *Store) OpenLog(number uint16) (*Log, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return nil, tilestore.ErrClosed
	}
	for len(s.logs) < int(number) {
		log, err := s.openLog(uint16(len(s.logs) + 1))
		if err != nil {
			return nil, fmt.Errorf("opening log %d: %w", len(s.logs)+1, err)
		}
		s.logs = append(s.logs, log)
	}
	return s.logs[number-1], nil
}

func (s *Store) openLog(number uint16) (*Log, error) {
	fs := s.options.Tiles.FS
	directory := fs.PathJoin(s.options.Tiles.Directory, formatLogDirectory(number))
	batchDirectory := fs.PathJoin(directory, batchDirectoryName)
	if err := errors.Join(durablefile.CreateDirectory(fs, directory, 0o700), durablefile.CreateDirectory(fs, batchDirectory, 0o700)); err != nil {
		return nil, err
	}
	tiles, err := s.openTiles(number)
	if err != nil {
		return nil, err
	}
	batches, err := openBatchStore(fs, batchDirectory)
	if err != nil {
		return nil, errors.Join(err, tiles.Close())
	}
	log := &Log{Number: number, Tiles: tiles, Batches: batches}
	log.Summaries = newSummaryStore(log, fs, directory)
	batches.findTileOffset = log.Summaries.findBatchOffset
	return log, nil
}

func (o Options) getTileOptions(number uint16) tilestore.Options {
	options := o.Tiles
	if o.GetArchive != nil {
		options.Archive = o.GetArchive(number)
	}
	options.Directory, options.Logger = GetTileDirectory(options.FS, options.Directory, number), o.Logger
	options.ReplacedDirectory = options.Directory + ".damaged"
	return options
}

// Truncate deletes the entries from index size of a log, which no batch record may cover. The store must be closed.
func (s *Store) Truncate(number uint16, size uint64) error {
	return tilestore.Truncate(s.options.getTileOptions(number), size)
}

// openTiles replaces a tile store that is too corrupt to open by an empty one, which the owner
// fills from its peers. The corrupt files stay on disk, in case no peer has the log.
func (s *Store) openTiles(number uint16) (*tilestore.Store, error) {
	options := s.options.getTileOptions(number)
	tiles, err := tilestore.Open(options)
	if !errors.Is(err, tilestore.ErrCorrupt) {
		return tiles, err
	}
	s.options.Logger.Error("replacing a corrupt tile store by an empty one", "moved_to", options.ReplacedDirectory, "error", err)
	if err := tilestore.Discard(options); err != nil {
		return nil, err
	}
	return tilestore.Open(options)
}

// Sync makes all entries and batch records durable. After an error, writes fail until Recover succeeds.
func (s *Store) Sync() error {
	for _, log := range s.listLogs() {
		if err := errors.Join(log.Tiles.Sync(), log.Batches.Sync()); err != nil {
			return fmt.Errorf("synchronizing log %d: %w", log.Number, err)
		}
	}
	return nil
}

// Err returns the error that stops a tile store from accepting writes, or nil.
func (s *Store) Err() (err error) {
	for _, log := range s.listLogs() {
		err = errors.Join(err, log.Tiles.Err())
	}
	return err
}

// Recover makes the store writable again after a failed write. Batch records that the disk has lost
// are dropped, so the owner copies or appends them again.
func (s *Store) Recover() error {
	for _, log := range s.listLogs() {
		var err error
		if log.Tiles.Err() != nil {
			err = log.Tiles.Recover()
		}
		if err = errors.Join(err, log.Batches.recover()); err != nil {
			return fmt.Errorf("recovering log %d: %w", log.Number, err)
		}
	}
	return nil
}

// Close releases all files. It does not call Sync.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	var err error
	for _, log := range s.logs {
		err = errors.Join(err, log.Tiles.Close(), log.Batches.close())
	}
	return err
}

// ReadEntry returns the entry at index. If that is expected, which may be nil, it reads one leaf hash instead of a bundle.
func (l *Log) ReadEntry(index uint64, expected []byte) ([]byte, error) {
	if len(expected) > 0 {
		if hash, err := l.Tiles.ReadHash(0, index); err != nil {
			return nil, err
		} else if hash == mtc.HashLeaf(expected) {
			return expected, nil
		}
	}
	entries, err := l.Tiles.ReadEntries(index, index+1)
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// VerifyRoot checks the root of the first size entries. A mismatch is tilestore.ErrConflict.
func (l *Log) VerifyRoot(size uint64, expected mtc.Hash) error {
	return l.verifySubtree(mtc.Subtree{End: size}, expected)
}

// VerifyInterval checks the hashes of the two subtrees that cover [start, end).
func (l *Log) VerifyInterval(start, end uint64, expected [2]mtc.Hash) error {
	left, right := mtc.CoverInterval(start, end)
	return errors.Join(l.verifySubtree(left, expected[0]), l.verifySubtree(right, expected[1]))
}

func (l *Log) verifySubtree(subtree mtc.Subtree, expected mtc.Hash) error {
	hash, err := l.Tiles.HashSubtree(subtree)
	if err == nil && hash != expected {
		err = fmt.Errorf("%w: subtree %v of log %d has the hash %v, expected %v", tilestore.ErrConflict, subtree, l.Number, hash, expected)
	}
	return err
}

// VerifyBatch checks that record's subtrees cover its interval and are part of the log.
func (l *Log) VerifyBatch(record *sequencerapi.BatchRecord) error {
	if record.LogNumber != l.Number || !record.IsCovered() {
		return fmt.Errorf("%w: batch record [%d, %d) of log %d is malformed", tilestore.ErrConflict, record.Start, record.End, record.LogNumber)
	}
	left, right := &record.Subtrees[0], &record.Subtrees[1]
	return errors.Join(l.verifySubtree(left.Subtree, left.Hash), l.verifySubtree(right.Subtree, right.Hash))
}
