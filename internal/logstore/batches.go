package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// recordsPerFile makes files of about 10 MB, the unit of deletion and of the start-up scan.
	recordsPerFile  = 1024
	batchFileSuffix = ".batches"
	// indexedFileCount is the number of the newest files whose frames stay in memory. They take 8 MiB.
	indexedFileCount = 256
)

// ErrNoBatch reports an index whose batch record has expired. Clients get a final response for it, so a record that
// is merely missing on this node is another error.
var ErrNoBatch = errors.New("no batch record")

// BatchStore contains the contiguous batch records of one log in append-only files, each named after
// its first index. It is safe for concurrent use.
type BatchStore struct {
	fs        vfs.FS
	directory string
	// findTileOffset returns 0, or where the record with the first entry of the tile of index was in its file.
	findTileOffset func(index uint64) int64

	writeMutex sync.Mutex // serializes changes; taken before mutex
	tail       vfs.File   // the last file, open for writing
	dirty      bool       // tail has unsynchronized writes
	failure    error      // tilestore.ErrClosed, or a failed fsync, after which the kernel may have dropped the writes

	mutex   sync.RWMutex
	files   []*batchFile // ascending and never empty; only the last one grows
	corrupt *batchFile   // a file in which a read found corruption, or nil
	// expiredSize is the largest index of DeleteBefore.
	expiredSize uint64

	// subtrees is a direct-mapped cache for FindSubtree, indexed by the checksum of a record.
	subtrees [4096]atomic.Pointer[cachedSubtree]
}

// cachedSubtree is the first subtree of the record in a frame. The frame's checksum distinguishes a record that a restore has replaced.
type cachedSubtree struct {
	frame frame
	first mtc.Subtree
}

type batchFile struct {
	start  uint64
	frames []frame // nil until first use, and again after startFile has released them; never nil in the last file
	// isMissing marks the records from start to the next file, which no file contains until a repair.
	isMissing bool
}

func openBatchStore(fs vfs.FS, directory string) (*BatchStore, error) {
	s := &BatchStore{fs: fs, directory: directory}
	if err := s.listFiles(); err != nil {
		return nil, err
	}
	if len(s.files) == 0 {
		return s, s.startFile(0)
	}
	return s, s.recoverTail()
}

// listFiles sets files from the directory.
func (s *BatchStore) listFiles() error {
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if digits, found := strings.CutSuffix(name, batchFileSuffix); found {
			start, err := strconv.ParseUint(digits, 10, 64)
			if err != nil {
				return fmt.Errorf("unexpected file %s in %s", name, s.directory)
			}
			s.files = append(s.files, &batchFile{start: start})
		}
	}
	return nil
}

// recoverTail opens the last file, whose end a crash may have torn.
func (s *BatchStore) recoverTail() error {
	last := s.files[len(s.files)-1]
	file, err := openForAppend(s.fs, s.formatPath(last.start))
	if err != nil {
		return err
	}
	s.replaceTail(file)
	intact, err := recoverFrames(file, last.start)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last.frames = intact
	return durablefile.SyncDirectory(s.fs, s.directory)
}

func (s *BatchStore) replaceTail(file vfs.File) {
	if s.tail != nil {
		_ = s.tail.Close() // It is synchronized, expired, or about to be written again.
	}
	s.tail, s.dirty = file, true
}

func (s *BatchStore) recover() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.failure != nil && !errors.Is(s.failure, tilestore.ErrClosed) {
		s.failure = s.recoverTail()
	}
	return s.failure
}

func (s *BatchStore) formatPath(start uint64) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%015d%s", start, batchFileSuffix))
}

// startFile makes an empty file for records from index start the last one. After a crash,
// recoverTail finds the file and completes its magic.
func (s *BatchStore) startFile(start uint64) error {
	if durablefile.IsMissing(s.fs, s.directory) {
		if err := durablefile.CreateDirectory(s.fs, s.directory, 0o700); err != nil {
			return err
		}
	}
	file, err := s.fs.Create(s.formatPath(start), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(fileMagic), 0)
	if err = errors.Join(err, durablefile.SyncDirectory(s.fs, s.directory)); err != nil {
		return errors.Join(err, file.Close(), s.fs.Remove(s.formatPath(start)))
	}
	s.replaceTail(file)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, &batchFile{start: start, frames: []frame{}})
	for _, older := range s.files[:max(len(s.files)-indexedFileCount, 0)] {
		older.frames = nil
	}
	return nil
}

