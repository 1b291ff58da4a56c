package audit

import (
	"errors"
	"slices"

	"heliotrope.example/mtca/internal/writebuffer"
)

// The work for one Page.
const (
	maxPageSegmentCount = 2048
	maxPageBlockCount   = 128
	// maxPageSize is the size after which a Page gets no further record.
	maxPageSize = 1 << 20
)

// Search computes one Page off the loop.
type Search struct {
	request *FindRequest
	// The open segment at the start of the search.
	number  uint32
	open    segment
	entries []indexEntry
}

// StartSearch returns a search that finds at least the records that the trail has now.
func (t *Trail) StartSearch(request *FindRequest) *Search {
	return &Search{request: request, number: t.number, open: t.open, entries: t.index.entries}
}

// ReadPage reads from a snapshot. It calls loadEvidence with each match that has a Location, before it encodes that.
func (s *Search) ReadPage(reader writebuffer.Reader, loadEvidence func(*Record) error) (*Page, error) {
	start, keys := s.request.Start, s.request.Query.listKeys()
	first, err := s.request.Trail.findSegment(reader, start.Segment)
	if err != nil {
		return nil, err
	}
	page, blockCount := new(Page), 0
	for number := first; number <= s.number; number++ {
		if number-first == maxPageSegmentCount {
			page.Next = &Cursor{Segment: number}
			break
		}
		blocks, err := s.selectBlocks(reader, number, keys)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			cursor := Cursor{Segment: number, Block: block}
			if number == start.Segment && block < start.Block {
				continue
			}
			if number == start.Segment && block == start.Block {
				cursor = start
			}
			if blockCount++; blockCount > maxPageBlockCount {
				page.Next = &cursor
				return page, nil
			}
			if err := s.appendMatches(reader, cursor, page, loadEvidence); err != nil || page.Next != nil {
				return page, err
			}
		}
	}
	return page, nil
}

// appendMatches reads the rest of the block at cursor, and sets page.Next if the page is full before its end.
func (s *Search) appendMatches(reader writebuffer.Reader, cursor Cursor, page *Page, loadEvidence func(*Record) error) error {
	records, err := s.request.Trail.readBlock(reader, cursor.Segment, cursor.Block)
	var index uint32
	decodeErr := VisitRecords(records, func(record *Record, _ []byte) {
		switch {
		case err != nil || page.Next != nil || index < cursor.Record || !s.request.Query.Matches(record):
		case len(page.Records) >= maxPageSize:
			page.Next = &Cursor{cursor.Segment, cursor.Block, index}
		default:
			if record.Location != nil {
				err = loadEvidence(record)
			}
			page.Records, _ = record.MarshalMsg(page.Records) // A Record has no field whose encoding can fail.
		}
		index++
	})
	return errors.Join(err, decodeErr)
}

// selectBlocks returns, in ascending order, the blocks of a segment that may have a match.
func (s *Search) selectBlocks(reader writebuffer.Reader, number uint32, keys []uint32) ([]uint32, error) {
	blocks, err := s.searchIndex(reader, number, keys)
	if err != nil || keys != nil && blocks == nil {
		return nil, err
	}
	searched := &s.open
	if number != s.number {
		searched, err = s.request.Trail.getSegment(reader, number)
	}
	if searched == nil || !s.request.Query.overlaps(searched.MinTime, searched.MaxTime) {
		return nil, err
	}
	if keys == nil {
		for block := range searched.countBlocks() {
			blocks = append(blocks, block)
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks), nil
}

func (s *Search) searchIndex(reader writebuffer.Reader, number uint32, keys []uint32) (blocks []uint32, err error) {
	for _, key := range keys {
		if number == s.number {
			for _, entry := range s.entries {
				if entry.key == key {
					blocks = append(blocks, entry.block)
				}
			}
			continue
		}
		bucket, err := reader.Get(s.request.Trail.makeKey(tableIndex, number, key%bucketCount))
		if err != nil {
			return nil, err
		}
		blocks = appendBlocks(blocks, bucket, key)
	}
	return blocks, nil
}
