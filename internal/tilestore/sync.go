package tilestore

import (
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/durablefile"
)

// Sync makes every entry that was appended before the call durable. It costs one fsync unless a
// segment was completed. After an error every write fails until Recover or Open succeeds.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.runWrite(s.writeUnsynced)
}

// Recover is Sync for a store whose write has failed, for example on a full disk. It relies on no
// write that the failure may have affected: it writes the unsealed entries, which are in memory or
// were synchronized before, to new files. On success the store accepts writes again and has lost nothing.
func (s *Store) Recover() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.Err(); errors.Is(err, ErrClosed) {
		return err
	}
	_ = errors.Join(s.closeTail(), s.roots.close()) // both files are about to be written again
	s.roots.validCount = int(s.MinimumIndex() >> s.height)
	s.setFailure(s.describeWriteError(s.writeUnsynced()))
	return s.Err()
}

func (s *Store) describeWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("write to tile store %s: %w", s.directory.path, err)
}

// runWrite calls write unless an earlier write failed, and records its failure. The caller holds
// syncMutex.
func (s *Store) runWrite(write func() error) error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := write(); err != nil {
		s.setFailure(s.describeWriteError(err))
	}
	return s.Err()
}

// runReclaim calls write, which leads to free space, under syncMutex. Recover may need that space, so an
// earlier failure does not prevent write, which must not rely on what has failed. It may be repeated after an error.
func (s *Store) runReclaim(write func() error) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.Err(); errors.Is(err, ErrClosed) {
		return err
	}
	return s.describeWriteError(write())
}

func (s *Store) writeUnsynced() error {
	s.unsyncedBytes.Store(0)
	if err := s.restoreMetadata(); err != nil {
		return err
	}
	complete, last := s.collectUnsealed()
	if len(complete) == 0 && s.tail != nil && !s.isTailDeleted() {
		return s.tail.appendRecords(last)
	}
	// The first Sync after Open also comes here. What Open read may have been only in the page
	// cache, even marked clean by a failed fsync, so the tail is written again in a new file.
	if err := s.sealSegments(complete); err != nil {
		return err
	}
	err := s.closeTail()
	if err == nil {
		s.tail, err = s.replaceTail(last)
	}
	return err
}

// restoreMetadata writes a deleted manifest or roots file again, without which Open loses pruned and archived
// segments. It fails without the directory of the segments, so that the owner copies the whole log.
func (s *Store) restoreMetadata() error {
	if !s.roots.isDeleted() && !durablefile.IsMissing(s.directory.fs, s.directory.join(manifestName)) {
		return s.restoreSegmentDirectory()
	}
	if err := s.files.syncDirectory(); err != nil {
		return err
	}
	prunedCount, sealedCount := s.getSealedRange()
	return errors.Join(s.syncRoots(sealedCount), manifest{s.height, s.SegmentRoots()[:prunedCount]}.write(s.directory))
}

// restoreSegmentDirectory lists the segments of a deleted or emptied directory for repair, with Options.RecordsCorruption. The store stays
// open, because its open files may be the last copy.
func (s *Store) restoreSegmentDirectory() error {
	path := s.files.directory.path
	if _, end := s.getSealedRange(); s.FirstLocalIndex()>>s.height < end {
		path = s.files.directory.join(formatSegmentName(end - 1))
	}
	if !s.files.hasMarkers || !durablefile.IsMissing(s.directory.fs, path) {
		return nil
	}
	return errors.Join(s.files.directory.create(), s.markMissingSegments())
}

// isTailDeleted reports whether appends to the open tail file would succeed without being stored.
func (s *Store) isTailDeleted() bool {
	return durablefile.IsMissing(s.directory.fs, s.directory.join(tailName))
}

// collectUnsealed returns the complete segments that have no file, and the entries after them.
func (s *Store) collectUnsealed() (complete []*memorySegment, last segmentSnapshot) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	complete = slices.Clone(s.unsealed)
	if s.size%s.SegmentSize() == 0 {
		return complete, segmentSnapshot{firstIndex: s.size}
	}
	return complete[:len(complete)-1], complete[len(complete)-1].takeSnapshot()
}

// sealSegments writes the files of complete segments and releases their memory.
//
// Recovery: a segment is durable once its directory is synchronized. Its root record is written
// only then and is not synchronized, because recoverRoots reads a missing root from the segment.
// Until replaceTail, the old tail file starts below the sealed size, and replayTail ignores it.
func (s *Store) sealSegments(segments []*memorySegment) error {
	for _, segment := range segments {
		if err := s.files.write(segment); err != nil {
			return err
		}
		for _, path := range s.replacedPaths {
			if err := s.removeDuplicate(segment, path); err != nil {
				return err
			}
		}
	}
	if err := s.files.syncDirectory(); err != nil {
		return err
	}
	s.mutex.Lock()
	s.sealedCount += uint64(len(segments))
	s.unsealed = slices.Delete(s.unsealed, 0, len(segments))
	s.mutex.Unlock()
	return s.roots.write(s.SegmentRoots())
}
