package sequencer

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// raftAdapter implements raftgroup.StateMachine and raftgroup.ExternalState.
type raftAdapter struct{ *Sequencer }

func (a raftAdapter) Load(database pebble.Reader) error {
	a.cancelDownload()
	err := a.openStore()
	if err == nil {
		err = a.machine.Load(database)
		a.appliedTargets.Store(new(a.machine.ListTargets()))
	}
	a.loaded = err == nil
	a.stopwatch.Observe(a.machine.GetAges(), a.loop.Monotonic)
	return classifyStoreError(err)
}

func (a raftAdapter) Apply(batch *pebble.Batch, command []byte) (any, error) {
	result, err := a.machine.Apply(batch, command)
	a.appliedTargets.Store(new(a.machine.ListTargets()))
	a.loaded = err == nil
	a.stopwatch.Observe(a.machine.GetAges(), a.loop.Monotonic)
	a.postChange()
	return result, classifyStoreError(err)
}

// ApplyOverride implements raftgroup.OverrideObserver.
func (a raftAdapter) ApplyOverride(batch *pebble.Batch) error {
	a.postChange()
	return a.machine.ApplyOverride(batch)
}

func (a raftAdapter) SetLeader(isLeader bool) { a.setLeader(isLeader) }

func (a raftAdapter) GetCheckedHistoryID() uint64 { return a.state.GetCheckedHistoryID() }

func (a raftAdapter) SyncExternal() error {
	if store := a.Store(); store != nil {
		return store.Sync()
	}
	return fmt.Errorf("%w: the log store is not open", raftgroup.ErrStorage)
}

// FetchExternal copies entries and batch records outside Raft. Any peer may be the source, because
// the copy is verified against the roots in snapshot. Only after a replacement of records may a lagging peer have others.
func (a raftAdapter) FetchExternal(sourceID uint64, snapshot pebble.Reader, done func(error)) {
	a.cancelDownload()
	targets, end, err := a.readCopyTargets(snapshot)
	if err == nil {
		err = a.machine.RecordCopiedEnd(end)
	}
	if err != nil {
		a.loop.Post(func() { done(err) })
		return
	}
	sources := a.replica.ListPeers()
	source := a.replica.GetPeer(sourceID)
	if source != nil && slices.ContainsFunc(targets, func(target logstore.Target) bool { return len(target.ReplacementStarts) > 0 }) {
		sources = []rpc.Caller{source}
	}
	download := a.newCopier(sources)
	a.download = download
	download.Copy(targets, func(err error) {
		if a.download != download {
			return
		}
		// The Raft log starts from the first state, whose entries the peers may have pruned or lost too.
		if size := a.getLinkedSize(); err != nil && size > 0 && end == mtc.NewSerial(1, size) {
			err = a.linkInitialLog()
		}
		done(classifyStoreError(err))
	})
}

// readCopyTargets is state.Machine.ReadTargets without the replacements of batch records that the replica has applied.
func (a raftAdapter) readCopyTargets(snapshot pebble.Reader) (targets []logstore.Target, end mtc.Serial, err error) {
	targets, end, err = a.machine.ReadTargets(snapshot)
	if applied := a.appliedTargets.Load(); applied != nil {
		for i := range min(len(targets), len(*applied)) {
			starts := targets[i].ReplacementStarts
			targets[i].ReplacementStarts = starts[min(len(starts), len((*applied)[i].ReplacementStarts)):]
		}
	}
	return targets, end, err
}

// RenameUnverifiable implements raftgroup.UnverifiableState. Load verifies the entries, but no root covers the batch records.
func (a raftAdapter) RenameUnverifiable(suffix string) error {
	if err := a.closeStore(); err != nil {
		a.logger.Warn("closing the log store failed", "error", err)
	}
	return logstore.RenameBatches(logstore.Options{Tiles: a.config.Tiles}, suffix)
}

func (a raftAdapter) DiscardExternal() error {
	if err := a.closeStore(); err != nil {
		a.logger.Warn("closing the corrupt log store failed", "error", err)
	}
	return logstore.Discard(logstore.Options{Tiles: a.config.Tiles, Logger: a.logger})
}

func (a raftAdapter) RenameExternal(suffix string) error {
	if err := a.closeStore(); err != nil {
		a.logger.Warn("closing the log store failed", "error", err)
	}
	return durablefile.RenameWithSuffix(a.config.Tiles.FS, a.config.Tiles.Directory, suffix)
}

// classifyStoreError lets a replica whose log is corrupt, differs from the committed one, or is pruned
// beyond its state, discard its disk and copy that of a healthy majority. One that needs the archive tries again.
func classifyStoreError(err error) error {
	if errors.Is(err, tilestore.ErrCorrupt) || errors.Is(err, tilestore.ErrConflict) || errors.Is(err, tilestore.ErrPruned) {
		return fmt.Errorf("%w: %w", raftgroup.ErrCorrupt, err)
	} else if errors.Is(err, tilestore.ErrArchiveUnavailable) {
		return fmt.Errorf("%w: %w", raftgroup.ErrStorage, err)
	}
	return err
}

