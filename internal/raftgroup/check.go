package raftgroup

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"heliotrope.example/mtca/internal/raftgroup/statedb"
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
	return errors.Join(logErr, statedb.Check(fs, d.config.makeDatabaseConfig(), d.getStatePath(d.lastGeneration), func(opened *statedb.DB) error {
		state := &stateStore{DB: opened}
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
			err = errors.Join(err, inspect(state.Pebble, hasLaterCommands))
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
