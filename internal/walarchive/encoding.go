package walarchive

import (
	"encoding/binary"
	"errors"
	"math"
)

// Plaintexts are sequences of unsigned varints, fixed-size arrays, and byte strings that a varint length precedes.

var errMalformed = errors.New("the plaintext is malformed")

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendBytes[T string | []byte](buffer []byte, value T) []byte {
	return append(appendNumbers(buffer, uint64(len(value))), value...)
}

// decoder returns zero values after its first error.
type decoder struct {
	remaining []byte
	err       error
}

func (d *decoder) hasMore() bool { return d.err == nil && len(d.remaining) > 0 }

func (d *decoder) readNumber() uint64 { return d.readBoundedNumber(math.MaxUint64) }

func (d *decoder) readBoundedNumber(maximum uint64) uint64 {
	number, size := binary.Uvarint(d.remaining)
	if d.err != nil || size <= 0 || number > maximum {
		d.err = errMalformed
		return 0
	}
	d.remaining = d.remaining[size:]
	return number
}

func (d *decoder) readBytes() []byte { return d.readFixedBytes(d.readNumber()) }

func (d *decoder) readArray(array []byte) { copy(array, d.readFixedBytes(uint64(len(array)))) }

func (d *decoder) readFixedBytes(size uint64) []byte {
	if d.err != nil || size > uint64(len(d.remaining)) {
		d.err = errMalformed
		return nil
	}
	value := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return value
}
