package tilestore

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/durablefile"
)

// logWriter makes the segments durable, and loads them at Open. It owns the tail file, the roots file and the manifest.
type logWriter struct {
	segments      *segmentTable
	directory     directory
	logger        *slog.Logger
	residentBytes int64
	replacedPaths []string

	// syncMutex serializes all changes of the store's files.
	syncMutex sync.Mutex
	roots     *rootsFile  // guarded by syncMutex
	tail      *tailWriter // guarded by syncMutex; nil until the first Sync

	failure       atomic.Pointer[error] // a failed write until Recover, or ErrClosed
	unsyncedBytes atomic.Int64          // memory appended since the last Sync began
}

func (w *logWriter) sync() error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	return w.runWrite(w.writeUnsynced)
}

func (w *logWriter) syncAfterFailure() error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	if err := w.getFailure(); errors.Is(err, ErrClosed) {
		return err
	}
	_ = errors.Join(w.closeTail(), w.roots.close()) // both files are about to be written again
	w.roots.validCount = int(w.segments.getMinimumIndex() >> w.segments.height)
	w.setFailure(w.describeWriteError(w.writeUnsynced()))
	return w.getFailure()
}

func (w *logWriter) describeWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("write to tile store %s: %w", w.directory.path, err)
}

// runWrite calls write unless an earlier write failed, and records its failure. The caller holds
// syncMutex.
func (w *logWriter) runWrite(write func() error) error {
	if err := w.getFailure(); err != nil {
		return err
	}
	if err := write(); err != nil {
		w.setFailure(w.describeWriteError(err))
	}
	return w.getFailure()
}

// runReclaim calls write, which leads to free space, under syncMutex. Recover may need that space, so an
// earlier failure does not prevent write, which must not rely on what has failed. It may be repeated after an error.
func (w *logWriter) runReclaim(write func() error) error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	if err := w.getFailure(); errors.Is(err, ErrClosed) {
		return err
	}
	return w.describeWriteError(write())
}

func (w *logWriter) writeUnsynced() error {
	w.unsyncedBytes.Store(0)
	if err := w.restoreMetadata(); err != nil {
		return err
	}
	complete, last := w.segments.collectUnsealed()
	if len(complete) == 0 && w.tail != nil && !w.isTailDeleted() {
		return w.tail.appendRecords(last)
	}
	// The first Sync after Open also comes here. What Open read may have been only in the page
	// cache, even marked clean by a failed fsync, so the tail is written again in a new file.
	if err := w.sealSegments(complete); err != nil {
		return err
	}
	err := w.closeTail()
	if err == nil {
		w.tail, err = w.replaceTail(last)
	}
	return err
}

// restoreMetadata writes a deleted manifest or roots file again, without which Open loses pruned and archived
// segments. It fails without the directory of the segments, so that the owner copies the whole log.
func (w *logWriter) restoreMetadata() error {
	if !w.roots.isDeleted() && !durablefile.IsMissing(w.directory.fs, w.directory.join(manifestName)) {
		return w.restoreSegmentDirectory()
	}
	if err := w.segments.files.syncDirectory(); err != nil {
		return err
	}
	prunedCount, sealedCount := w.segments.getSealedRange()
	return errors.Join(w.syncRoots(sealedCount), manifest{w.segments.height, w.segments.getRoots()[:prunedCount]}.write(w.directory))
}

// restoreSegmentDirectory lists the segments of a deleted or emptied directory for repair, with Options.RecordsCorruption. The store stays
// open, because its open files may be the last copy.
func (w *logWriter) restoreSegmentDirectory() error {
	path := w.segments.files.directory.path
	if _, end := w.segments.getSealedRange(); w.segments.getFirstLocalIndex()>>w.segments.height < end {
		path = w.segments.files.directory.join(formatSegmentName(end - 1))
	}
	if !w.segments.files.hasMarkers || !durablefile.IsMissing(w.directory.fs, path) {
		return nil
	}
	return errors.Join(w.segments.files.directory.create(), w.segments.markMissingSegments())
}

// isTailDeleted reports whether appends to the open tail file would succeed without being stored.
func (w *logWriter) isTailDeleted() bool {
	return durablefile.IsMissing(w.directory.fs, w.directory.join(tailName))
}

// sealSegments writes the files of complete segments and releases their memory.
//
// Recovery: a segment is durable once its directory is synchronized. Its root record is written
// only then and is not synchronized, because recoverRoots reads a missing root from the segment.
// Until replaceTail, the old tail file starts below the sealed size, and replayTail ignores it.
func (w *logWriter) sealSegments(segments []*memorySegment) error {
	for _, segment := range segments {
		if err := w.segments.files.write(segment); err != nil {
			return err
		}
		for _, path := range w.replacedPaths {
			if err := w.removeDuplicate(segment, path); err != nil {
				return err
			}
		}
	}
	if err := w.segments.files.syncDirectory(); err != nil {
		return err
	}
	w.segments.markSealed(len(segments))
	return w.roots.write(w.segments.getRoots())
}

func (w *logWriter) getFailure() error {
	if failure := w.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// setFailure makes err the result of later writes: after a failed write or fsync the contents of
// the file are unknown. The caller holds syncMutex.
func (w *logWriter) setFailure(err error) {
	w.failure.Store(&err)
}

func (w *logWriter) close() error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	w.setFailure(ErrClosed)
	return errors.Join(w.closeTail(), w.roots.close(), w.segments.files.close())
}
