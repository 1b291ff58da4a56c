package wal

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/raftgroup/storage"
)

// Replay reads the log's files and prepares w to continue the last one.
func (w *Writer) Replay() (*Log, error) {
	numbers, err := w.listSegments()
	if err != nil {
		return nil, err
	}
	log := &Log{}
	var tail []byte
	for i, number := range numbers {
		contents, err := storage.ReadFile(w.fs, w.GetSegmentPath(number))
		if err != nil {
			return nil, err
		}
		validBytes, err := w.replaySegment(log, number, contents)
		if validBytes < len(contents) && !isTornWrite(contents, findInvalidRecord(contents)) {
			w.RecordCut(fmt.Errorf("%s fails its checksum at offset %d", w.GetSegmentPath(number), validBytes))
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w: %s: %w", storage.ErrCorrupt, w.GetSegmentPath(number), err)
		case i < len(numbers)-1 && (validBytes < len(contents) || validBytes == 0):
			return nil, fmt.Errorf("%w: %s fails its checksum at offset %d", storage.ErrCorrupt, w.GetSegmentPath(number), validBytes)
		case validBytes > 0:
			// Corruption in the last file is a torn write, or else leaves an old disk, which is safe too.
			tail = contents[:validBytes]
		default:
			// The next replay would take a file without a header for the end of the log, and delete any newer
			// segments with lower numbers. rewriteTail or startSegment synchronizes the directory.
			if err := w.fs.Remove(w.GetSegmentPath(number)); err != nil {
				return nil, err
			}
		}
	}
	if tail == nil {
		w.active = &Segment{}
		return log, nil
	}
	w.active, w.last = log.Segments[len(log.Segments)-1], log.GetLast()
	if w.DiscardedCorruption != nil {
		tail = appendRecord(tail, w.HardState.encodeRecord())
	}
	if err := w.rewriteTail(tail); err != nil {
		return nil, err
	}
	for _, s := range log.Segments {
		if err := w.openForReading(s); err != nil {
			return nil, err
		}
	}
	return log, nil
}

// RecordCut makes the next HardState record say that corrupt data was discarded.
func (w *Writer) RecordCut(corruption error) {
	w.DiscardedCorruption, w.HardState.IsCut = corruption, true
}

// listSegments returns the last consecutive segment numbers, and sets obsoleteNumbers to the others.
func (w *Writer) listSegments() (numbers []uint64, err error) {
	names, err := w.fs.List(w.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	first := max(len(numbers)-1, 0)
	for first > 0 && numbers[first-1] == numbers[first]-1 {
		first--
	}
	w.obsoleteNumbers = numbers[:first]
	return numbers[first:], nil
}

// replaySegment adds the intact records at the start of contents to log, and returns their size.
func (w *Writer) replaySegment(log *Log, number uint64, contents []byte) (offset int, err error) {
	header, offset := parseRecord(contents)
	if offset == 0 {
		return 0, nil
	}
	if second, _ := parseRecord(contents[offset:]); second.kind != recordHardState {
		return 0, nil
	}
	s := &Segment{Number: number, Previous: header.getPosition(), reset: header.numbers[2] != 0}
	if header.kind != recordSegment || !s.reset && len(log.Segments) > 0 && s.Previous != log.GetLast() {
		return 0, fmt.Errorf("segment continues from %v, but the log ends at %v", s.Previous, log.GetLast())
	}
	log.applyChange(Change{location: entryLocation{segment: s, size: offset}})
	for {
		record, size := parseRecord(contents[offset:])
		switch p := record.getPosition(); {
		case size == 0:
			return offset, nil
		case record.kind == recordHardState:
			if w.HardState, err = record.decodeHardState(); err != nil {
				return 0, err
			}
		case record.kind == recordEntry && p.Index > 0 && p.Index-1 <= log.GetLast().Index:
			log.applyChange(Change{p.Index, entryLocation{term: p.Term, segment: s, offset: int64(offset), size: size}, record.data})
		default:
			return 0, fmt.Errorf("record of kind %d for %v follows %v", record.kind, p, log.GetLast())
		}
		offset += size
	}
}

// rewriteTail replaces the last segment with a synchronized copy of its valid part. After a failed
// fsync the page cache may contain data that no later fsync of the same file would write. A crash
// before the rename leaves the old file.
func (w *Writer) rewriteTail(contents []byte) (err error) {
	temporaryPath := w.fs.PathJoin(w.directory, "tail.tmp")
	if w.file, err = w.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	w.buffer = contents
	err = w.Sync()
	w.buffer = nil
	if err != nil {
		return errors.Join(err, w.fs.Remove(temporaryPath))
	}
	if err := w.fs.Rename(temporaryPath, w.GetSegmentPath(w.active.Number)); err != nil {
		return err
	}
	return durablefile.SyncDirectory(w.fs, w.directory)
}
