package tilestore

import (
	"errors"
	"slices"
)

// markerSuffix follows the name of a segment in that of an empty file, which says that a read found corruption.
const markerSuffix = ".corrupt"

func (f *segmentFiles) getMarkerPath(number uint64) string {
	return f.directory.join(formatSegmentName(number) + markerSuffix)
}

// createMarker runs in a failed read, so it does not wait for fsync.
//
// Recovery: without the marker, the scrub finds the corruption again.
func (f *segmentFiles) createMarker(number uint64) {
	if file, err := f.directory.fs.Create(f.getMarkerPath(number), writeCategory); err == nil {
		_ = file.Close() // nothing was written
	}
}

// loadMarkers lists the marked local segments in CorruptSegments, and deletes the other markers. The operator may
// have replaced the files, so it checks them, but to bound the time of Open only up to the first corrupt one.
func (r *Repairer) loadMarkers() error {
	numbers, err := r.segments.files.listWithSuffix(markerSuffix)
	hasCorruption := false
	for _, number := range numbers {
		isLocal := r.segments.getMinimumIndex()>>r.segments.height <= number && number < r.segments.sealedCount && !r.segments.isArchived(number)
		if isLocal && (hasCorruption || errors.Is(r.segments.checkSegment(number), ErrCorrupt)) {
			hasCorruption, r.segments.files.corrupt[number] = true, struct{}{}
		} else {
			r.segments.files.removeMarker(number)
		}
	}
	return err
}

// FindDeletedSegments lists the local segments that have no file in CorruptSegments. It delays Sync only if it misses one.
func (r *Repairer) FindDeletedSegments() error {
	if missing, err := r.segments.listMissingSegments(); len(missing) == 0 {
		return err
	}
	return r.writer.runReclaim(r.segments.markMissingSegments) // Only syncMutex rules out a concurrent seal, repair or removal.
}

// markMissingSegments lists the local segments that have no file in CorruptSegments, even beyond maxCorruptSegments.
func (t *segmentTable) markMissingSegments() error {
	missing, err := t.listMissingSegments()
	for _, number := range missing {
		t.files.setCorrupt(number, true)
	}
	return err
}

func (t *segmentTable) listMissingSegments() (missing []uint64, err error) {
	numbers, err := t.files.list()
	start, end := t.getSealedRange()
	for number := start; err == nil && number < end; number++ {
		if _, hasFile := slices.BinarySearch(numbers, number); !hasFile && !t.isArchived(number) {
			missing = append(missing, number)
		}
	}
	return missing, err
}

// removeMarker ignores a failure, after which the next Open checks or repairs the segment again.
func (f *segmentFiles) removeMarker(number uint64) {
	_ = f.directory.fs.Remove(f.getMarkerPath(number))
}
