package mirror

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// MaintainedStore is a log's current tile store, as maintenance.Mirror. The mirror may close and replace the store.
type MaintainedStore struct {
	Store  *tilestore.Store
	log    *mirroredLog
	mirror *Mirror
}

// GetMaintainedStore returns the store of the log with origin, if it has one.
func (m *Mirror) GetMaintainedStore(origin string) MaintainedStore {
	log, err := m.findLog(origin)
	if err != nil {
		return MaintainedStore{}
	}
	return MaintainedStore{log.getStore(), log, m}
}

// GetCheckpoints implements maintenance.Mirror.
func (s MaintainedStore) GetCheckpoints() (announcedSize uint64, pending, cosigned mtc.Checkpoint) {
	view := s.log.view.Load()
	if view.pending != nil {
		pending = view.pending.Checkpoint
	}
	if view.cosigned != nil {
		cosigned = view.cosigned.Checkpoint
	}
	return s.log.announcedSize.Load(), pending, cosigned
}

// HasCosigned implements maintenance.Mirror.
func (s MaintainedStore) HasCosigned(checkpoint *mtc.SignedCheckpoint) bool {
	_, err := s.mirror.config.Signer.Verifier().VerifyCheckpoint(checkpoint)
	return err == nil && !tilestore.HasReplacedStore(s.log.storeDirectory.options)
}

// GetCopyLimit implements maintenance.Mirror.
func (s MaintainedStore) GetCopyLimit() uint64 {
	limit, _ := s.log.getSizeLimit(s.log.view.Load())
	return limit
}

// AddCheckpoint implements maintenance.Mirror.
func (s MaintainedStore) AddCheckpoint(oldSize uint64, proof []mtc.Hash, checkpoint *mtc.SignedCheckpoint) error {
	result, err := s.log.advancePending(&mirrorapi.AddCheckpointRequest{OldSize: oldSize, Proof: proof, Checkpoint: checkpoint}, func() {})
	if err == nil && result.statusCode != http.StatusOK {
		return errSuperseded
	}
	return err
}

// AppendEntries implements maintenance.Mirror.
func (s MaintainedStore) AppendEntries(start uint64, entries [][]byte) error {
	leafHashes := tilestore.HashEntries(entries)
	return s.log.extendStore(s.Store, start+uint64(len(entries)), func(*logView) error { return s.Store.Append(start, entries, leafHashes) })
}

// SkipTo implements maintenance.Mirror.
func (s MaintainedStore) SkipTo(segmentRoots []mtc.Hash, cosignedSize uint64) (err error) {
	// The roots are not proven against the pending checkpoint, so a conflict says nothing about the stored entries.
	extendErr := s.log.extendStore(s.Store, uint64(len(segmentRoots))*s.Store.SegmentSize(), func(view *logView) error {
		if view.getCosignedSize() != cosignedSize {
			return errSuperseded
		}
		err = s.Store.SkipTo(segmentRoots)
		return nil
	})
	return cmp.Or(err, extendErr)
}

// CompleteRepair implements maintenance.Mirror.
func (s MaintainedStore) CompleteRepair() error {
	isDue := func(view *logView) bool {
		return view.isIncomplete && view.failure == nil && view.storage != nil && view.storage.store == s.Store &&
			s.Store.MinimumIndex() <= view.cosigned.Size && view.cosigned.Size <= s.Store.Size()
	}
	if !isDue(s.log.view.Load()) {
		return nil
	}
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	view := *s.log.view.Load()
	if !isDue(&view) {
		return nil
	}
	if err := s.log.verifyStored(&view, view.cosigned.Checkpoint); err != nil {
		return err
	}
	s.log.view.Store(&view)
	return nil
}

// announceSize never lowers announcedSize, because anyone can send an old checkpoint.
func (l *mirroredLog) announceSize(size uint64) {
	for previous := l.announcedSize.Load(); previous < size && !l.announcedSize.CompareAndSwap(previous, size); {
		previous = l.announcedSize.Load()
	}
}

