package raftgroup

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// The data of a Raft entry is a CRC-32C of the rest, a kind and a payload. The checksum travels
// from the proposer's memory to every Apply. A leader's first entry has no data at all.
const entryHeaderBytes = 5

type entryKind byte

const (
	entryEmpty      entryKind = iota // no payload
	entryCommands                    // commands, each after its length as a uvarint
	entryOverride                    // an override number as a uvarint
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
	return append(buffer[:0], 0, 0, 0, 0, byte(kind))
}

func appendCommand(data, command []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(command))), command...)
}

func finishEntry(data []byte) []byte {
	binary.LittleEndian.PutUint32(data, computeChecksum(data[4:]))
	return data
}

func parseEntry(data []byte) (kind entryKind, payload []byte, err error) {
	if len(data) == 0 {
		return entryEmpty, nil, nil
	}
	if len(data) < entryHeaderBytes || binary.LittleEndian.Uint32(data) != computeChecksum(data[4:]) {
		return 0, nil, fmt.Errorf("%w: Raft entry of %d bytes fails its checksum", ErrCorrupt, len(data))
	}
	return entryKind(data[4]), data[entryHeaderBytes:], nil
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
