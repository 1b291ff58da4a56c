package tilestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"heliotrope.example/mtca/mtc"
)

// minimumObjectName is the object that records how far the archive is pruned: the segment count, the
// root of the last of those segments, and a checksum. It sorts after every segment.
const (
	minimumObjectName = "pruned"
	minimumObjectSize = 8 + hashSize + checksumSize
)

// probeObjectName is the object that checkReads writes. It sorts after every segment too.
const probeObjectName = "probe"

// FindArchivedMinimum returns the minimum index, or a higher one if the disk is older than the archive: the
// first segments are then missing because the store itself has pruned them since.
func (s *Store) FindArchivedMinimum() (uint64, error) {
	return s.archiver.findMinimum()
}

func (a *archiver) findMinimum() (uint64, error) {
	start, end := a.segments.getSealedRange()
	isMissing := func(number uint64) bool {
		return errors.Is(a.segments.files.readAt(number, make([]byte, 1), 0), fs.ErrNotExist)
	}
	if a.segments.files.archive == nil || start == end || !isMissing(start) {
		return start << a.segments.height, nil
	}
	count, err := a.readArchivedCount()
	for start < min(count, end) && isMissing(start) { // The store still has the others.
		start++
	}
	return start << a.segments.height, err
}

// readArchivedCount returns 0 if the record is missing, corrupt or of another log.
func (a *archiver) readArchivedCount() (uint64, error) {
	data := make([]byte, minimumObjectSize)
	if err := a.segments.files.archive.ReadAt(minimumObjectName, data, 0); errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
	}
	body, ok := verifyChecksum(data, 0)
	count, roots := binary.BigEndian.Uint64(body), a.segments.getRoots()
	if !ok || count == 0 || count <= uint64(len(roots)) && [hashSize]byte(body[8:]) != roots[count-1] {
		return 0, nil
	}
	return count, nil
}

// prune deletes the objects below the minimum index, unless a skip has set that. An earlier store of the node may then have
// left the last copy there, which the owner's policy retains for as long as it does the later segments.
//
// Recovery: the record comes first, so it covers every object that is gone.
func (a *archiver) prune(ctx context.Context) error {
	count, _ := a.segments.getSealedRange()
	if a.segments.files.archive == nil || count <= a.segments.retention.get().firstStoredSegment {
		return nil
	}
	if err := a.checkNoClone(); err != nil {
		return err
	}
	recordedCount, err := a.readArchivedCount()
	if err == nil && recordedCount < count {
		err = a.writeArchivedCount(ctx, count)
	}
	if err != nil {
		return err
	}
	return a.segments.files.archive.RemoveBefore(ctx, formatSegmentName(count))
}

func (a *archiver) writeArchivedCount(ctx context.Context, count uint64) error {
	var root mtc.Hash
	if count > 0 {
		root = a.segments.getRoots()[count-1]
	}
	record := appendChecksum(append(binary.BigEndian.AppendUint64(nil, count), root[:]...), 0, 0)
	return a.segments.files.archive.Put(ctx, minimumObjectName, io.NewSectionReader(bytes.NewReader(record), 0, int64(len(record))))
}

// lowerArchivedCount precedes the upload of segment number, which an earlier store of the node may have pruned under another policy.
// The disk needs the upload, so a record that alone cannot be read is replaced by what this store has pruned itself. It stays if the
// first segment is offloaded: the store has lowered it for that upload, and on an old disk it is the only evidence of later pruning.
func (a *archiver) lowerArchivedCount(ctx context.Context, number uint64) error {
	recordedCount, err := a.readArchivedCount()
	if err != nil {
		if err := a.checkReads(ctx); err != nil {
			return err
		}
		recordedCount, err = a.readArchivedCount() // An outage may have ended since the first read.
	}
	if err != nil {
		number, _ = a.segments.getSealedRange()
		if errors.Is(a.segments.files.readLocal(number, make([]byte, 1), 0), fs.ErrNotExist) {
			return nil
		}
		if number <= a.segments.retention.get().firstStoredSegment {
			number = 0
		}
	} else if recordedCount <= number {
		return nil
	}
	return a.writeArchivedCount(ctx, number)
}

// checkReads returns an error unless the archive serves an object that it has just stored.
func (a *archiver) checkReads(ctx context.Context) error {
	archive := a.segments.files.archive
	err := archive.Put(ctx, probeObjectName, io.NewSectionReader(bytes.NewReader([]byte{0}), 0, 1))
	if err == nil {
		err = archive.Probe(ctx, probeObjectName)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrArchiveUnavailable, err)
	}
	return nil
}
