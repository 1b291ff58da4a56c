package wal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/rpc"
)

// A log record is the length of its body (4 bytes), the body's CRC-32C (4) and the body: a kind
// (1), three numbers (8 each) and data. Integers are little-endian.
const (
	RecordPrefixBytes = 8
	recordHeaderBytes = RecordPrefixBytes + 1 + 3*8
)

type recordKind byte

const (
	recordSegment   recordKind = iota + 1 // term and index of segment.previous, segment.reset
	recordHardState                       // term, vote, override; a byte of flags, the membership and the missing head, up to the last that is not zero
	recordEntry                           // term, index, 0; the entry's data
)

type logRecord struct {
	kind    recordKind
	numbers [3]uint64
	data    []byte
}

// HardState is what a replica must remember besides its entries.
type HardState struct {
	Term, Vote uint64
	// Override is the number of the latest known operator override, or 0.
	Override uint64
	// Incomplete means that the replica joined with an empty disk, or lost applied entries to a deletion, and has not reached its minimum position since.
	Incomplete bool
	// OverridePending means that an operator gave this replica an override that it has not applied.
	OverridePending bool
	// IsCut means that a start has discarded corrupt records, and that the replica has not been ready since.
	IsCut bool
	// Membership is the newest that any replica is known to have applied.
	Membership Membership
	// MissingHead is the latest head of the archive that the replica has known to be beyond its log, until it is ready.
	MissingHead ArchiveHead
	// OwnHead is the latest that the replica knows. The stored one may be outdated.
	OwnHead OwnHead
}

const (
	flagIncomplete = 1 << iota
	flagOverridePending
	flagCut
)

func (h *HardState) encodeRecord() logRecord {
	record := logRecord{kind: recordHardState, numbers: [3]uint64{h.Term, h.Vote, h.Override}}
	var flags byte
	if h.Incomplete {
		flags |= flagIncomplete
	}
	if h.OverridePending {
		flags |= flagOverridePending
	}
	if h.IsCut {
		flags |= flagCut
	}
	if h.OwnHead != (OwnHead{}) {
		record.data = slices.Concat([]byte{flags}, rpc.Encode(&h.Membership), rpc.Encode(&h.MissingHead), rpc.Encode(&h.OwnHead))
	} else if h.MissingHead != (ArchiveHead{}) {
		record.data = slices.Concat([]byte{flags}, rpc.Encode(&h.Membership), rpc.Encode(&h.MissingHead))
	} else if h.Membership != (Membership{}) {
		record.data = append([]byte{flags}, rpc.Encode(&h.Membership)...)
	} else if flags != 0 {
		record.data = []byte{flags}
	}
	return record
}

func (r *logRecord) decodeHardState() (state HardState, err error) {
	state = HardState{Term: r.numbers[0], Vote: r.numbers[1], Override: r.numbers[2]}
	if len(r.data) > 0 {
		state.Incomplete, state.OverridePending = r.data[0]&flagIncomplete != 0, r.data[0]&flagOverridePending != 0
		state.IsCut = r.data[0]&flagCut != 0
	}
	var rest []byte
	if len(r.data) > 1 {
		rest, err = state.Membership.UnmarshalMsg(r.data[1:])
	}
	if err == nil && len(rest) > 0 {
		rest, err = state.MissingHead.UnmarshalMsg(rest)
	}
	if err == nil && len(rest) > 0 {
		_, err = state.OwnHead.UnmarshalMsg(rest)
	}
	return state, err
}

// Segment is one file of the log: a recordSegment, a recordHardState and any further records.
// An entry record replaces all earlier entries with the same or a higher index.
type Segment struct {
	Number uint64
	// Previous was the end of the log when the segment was started.
	Previous Position
	// reset means that a snapshot at previous replaced all earlier entries.
	reset bool
	file  vfs.File // for reading
	Size  int64    // up to the last entry; belongs to the loop
}

func appendRecord(dst []byte, record logRecord) []byte {
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0, 0, 0, 0, 0, byte(record.kind))
	for _, number := range record.numbers {
		dst = binary.LittleEndian.AppendUint64(dst, number)
	}
	dst = append(dst, record.data...)
	body := dst[start+RecordPrefixBytes:]
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(dst[start+4:], ComputeChecksum(body))
	return dst
}

// parseRecord returns the record at the start of encoded and its size, or 0 if it is corrupt.
func parseRecord(encoded []byte) (record logRecord, size int) {
	if len(encoded) < recordHeaderBytes {
		return record, 0
	}
	end := RecordPrefixBytes + uint64(binary.LittleEndian.Uint32(encoded))
	if end < recordHeaderBytes || end > uint64(len(encoded)) ||
		binary.LittleEndian.Uint32(encoded[4:]) != ComputeChecksum(encoded[RecordPrefixBytes:end]) {
		return record, 0
	}
	record = logRecord{kind: recordKind(encoded[RecordPrefixBytes]), data: encoded[recordHeaderBytes:end:end]}
	for i := range record.numbers {
		record.numbers[i] = binary.LittleEndian.Uint64(encoded[RecordPrefixBytes+1+8*i:])
	}
	return record, int(end)
}

func (r *logRecord) getPosition() Position { return Position{r.numbers[0], r.numbers[1]} }

func (s *Segment) readEntry(offset int64, size int) (*raftpb.Entry, error) {
	encoded := make([]byte, size)
	if _, err := s.file.ReadAt(encoded, offset); err != nil {
		return nil, fmt.Errorf("%w: log segment %d, offset %d: %w", storage.ErrStorage, s.Number, offset, storage.ClassifyReadError(err))
	}
	record, parsedSize := parseRecord(encoded)
	if parsedSize != size {
		return nil, fmt.Errorf("%w: log segment %d fails its checksum at offset %d", storage.ErrCorrupt, s.Number, offset)
	}
	return MakeEntry(record.getPosition(), record.data), nil
}
