package writebuffer

import "encoding/binary"

const (
	chunkBits  = 16
	chunkBytes = 1 << chunkBits
	// A record starts with its previous (4 bytes), its sequence (4), its kind (2), and the lengths of its key (2) and value (4).
	headerBytes = 16
)

// recordKind is the call that wrote a record.
type recordKind uint16

const (
	kindSet recordKind = iota
	kindInsert
	kindDelete
	// kindRevert is a Delete of a key that the layer's first write to it has inserted, so older data is missing the key.
	kindRevert
)

// address is the index of a chunk, shifted left by chunkBits, plus an offset. 0 means no record.
type address uint32

// record is one write of a key.
type record struct {
	previous address // in its hash chain
	// sequence numbers the writes and deletions of a layer, from 1.
	sequence   uint32
	kind       recordKind
	key, value []byte // readRecord returns a nil value for a deleted key, and for no other
}

func (r *record) countBytes() int { return headerBytes + len(r.key) + len(r.value) }

func (r *record) encode(dst []byte) {
	binary.LittleEndian.PutUint32(dst, uint32(r.previous))
	binary.LittleEndian.PutUint32(dst[4:], r.sequence)
	binary.LittleEndian.PutUint16(dst[8:], uint16(r.kind))
	binary.LittleEndian.PutUint16(dst[10:], uint16(len(r.key)))
	binary.LittleEndian.PutUint32(dst[12:], uint32(len(r.value)))
	copy(dst[headerBytes+copy(dst[headerBytes:], r.key):], r.value)
}

// chunkList contains encoded records, which never change, and which the garbage collector need not examine.
type chunkList [][]byte

func (c chunkList) readRecord(a address) record {
	encoded := c[a>>chunkBits][a%chunkBytes:]
	keyEnd := headerBytes + uint32(binary.LittleEndian.Uint16(encoded[10:]))
	result := record{
		previous: address(binary.LittleEndian.Uint32(encoded)), sequence: binary.LittleEndian.Uint32(encoded[4:]),
		kind: recordKind(binary.LittleEndian.Uint16(encoded[8:])), key: encoded[headerBytes:keyEnd:keyEnd],
	}
	if result.kind < kindDelete {
		valueEnd := keyEnd + binary.LittleEndian.Uint32(encoded[12:])
		result.value = encoded[keyEnd:valueEnd:valueEnd]
	}
	return result
}

func (c chunkList) readKey(a address) []byte {
	encoded := c[a>>chunkBits][a%chunkBytes:]
	return encoded[headerBytes : headerBytes+int(binary.LittleEndian.Uint16(encoded[10:]))]
}
