package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// SealDirectoryName is below the root of a reader's store, or of a mirror.
	SealDirectoryName = "seals"
	sealNameFormat    = "%d-%d-%x"
	// maxConcurrentSealRequests bounds the memory of requests that wait for a stalled disk.
	maxConcurrentSealRequests = 16
)

// SealStore contains one file for each seal record. No record replaces another, because a deposed leader's may
// arrive at any time. It is safe for concurrent use.
type SealStore struct {
	fs        vfs.FS
	directory string
	trees     atomic.Pointer[[]sequencerapi.SealedTree] // nil until the directory is read

	mutex         sync.Mutex
	lastWritten   sequencerapi.SealedTree
	certifiedSize uint64 // of the record of lastWritten
	// isWritten has a key for each record that this process has made durable.
	isWritten map[sequencerapi.SealedTree]bool
}

// NewSealStore returns a store whose directory is created by the first Add.
func NewSealStore(fs vfs.FS, directory string) *SealStore {
	return &SealStore{fs: fs, directory: directory, isWritten: make(map[sequencerapi.SealedTree]bool)}
}

func formatSealName(tree sequencerapi.SealedTree) string {
	return fmt.Sprintf(sealNameFormat, tree.LogNumber, tree.Size, tree.Root[:])
}

// List returns the trees of all records, corrupt ones included. After its first success it does not block.
func (s *SealStore) List() ([]sequencerapi.SealedTree, error) {
	if s.trees.Load() == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err := s.scanDirectory(0); err != nil {
			return nil, err
		}
	}
	return *s.trees.Load(), nil
}

// scanDirectory deletes the records that end up to obsoleteEnd, and sets trees to the others. The caller holds mutex.
func (s *SealStore) scanDirectory(obsoleteEnd mtc.Serial) error {
	names, err := s.fs.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var trees []sequencerapi.SealedTree
	for _, name := range slices.Sorted(slices.Values(names)) {
		var tree sequencerapi.SealedTree
		var root []byte
		if _, err := fmt.Sscanf(name, sealNameFormat, &tree.LogNumber, &tree.Size, &root); err != nil {
			continue
		}
		if copy(tree.Root[:], root); mtc.NewSerial(tree.LogNumber, tree.Size) <= obsoleteEnd {
			_ = s.fs.Remove(s.fs.PathJoin(s.directory, name)) // The next Add tries again.
			delete(s.isWritten, tree)
		} else if name == formatSealName(tree) { // An interrupted write has a suffix.
			trees = append(trees, tree)
		}
	}
	s.trees.Store(&trees)
	return nil
}

// Add makes record durable, unless it is obsolete. It then deletes the records up to its certified size, and those of earlier logs.
//
// Recovery: a crash leaves the new record or all earlier ones, and perhaps both.
func (s *SealStore) Add(record *sequencerapi.SealRecord) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tree := record.Tree
	if s.lastWritten.Size > 0 && durablefile.IsMissing(s.fs, s.directory) {
		s.lastWritten, s.certifiedSize = sequencerapi.SealedTree{}, 0
		clear(s.isWritten)
	}
	if s.isWritten[tree] || tree.LogNumber == s.lastWritten.LogNumber && tree.Size <= s.certifiedSize {
		return nil
	}
	if s.lastWritten.Size == 0 {
		if err := durablefile.CreateDirectory(s.fs, s.directory, 0o700); err != nil {
			return err
		}
	}
	if err := replaceRecordFile(s.fs, s.fs.PathJoin(s.directory, formatSealName(tree)), record); err != nil {
		return err
	}
	if err := s.scanDirectory(mtc.NewSerial(tree.LogNumber, record.CertifiedSize)); err != nil {
		return err
	}
	if tree.Size > record.CertifiedSize { // Otherwise scanDirectory has deleted the record, and would never delete its key.
		s.isWritten[tree] = true
	}
	s.lastWritten, s.certifiedSize = tree, record.CertifiedSize
	return nil
}

// Read returns the record of tree. The error is fs.ErrNotExist if there is none, and tilestore.ErrCorrupt if it is corrupt.
func (s *SealStore) Read(tree sequencerapi.SealedTree) (*sequencerapi.SealRecord, error) {
	record, err := readStrictRecordFile[sequencerapi.SealRecord](s.fs, s.fs.PathJoin(s.directory, formatSealName(tree)))
	if err == nil && record.Tree != tree {
		return nil, fmt.Errorf("seal record of size %d: %w", tree.Size, fs.ErrNotExist)
	}
	return record, err
}

// CheckFiles verifies every record, and changes nothing.
func (s *SealStore) CheckFiles() error {
	trees, err := s.List()
	for _, tree := range trees {
		_, readErr := s.Read(tree)
		err = errors.Join(err, readErr)
	}
	return err
}

// Serve handles RecordSeal, off the loop.
func (s *SealStore) Serve(mux *rpc.Mux, loop eventloop.Loop) {
	var activeCount atomic.Int32
	sequencerapi.RecordSeal.Handle(mux, func(record *sequencerapi.SealRecord, reply func(*rpc.Empty, error)) {
		if activeCount.Add(1) > maxConcurrentSealRequests {
			activeCount.Add(-1)
			reply(nil, fmt.Errorf("%w: %d seal records are waiting for the disk", rpc.ErrOverloaded, maxConcurrentSealRequests))
			return
		}
		loop.Go(func() {
			defer activeCount.Add(-1)
			reply(&rpc.Empty{}, s.Add(record))
		}, func() {})
	})
}

// VerifySealRecord checks that the first size entries of the log, followed by the remaining ones of record, have the
// record's root. A mismatch or a gap is tilestore.ErrConflict.
func (l *Log) VerifySealRecord(size uint64, record *sequencerapi.SealRecord) error {
	if size < record.GetFirstIndex() || size > record.Tree.Size {
		return fmt.Errorf("%w: the recorded entries [%d, %d) do not continue size %d", tilestore.ErrConflict, record.GetFirstIndex(), record.Tree.Size, size)
	}
	extended := extendedTree{stored: l.Tiles, storedSize: size, leafHashes: tilestore.HashEntries(record.Entries[size-record.GetFirstIndex():])}
	return extended.verifyConsistency(record.Tree.Size, record.Tree.Root, nil)
}
