package raftgroup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// StateInspector reads the flushed state of a stopped replica. If hasLaterCommands, the external state may be ahead of it.
type StateInspector func(state pebble.Reader, hasLaterCommands bool) error

// CheckDirectory verifies the checksums of the log and the state database of a stopped replica, and that
// they fit together. It changes neither. It passes the database to each of inspectors, unless the replica is empty.
func CheckDirectory(fs vfs.FS, directory string, inspectors ...StateInspector) error {
	value, err := atomicfs.ReadMarker(fs, directory, stateMarkerName)
	if err != nil {
		return err
	} else if value == "" {
		return checkDirectoryUnused(fs, directory)
	}
	d := &disk{config: &Config{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler)}}
	if err := d.parseMarker(value); err != nil {
		return err
	}
	log, logErr := wal.CheckFiles(fs, fs.PathJoin(directory, "log"))
	return errors.Join(logErr, checkState(d.config, d.getStatePath(d.lastGeneration), func(state *stateStore) error {
		applied, err := state.readFlushedRecord()
		if err != nil || logErr != nil {
			return err
		}
		p := applied.Position
		if p.Term <= initialTerm && len(log.Segments) == 0 {
			return nil
		}
		if term, err := log.Term(p.Index); err != nil || term != p.Term {
			return fmt.Errorf("%w: the state ends at %v, but the log has the entries after %v up to %v", storage.ErrCorrupt, p, log.Base, log.GetLast())
		}
		hasLaterCommands := log.HasDataAfter(p.Index)
		for _, inspect := range inspectors {
			err = errors.Join(err, inspect(state.db, hasLaterCommands))
		}
		return err
	}))
}

// ReadLastIndex returns the index at which the log of a stopped replica ends.
func ReadLastIndex(fs vfs.FS, directory string) (uint64, error) {
	log, err := wal.CheckFiles(fs, fs.PathJoin(directory, "log"))
	if err != nil {
		return 0, err
	}
	return log.GetLast().Index, nil
}

// checkState verifies the manifest and every table of a state database, and then calls inspect.
func checkState(config *Config, path string, inspect func(*stateStore) error) error {
	if err := checkManifest(config.FS, path); err != nil {
		return err
	}
	fence := newFence(config.FS, func(error) {})
	options := makePebbleOptions(config, fence)
	options.ReadOnly = true
	db, err := pebble.Open(path, options)
	if err != nil {
		return fmt.Errorf("opening %s: %w", path, err)
	}
	tables, err := listTables(db)
	for _, table := range tables {
		err = errors.Join(err, checkTable(options, path, table))
	}
	if err == nil {
		err = inspect(&stateStore{db: db, fence: fence})
	}
	return cmp.Or(fence.getError(), errors.Join(err, db.Close()))
}

// checkManifest reads every record of a database's manifest. Pebble takes the first damaged one for its end.
func checkManifest(fs vfs.FS, path string) error {
	name, err := atomicfs.ReadMarker(fs, path, "manifest")
	if err != nil || name == "" {
		return errors.Join(fmt.Errorf("%w: %s lacks its empty file marker.manifest.*", storage.ErrCorrupt, path), err)
	}
	contents, err := storage.ReadFile(fs, fs.PathJoin(path, name))
	for records := record.NewReader(bytes.NewReader(contents), 0); err == nil; {
		var next io.Reader
		if next, err = records.Next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
	}
	return fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, fs.PathJoin(path, name), err)
}
