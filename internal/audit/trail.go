package audit

import (
	"encoding/binary"
	"fmt"
	"math"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/writebuffer"
)

// TrailID names one of the trails of a shard.
type TrailID uint8

const (
	// TrailCertificates contains what concerns subscribers. It expires.
	TrailCertificates TrailID = iota
	// TrailOperations contains what concerns the CA's keys and settings, which must outlast the CA (Section 5.4.3).
	TrailOperations
	// TrailCount is the number of trails.
	TrailCount
)

// A trail is a sequence of segments, and a segment one of pages. A page is the records of one Raft entry, and ends early
// with the record that fills a block. A block is the pages that start within the same blockSize bytes.
const (
	blockSize        = 16 << 10
	blockBitCount    = 11
	blocksPerSegment = 1 << blockBitCount
	// SegmentSize is the size at which a segment is closed.
	SegmentSize = blocksPerSegment * blockSize
)

// The tables of the first trail. Those of the second follow. Keys are written in ascending order, so none is compacted.
const (
	tablePages     = 'E' // segment, offset -> records
	tableIndex     = 'F' // segment, bucket -> entries
	tableSegments  = 'G' // segment, 0 -> segment
	tablesPerTrail = 3
)

func (id TrailID) makeKey(table byte, segment, part uint32) []byte {
	key := append(make([]byte, 0, 9), table+byte(id)*tablesPerTrail)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(key, segment), part)
}

func parseKey(key []byte) (segment, part uint32) {
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint32(key[5:])
}

// Trail is an append-only sequence of records in the state of a Raft group. It is deterministic, and belongs to the loop.
// Its writes become durable with that state; until then the Raft log contains the commands that cause them.
type Trail struct {
	id TrailID
	// number is that of the open segment, and open describes its written pages. Its times include page.
	number uint32
	open   segment
	page   []byte // is empty between Raft entries
	index  openIndex
}

// Load reads the trail id.
func (t *Trail) Load(reader writebuffer.Reader, id TrailID) error {
	*t = Trail{id: id}
	lastKey, err := reader.FindKeyBound(id.makeKey(tableSegments, 0, 0)[0]) // It is not a deleted key: see CloseSegment.
	if err != nil {
		return err
	}
	if lastKey != nil {
		t.number, _ = parseKey(lastKey)
	}
	return reader.Scan(id.makeKey(tablePages, t.number, 0), id.makeKey(tablePages, t.number+1, 0), func(_, page []byte) (bool, error) {
		err := VisitRecords(page, func(record *Record, _ []byte) { t.indexRecord(record) })
		t.open.Size += uint32(len(page))
		return true, err
	})
}

// Append keeps no reference to record. FinishPage must follow in the same update of buffer.
func (t *Trail) Append(buffer *writebuffer.Buffer, record *Record) {
	t.page, _ = record.MarshalMsg(t.page) // A Record has no field whose encoding can fail.
	t.indexRecord(record)
	if int(t.open.Size%blockSize)+len(t.page) >= blockSize {
		t.FinishPage(buffer)
	}
}

func (t *Trail) indexRecord(record *Record) {
	if t.open.MinTime == 0 || record.Time < t.open.MinTime {
		t.open.MinTime = record.Time
	}
	t.open.MaxTime = max(t.open.MaxTime, record.Time)
	t.index.addRecord(record, t.open.Size/blockSize)
}

// FinishPage writes the appended records.
func (t *Trail) FinishPage(buffer *writebuffer.Buffer) {
	if len(t.page) == 0 {
		return
	}
	buffer.Set(t.id.makeKey(tablePages, t.number, t.open.Size), t.page)
	t.open.Size += uint32(len(t.page))
	if t.page = t.page[:0]; t.open.Size >= SegmentSize {
		t.CloseSegment(buffer)
	}
}

// CloseSegment writes the index of the open segment and opens the next, unless the segment is empty.
func (t *Trail) CloseSegment(buffer *writebuffer.Buffer) {
	if t.FinishPage(buffer); t.open.Size == 0 {
		return
	}
	t.index.visitBuckets(func(bucket uint32, encoded []byte) { buffer.Set(t.id.makeKey(tableIndex, t.number, bucket), encoded) })
	buffer.Set(t.id.makeKey(tableSegments, t.number, 0), rpc.Encode(&t.open))
	*t = Trail{id: t.id, number: t.number + 1, page: t.page, index: openIndex{entries: make([]indexEntry, 0, len(t.index.entries))}}
	buffer.Set(t.id.makeKey(tableSegments, t.number, 0), rpc.Encode(&t.open)) // It keeps the number when all others have expired.
}

// Expire deletes the oldest closed segments while all of their records precede cutoff, in Unix seconds.
func (t *Trail) Expire(buffer *writebuffer.Buffer, cutoff int64) error {
	var end uint32
	err := t.id.scanSegments(buffer, 0, func(number uint32, oldest *segment) bool {
		isExpired := number < t.number && oldest.MaxTime < cutoff
		if isExpired {
			end = number + 1
		}
		return isExpired
	})
	for _, table := range []byte{tablePages, tableIndex, tableSegments} {
		buffer.DeleteRange(t.id.makeKey(table, 0, 0), t.id.makeKey(table, end, 0))
	}
	return err
}

// getSegment returns nil if the segment does not exist.
func (id TrailID) getSegment(reader writebuffer.Reader, number uint32) (*segment, error) {
	value, err := reader.Get(id.makeKey(tableSegments, number, 0))
	if value == nil || err != nil {
		return nil, err
	}
	return rpc.Decode[segment](value)
}

// scanSegments calls visit with the segments from start on, until it returns false.
func (id TrailID) scanSegments(reader writebuffer.Reader, start uint32, visit func(number uint32, visited *segment) bool) error {
	return reader.Scan(id.makeKey(tableSegments, start, 0), id.makeKey(tableSegments, math.MaxUint32, 0), func(key, value []byte) (bool, error) {
		number, _ := parseKey(key)
		visited, err := rpc.Decode[segment](value)
		if err != nil {
			return false, fmt.Errorf("audit segment %d: %w", number, err)
		}
		return visit(number, visited), nil
	})
}

// findSegment returns the lowest number from start on whose segment exists, or else start.
func (id TrailID) findSegment(reader writebuffer.Reader, start uint32) (found uint32, err error) {
	found = start
	err = id.scanSegments(reader, start, func(number uint32, _ *segment) bool {
		found = number
		return false
	})
	return found, err
}

// readBlock returns the records of a block.
func (id TrailID) readBlock(reader writebuffer.Reader, number, block uint32) (records []byte, err error) {
	lower, upper := id.makeKey(tablePages, number, block*blockSize), id.makeKey(tablePages, number, (block+1)*blockSize)
	err = reader.Scan(lower, upper, func(_, page []byte) (bool, error) {
		records = append(records, page...)
		return true, nil
	})
	return records, err
}

func (s *segment) countBlocks() uint32 { return min((s.Size+blockSize-1)/blockSize, blocksPerSegment) }