// End returns the end index of the last record.
func (s *BatchStore) End() uint64 {
	end, _, _ := s.describeTail()
	return end
}

func (s *BatchStore) getExpiredSize() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.expiredSize
}

func (s *BatchStore) describeTail() (end uint64, nextOffset int64, recordCount int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	last := s.files[len(s.files)-1]
	if len(last.frames) == 0 {
		return last.start, int64(len(fileMagic)), 0
	}
	newest := last.frames[len(last.frames)-1]
	return newest.end, newest.nextOffset(), len(last.frames)
}

// Append stores record, which is durable after Sync. It ignores a record below End, so a replay
// after a crash is harmless.
func (s *BatchStore) Append(record *sequencerapi.BatchRecord) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	end, offset, recordCount := s.describeTail()
	if s.failure != nil || record.End <= end {
		return s.failure
	}
	if record.Start != end {
		return fmt.Errorf("batch record [%d, %d) does not follow the stored records, which end at %d", record.Start, record.End, end)
	}
	if recordCount >= recordsPerFile {
		if err := s.completeTail(); err != nil {
			return err
		}
		offset = int64(len(fileMagic))
	}
	s.dirty = true
	added, err := writeFrame(s.tail, offset, record.Start, record.End, record)
	if durablefile.IsUnreadable(err) { // Every append to that block fails until recover replaces the file.
		s.failure = err
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.files[len(s.files)-1]
	last.frames = append(last.frames, added)
	return nil
}

// completeTail continues in a new file. Only the last file may have a torn end, so it first makes the
// current one durable.
func (s *BatchStore) completeTail() error {
	if err := s.syncTail(); err != nil {
		return err
	}
	return s.startFile(s.End())
}

// DeleteFrom deletes the records that end after index. After a crash, those of the last remaining
// file are back unless an Append has overwritten the first.
func (s *BatchStore) DeleteFrom(index uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for s.failure == nil && len(s.files) > 1 && s.files[len(s.files)-1].start > index {
		if err := s.fs.Remove(s.formatPath(s.files[len(s.files)-1].start)); err != nil {
			return err
		}
		s.mutex.Lock()
		s.files = slices.Clip(s.files[:len(s.files)-1])
		s.mutex.Unlock()
		s.failure = s.recoverTail() // It also makes the removal durable.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.files[len(s.files)-1]
	last.frames = slices.Clip(last.frames[:sort.Search(len(last.frames), func(i int) bool { return last.frames[i].end > index })])
	return s.failure
}

// Sync makes all appended records durable.
func (s *BatchStore) Sync() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.syncTail()
}

func (s *BatchStore) syncTail() error {
	if s.dirty && s.failure == nil {
		s.dirty, s.failure = false, s.tail.Sync()
		if last := s.files[len(s.files)-1]; durablefile.IsMissing(s.fs, s.formatPath(last.start)) {
			_ = s.recordCorruption(last, tilestore.ErrCorrupt)
		}
	}
	return s.failure
}

// FindSubtree returns the subtree that certifies index. Repeated calls for a record rarely read the disk.
func (s *BatchStore) FindSubtree(index uint64) (mtc.Subtree, error) {
	source, found, err := s.findFrame(index)
	if err != nil {
		return mtc.Subtree{}, s.recordCorruption(source, err)
	}
	slot := &s.subtrees[found.checksum%uint32(len(s.subtrees))]
	cached := slot.Load()
	if cached == nil || cached.frame != found {
		record, err := s.readFrame(source, found)
		if err != nil {
			return mtc.Subtree{}, err
		}
		cached = &cachedSubtree{found, record.Subtrees[0].Subtree}
		slot.Store(cached)
	}
	if index < cached.first.End {
		return cached.first, nil
	}
	return mtc.Subtree{Start: cached.first.End, End: found.end}, nil
}

// Read returns the record that contains index.
func (s *BatchStore) Read(index uint64) (*sequencerapi.BatchRecord, error) {
	source, found, err := s.findFrame(index)
	if err != nil {
		return nil, s.recordCorruption(source, err)
	}
	return s.readFrame(source, found)
}

