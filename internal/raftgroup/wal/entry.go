package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
)

// The data of a Raft entry is a CRC-32C of the rest, a kind, a link and a payload. The checksum travels
// from the proposer's memory to every Apply. A leader's first entry has no data at all.
//
// The link is the checksum of the last earlier entry with data, or 0 if the proposer does not know it. Raft
// identifies a log by the term and index of its last entry, but two copies of a running group fill the same
// term with different entries. With the links, the checksum tells those logs apart.
const (
	checksumBytes = 4
	linkOffset    = checksumBytes + 1
	payloadOffset = linkOffset + checksumBytes
	// flagLinked is part of the kind. The entries of format versions 1 and 2 have neither the flag nor a link.
	flagLinked = 0x80
)

// EntryKind determines the payload of an entry.
type EntryKind byte

// The kinds of entries.
const (
	EntryEmpty      EntryKind = iota // no payload
	EntryCommands                    // commands, each after its length as a uvarint
	EntryOverride                    // an override number as a uvarint
	EntrySuspend                     // no payload
	EntryResume                      // no payload
	EntryGeneration                  // a GenerationStart
	EntryMembership                  // a membership without its position
	EntryRepair                      // a RepairScope
)

// RepairScope says what a later snapshot must replace in the archive.
type RepairScope byte

// The scopes of a repair.
const (
	RepairNone RepairScope = iota // ends a repair
	RepairLog
	RepairParts // includes the log
)

// ComputeChecksum returns the CRC-32C of the concatenated parts.
func ComputeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), part)
	}
	return checksum
}

// StartEntry reuses buffer for a new entry.
func StartEntry(buffer []byte, kind EntryKind) []byte {
	return append(buffer[:0], 0, 0, 0, 0, byte(kind)|flagLinked, 0, 0, 0, 0)
}

// AppendCommand adds a command to the data of an EntryCommands.
func AppendCommand(data, command []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(command))), command...)
}

// FinishEntry sets the link and the checksum of data.
func FinishEntry(data []byte, link uint32) []byte {
	binary.LittleEndian.PutUint32(data[linkOffset:], link)
	binary.LittleEndian.PutUint32(data, ComputeChecksum(data[checksumBytes:]))
	return data
}

// EntryID identifies a log by its last entry. Its checksum is that of EntryHeader.ChainChecksum.
type EntryID = walarchive.EntryID

// EntryHeader is what precedes the payload. It is zero for an entry without data.
type EntryHeader struct {
	Checksum, link uint32
	kind           EntryKind
}

// SplitEntry does not verify the checksum. It returns a zero header if data is shorter than its header.
func SplitEntry(data []byte) (header EntryHeader, payload []byte) {
	if len(data) < linkOffset {
		return header, nil
	}
	header = EntryHeader{Checksum: binary.LittleEndian.Uint32(data), kind: EntryKind(data[checksumBytes] &^ flagLinked)}
	if data[checksumBytes]&flagLinked == 0 {
		return header, data[linkOffset:]
	}
	if len(data) < payloadOffset {
		return EntryHeader{}, nil
	}
	header.link = binary.LittleEndian.Uint32(data[linkOffset:])
	return header, data[payloadOffset:]
}

// ParseEntry verifies the checksum of data.
func ParseEntry(data []byte) (kind EntryKind, payload []byte, err error) {
	header, payload := SplitEntry(data)
	if len(data) > 0 && (payload == nil || header.Checksum != ComputeChecksum(data[checksumBytes:])) {
		return 0, nil, fmt.Errorf("%w: Raft entry of %d bytes fails its checksum", storage.ErrCorrupt, len(data))
	}
	return header.kind, payload, nil
}

// IsChecksumCompatible reports whether two chained checksums may describe the same log. 0 is unknown.
func IsChecksumCompatible(a, b uint32) bool { return a == b || a == 0 || b == 0 }

// ChainChecksum returns the checksum that identifies a log whose entry h follows the chained checksum previous.
// An entry that was proposed after another log gives a value that no intact log has, and so do all later ones.
func (h EntryHeader) ChainChecksum(previous uint32) uint32 {
	switch {
	case h == EntryHeader{}:
		return previous
	case !IsChecksumCompatible(h.link, previous):
		return ^h.Checksum
	}
	return h.Checksum
}

// CutCommand splits the payload of an EntryCommands after its first command.
func CutCommand(payload []byte) (command, rest []byte, err error) {
	length, headerBytes := binary.Uvarint(payload)
	if headerBytes <= 0 || length > uint64(len(payload)-headerBytes) {
		return nil, nil, fmt.Errorf("command length %d exceeds the remaining %d bytes of its entry", length, len(payload))
	}
	end := headerBytes + int(length)
	return payload[headerBytes:end:end], payload[end:], nil
}

// ArchiveMark is an entry that changes the archiveRecord.
type ArchiveMark struct {
	Index uint64
	Kind  EntryKind
	Start GenerationStart // of an EntryGeneration
}

// ParseArchiveMark does not verify the checksum of data.
func ParseArchiveMark(index uint64, data []byte) (mark ArchiveMark, isMark bool) {
	header, payload := SplitEntry(data)
	mark = ArchiveMark{Index: index, Kind: header.kind}
	if header.kind == EntryGeneration {
		start, err := rpc.Decode[GenerationStart](payload)
		if err != nil {
			return mark, false // Applying the entry reports this.
		}
		mark.Start = *start
	}
	return mark, header.kind == EntrySuspend || header.kind == EntryResume || header.kind == EntryGeneration
}

// MakeEntry returns the entry at p.
func MakeEntry(p Position, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Term: &p.Term, Index: &p.Index, Data: data}
}

// GetPosition returns the term and index of entry.
func GetPosition(entry *raftpb.Entry) Position { return Position{entry.GetTerm(), entry.GetIndex()} }
