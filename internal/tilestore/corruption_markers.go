package tilestore

import (
	"errors"
	"slices"
)

// markerSuffix follows the name of a segment in that of an empty file, which says that a read found damage.
const markerSuffix = ".corrupt"

func (f *segmentFiles) getMarkerPath(number uint64) string {
	return f.directory.join(formatSegmentName(number) + markerSuffix)
}

// createMarker runs in a failed read, so it does not wait for fsync.
//
// Recovery: without the marker, the scrub finds the damage again.
func (f *segmentFiles) createMarker(number uint64) {
	if file, err := f.directory.fs.Create(f.getMarkerPath(number), writeCategory); err == nil {
		_ = file.Close() // nothing was written
	}
}

// loadMarkers lists the marked local segments in CorruptSegments, and deletes the other markers. The operator may
// have replaced the files, so it checks them, but to bound the time of Open only up to the first damaged one.
func (s *Store) loadMarkers() error {
	numbers, err := s.files.listWithSuffix(markerSuffix)
	hasCorruption := false
	for _, number := range numbers {
		isLocal := s.MinimumIndex()>>s.height <= number && number < s.sealedCount && !s.isArchived(number)
		if isLocal && (hasCorruption || errors.Is(s.CheckSegment(number), ErrCorrupt)) {
			hasCorruption, s.files.corrupt[number] = true, struct{}{}
		} else {
			s.files.removeMarker(number)
		}
	}
	return err
}

// FindDeletedSegments lists the local segments that have no file in CorruptSegments. It delays Sync only if it misses one.
func (s *Store) FindDeletedSegments() error {
	if missing, err := s.listMissingSegments(); len(missing) == 0 {
		return err
	}
	return s.runReclaim(s.markMissingSegments) // Only syncMutex rules out a concurrent seal, repair or removal.
}

// markMissingSegments lists the local segments that have no file in CorruptSegments, even beyond maxCorruptSegments.
func (s *Store) markMissingSegments() error {
	missing, err := s.listMissingSegments()
	for _, number := range missing {
		s.files.setCorrupt(number, true)
	}
	return err
}

func (s *Store) listMissingSegments() (missing []uint64, err error) {
	numbers, err := s.files.list()
	start, end := s.getSealedRange()
	for number := start; err == nil && number < end; number++ {
		if _, hasFile := slices.BinarySearch(numbers, number); !hasFile && !s.isArchived(number) {
			missing = append(missing, number)
		}
	}
	return missing, err
}

// removeMarker ignores a failure, after which the next Open checks or repairs the segment again.
func (f *segmentFiles) removeMarker(number uint64) {
	_ = f.directory.fs.Remove(f.getMarkerPath(number))
}
