package tilestore

import (
	"context"
	"errors"
	"maps"
	"slices"
)

const (
	// maxFailedReads bounds the objects that wait for FindUnreadableObjects. Reads report the rest again.
	maxFailedReads = 16
	// unreadableAttemptCount is the number of failures in a row, each between successful requests, after which an object is repaired.
	unreadableAttemptCount = 3
)

// failedRead is a range of an object for which the archive has given a temporary error.
type failedRead struct {
	offset int64
	length int
}

func (f *segmentFiles) addFailedRead(number uint64, read failedRead) {
	f.corruptMutex.Lock()
	defer f.corruptMutex.Unlock()
	if len(f.failedReads) < maxFailedReads {
		f.failedReads[number] = read
	}
}

func (f *segmentFiles) takeFailedReads() map[uint64]failedRead {
	f.corruptMutex.Lock()
	defer f.corruptMutex.Unlock()
	reads := maps.Clone(f.failedReads)
	clear(f.failedReads)
	return reads
}

func (f *segmentFiles) addSuspected(number uint64) {
	f.corruptMutex.Lock()
	defer f.corruptMutex.Unlock()
	if _, isCorrupt := f.corrupt[number]; !isCorrupt && len(f.suspected) < maxCorruptSegments {
		f.suspected[number] = struct{}{}
	}
}

// IsSuspected reports whether only FindUnreadableObjects has listed a segment, which a partial outage of the archive causes too.
func (r *Repairer) IsSuspected(number uint64) bool {
	files := r.segments.files
	files.corruptMutex.Lock()
	defer files.corruptMutex.Unlock()
	_, isSuspected := files.suspected[number]
	return isSuspected
}

// FindUnreadableObjects repeats the reads of the archive that have failed since the last call. A service that detects
// corruption itself gives the error of an outage, so a segment is listed in CorruptSegments if only its object keeps failing.
// It returns the numbers of those segments.
func (r *Repairer) FindUnreadableObjects(ctx context.Context) (numbers []uint64) {
	files := r.segments.files
	reads := files.takeFailedReads()
	for _, number := range slices.Sorted(maps.Keys(reads)) {
		read, failureCount := reads[number], 0
		for ; r.segments.isArchived(number) && !r.HasSegmentFile(number); failureCount++ {
			if !r.canReadNear(ctx, number) {
				return numbers
			}
			if failureCount == unreadableAttemptCount {
				files.addSuspected(number)
				numbers = append(numbers, number)
				break
			}
			err := files.describeArchiveError(number, files.archive.ReadAt(formatSegmentName(number), make([]byte, read.length), read.offset))
			if !errors.Is(err, ErrArchiveUnavailable) {
				break
			}
		}
	}
	return numbers
}

// canReadNear reports whether the archive serves the first byte of a segment or of an adjacent one.
func (r *Repairer) canReadNear(ctx context.Context, number uint64) bool {
	start, end := r.segments.getSealedRange()
	return slices.ContainsFunc([]uint64{number + 1, number - 1, number}, func(other uint64) bool {
		return start <= other && other < end && r.segments.isArchived(other) && r.segments.files.archive.Probe(ctx, formatSegmentName(other)) == nil
	})
}