func (s *BatchStore) readFrame(source *batchFile, found frame) (*sequencerapi.BatchRecord, error) {
	file, err := s.openFile(source)
	if err != nil {
		return nil, s.recordCorruption(source, err)
	}
	defer file.Close()
	record, err := readRecord[sequencerapi.BatchRecord](file, found)
	return record, s.recordCorruption(source, err)
}

func (s *BatchStore) findFrame(index uint64) (source *batchFile, found frame, err error) {
	s.mutex.RLock()
	position := sort.Search(len(s.files), func(i int) bool { return s.files[i].start > index }) - 1
	if position < 0 {
		s.mutex.RUnlock()
		return nil, frame{}, fmt.Errorf("%w: index %d has expired", ErrNoBatch, index)
	}
	source, frames, isLast := s.files[position], s.files[position].frames, position == len(s.files)-1
	s.mutex.RUnlock()
	if frames == nil {
		if found, ok := s.seekFrame(source, index); ok {
			return source, found, nil
		}
		if frames, err = s.indexFile(source); err != nil {
			return source, frame{}, err
		}
	}
	switch i := sort.Search(len(frames), func(i int) bool { return frames[i].end > index }); {
	case i < len(frames):
		return source, frames[i], nil
	case isLast:
		return source, frame{}, fmt.Errorf("the stored batch records end before index %d", index)
	default:
		return source, frame{}, fmt.Errorf("%w: %s ends before index %d", tilestore.ErrCorrupt, s.formatPath(source.start), index)
	}
}

// seekFrame finds the frame of index with a few reads from findTileOffset, where indexFile would read the headers of all frames.
// A repair may have outdated that offset, so after any failure the caller must use indexFile.
func (s *BatchStore) seekFrame(source *batchFile, index uint64) (found frame, ok bool) {
	offset := s.findTileOffset(index)
	if offset == 0 {
		return found, false
	}
	if index-index%tilestore.TileWidth < source.start { // The tile starts in an earlier file.
		offset = int64(len(fileMagic))
	}
	file, err := s.openFile(source)
	if err != nil {
		return found, false
	}
	defer file.Close()
	var header [frameHeaderSize]byte
	for {
		if found, ok, _ = readHeader(file, &header, offset); !ok || index < found.end {
			return found, ok && found.start <= index
		}
		offset = found.nextOffset()
	}
}

func (s *BatchStore) openFile(target *batchFile) (vfs.File, error) {
	file, err := s.fs.Open(s.formatPath(target.start))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", tilestore.ErrCorrupt, err)
	}
	return file, classifyReadError(err)
}

func (s *BatchStore) indexFile(target *batchFile) ([]frame, error) {
	file, err := s.openFile(target)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	frames, err := scanFrames(file, target.start)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.frames = frames
	return frames, nil
}

// DeleteBefore deletes the files whose records all end at or before index, which must be the
// boundary of a record. If index is beyond End, the next record starts there. If the first file starts
// after index, the records before it are lost, not expired, and it marks them for repair.
func (s *BatchStore) DeleteBefore(index uint64) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	if index > s.End() {
		if err := s.startFile(index); err != nil {
			return err
		}
	}
	// A file that reappears after a crash is deleted by the next call.
	for len(s.files) > 1 && s.files[1].start <= index {
		expired := s.files[0]
		s.mutex.Lock()
		s.files = s.files[1:]
		s.mutex.Unlock()
		if err := s.fs.Remove(s.formatPath(expired.start)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expiredSize = max(s.expiredSize, index)
	if first := s.files[0]; first.start > s.expiredSize {
		s.markMissing(0, s.expiredSize)
	} else if first.isMissing && first.start < s.expiredSize { // Peers may have deleted the earlier records.
		s.files = s.files[1:]
		s.markMissing(0, s.expiredSize)
	}
	return nil
}

// markMissing inserts a missing file at position in files, and marks it for repair. The caller holds both mutexes.
func (s *BatchStore) markMissing(position int, start uint64) {
	s.corrupt = &batchFile{start: start, isMissing: true}
	s.files = slices.Insert(s.files, position, s.corrupt)
}

func (s *BatchStore) close() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.failure = tilestore.ErrClosed
	return s.tail.Close()
}
