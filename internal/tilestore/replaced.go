package tilestore

import "slices"

// removeDuplicate deletes a segment that has just been written from Options.ReplacedDirectory, if it has the same
// entries there, so that the disk need not hold the log twice. Any other file may be the last copy of its entries.
//
// Recovery: the new file is durable first. A crash may leave the duplicate.
func (s *Store) removeDuplicate(segment *memorySegment) error {
	if s.replacedPath == "" || slices.Contains(s.files.listCorrupt(), segment.number) {
		return nil
	}
	replaced := newSegmentFiles(directory{s.directory.fs, s.replacedPath}, 1, nil)
	root, err := readSegmentRoot(replaced.readLocal, segmentLayout{s.height}, segment.number)
	_ = replaced.close() // nothing was written
	if isDuplicate := err == nil && root == segment.getRoot(); !isDuplicate {
		return nil
	}
	if err := s.files.syncDirectory(); err != nil {
		return err
	}
	if err := replaced.remove(segment.number); err != nil {
		s.logger.Warn("cannot delete a duplicate segment", "directory", s.replacedPath, "error", err)
	}
	return nil
}
