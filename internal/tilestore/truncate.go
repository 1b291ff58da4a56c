package tilestore

import (
	"errors"
	"fmt"
	"slices"
)

// Truncate durably shortens a store that is not open to at most size entries.
//
// Recovery: every step keeps the first size entries, and the call may be repeated.
func Truncate(options Options, size uint64) error {
	s, err := Open(options)
	if err != nil {
		return err
	}
	if size < s.Size() {
		err = s.truncateFiles(size)
	}
	if err = errors.Join(err, s.Close()); err != nil {
		return fmt.Errorf("truncate tile store %s to size %d: %w", options.Directory, size, err)
	}
	return nil
}

func (s *Store) truncateFiles(size uint64) error {
	if size < s.MinimumIndex() {
		return ErrPruned
	}
	// What Open has read may be only in the page cache.
	if err := s.Sync(); err != nil {
		return err
	}
	number := size >> s.segments.height
	last := newMemorySegment(number, s.segments.height)
	for start := number << s.segments.height; start < size; start += TileWidth {
		entries, err := s.ReadEntries(start, min(start+TileWidth, size))
		if err != nil {
			return err
		}
		last.appendEntries(entries, HashEntries(entries))
	}
	// Open ignores this tail file for as long as the segment with its first index is sealed.
	tail, err := s.writer.replaceTail(last.takeSnapshot())
	if tail != nil {
		err = errors.Join(err, tail.file.Close())
	}
	if err != nil {
		return err
	}
	roots, err := s.writer.directory.readFile(rootsName)
	if err != nil {
		return err
	}
	if err := s.writer.directory.writeFile(rootsName, roots[:min(uint64(len(roots)), number*rootRecordSize)]); err != nil {
		return err
	}
	local, err := s.segments.files.list()
	for _, removed := range slices.Backward(local) {
		if err == nil && removed >= number {
			err = errors.Join(s.segments.files.remove(removed), s.segments.files.syncDirectory())
		}
	}
	return err
}
