package raftgroup

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"heliotrope.example/mtca/internal/durablefile"
)

// deletionRetryInterval separates the pauses of a replica with deleted state files while its group cannot commit without it.
const deletionRetryInterval = time.Minute

// scrubFileNames looks for deleted files that a start needs and a write does not miss. It reports whether
// only another replica can replace them, and then sets state.hasDeletedFiles.
func (d *disk) scrubFileNames(state *stateStore, segments []*segment) (lacksData bool) {
	err := state.guard.run(func() error {
		names, err := state.listFiles()
		if err != nil {
			return err
		}
		if lacksData = state.lacksDataFile(names); lacksData {
			state.hasDeletedFiles.Store(true)
			return errFilesDeleted
		}
		return errors.Join(state.restoreMarkers(names), d.restoreMarker())
	})
	if err == nil {
		err = d.flushDeletedSegments(state, segments)
	}
	if err != nil && !errors.Is(err, errNotOpen) {
		d.config.Logger.Error("checking the files of the replica failed", "directory", state.path, "error", err)
	}
	return lacksData
}

// listFiles returns the sorted names in the database's directory, and updates formatMarker and manifestMarker.
func (s *stateStore) listFiles() ([]string, error) {
	names, err := s.fence.List(s.path)
	slices.Sort(names)
	s.formatMarker = findNewestName(append(names, s.formatMarker), "marker.format-version.")
	s.manifestMarker = findNewestName(append(names, s.manifestMarker), "marker.manifest.")
	return names, err
}

// findNewestName returns the name with the highest number after prefix, or "".
func findNewestName(names []string, prefix string) (newest string) {
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && cmp.Or(cmp.Compare(len(name), len(newest)), cmp.Compare(name, newest)) > 0 {
			newest = name
		}
	}
	return newest
}

func (s *stateStore) getManifestName() string {
	return strings.TrimPrefix(path.Ext(s.manifestMarker), ".")
}

// lacksDataFile reports whether the manifest or a table in use is deleted. names is a result of listFiles.
func (s *stateStore) lacksDataFile(names []string) bool {
	isMissing := func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return !isListed && durablefile.IsMissing(s.fence, s.fence.PathJoin(s.path, name))
	}
	missing, _ := listTables(s.db) // scrubTable reports a failure.
	missing = slices.DeleteFunc(missing, func(table pebble.SSTableInfo) bool { return !isMissing(formatTableName(table)) })
	if len(missing) > 0 { // A compaction may have replaced them.
		tables, _ := listTables(s.db)
		missing = slices.DeleteFunc(missing, func(table pebble.SSTableInfo) bool {
			return !slices.ContainsFunc(tables, func(used pebble.SSTableInfo) bool { return used.FileNum == table.FileNum })
		})
	}
	return len(missing) > 0 || isMissing(s.getManifestName())
}

// restoreMarkers creates Pebble's deleted markers again. Of two markers it reads the newer, so a concurrent
// change of the manifest does no harm. names is a result of listFiles.
func (s *stateStore) restoreMarkers(names []string) error {
	fs := s.fence.FS // A failure must not close the database.
	for _, name := range []string{s.formatMarker, s.manifestMarker} {
		if slices.Contains(names, name) || findNewestName(names, "MANIFEST-") != s.getManifestName() {
			continue
		}
		file, err := fs.Create(fs.PathJoin(s.path, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Close(), durablefile.SyncDirectory(fs, s.path)); err != nil {
			return err
		}
	}
	return nil
}

// restoreMarker creates a deleted state marker again.
func (d *disk) restoreMarker() error {
	d.markerMutex.Lock()
	defer d.markerMutex.Unlock()
	if value, err := atomicfs.ReadMarker(d.config.FS, d.config.Directory, stateMarkerName); err != nil || value != "" {
		return err
	}
	return d.moveMarker()
}

// flushDeletedSegments flushes state if a start would replay a deleted segment other than the last.
func (d *disk) flushDeletedSegments(state *stateStore, segments []*segment) error {
	for i := len(segments) - 1; i > 0; i-- {
		if durablefile.IsMissing(d.config.FS, d.writer.getSegmentPath(segments[i-1].number)) {
			flushed, err := state.readFlushedRecord()
			if err == nil && flushed.Position.Index < segments[i].previous.Index {
				err = state.flush()
			}
			return err
		}
	}
	return nil
}
