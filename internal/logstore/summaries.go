package logstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	summaryDirectoryName, summaryFileSuffix = "summaries", ".summary"
	// maxSummaryCount bounds the memory of a log's summaries to 600 MB. It is 3 weeks of 40 million certificates.
	maxSummaryCount = 1 << 27
)

// SummaryStore is a reader's index from an entry to its Summary, which spares a renewal the entry's bundle and batch record
// (journal/renewal-summaries.md). It has the certified entries that have not expired, all in memory. It also locates the batch
// records of each tile, for the download of an old certificate.
//
// Summaries are derived data. Each complete segment has a file of them, so that a start need not derive them again. The file
// names the segment's root, and one that is missing, corrupt or of another log is rebuilt. A caller that finds no summary
// reads the entry and its batch record. All methods but Update are safe for concurrent use.
type SummaryStore struct {
	log       *Log
	fs        vfs.FS
	directory string

	mutex    sync.RWMutex
	segments map[uint64]*summarySlot // by segment number

	// These fields belong to Update. Once it has run, there is no slot or file below firstSegment.
	firstSegment uint64
	hasUpdated   bool
}

type summarySlot struct {
	summary  atomic.Pointer[segmentSummary] // nil without any entry
	readOnce sync.Once                      // of the file; precedes any other change of summary
}

func newSummaryStore(log *Log, fs vfs.FS, logDirectory string) *SummaryStore {
	return &SummaryStore{log: log, fs: fs, directory: fs.PathJoin(logDirectory, summaryDirectoryName), segments: make(map[uint64]*summarySlot)}
}

// Find returns the summary of the entry at index if it is in memory.
func (s *SummaryStore) Find(index uint64) (summary Summary, found bool) {
	return s.getSegment(index).findSummary(index % s.log.Tiles.SegmentSize())
}

func (s *SummaryStore) findBatchOffset(index uint64) int64 {
	return s.getSegment(index).findBatchOffset(index % s.log.Tiles.SegmentSize())
}

// getSegment returns the summaries in memory of the segment with index, or nil.
func (s *SummaryStore) getSegment(index uint64) *segmentSummary {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if slot := s.segments[index/s.log.Tiles.SegmentSize()]; slot != nil {
		return slot.summary.Load()
	}
	return nil
}

// Read is Find, but does not wait for Update to read the file that has index. head is the certified state of the log.
func (s *SummaryStore) Read(index uint64, head *sequencerapi.LogHead) (summary Summary, found bool) {
	if s.getStart(head) <= index && index < head.Size {
		s.loadSegment(index / s.log.Tiles.SegmentSize())
	}
	return s.Find(index)
}

// getStart returns the first index that gets a summary.
func (s *SummaryStore) getStart(head *sequencerapi.LogHead) uint64 {
	return max(head.ExpiredSize, s.log.Tiles.MinimumIndex(), head.Size-min(head.Size, maxSummaryCount))
}

func (s *SummaryStore) loadSegment(number uint64) *summarySlot {
	s.mutex.Lock()
	slot := s.segments[number]
	if slot == nil {
		slot = new(summarySlot)
		s.segments[number] = slot
	}
	s.mutex.Unlock()
	slot.readOnce.Do(func() {
		if stored, err := s.readFile(number); err == nil { // Otherwise Update replaces the file.
			slot.summary.Store(stored)
		}
	})
	return slot
}

// Update deletes the summaries that head has expired, reads all files, and then derives the newest missing summaries, of at most
// maxSegmentCount segments. It continues after an error, and reports whether that limit has ended it.
func (s *SummaryStore) Update(ctx context.Context, head *sequencerapi.LogHead, maxSegmentCount int) (isIncomplete bool, err error) {
	segmentSize, start, end := s.log.Tiles.SegmentSize(), s.getStart(head), head.Size
	err = s.deleteBefore(start / segmentSize)
	var incomplete []uint64
	for number := start / segmentSize; max(number*segmentSize, start) < end && ctx.Err() == nil; number++ {
		if number*segmentSize+s.loadSegment(number).summary.Load().getCount() < min(end, (number+1)*segmentSize) {
			incomplete = append(incomplete, number)
		}
	}
	for _, number := range slices.Backward(incomplete) {
		if maxSegmentCount == 0 || ctx.Err() != nil {
			return true, errors.Join(err, ctx.Err())
		}
		if failure := s.extendSegment(ctx, number, start, min(end, (number+1)*segmentSize)); failure == nil {
			maxSegmentCount--
		} else if err == nil {
			err = fmt.Errorf("summarizing segment %d of log %d: %w", number, s.log.Number, failure)
		}
	}
	return false, err
}

