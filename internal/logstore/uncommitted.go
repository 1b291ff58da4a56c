package logstore

import (
	"math"
	"slices"

	"heliotrope.example/mtca/internal/durablefile"
)

// A sequencer replica can store batch records beyond its applied state: those of entries that it will apply again, of a snapshot
// that it has not installed, or of a history that its group has lost. They are valid for the log's entries, so no check tells
// them from the committed ones. The store therefore serves none of them, and a copy replaces them.

// getCommittedEnd returns the end of the batch records of log that are known to be committed.
func (s *Store) getCommittedEnd(log *Log) uint64 {
	if s.options.GetCertifiedSize == nil {
		return math.MaxUint64
	}
	return s.options.GetCertifiedSize(log.Number)
}

// deleteUncommittedBatches precedes a copy up to target.
//
// Recovery: a crash may restore the records. The copy overwrites them up to target, and the state machine compares the later ones.
func (s *Store) deleteUncommittedBatches(log *Log, target Target) error {
	end := slices.Min(append([]uint64{s.getCommittedEnd(log)}, target.ReplacementStarts...))
	if start := max(end, target.ExpiredSize); start < log.Batches.End() {
		return log.Batches.DeleteFrom(log.Batches.skipMissingFile(start))
	}
	return nil
}

// RenameBatches appends suffix to the batch directories of a store that is not open, so that its owner copies all records again.
func RenameBatches(options Options, suffix string) error {
	fs := options.Tiles.FS
	for number := uint16(1); ; number++ {
		directory := fs.PathJoin(options.Tiles.Directory, formatLogDirectory(number))
		if durablefile.IsMissing(fs, directory) {
			return nil
		}
		if err := durablefile.RenameWithSuffix(fs, fs.PathJoin(directory, batchDirectoryName), suffix); err != nil {
			return err
		}
	}
}

// skipMissingFile returns the first index from index on that is not in a missing file.
func (s *BatchStore) skipMissingFile(index uint64) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for position, file := range s.files[:len(s.files)-1] {
		if file.isMissing && (file.start <= index || position == 0) {
			index = max(index, s.files[position+1].start)
		}
	}
	return index
}
