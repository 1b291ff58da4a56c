package tilestore

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// maxSealDelay bounds the entries that a deferred seal copies to the new tail file.
const maxSealDelay = 4 * time.Second

// NewSealScheduler returns an Options.ScheduleSeal that seals after a random delay, because all
// copies of a log complete a segment at the same entry. The delay is at most a quarter of the time
// since the previous segment, so that the seal ends before the next segment is complete.
func NewSealScheduler() func(seal func()) {
	var previous atomic.Pointer[time.Time]
	previous.Store(new(time.Now()))
	return func(seal func()) {
		interval := time.Since(*previous.Swap(new(time.Now())))
		time.AfterFunc(rand.N(1+min(interval/4, maxSealDelay)), seal)
	}
}

// sealSegments writes the files of complete segments and releases their memory. The caller holds
// syncMutex.
func (s *Store) sealSegments(segments []*memorySegment) error {
	s.sealMutex.Lock()
	defer s.sealMutex.Unlock()
	if err := s.writeSegments(segments); err != nil {
		return err
	}
	return s.markSealed(len(segments))
}

// writeSegments makes the files of complete segments durable. The caller holds sealMutex.
func (s *Store) writeSegments(segments []*memorySegment) error {
	for _, segment := range segments {
		if err := s.files.write(segment); err != nil {
			return err
		}
	}
	return s.files.syncDirectory()
}

// markSealed releases the first count unsealed segments, whose files are durable. The caller holds
// syncMutex.
//
// Recovery: the root records are not synchronized, because recoverRoots reads a missing root from
// the segment. Until replaceTail, the tail file starts with records that replayTail skips.
func (s *Store) markSealed(count int) error {
	s.mutex.Lock()
	s.sealedCount += uint64(count)
	s.unsealed = slices.Delete(s.unsealed, 0, count)
	s.mutex.Unlock()
	return s.roots.write(s.SegmentRoots())
}

// sealDeferred seals the segment that Sync left in the tail file. It blocks Sync only while it
// replaces that file. Its error is the result of later writes.
func (s *Store) sealDeferred() {
	segment, err := s.writeDeferredSegment()
	var oldTail *tailWriter
	s.syncMutex.Lock()
	s.isSealPending = false
	_ = s.runWrite(func() error {
		if err != nil {
			return err
		}
		if complete, _ := s.collectUnsealed(); len(complete) == 0 || complete[0] != segment {
			return nil // Sync, Recover or SkipTo has released it
		}
		if err := s.markSealed(1); err != nil {
			return err
		}
		_, snapshots := s.collectUnsealed()
		oldTail = s.tail
		s.tail, err = replaceTail(s.directory, snapshots)
		return err
	})
	s.syncMutex.Unlock()
	if oldTail != nil {
		_ = oldTail.file.Close() // It is synchronized. Closing frees its blocks, which is slow.
	}
}

// writeDeferredSegment writes the file of the first complete unsealed segment, and returns that
// segment, or nil if there is none.
func (s *Store) writeDeferredSegment() (*memorySegment, error) {
	s.sealMutex.Lock()
	defer s.sealMutex.Unlock()
	complete, _ := s.collectUnsealed()
	if len(complete) == 0 || s.Err() != nil {
		return nil, nil
	}
	return complete[0], s.writeSegments(complete[:1])
}
