package tilestore

import (
	"errors"
	"fmt"
)

// Sync makes every entry that was appended before the call durable. It costs one fsync unless it
// seals a segment. After an error every write fails until Recover or Open succeeds.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	return s.runWrite(s.writeUnsynced)
}

// Recover is Sync for a store whose write has failed, for example on a full disk. It relies on no
// file that the failure may have affected: it writes the unsealed entries, which are all still in
// memory, to new files. On success the store accepts writes again and has lost nothing.
func (s *Store) Recover() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.Err(); errors.Is(err, ErrClosed) {
		return err
	}
	_ = s.closeTail() // the file is about to be replaced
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

func (s *Store) writeUnsynced() error {
	s.unsyncedBytes.Store(0)
	complete, snapshots := s.collectUnsealed()
	if s.tail != nil && len(complete) == 0 {
		return s.tail.appendRecords(snapshots)
	}
	// A second complete segment is not deferred, which bounds memory if sealing falls behind.
	if s.tail != nil && len(complete) == 1 && s.scheduleSeal != nil {
		err := s.tail.appendRecords(snapshots)
		if err == nil && !s.isSealPending {
			s.isSealPending = true
			s.scheduleSeal(s.sealDeferred)
		}
		return err
	}
	// The first Sync after Open also comes here. What Open read may have been only in the page
	// cache, even marked clean by a failed fsync, so the tail is written again in a new file.
	if err := s.sealSegments(complete); err != nil {
		return err
	}
	err := s.closeTail()
	if err == nil {
		s.tail, err = replaceTail(s.directory, snapshots[len(complete):])
	}
	return err
}

// collectUnsealed returns the complete segments that are not sealed, and a snapshot of each
// unsealed segment, complete or not.
func (s *Store) collectUnsealed() (complete []*memorySegment, snapshots []segmentSnapshot) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, segment := range s.unsealed {
		if segment.isComplete() {
			complete = append(complete, segment)
		}
		snapshots = append(snapshots, segment.takeSnapshot())
	}
	return complete, snapshots
}
