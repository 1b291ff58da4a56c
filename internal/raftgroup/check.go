package raftgroup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

const sectorBytes = 512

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
	log, logErr := checkLogFiles(fs, fs.PathJoin(directory, "log"))
	return errors.Join(logErr, checkState(d.config, d.getStatePath(d.lastGeneration), func(state *stateStore) error {
		applied, err := state.readFlushedRecord()
		if err != nil || logErr != nil {
			return err
		}
		p := applied.Position
		if p.Term <= initialTerm && len(log.segments) == 0 {
			return nil
		}
		if term, err := log.Term(p.Index); err != nil || term != p.Term {
			return fmt.Errorf("%w: the state ends at %v, but the log has the entries after %v up to %v", ErrCorrupt, p, log.base, log.getLast())
		}
		later := log.entries[min(p.Index-log.base.Index, uint64(len(log.entries))):]
		hasLaterCommands := slices.ContainsFunc(later, func(entry entryLocation) bool { return entry.size > recordHeaderBytes })
		for _, inspect := range inspectors {
			err = errors.Join(err, inspect(state.db, hasLaterCommands))
		}
		return err
	}))
}

// ReadLastIndex returns the index at which the log of a stopped replica ends.
func ReadLastIndex(fs vfs.FS, directory string) (uint64, error) {
	log, err := checkLogFiles(fs, fs.PathJoin(directory, "log"))
	if err != nil {
		return 0, err
	}
	return log.getLast().Index, nil
}

// checkLogFiles returns the log that a start would find.
func checkLogFiles(fs vfs.FS, directory string) (*logStore, error) {
	w, log := &logWriter{fs: fs, directory: directory}, &logStore{}
	numbers, err := w.listSegments()
	if err != nil {
		return nil, err
	}
	for i, number := range numbers {
		path := w.getSegmentPath(number)
		contents, err := readFile(fs, path)
		if err != nil {
			return nil, err
		}
		if _, err := w.replaySegment(log, number, contents); err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
		}
		if offset := findInvalidRecord(contents); offset < len(contents) && (i < len(numbers)-1 || !isTornWrite(contents, offset)) {
			return nil, fmt.Errorf("%w: %s fails its checksum at offset %d", ErrCorrupt, path, offset)
		}
	}
	return log, nil
}

// findInvalidRecord returns the offset of the first record that fails its checksum, or the length of contents.
func findInvalidRecord(contents []byte) (offset int) {
	for _, size := parseRecord(contents); size > 0; _, size = parseRecord(contents[offset:]) {
		offset += size
	}
	return offset
}

// isTornWrite reports whether the invalid record at offset is what an interrupted append leaves: the file ends
// within it, or has only zeros from within it. A flipped bit in its length would look like the former.
func isTornWrite(contents []byte, offset int) bool {
	writtenEnd := max(offset, len(bytes.TrimRight(contents, "\x00")))
	if writtenEnd == offset || len(contents)-offset < recordHeaderBytes {
		return true
	}
	rest := bytes.Clone(contents[offset:])
	length := binary.LittleEndian.Uint32(rest)
	for bit := range 32 {
		binary.LittleEndian.PutUint32(rest, length^1<<bit)
		if _, size := parseRecord(rest); size > 0 {
			return false
		}
	}
	return int64(offset)+recordPrefixBytes+int64(length) > int64(min(len(contents), (writtenEnd+sectorBytes-1)/sectorBytes*sectorBytes))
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
		return errors.Join(fmt.Errorf("%w: %s lacks its empty file marker.manifest.*", ErrCorrupt, path), err)
	}
	contents, err := readFile(fs, fs.PathJoin(path, name))
	for records := record.NewReader(bytes.NewReader(contents), 0); err == nil; {
		var next io.Reader
		if next, err = records.Next(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
	}
	return fmt.Errorf("%w: %s: %w", ErrCorrupt, fs.PathJoin(path, name), err)
}
