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

var (
	errStateDeleted = errors.New("the state database was deleted")
	// errFilesDeleted, unlike errStateDeleted, permits another attempt of the write.
	errFilesDeleted = errors.New("files in use were deleted")
)

// restoreDeletedLog must precede each acknowledgment, because writes to a deleted file succeed.
// It returns errStateDeleted or errFilesDeleted if a start could not use the log.
func (d *disk) restoreDeletedLog() error {
	fs, w := d.config.FS, d.writer
	if durablefile.IsMissing(fs, d.selectedState.path) {
		return errStateDeleted
	}
	if d.selectedState.hasDeletedFiles.Swap(false) {
		return fmt.Errorf("%w in %s", errFilesDeleted, d.selectedState.path)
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
	err := durablefile.CreateDirectory(w.fs, w.directory, 0o700)
	for _, number := range slices.Sorted(maps.Keys(w.readFiles)) {
		if err == nil && durablefile.IsMissing(w.fs, w.getSegmentPath(number)) {
			err = w.copySegment(number)
		}
	}
	if err != nil { // The active segment comes last, so the next attempt still misses it.
		return fmt.Errorf("%w in %s, and copying them failed: %w", errFilesDeleted, w.directory, err)
	}
	return durablefile.SyncDirectory(w.fs, w.directory)
}

// copySegment creates the file of a segment from its open one. The caller holds mutex.
func (w *logWriter) copySegment(number uint64) error {
	temporaryPath := w.directory + ".tmp"
	file, err := w.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, io.NewSectionReader(w.readFiles[number], 0, math.MaxInt64))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = w.fs.Rename(temporaryPath, w.getSegmentPath(number))
	}
	if err != nil {
		_ = w.fs.Remove(temporaryPath) // The next attempt replaces it.
	}
	return err
}

// reopenAfterDeletion ends the session once a leader has committed an entry without this replica. Until then its
// open files may be the only copy, so it acts as if its disk were stalled, and acknowledges nothing. After
// errFilesDeleted and callCount calls in vain, it attempts the write again.
func (s *session) reopenAfterDeletion(callCount int) {
	if callCount == 0 && errors.Is(s.writes.deletionError, errFilesDeleted) {
		s.attemptWrite()
		return
	}
	s.transferLeadership()
	s.replica.callPeers(methodRejoin, func(answers map[uint64]*report) {
		if len(answers) > 0 {
			s.fail(fmt.Errorf("%w: %w", ErrStorage, s.writes.deletionError))
		} else {
			s.after(callTimeout, func() { s.reopenAfterDeletion(callCount - 1) })
		}
	})
}
