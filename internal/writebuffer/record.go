package writebuffer

import "encoding/binary"

const (
	chunkBits  = 16
	chunkBytes = 1 << chunkBits
	// A record starts with its previous, its sequence, and the lengths of its key and value, 4 bytes each.
	headerBytes = 16
)

// address is the index of a chunk, shifted left by chunkBits, plus an offset. 0 means no record.
type address uint32

// record is one call of Set.
type record struct {
	previous address // in its hash chain
	// sequence numbers the writes and deletions of a layer, from 1.
	sequence   uint32
	key, value []byte
}

func (r *record) countBytes() int { return headerBytes + len(r.key) + len(r.value) }

func (r *record) encode(dst []byte) {
	binary.LittleEndian.PutUint32(dst, uint32(r.previous))
	binary.LittleEndian.PutUint32(dst[4:], r.sequence)
	binary.LittleEndian.PutUint32(dst[8:], uint32(len(r.key)))
	binary.LittleEndian.PutUint32(dst[12:], uint32(len(r.value)))
	copy(dst[headerBytes+copy(dst[headerBytes:], r.key):], r.value)
}

// chunkList holds encoded records, which never change, and which the garbage collector need not examine.
type chunkList [][]byte

func (c chunkList) readRecord(a address) record {
	encoded := c[a>>chunkBits][a%chunkBytes:]
	keyEnd := headerBytes + binary.LittleEndian.Uint32(encoded[8:])
	valueEnd := keyEnd + binary.LittleEndian.Uint32(encoded[12:])
	return record{
		address(binary.LittleEndian.Uint32(encoded)), binary.LittleEndian.Uint32(encoded[4:]),
		encoded[headerBytes:keyEnd:keyEnd], encoded[keyEnd:valueEnd:valueEnd],
	}
}

func (c chunkList) readKey(a address) []byte {
	encoded := c[a>>chunkBits][a%chunkBytes:]
	return encoded[headerBytes : headerBytes+binary.LittleEndian.Uint32(encoded[8:])]
}