// extendSegment derives the summaries of a segment up to end, except for entries before start. It writes a complete segment to
// its file. If that fails, the next start derives them again.
func (s *SummaryStore) extendSegment(ctx context.Context, number, start, end uint64) error {
	slot, segmentSize := s.loadSegment(number), s.log.Tiles.SegmentSize()
	var extended segmentSummary
	if current := slot.summary.Load(); current != nil {
		extended = *current
	}
	source := summarySource{log: s.log, start: start, end: end}
	for next := number*segmentSize + extended.getCount(); next < end; next = number*segmentSize + extended.getCount() {
		summaries, err := source.summarizeEntries(next)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if extended.partial = append(extended.partial, summaries...); len(extended.partial) == tilestore.TileWidth {
			_, first, _ := s.log.Batches.findFrame(next - next%tilestore.TileWidth) // It is zero if the record has expired.
			extended.appendTile((*[tilestore.TileWidth]Summary)(extended.partial), uint32(first.offset))
			extended.partial = nil
		}
		slot.summary.Store(new(extended))
	}
	if end%segmentSize != 0 {
		return nil
	}
	slot.summary.Store(newCompleteSummary(extended.encoded, extended.offsets))
	return s.writeFile(number, &extended)
}

// summarySource reads the entries in [start, end) and their batch records, in order.
type summarySource struct {
	log        *Log
	start, end uint64
	bundles    [][]byte // of the next tiles, if they are in the archive
	record     *sequencerapi.BatchRecord
}

// summarizeEntries returns the summaries from first to at most the end of its tile. They are zero before s.start, and for
// the abandoned end of a log.
func (s *summarySource) summarizeEntries(first uint64) ([]Summary, error) {
	end := min(first-first%tilestore.TileWidth+tilestore.TileWidth, s.end)
	summaries := make([]Summary, end-first)
	if end <= s.start {
		return summaries, nil
	}
	entries, err := s.readEntries(first, end)
	for index := max(first, s.start); index < end && err == nil; index++ {
		if s.record == nil || index >= s.record.End {
			s.record, err = s.log.Batches.Read(index)
		}
		if err == nil && !s.record.IsAbandoned {
			summaries[index-first] = Summary{readerapi.SummarizeEntry(entries[index-first]), sequencerapi.Locate(s.record.Ranges, mtc.NewSerial(s.log.Number, index))}
		}
	}
	return summaries, err
}

// readEntries returns entries of one tile. It requests many bundles of the archive at once.
func (s *summarySource) readEntries(first, end uint64) (entries [][]byte, err error) {
	if end-first < tilestore.TileWidth || first >= s.log.Tiles.FirstLocalIndex() {
		s.bundles = nil
		return s.log.Tiles.ReadEntries(first, end)
	}
	if len(s.bundles) == 0 {
		if s.bundles, err = s.log.Tiles.ReadBundles(first/tilestore.TileWidth, s.end/tilestore.TileWidth, maxReplyBytes); err != nil {
			return nil, err
		}
	}
	entries, err = tilestore.DecodeBundle(s.bundles[0])
	s.bundles = s.bundles[1:]
	return entries, err
}

func (s *SummaryStore) formatPath(number uint64) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%015d%s", number*s.log.Tiles.SegmentSize(), summaryFileSuffix))
}

// describeSegment returns the entries of a complete segment, and their root.
func (s *SummaryStore) describeSegment(number uint64) (mtc.Subtree, mtc.Hash, error) {
	subtree := mtc.Subtree{Start: number * s.log.Tiles.SegmentSize(), End: (number + 1) * s.log.Tiles.SegmentSize()}
	root, err := s.log.Tiles.HashSubtree(subtree)
	return subtree, root, err
}

func (s *SummaryStore) writeFile(number uint64, summary *segmentSummary) error {
	subtree, root, err := s.describeSegment(number)
	if err == nil {
		err = durablefile.CreateDirectory(s.fs, s.directory, 0o700)
	}
	if err != nil {
		return err
	}
	return replaceFile(s.fs, s.formatPath(number), func(file io.WriterAt) error {
		_, err := writePayload(file, int64(len(fileMagic)), subtree.Start, subtree.End, slices.Concat(root[:], summary.encoded))
		return err
	})
}

func (s *SummaryStore) readFile(number uint64) (*segmentSummary, error) {
	subtree, root, err := s.describeSegment(number)
	if err != nil {
		return nil, err
	}
	file, err := s.fs.Open(s.formatPath(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	frames, err := scanFrames(file, subtree.Start)
	if len(frames) == 0 {
		return nil, errors.Join(err, tilestore.ErrCorrupt)
	}
	payload, err := frames[0].readPayload(file)
	encoded, hasRoot := bytes.CutPrefix(payload, root[:])
	if !hasRoot {
		return nil, errors.Join(err, tilestore.ErrCorrupt)
	}
	return parseSegmentSummary(encoded, int(subtree.Size()/tilestore.TileWidth))
}

// deleteBefore deletes the summaries of the segments below number. A file that reappears after a crash is deleted after the next start.
func (s *SummaryStore) deleteBefore(number uint64) error {
	if s.hasUpdated && number <= s.firstSegment {
		return nil
	}
	s.firstSegment, s.hasUpdated = number, true
	s.mutex.Lock()
	maps.DeleteFunc(s.segments, func(deleted uint64, _ *summarySlot) bool { return deleted < number })
	s.mutex.Unlock()
	names, err := s.fs.List(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		digits, _, _ := strings.Cut(name, summaryFileSuffix)
		if start, parseError := strconv.ParseUint(digits, 10, 64); parseError == nil && start < number*s.log.Tiles.SegmentSize() {
			err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.directory, name)))
		}
	}
	return err
}
