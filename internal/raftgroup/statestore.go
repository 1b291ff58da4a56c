package raftgroup

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/writebuffer"
)

const appliedKey = "\x01applied"

// stateStore is a state database. It has no write-ahead log, because the Raft log is one.
type stateStore struct {
	db         *pebble.DB
	buffer     *writebuffer.Buffer // nil unless the state machine is a BufferedMachine
	options    *pebble.Options
	path       string
	group      string
	generation uint64
	fence      *fence
	pacer      *compactionPacer
	// guard covers the uses of db off the loop.
	guard storage.Guard
}

func makePebbleOptions(config *Config, fence *fence) *pebble.Options {
	options := &pebble.Options{
		// Memtables count against the cache, so CacheSize bounds the memory of the database.
		CacheSize:                   256 << 20,
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		// A write stall would block the loop; a compaction backlog only slows reads.
		L0StopWritesThreshold:      1000,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
		MaxOpenFiles:               4000,
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // The other levels inherit it.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.ReadSamplingMultiplier = -1 // Reads do not trigger compactions.
	options.Experimental.SpanPolicyFunc = splitAtFirstByte
	if _, isBuffered := config.StateMachine.(BufferedMachine); isBuffered {
		options.CacheSize = 128 << 20 // The buffer's two layers are outside the cache.
		// Most files go straight to the lowest level. The others should collect above it, not be merged into it.
		options.LBaseMaxBytes = 32 << 20
		options.MaxOpenFiles = 16_000
		options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = 2<<10, 4<<10 // A point read of a small record is a third faster.
	}
	if config.TunePebble != nil {
		config.TunePebble(options)
	}

	options.FS = fence
	options.DisableWAL = true
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.Logger = pebbleLogger{config.Logger, fence}
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { fence.activate(fmt.Errorf("%w: %w", storage.ErrStorage, err)) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			fence.activate(fmt.Errorf("%w: %s: %w", storage.ErrStateCorrupt, info.Path, info.Details))
		},
	}
	if external, ok := config.StateMachine.(ExternalState); ok {
		// A flush creates its tables after its memtables have become immutable, and before the
		// manifest makes their applied record durable. An active fence drops that manifest write.
		options.EventListener.TableCreated = func(info pebble.TableCreateInfo) {
			if info.Reason == "flushing" && fence.getError() == nil {
				if err := external.SyncExternal(); err != nil {
					fence.activate(fmt.Errorf("%w: synchronizing external state: %w", storage.ErrStorage, err))
				}
			}
		}
	}
	options.EnsureDefaults() // Open does this only to its own copy, and checkTable needs it too.
	return options
}

// splitAtFirstByte keeps keys with different first bytes in different files. Files of time-ordered
// keys then overlap no others, and compaction moves them instead of rewriting them.
func splitAtFirstByte(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if len(startKey) > 0 && startKey[0] < 0xff {
		endKey = []byte{startKey[0] + 1}
	}
	return policy, endKey, nil
}

func openStateStore(config *Config, fence *fence, path string, create bool) (*stateStore, error) {
	options := makePebbleOptions(config, fence)
	options.ErrorIfNotExists = !create
	pacer := paceCompactions(options)
	db, err := pebble.Open(path, options)
	if fenceErr := fence.getError(); fenceErr != nil {
		if err == nil {
			pacer.stop()
			err = db.Close()
		}
		config.Logger.Debug("abandoning the state database", "error", err)
		return nil, fenceErr
	}
	if err != nil {
		if !storage.IsTransient(err) || errors.Is(err, fs.ErrNotExist) {
			// Pebble does not mark every missing or unparsable file as corruption.
			return nil, fmt.Errorf("%w: opening %s: %w", storage.ErrStateCorrupt, path, err)
		}
		return nil, err
	}
	state := &stateStore{db: db, options: options, path: path, group: config.Group, fence: fence, pacer: pacer}
	if _, isBuffered := config.StateMachine.(BufferedMachine); isBuffered {
		state.buffer = writebuffer.New(db, options, fence.PathJoin(path, "ingest"))
	}
	return state, nil
}

// flush makes all applied entries durable.
func (s *stateStore) flush() error {
	if s.buffer == nil {
		return s.flushMemtable()
	}
	return s.guard.Run(s.flushBuffer)
}

// flushMemtable makes the calls of writeBatch durable.
func (s *stateStore) flushMemtable() error {
	return s.guard.Run(func() error { return errors.Join(s.db.Flush(), s.fence.getError()) })
}

// flushBuffer gives db all applied entries. It requires the guard.
func (s *stateStore) flushBuffer() error {
	if s.buffer == nil {
		return nil
	}
	if err := s.buffer.Flush(); err != nil {
		s.fence.activate(fmt.Errorf("%w: %w", storage.ErrStorage, err)) // The buffer accepts no further flush.
	}
	return s.fence.getError() // Behind an active fence, the files of a flush are incomplete.
}

// takeSnapshot returns a snapshot with at least the entries that were applied before the call, and its applied record.
// It requires the guard.
func (s *stateStore) takeSnapshot() (*pebble.Snapshot, appliedRecord, error) {
	if err := s.flushBuffer(); err != nil {
		return nil, appliedRecord{}, err
	}
	snapshot := s.db.NewSnapshot()
	applied, err := s.readAppliedRecord(snapshot, false)
	if err != nil {
		return nil, applied, errors.Join(err, snapshot.Close())
	}
	return snapshot, applied, nil
}

// readFlushedRecord returns the applied record that a crash would leave.
func (s *stateStore) readFlushedRecord() (record appliedRecord, err error) {
	err = s.guard.Run(func() error {
		record, err = s.readAppliedRecord(s.db, true)
		return err
	})
	return record, err
}

func (s *stateStore) readAppliedRecord(reader pebble.Reader, skipsMemtables bool) (appliedRecord, error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: []byte(appliedKey), UpperBound: []byte(appliedKey + "\x00"), OnlyReadGuaranteedDurable: skipsMemtables,
	})
	if err != nil {
		return appliedRecord{}, err
	}
	// Every replica starts from the same empty snapshot.
	record := &appliedRecord{Group: s.group, Position: wal.Position{Term: 1, Index: 1}}
	if iterator.First() {
		record, err = rpc.Decode[appliedRecord](iterator.Value())
	}
	if err := errors.Join(err, iterator.Close(), s.fence.getError()); err != nil {
		return appliedRecord{}, err
	}
	return *record, nil
}

func (s *stateStore) close() (err error) {
	s.pacer.stop()
	s.guard.Close(func() { err = s.db.Close() })
	return err
}
