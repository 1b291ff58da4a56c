package raftgroup

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"heliotrope.example/mtca/internal/durablefile"
)

var errStateDeleted = errors.New("the state database was deleted")

// restoreDeletedLog must precede each acknowledgment, because writes to a deleted file succeed.
// It returns errStateDeleted if a start could not use the log.
func (d *disk) restoreDeletedLog() error {
	fs, w := d.config.FS, d.writer
	if durablefile.IsMissing(fs, d.selectedStatePath) {
		return errStateDeleted
	}
	if !durablefile.IsMissing(fs, w.getSegmentPath(w.active.number)) {
		return nil
	}
	if value, err := atomicfs.ReadMarker(fs, d.config.Directory, stateMarkerName); err != nil {
		return err
	} else if value == "" {
		return errStateDeleted
	}
	d.config.Logger.Error("replacing deleted log files", "directory", w.directory)
	if err := w.copyDeletedSegments(); err != nil {
		return err
	}
	return w.startSegment(w.last, false) // The open files are still the deleted ones.
}

// copyDeletedSegments writes each deleted segment again from its open file. A crash leaves an old disk.
func (w *logWriter) copyDeletedSegments() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := durablefile.CreateDirectory(w.fs, w.directory, 0o700); err != nil {
		return err
	}
	temporaryPath := w.directory + ".tmp"
	for _, number := range slices.Sorted(maps.Keys(w.readFiles)) {
		if !durablefile.IsMissing(w.fs, w.getSegmentPath(number)) {
			continue
		}
		file, err := w.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, io.NewSectionReader(w.readFiles[number], 0, math.MaxInt64))
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		if err := w.fs.Rename(temporaryPath, w.getSegmentPath(number)); err != nil {
			return err
		}
	}
	return durablefile.SyncDirectory(w.fs, w.directory)
}

// reopenAfterDeletion ends the session once a leader has committed an entry without this replica. Until then its
// open files may be the only copy, so it acts as if its disk were stalled, and acknowledges nothing.
func (s *session) reopenAfterDeletion() {
	s.transferLeadership()
	s.replica.callPeers(methodRejoin, func(answers map[uint64]*report) {
		if len(answers) > 0 {
			s.fail(fmt.Errorf("%w: %w", ErrStorage, errStateDeleted))
		} else {
			s.after(callTimeout, s.reopenAfterDeletion)
		}
	})
}
