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
	"heliotrope.example/mtca/mtc"
)

// uploadConcurrency bounds the segments that Offload uploads at once.
const uploadConcurrency = 4

// Archive is remote storage for the sealed segments of one store. Its methods are called
// concurrently, and each returns within a bounded time.
type Archive interface {
	// Put atomically creates or replaces an object. The object is durable when Put returns nil.
	Put(ctx context.Context, name string, data *io.SectionReader) error
	// ReadAt fills buffer. It returns fs.ErrNotExist for a missing object and io.EOF for one
	// that is too short; any other error is temporary. Without the permission to list, a missing object gives fs.ErrPermission.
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
// The segments that Root needs for pinnedSizes stay too, beyond localBytes. So does a segment beyond all of them whose
// object has other entries: those may be cosigned ones of an earlier store, and these of a fork.
func (s *Store) Offload(ctx context.Context, localBytes int64, pinnedSizes ...uint64) error {
	return s.archiver.offload(ctx, localBytes, pinnedSizes)
}

// archiver moves sealed segments to the Archive, and deletes the pruned ones there.
type archiver struct {
	segments *segmentTable
	writer   *logWriter
}

func (a *archiver) offload(ctx context.Context, localBytes int64, pinnedSizes []uint64) error {
	if a.segments.files.archive == nil {
		return errors.New("the tile store has no archive")
	}
	numbers, err := a.selectForOffload(localBytes)
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool {
		return slices.ContainsFunc(pinnedSizes, func(size uint64) bool {
			return size>>a.segments.height == number && size%a.segments.getSegmentSize() != 0
		})
	})
	if err == nil && len(numbers) > 0 {
		err = a.lowerArchivedCount(ctx, numbers[0])
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	for _, number := range numbers {
		group.Go(func() error {
			if len(pinnedSizes) > 0 && (number+1)<<a.segments.height > slices.Max(pinnedSizes) {
				if hasOther, err := a.hasOtherObject(ctx, number); hasOther || err != nil {
					return err
				}
			}
			return a.offloadSegment(ctx, number)
		})
	}
	err = group.Wait()
	return errors.Join(err, a.findFirstLocal(a.segments.files.firstLocal.Load()))
}

// hasOtherObject reports whether the archive has an object for segment number with another root than the store's.
func (a *archiver) hasOtherObject(ctx context.Context, number uint64) (bool, error) {
	readRoot := func() (mtc.Hash, error) {
		return readSegmentRoot(func(number uint64, buffer []byte, offset int64) error {
			return a.segments.files.archive.ReadAt(formatSegmentName(number), buffer, offset)
		}, segmentLayout{a.segments.height}, number)
	}
	root, err := readRoot()
	if errors.Is(err, fs.ErrPermission) && a.deniesOnlyMissingObjects(ctx) {
		if root, err = readRoot(); errors.Is(err, fs.ErrPermission) { // The first denial may have been that of an outage.
			return false, nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, ErrCorrupt) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("archive segment %d: %w", number, err)
	}
	return root != a.segments.getRoots()[number], nil
}

// deniesOnlyMissingObjects reports whether the archive permits reads, but not listings.
func (a *archiver) deniesOnlyMissingObjects(ctx context.Context) bool {
	const unusedName = "unused"
	archive := a.segments.files.archive
	return errors.Is(archive.ReadAt(unusedName, make([]byte, 1), 0), fs.ErrPermission) &&
		(archive.Probe(ctx, minimumObjectName) == nil || a.checkReads(ctx) == nil)
}

// IsRootArchived reports whether Root may wait for the archive at size.
func (s *Store) IsRootArchived(size uint64) bool {
	return size%s.SegmentSize() != 0 && s.MinimumIndex() < size && size < s.FirstLocalIndex()
}

// loadRetention reads the retention file, and sets FirstLocalIndex from it.
func (a *archiver) loadRetention() error {
	if err := a.segments.retention.load(); err != nil {
		return err
	}
	record := a.segments.retention.get()
	prunedCount, _ := a.segments.getSealedRange()
	if record.sequence > 0 {
		record.firstStoredSegment = min(record.firstStoredSegment, prunedCount)
		record.archivedEnd = min(record.archivedEnd, a.segments.sealedCount)
		record.pruning.Ages.Rewind(a.segments.getSize()) // After Truncate, other entries can get the later indexes.
		a.segments.retention.set(record)
		return a.findFirstLocal(record.archivedEnd)
	}
	err := a.findFirstLocal(a.segments.sealedCount)
	a.segments.retention.set(retentionRecord{archivedEnd: a.segments.files.firstLocal.Load(), firstStoredSegment: prunedCount})
	return err
}

// findFirstLocal sets FirstLocalIndex to the start of the consecutive files below segment first. No segment from first on
// is archived, so a missing file there was deleted.
func (a *archiver) findFirstLocal(first uint64) error {
	if a.segments.files.archive == nil {
		return nil
	}
	numbers, err := a.segments.files.list()
	if err != nil {
		return err
	}
	for _, number := range slices.Backward(numbers) {
		if number+1 == first {
			first = number
		}
	}
	a.segments.files.firstLocal.Store(first)
	return nil
}

// selectForOffload returns the local segments that exceed the limit.
func (a *archiver) selectForOffload(localBytes int64) (numbers []uint64, err error) {
	start, end := a.segments.getSealedRange()
	if numbers, err = a.segments.files.list(); err != nil {
		return nil, err
	}
	numbers = slices.DeleteFunc(numbers, func(number uint64) bool { return number < start || number >= end })
	for ; len(numbers) > 0; numbers = numbers[:len(numbers)-1] {
		newest := numbers[len(numbers)-1]
		info, err := a.writer.directory.fs.Stat(a.segments.files.directory.join(formatSegmentName(newest)))
		if err != nil {
			return nil, err
		}
		if localBytes -= info.Size(); localBytes < 0 {
			break
		}
	}
	return numbers, nil
}

func (a *archiver) offloadSegment(ctx context.Context, number uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	data, err := a.segments.readVerifiedSegment(number)
	if errors.Is(err, ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	// Recovery: Open does not consult the archive for the end of the log, so the root record
	// of a segment is durable before its local file is removed.
	if err := a.writer.runReclaim(func() error { return a.writer.syncRoots(number + 1) }); err != nil {
		return err
	}
	if err := a.segments.files.archive.Put(ctx, formatSegmentName(number), data); err != nil {
		return fmt.Errorf("archive segment %d: %w", number, err)
	}
	for first := a.segments.files.firstLocal.Load(); first <= number && !a.segments.files.firstLocal.CompareAndSwap(first, number+1); {
		first = a.segments.files.firstLocal.Load()
	}
	return a.writer.runReclaim(func() error { return a.removeArchived(number) }) // After Close the path may be another store's.
}

// removeArchived deletes the file of an uploaded segment. The caller holds syncMutex.
//
// Recovery: the record comes first, so a missing file that it does not cover was deleted by someone else. If the removal is
// lost, the next Offload uploads the same bytes again. Where the record needs the space, a crash causes a needless repair.
func (a *archiver) removeArchived(number uint64) error {
	record := a.segments.retention.get()
	record.addArchived(number, a.segments.files.prunedCount.Load())
	err := a.segments.retention.write(record)
	if err != nil && !durablefile.IsDiskFull(err) {
		return err
	}
	if removeErr := a.segments.files.remove(number); removeErr != nil || err == nil {
		return removeErr
	}
	return a.segments.retention.write(record)
}
