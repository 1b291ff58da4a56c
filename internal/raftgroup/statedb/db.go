// Package statedb is the state database of one replica: Pebble without a write-ahead log, behind a file system that turns write
// errors into a crash of the database alone.
package statedb

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/bloom"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/writebuffer"
)

// appliedKey has the record that describes the applied entries. This package does not decode it.
const appliedKey = "\x01applied"

// Config configures a database.
type Config struct {
	Logger *slog.Logger
	// IsBuffered gives the database a write buffer in place of Pebble's memtable.
	IsBuffered bool
	// SyncExternal, unless it is nil, runs before a flush of the memtable becomes durable.
	SyncExternal func() error
	// Tune, unless it is nil, adjusts the options.
	Tune func(*pebble.Options)
}

// DB is a state database. It has no write-ahead log, because the Raft log is one.
type DB struct {
	Pebble  *pebble.DB
	Buffer  *writebuffer.Buffer // nil without Config.IsBuffered
	options *pebble.Options
	Path    string
	Fence   *Fence
	pacer   *compactionPacer
	// Guard covers the uses of db off the loop.
	Guard storage.Guard
}

func makePebbleOptions(config Config, fence *Fence) *pebble.Options {
	options := &pebble.Options{
		// Memtables count against the cache, so CacheSize bounds the memory of the database.
		CacheSize:                   256 << 20,
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		// A higher threshold never compacts a chain of files that each overlap the previous one (journal/long-running-shards.md).
		L0CompactionThreshold: 4,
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
	if config.IsBuffered {
		options.CacheSize = 48 << 20 // The buffer's two layers are outside the cache, and only scans use it.
		// Most files go straight to the lowest level. The others should collect above it, not be merged into it.
		// Every second flush rewrites what the first of those levels has of each table, so it is small (journal/base-level.md).
		options.LBaseMaxBytes = 4 << 20
		options.MaxOpenFiles = 16_000
		options.Levels[0].BlockSize, options.Levels[0].IndexBlockSize = 2<<10, 4<<10 // A point read of a small record is a third faster.
	}
	if config.Tune != nil {
		config.Tune(options)
	}

	options.FS = fence
	options.DisableWAL = true
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.Logger = pebbleLogger{config.Logger, fence}
	options.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) { fence.Activate(fmt.Errorf("%w: %w", storage.ErrStorage, err)) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			fence.Activate(fmt.Errorf("%w: %s: %w", storage.ErrStateCorrupt, info.Path, info.Details))
		},
	}
	if config.SyncExternal != nil {
		// A flush creates its tables after its memtables have become immutable, and before the
		// manifest makes their applied record durable. An active fence drops that manifest write.
		options.EventListener.TableCreated = func(info pebble.TableCreateInfo) {
			if info.Reason == "flushing" && fence.GetError() == nil {
				if err := config.SyncExternal(); err != nil {
					fence.Activate(fmt.Errorf("%w: synchronizing external state: %w", storage.ErrStorage, err))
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
	policy.DisableValueSeparationBySuffix = true // checkTable does not read value blocks.
	if len(startKey) > 0 && startKey[0] < 0xff {
		endKey = []byte{startKey[0] + 1}
	}
	return policy, endKey, nil
}

// Open opens or creates the database in the directory path.
func Open(config Config, fence *Fence, path string, create bool) (*DB, error) {
	options := makePebbleOptions(config, fence)
	options.ErrorIfNotExists = !create
	pacer := paceCompactions(options)
	var buffer atomic.Pointer[writebuffer.Buffer]
	options.EventListener.TableDeleted = func(info pebble.TableDeleteInfo) {
		if opened := buffer.Load(); opened != nil {
			opened.CloseFile(info.Path)
		}
	}
	db, err := pebble.Open(path, options)
	pacer.isStarted.Store(true)
	if fenceErr := fence.GetError(); fenceErr != nil {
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
	state := &DB{Pebble: db, options: options, Path: path, Fence: fence, pacer: pacer}
	if config.IsBuffered {
		state.Buffer = writebuffer.New(db, options, path)
		buffer.Store(state.Buffer)
	}
	return state, nil
}

// Flush makes all updates and batches durable.
func (d *DB) Flush() error {
	if d.Buffer == nil {
		return d.Guard.Run(func() error { return errors.Join(d.Pebble.Flush(), d.Fence.GetError()) })
	}
	return d.Guard.Run(d.flushBuffer)
}

// flushBuffer gives db all applied entries. It requires the guard.
func (d *DB) flushBuffer() error {
	if d.Buffer == nil {
		return nil
	}
	if err := d.Buffer.Flush(); err != nil {
		d.Fence.Activate(fmt.Errorf("%w: %w", storage.ErrStorage, err)) // The buffer accepts no further flush.
	}
	return d.Fence.GetError() // Behind an active fence, the files of a flush are incomplete.
}

// Close waits for the work in guard.
func (d *DB) Close() (err error) {
	d.pacer.stop()
	d.Guard.Close(func() {
		if d.Buffer != nil {
			d.Buffer.Close()
		}
		err = d.Pebble.Close()
	})
	return err
}

// Update stores what write writes, and then the applied record that it returns, atomically. They become durable with a
// later flush. batch is nil if the database has a write buffer.
func (d *DB) Update(write func(batch *pebble.Batch) (applied []byte, err error)) error {
	if d.Buffer != nil {
		return d.Buffer.Update(func() error {
			applied, err := write(nil)
			d.Buffer.Set([]byte(appliedKey), applied)
			return err
		})
	}
	batch := d.Pebble.NewIndexedBatch()
	defer batch.Close()
	applied, err := write(batch)
	if err != nil {
		return err
	}
	return d.CommitBatch(batch, applied)
}

// CommitBatch commits an indexed batch together with its applied record.
func (d *DB) CommitBatch(batch *pebble.Batch, applied []byte) error {
	if err := batch.Set([]byte(appliedKey), applied, nil); err != nil {
		return err
	}
	return commitSorted(d.Pebble, batch)
}

// WriteBatch applies the representation of a Pebble batch, which is the next part of a snapshot. With a write buffer, the
// snapshot's files go to the lowest level and are never compacted.
func (d *DB) WriteBatch(representation []byte) error {
	return d.Guard.Run(func() error {
		var batch pebble.Batch
		if err := batch.SetRepr(representation); err != nil {
			return err
		}
		if d.Buffer == nil {
			return d.Pebble.Apply(&batch, pebble.NoSync)
		}
		err := d.Buffer.Update(func() error { return d.bufferRecords(batch.Reader()) })
		if err != nil || d.Buffer.Size() < d.GetNominalBytes() {
			return err
		}
		return d.flushBuffer()
	})
}

func (d *DB) bufferRecords(records batchrepr.Reader) error {
	for {
		kind, key, value, hasRecord, err := records.Next()
		if !hasRecord {
			return err
		}
		if kind != pebble.InternalKeyKindSet || len(key) == 0 {
			return fmt.Errorf("a snapshot has a record of kind %v for the key %x, expected a key and its value", kind, key)
		}
		d.Buffer.Set(key, value)
	}
}

// GetNominalBytes returns the size at which the write buffer or the memtable should be flushed.
func (d *DB) GetNominalBytes() int { return int(d.options.MemTableSize) }

// StopPacing lets compactions run at full speed.
func (d *DB) StopPacing() { d.pacer.stop() }

// Snapshot is the state after one update.
type Snapshot struct {
	*pebble.Snapshot
	// Files contain all of it. They are nil without a write buffer.
	Files writebuffer.FileList
}

// TakePebbleSnapshot returns a snapshot with at least the updates before the call, and its applied record or nil. It requires the guard.
func (d *DB) TakePebbleSnapshot() (snapshot Snapshot, applied []byte, err error) {
	if err := d.flushBuffer(); err != nil {
		return Snapshot{}, nil, err
	}
	if d.Buffer != nil {
		snapshot.Snapshot, snapshot.Files = d.Buffer.TakeFlushedSnapshot()
	} else {
		snapshot.Snapshot = d.Pebble.NewSnapshot()
	}
	if applied, err = d.readApplied(snapshot, false); err != nil {
		return Snapshot{}, nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, applied, nil
}

// ReadFlushedApplied returns the applied record that a crash would leave, or nil.
func (d *DB) ReadFlushedApplied() (applied []byte, err error) {
	err = d.Guard.Run(func() error {
		applied, err = d.readApplied(d.Pebble, true)
		return err
	})
	return applied, err
}

func (d *DB) readApplied(reader pebble.Reader, skipsMemtables bool) (applied []byte, err error) {
	iterator, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: []byte(appliedKey), UpperBound: []byte(appliedKey + "\x00"), OnlyReadGuaranteedDurable: skipsMemtables,
	})
	if err != nil {
		return nil, err
	}
	if iterator.First() {
		applied = bytes.Clone(iterator.Value())
	}
	return applied, errors.Join(iterator.Close(), d.Fence.GetError())
}