// AdoptCheckpoint implements maintenance.Mirror. The stored entries take the place of the consistency
// proof. If they are pruned, the operator or a majority of the mirrors has vouched for the skip.
func (s MaintainedStore) AdoptCheckpoint(checkpoint *mtc.SignedCheckpoint, prefixSize uint64) error {
	view, err := s.log.beginWrite()
	if err != nil {
		return err
	}
	defer s.log.endWrite()
	if view.storage == nil || view.storage.store != s.Store || view.pending == nil || view.pending.Size >= prefixSize {
		return nil
	}
	if err := checkRoot(s.Store, view.pending.Checkpoint); err != nil && !errors.Is(err, tilestore.ErrPruned) {
		return err
	}
	view.setPending(checkpoint)
	// Recovery: after a crash the pending checkpoint is still below prefixSize, so maintenance calls again.
	return s.log.saveView(view)
}

// GetAbandonedMinimumSize implements maintenance.Mirror. A checkpoint of a later log shows that the CA has closed this one. Until
// then, the CA may continue it with other entries than the peer's.
func (s MaintainedStore) GetAbandonedMinimumSize() uint64 {
	logs := s.mirror.listLogs()
	view, laterLogs := s.log.view.Load(), logs[slices.Index(logs, s.log)+1:]
	if view.minimumSizeError == nil || !slices.ContainsFunc(laterLogs, func(later *mirroredLog) bool {
		return later.Verifier.ID() == s.log.Verifier.ID() && later.view.Load().getPendingSize() > 0
	}) {
		return 0
	}
	return view.abandonedMinimumSize
}

// CosignCheckpoint implements maintenance.Mirror.
func (s MaintainedStore) CosignCheckpoint(checkpoint *mtc.SignedCheckpoint) error {
	storage, err := s.advancePendingToStored(checkpoint)
	if err == nil {
		_, err = s.log.commit(storage, checkpoint)
	}
	return err
}

// advancePendingToStored makes checkpoint the pending one, if the stored entries show that it extends that.
func (s MaintainedStore) advancePendingToStored(checkpoint *mtc.SignedCheckpoint) (*storage, error) {
	view, err := s.log.beginWrite()
	if err != nil {
		return nil, err
	}
	defer s.log.endWrite()
	if view.storage == nil || view.storage.store != s.Store || view.getPendingSize() > checkpoint.Size {
		return nil, errSuperseded
	}
	if err = checkRoot(s.Store, checkpoint.Checkpoint); err == nil && view.pending != nil {
		err = checkRoot(s.Store, view.pending.Checkpoint)
	}
	if err != nil {
		return nil, err
	}
	view.setPending(checkpoint)
	// Recovery: after a crash the mirror is still below its minimum size, so maintenance calls again.
	return view.storage, s.log.saveView(view)
}

// TolerateCorruption implements maintenance.Mirror.
func (s MaintainedStore) TolerateCorruption(segmentCount uint64) {
	if storage := s.log.view.Load().storage; storage != nil && storage.store == s.Store {
		storage.toleratedCount.Store(segmentCount)
	}
}

// listBlockingSegments returns the corrupt segments that must be repaired before the mirror signs.
func (s *storage) listBlockingSegments() []uint64 {
	return slices.DeleteFunc(s.store.Repairer.CorruptSegments(), func(number uint64) bool {
		return number < s.toleratedCount.Load() || s.store.Repairer.IsSuspected(number) // No certificate depends on the archive.
	})
}

// isExpired reports whether the error of a read concerns only entries that the mirror need not store.
func (s *storage) isExpired(err error) bool {
	corrupt, isCorrupt := errors.AsType[*tilestore.CorruptSegmentError](err)
	return errors.Is(err, tilestore.ErrPruned) || isCorrupt && corrupt.Number < s.toleratedCount.Load()
}
