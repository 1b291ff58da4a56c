package tilestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/durablefile"
)

// uploadConcurrency bounds the segments that Offload uploads at once.
const uploadConcurrency = 4

// Archive is remote storage for the sealed segments of one store. Its methods are called
// concurrently, and each returns within a bounded time.
type Archive interface {
	// Put atomically creates or replaces an object. The object is durable when Put returns nil.
	Put(ctx context.Context, name string, data *io.SectionReader) error
	// ReadAt fills buffer. It returns fs.ErrNotExist for a missing object and io.EOF for one
	// that is too short; any other error is temporary.
	ReadAt(name string, buffer []byte, offset int64) error
	// Probe is ReadAt for the first byte of an object, after evicting the object from any cache.
	Probe(ctx context.Context, name string) error
	// RemoveBefore deletes every object whose name sorts before name.
	RemoveBefore(ctx context.Context, name string) error
}

// Offload moves the oldest sealed segments to Options.Archive until the local ones take at most
// localBytes. A segment that fails verification stays, and is listed in CorruptSegments. Offload
// must not run concurrently with itself or Prune. Both also work after a failed write.
//
// The segments that Root needs for pinnedSizes stay too, beyond localBytes.
func (s *Store) Offload(ctx context.Context, localBytes int64, pinnedSizes ...uint64) error {
	if s.files.archive == nil {
		return errors.New("the tile store has no archive")
	}
	numbers, err := s.selectForOffload(localBytes)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	for _, number := range numbers {
		if !slices.ContainsFunc(pinnedSizes, func(size uint64) bool { return size>>s.height == number && size%s.SegmentSize() != 0 }) {
			group.Go(func() error { return s.offloadSegment(ctx, number) })
		}
	}
	err = group.Wait()
	return errors.Join(err, s.findFirstLocal(s.files.firstLocal.Load()))
}

// FirstLocalIndex returns the index from which no entry is pruned or archived.
func (s *Store) FirstLocalIndex() uint64 {
	return max(s.MinimumIndex(), s.files.firstLocal.Load()<<s.height)
}

// IsRootArchived reports whether Root may wait for the archive at size.
func (s *Store) IsRootArchived(size uint64) bool {
	return size%s.SegmentSize() != 0 && s.MinimumIndex() < size && size < s.FirstLocalIndex()
}

// HasSegmentFile reports whether a segment has a local file.
func (s *Store) HasSegmentFile(number uint64) bool {
	return !durablefile.IsMissing(s.directory.fs, s.files.directory.join(formatSegmentName(number)))
}

// ProbeSegment lists a sealed segment in CorruptSegments if it has neither a file nor an object.
func (s *Store) ProbeSegment(ctx context.Context, number uint64) error {
	err := fs.ErrNotExist
	if !s.files.evictUnlessDeleted(number) {
		err = s.files.readLocal(number, make([]byte, 1), 0)
	}
	if s.files.archive != nil && errors.Is(err, fs.ErrNotExist) {
		err = s.files.describeArchiveError(number, s.files.archive.Probe(ctx, formatSegmentName(number)))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return s.files.reportMissing(number)
	}
	return err
}

// RecheckArchivedSegment removes an archived segment from CorruptSegments if a new download is intact, because
// only a response may have been damaged. It reports whether it has.
func (s *Store) RecheckArchivedSegment(ctx context.Context, number uint64) bool {
	isIntact := s.isArchived(number) && s.ProbeSegment(ctx, number) == nil && s.CheckSegment(number) == nil
	if isIntact {
		s.files.setCorrupt(number, false)
	}
	return isIntact
}

// loadRetention reads the retention file, and sets FirstLocalIndex from it.
func (s *Store) loadRetention() error {
	if err := s.retention.load(); err != nil {
		return err
	}
	record := s.retention.get()
	if record.sequence > 0 {
		record.archivedEnd = min(record.archivedEnd, s.sealedCount)
		record.pruning.Ages.Rewind(s.Size()) // After Truncate, other entries can get the later indexes.
		s.retention.set(record)
		return s.findFirstLocal(record.archivedEnd)
	}
	err := s.findFirstLocal(s.sealedCount)
	s.retention.set(retentionRecord{archivedEnd: s.files.firstLocal.Load()})
	return err
}

// isArchived reports whether a segment that is not pruned may lack a file.
func (s *Store) isArchived(number uint64) bool {
	record := s.retention.get()
	return number < s.files.firstLocal.Load() && record.isArchived(number)
}

// findFirstLocal sets FirstLocalIndex to the start of the consecutive files below segment first. No segment from first on
// is archived, so a missing file there was deleted.
func (s *Store) findFirstLocal(first uint64) error {
	if s.files.archive == nil {
		return nil
	}
	numbers, err := s.files.list()
	if err != nil {
		return err
	}
	for _, number := range slices.Backward(numbers) {
		if number+1 == first {
			first = number
		}
	}
	s.files.firstLocal.Store(first)
	return nil
}

// selectForOffload returns the local segments that exceed the limit.
func (s *Store) selectForOffload(localBytes int64) (numbers []uint64, err error) {
	start, end := s.getSealedRange()
	if numbers, err = s.files.list(); err != nil {
		return nil, err
	}
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number < start || number >= end })
	for ; len(numbers) > 0; numbers = numbers[:len(numbers)-1] {
		newest := numbers[len(numbers)-1]
		info, err := s.directory.fs.Stat(s.files.directory.join(formatSegmentName(newest)))
		if err != nil {
			return nil, err
		}
		if localBytes -= info.Size(); localBytes < 0 {
			break
		}
	}
	return numbers, nil
}

func (s *Store) offloadSegment(ctx context.Context, number uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	data, err := s.readVerifiedSegment(number)
	if errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	// Recovery: Open does not consult the archive for the end of the log, so the root record
	// of a segment is durable before its local file is removed.
	if err := s.runReclaim(func() error { return s.syncRoots(number + 1) }); err != nil {
		return err
	}
	if err := s.files.archive.Put(ctx, formatSegmentName(number), data); err != nil {
		return fmt.Errorf("archive segment %d: %w", number, err)
	}
	for first := s.files.firstLocal.Load(); first <= number && !s.files.firstLocal.CompareAndSwap(first, number+1); {
		first = s.files.firstLocal.Load()
	}
	return s.runReclaim(func() error { return s.removeArchived(number) }) // After Close the path may be another store's.
}

// removeArchived deletes the file of an uploaded segment. The caller holds syncMutex.
//
// Recovery: the record comes first, so a missing file that it does not cover was deleted by someone else. If the removal is
// lost, the next Offload uploads the same bytes again. Where the record needs the space, a crash causes a needless repair.
func (s *Store) removeArchived(number uint64) error {
	record := s.retention.get()
	record.addArchived(number, s.files.prunedCount.Load())
	err := s.retention.write(record)
	if err != nil && !durablefile.IsDiskFull(err) {
		return err
	}
	if removeErr := s.files.remove(number); removeErr != nil || err == nil {
		return removeErr
	}
	return s.retention.write(record)
}
