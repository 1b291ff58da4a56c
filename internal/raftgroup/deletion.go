package raftgroup

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
)

// errFilesDeleted makes the replica open its disk again, which then is an old, empty or corrupt one.
var errFilesDeleted = fmt.Errorf("%w: files in use were deleted", storage.ErrStorage)

// checkWrittenFiles must precede each acknowledgment, because writes to a deleted file succeed.
func (d *disk) checkWrittenFiles() error {
	for _, name := range []string{d.selectedState.Path, d.writer.GetActivePath()} {
		if durablefile.IsMissing(d.config.FS, name) {
			return fmt.Errorf("%w: %s", errFilesDeleted, name)
		}
	}
	return nil
}

// findDeletedFile returns the name of a file that a start needs and that is missing, or "". A marker that moves
// during the listing can be missed, so the caller looks twice.
func (d *disk) findDeletedFile(state *stateStore) string {
	fs := d.config.FS
	if value, err := atomicfs.ReadMarker(fs, d.config.Directory, stateMarkerName); err == nil && value == "" {
		return fs.PathJoin(d.config.Directory, "marker."+stateMarkerName+".*")
	}
	return state.FindMissingFile()
}

// scrubFileNames looks for deleted files that a write does not miss.
func (c *scrubber) scrubFileNames() {
	s := c.session
	state, segments := s.state, slices.Clone(s.log.Segments)
	var deletedName string
	s.runWork(func() error {
		_ = state.Guard.Run(func() error { // It fails if a snapshot has replaced the state.
			if name := s.disk.findDeletedFile(state); name != "" {
				deletedName = s.disk.findDeletedFile(state)
			}
			return nil
		})
		segments = slices.DeleteFunc(segments, func(listed *wal.Segment) bool {
			return !durablefile.IsMissing(s.config.FS, s.disk.writer.GetSegmentPath(listed.Number))
		})
		return nil
	}, func() {
		for _, missing := range segments {
			if slices.Contains(s.log.Segments, missing) { // The others were compacted meanwhile.
				deletedName = s.disk.writer.GetSegmentPath(missing.Number)
			}
		}
		if deletedName != "" && s.state == state {
			s.fail(fmt.Errorf("%w: %s", errFilesDeleted, deletedName))
		}
	})
}
