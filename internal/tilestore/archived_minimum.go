package tilestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// minimumObjectName is the object that records how far the archive is pruned: the segment count, the
// root of the last of those segments, and a checksum. It sorts after every segment.
const (
	minimumObjectName = "pruned"
	minimumObjectSize = 8 + hashSize + checksumSize
)

// FindArchivedMinimum returns the minimum index, or a higher one if the disk is older than the archive: the
// first segment is then missing because the store itself has pruned it since.
func (s *Store) FindArchivedMinimum() (uint64, error) {
	start, end := s.getSealedRange()
	if s.files.archive == nil || start == end || !errors.Is(s.files.readAt(start, make([]byte, 1), 0), fs.ErrNotExist) {
		return start << s.height, nil
	}
	count, err := s.readArchivedCount()
	return max(start, min(count, end)) << s.height, err
}

// readArchivedCount returns 0 if the record is missing, damaged or of another log.
func (s *Store) readArchivedCount() (uint64, error) {
	data := make([]byte, minimumObjectSize)
	if err := s.files.archive.ReadAt(minimumObjectName, data, 0); errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
	}
	body, ok := verifyChecksum(data, 0)
	count, roots := binary.BigEndian.Uint64(body), s.SegmentRoots()
	if !ok || count == 0 || count <= uint64(len(roots)) && [hashSize]byte(body[8:]) != roots[count-1] {
		return 0, nil
	}
	return count, nil
}

// pruneArchive deletes the objects below the minimum index.
//
// Recovery: the record comes first and never decreases, so it covers every object that is gone.
func (s *Store) pruneArchive(ctx context.Context) error {
	count, _ := s.getSealedRange()
	if s.files.archive == nil || count == 0 {
		return nil
	}
	if err := s.checkNoClone(); err != nil {
		return err
	}
	recordedCount, err := s.readArchivedCount()
	if err == nil && recordedCount < count {
		record := AppendHashes(binary.BigEndian.AppendUint64(nil, count), s.SegmentRoots()[count-1:count])
		record = appendChecksum(record, 0, 0)
		err = s.files.archive.Put(ctx, minimumObjectName, io.NewSectionReader(bytes.NewReader(record), 0, int64(len(record))))
	}
	if err != nil {
		return err
	}
	return s.files.archive.RemoveBefore(ctx, formatSegmentName(count))
}
