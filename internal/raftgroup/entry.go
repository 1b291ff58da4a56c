package raftgroup

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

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

type entryKind byte

const (
	entryEmpty      entryKind = iota // no payload
	entryCommands                    // commands, each after its length as a uvarint
	entryOverride                    // an override number as a uvarint
	entrySuspend                     // no payload
	entryResume                      // no payload
	entryGeneration                  // a generationStart
	entryMembership                  // a membership without its position
)

func computeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), part)
	}
	return checksum
}

// startEntry reuses buffer for a new entry.
func startEntry(buffer []byte, kind entryKind) []byte {
	return append(buffer[:0], 0, 0, 0, 0, byte(kind)|flagLinked, 0, 0, 0, 0)
}

func appendCommand(data, command []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(command))), command...)
}

func finishEntry(data []byte, link uint32) []byte {
	binary.LittleEndian.PutUint32(data[linkOffset:], link)
	binary.LittleEndian.PutUint32(data, computeChecksum(data[checksumBytes:]))
	return data
}

// entryID identifies a log by its last entry. Its checksum is that of entryHeader.chainChecksum.
type entryID = walarchive.EntryID

// entryHeader is what precedes the payload. It is zero for an entry without data.
type entryHeader struct {
	checksum, link uint32
	kind           entryKind
}

// splitEntry does not verify the checksum. It returns a zero header if data is shorter than its header.
func splitEntry(data []byte) (header entryHeader, payload []byte) {
	if len(data) < linkOffset {
		return header, nil
	}
	header = entryHeader{checksum: binary.LittleEndian.Uint32(data), kind: entryKind(data[checksumBytes] &^ flagLinked)}
	if data[checksumBytes]&flagLinked == 0 {
		return header, data[linkOffset:]
	}
	if len(data) < payloadOffset {
		return entryHeader{}, nil
	}
	header.link = binary.LittleEndian.Uint32(data[linkOffset:])
	return header, data[payloadOffset:]
}

func parseEntry(data []byte) (kind entryKind, payload []byte, err error) {
	header, payload := splitEntry(data)
	if len(data) > 0 && (payload == nil || header.checksum != computeChecksum(data[checksumBytes:])) {
		return 0, nil, fmt.Errorf("%w: Raft entry of %d bytes fails its checksum", ErrCorrupt, len(data))
	}
	return header.kind, payload, nil
}

// isChecksumCompatible reports whether two chained checksums may describe the same log. 0 is unknown.
func isChecksumCompatible(a, b uint32) bool { return a == b || a == 0 || b == 0 }

// chainChecksum returns the checksum that identifies a log whose entry h follows the chained checksum previous.
// An entry that was proposed after another log gives a value that no intact log has, and so do all later ones.
func (h entryHeader) chainChecksum(previous uint32) uint32 {
	switch {
	case h == entryHeader{}:
		return previous
	case !isChecksumCompatible(h.link, previous):
		return ^h.checksum
	}
	return h.checksum
}

// cutCommand splits the payload of an entryCommands after its first command.
func cutCommand(payload []byte) (command, rest []byte, err error) {
	length, headerBytes := binary.Uvarint(payload)
	if headerBytes <= 0 || length > uint64(len(payload)-headerBytes) {
		return nil, nil, fmt.Errorf("command length %d exceeds the remaining %d bytes of its entry", length, len(payload))
	}
	end := headerBytes + int(length)
	return payload[headerBytes:end:end], payload[end:], nil
}
