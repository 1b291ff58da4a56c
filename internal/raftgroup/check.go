package raftgroup

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// CheckDirectory verifies the checksums of the log and the state database of a stopped replica,
// and changes neither.
func CheckDirectory(fs vfs.FS, directory string) error {
	value, err := atomicfs.ReadMarker(fs, directory, stateMarkerName)
	if err != nil || value == "" {
		return err
	}
	d := &disk{config: &Config{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler)}}
	if err := d.parseMarker(value); err != nil {
		return err
	}
	return errors.Join(checkLogFiles(fs, fs.PathJoin(directory, "log")), checkState(d.config, d.getStatePath(d.lastGeneration)))
}

// checkLogFiles skips the last file, in which damage cannot be told from an interrupted write.
func checkLogFiles(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	slices.Sort(names)
	for _, name := range names[:max(0, len(names)-1)] {
		contents, err := readFile(fs, fs.PathJoin(directory, name))
		if err != nil {
			return err
		}
		for offset := 0; offset < len(contents); {
			_, size := parseRecord(contents[offset:])
			if size == 0 {
				return fmt.Errorf("%w: %s fails its checksum at offset %d", ErrCorrupt, fs.PathJoin(directory, name), offset)
			}
			offset += size
		}
	}
	return nil
}

// checkState verifies the manifest and every table of a state database.
func checkState(config *Config, path string) error {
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
	return cmp.Or(fence.getError(), errors.Join(err, db.Close()))
}
