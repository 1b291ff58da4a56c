package statedb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"heliotrope.example/mtca/internal/raftgroup/storage"
)

// Check verifies the manifest and every table of a state database, and then calls inspect. It writes nothing, so the file system
// may be read-only. The caller must keep other processes from the database.
func Check(fs vfs.FS, config Config, path string, inspect func(*DB) error) error {
	if err := checkManifest(fs, path); err != nil {
		return err
	}
	fence := NewFence(unlockedFS{fs}, func(error) {})
	options := makePebbleOptions(config, fence)
	options.ReadOnly = true
	db, err := pebble.Open(path, options)
	if err != nil {
		return fmt.Errorf("opening %s: %w", path, err)
	}
	tables, err := ListTables(db)
	for _, table := range tables {
		err = errors.Join(err, checkTable(options, path, table))
	}
	if err == nil {
		err = inspect(&DB{Pebble: db, Fence: fence})
	}
	return cmp.Or(fence.GetError(), errors.Join(err, db.Close()))
}

// unlockedFS omits Pebble's lock file, which even a read-only database opens for writing.
type unlockedFS struct{ vfs.FS }

// Lock implements vfs.FS.
func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// checkManifest reads every record of a database's manifest. Pebble takes the first corrupt one for its end.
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

// ListTables returns the tables of db, newest first.
func ListTables(db *pebble.DB) ([]pebble.SSTableInfo, error) {
	levels, err := db.SSTables()
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.FileNum, a.FileNum) })
	return tables, err
}

func formatTableName(table pebble.SSTableInfo) string { return table.BackingSSTNum.String() + ".sst" }

// checkTable verifies every block of a table in directory, without the block cache. An iterator would
// skip its filter and its deleted ranges.
func checkTable(options *pebble.Options, directory string, table pebble.SSTableInfo) error {
	path := options.FS.PathJoin(directory, formatTableName(table))
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", path, err), readable.Close())
	}
	if err = reader.ValidateBlockChecksums(); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return cmp.Or(err, reader.Close())
}

// VerifyTable verifies every block of a table of d. A compaction that replaces the table causes fs.ErrNotExist.
func (d *DB) VerifyTable(table pebble.SSTableInfo) error {
	return checkTable(d.options, d.Path, table)
}

// FindMissingFile returns the name of a file that a start needs and that is missing, or "".
func (d *DB) FindMissingFile() string {
	fs := d.Fence.FS
	levels, _ := d.Pebble.SSTables() // The scrub reports a failure.
	names, err := fs.List(d.Path)
	if err != nil {
		return "" // The next write of the log finds a deleted directory.
	}
	slices.Sort(names)
	isListed := func(name string) bool {
		_, isFound := slices.BinarySearch(names, name)
		return isFound
	}
	for _, prefix := range []string{"marker.format-version.", "marker.manifest."} {
		index, _ := slices.BinarySearch(names, prefix)
		if index == len(names) || !strings.HasPrefix(names[index], prefix) {
			return fs.PathJoin(d.Path, prefix+"*")
		} else if manifest := strings.TrimPrefix(path.Ext(names[index]), "."); strings.HasPrefix(manifest, "MANIFEST-") && !isListed(manifest) {
			return fs.PathJoin(d.Path, manifest)
		}
	}
	isUnlisted := make(map[pebble.TableNum]bool)
	for _, tables := range levels {
		for _, table := range tables {
			if !isListed(formatTableName(table)) {
				isUnlisted[table.FileNum] = true
			}
		}
	}
	if len(isUnlisted) == 0 {
		return ""
	}
	laterTables, _ := ListTables(d.Pebble) // A compaction may have replaced a table since the first call.
	if index := slices.IndexFunc(laterTables, func(later pebble.SSTableInfo) bool { return isUnlisted[later.FileNum] }); index >= 0 {
		return fs.PathJoin(d.Path, formatTableName(laterTables[index]))
	}
	return ""
}
