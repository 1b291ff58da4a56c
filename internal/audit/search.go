package audit

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/writebuffer"
)

// The work for one Page.
const (
	maxPageSegmentCount = 2048
	maxPageBlockCount   = 128
	// maxPageSize is the size after which a Page gets no further block.
	maxPageSize = maxPageBlockCount * blockSize
	// fetchConcurrency bounds the requests to the archive.
	fetchConcurrency = 32
)

// Search computes one Page in two steps off the loop, of which only the first needs the database.
type Search struct {
	request *FindRequest
	// The open segment at the start of the search.
	number  uint32
	open    segment
	entries []indexEntry

	blocks []foundBlock
	next   *Cursor
}

type foundBlock struct {
	Cursor
	records  []byte
	location *Location // nil if the database has the block
}

// StartSearch returns a search that finds at least the records that the trail has now.
func (t *Trail) StartSearch(request *FindRequest) *Search {
	return &Search{request: request, number: t.number, open: t.open, entries: t.index.entries}
}

// ReadDatabase selects the blocks of the page, and reads those that are local. reader is a snapshot.
func (s *Search) ReadDatabase(reader writebuffer.Reader) error {
	id, start, keys := s.request.Trail, s.request.Start, s.request.Query.listKeys()
	first, err := id.findSegment(reader, start.Segment)
	if err != nil {
		return err
	}
	for number := first; number <= s.number; number++ {
		if number-first == maxPageSegmentCount {
			s.next = &Cursor{Segment: number}
			return nil
		}
		blocks, location, err := s.selectBlocks(reader, number, keys)
		if err != nil {
			return err
		}
		for _, block := range blocks {
			if number == start.Segment && block < start.Block {
				continue
			}
			if len(s.blocks) == maxPageBlockCount {
				s.next = &Cursor{number, block}
				return nil
			}
			found := foundBlock{Cursor: Cursor{number, block}, location: location}
			if location == nil {
				if found.records, err = id.readBlock(reader, found.Cursor); err != nil {
					return err
				}
			}
			s.blocks = append(s.blocks, found)
		}
	}
	return nil
}

// selectBlocks returns, in ascending order, the blocks of a segment that may have a match, and the segment's location.
func (s *Search) selectBlocks(reader writebuffer.Reader, number uint32, keys []uint32) ([]uint32, *Location, error) {
	blocks, err := s.searchIndex(reader, number, keys)
	if err != nil || keys != nil && blocks == nil {
		return nil, nil, err
	}
	stored, err := s.request.Trail.getSegment(reader, number)
	if stored == nil {
		return nil, nil, err
	}
	if stored.Size == 0 {
		stored = &s.open
	}
	if !s.request.Query.overlaps(stored.MinTime, stored.MaxTime) {
		return nil, nil, nil
	}
	if keys == nil {
		for block := range stored.countBlocks() {
			blocks = append(blocks, block)
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks), stored.Location, nil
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

// Finish fetches the archived blocks and returns the matches. store is nil if the node has no archive.
func (s *Search) Finish(store ObjectStore) (*Page, error) {
	var fetches errgroup.Group
	fetches.SetLimit(fetchConcurrency)
	for i := range s.blocks {
		if block := &s.blocks[i]; block.location != nil {
			fetches.Go(func() (err error) {
				block.records, err = block.location.fetchBlock(store, block.Block)
				return err
			})
		}
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	page := &Page{Next: s.next}
	for _, block := range s.blocks {
		if len(page.Records) >= maxPageSize {
			page.Next = &block.Cursor
			break
		}
		if err := VisitRecords(block.records, func(record *Record, encoded []byte) {
			if s.request.Query.Matches(record) {
				page.Records = append(page.Records, encoded...)
			}
		}); err != nil {
			return nil, err
		}
	}
	return page, nil
}