func (s *Sequencer) openStore() error {
	if store := s.Store(); store != nil {
		if err := store.Recover(); !errors.Is(err, os.ErrNotExist) {
			return err
		}
		s.logger.Error("opening the log store again, because some of its files were deleted", "close_error", s.closeStore())
	}
	store, err := logstore.Open(logstore.Options{Tiles: s.config.Tiles, GetArchive: s.config.GetArchive, GetCertifiedSize: s.getCertifiedSize, Logger: s.logger})
	if err == nil {
		s.machine.SetStore(store)
		s.store.Store(store)
	}
	return err
}

// getCertifiedSize implements logstore.Options.GetCertifiedSize.
func (s *Sequencer) getCertifiedSize(logNumber uint16) uint64 {
	if targets := s.appliedTargets.Load(); targets != nil && int(logNumber) <= len(*targets) {
		return (*targets)[logNumber-1].CertifiedSize
	}
	return 0
}

// getLinkedSize returns the number of entries of log 1 that linkInitialLog provides.
func (s *Sequencer) getLinkedSize() uint64 {
	if s.config.InitialLog.Directory == "" {
		return 0
	}
	return s.config.InitialLog.Size
}

// linkInitialLog opens the store, after replacing a first log that is shorter than the initial one.
func (s *Sequencer) linkInitialLog() error {
	if err := s.openStore(); err != nil {
		return err
	}
	first, err := s.Store().OpenLog(1)
	if err != nil || first.Tiles.Size() >= s.getLinkedSize() {
		return err
	}
	fs := s.config.Tiles.FS
	directory := logstore.GetTileDirectory(fs, s.config.Tiles.Directory, 1)
	if err := errors.Join(s.closeStore(), fs.RemoveAll(directory)); err != nil {
		return err
	}
	return errors.Join(tilestore.Clone(fs, s.config.InitialLog.Directory, directory), s.openStore())
}

// truncateStore implements state.Options.TruncateStore.
//
// Recovery: the flush comes first, so that no start expects or replays the entries that are removed.
func (s *Sequencer) truncateStore() error {
	store := s.Store()
	if err := s.replica.FlushState(); err != nil {
		return err
	}
	if err := s.closeStore(); err != nil {
		return err
	}
	if err := store.Truncate(s.state.GetLogNumber(), s.state.GetCurrentLog().Size); err != nil {
		return err
	}
	if err := s.openStore(); err != nil {
		return err
	}
	return s.state.GetCurrentStore().Batches.DeleteFrom(s.state.GetCurrentLog().CertifiedSize)
}

func (s *Sequencer) closeStore() error {
	s.cancelDownload()
	s.loaded = false
	if store := s.store.Swap(nil); store != nil {
		return store.Close()
	}
	return nil
}

func (s *Sequencer) newCopier(sources []rpc.Caller) *logstore.Copier {
	return &logstore.Copier{Loop: s.loop, Source: rpc.NewGroupCaller(s.loop, sources), Store: s.Store()}
}

func (s *Sequencer) cancelDownload() {
	if s.download != nil {
		s.download.Cancel()
		s.download = nil
	}
}

// maintainStore repairs corrupt files, and compresses and writes new entries off the loop before
// so many accumulate that an append does it on the loop.
func (s *Sequencer) maintainStore() {
	store := s.Store()
	if !s.repairing && store.NeedsRepair() {
		s.repairing = true
		// After a restore the peers are empty, and wait for this replica's copy.
		sources := slices.Concat(s.replica.ListPeers(), s.config.ListReaders())
		if s.prefersReaders {
			slices.Reverse(sources)
		}
		s.newCopier(sources).Repair(func(err error) {
			if err != nil {
				s.prefersReaders = !s.prefersReaders
				s.logger.Error("repairing the log store failed", "error", err)
			}
			if err := store.Err(); err != nil && store == s.Store() { // Only the next start of the replica makes it writable.
				s.replica.Halt(fmt.Errorf("%w: %w", raftgroup.ErrStorage, err))
			}
			s.loop.After(repairInterval, func() { s.repairing = false })
		})
	}
	size := s.state.GetCurrentLog().Size
	if s.syncing || size/syncIntervalEntries == s.syncedSize/syncIntervalEntries {
		return
	}
	s.syncing, s.syncedSize = true, size
	var err error
	s.loop.Go(func() { err = store.Sync() }, func() {
		s.syncing = false
		if err != nil && store == s.Store() {
			s.replica.Halt(fmt.Errorf("%w: %w", raftgroup.ErrStorage, err))
		}
	})
}

const (
	syncIntervalEntries = 4096
	repairInterval      = 10 * tickInterval
)
