package wal

import (
	"bytes"
	"slices"
	"testing"
)

func TestTornWriteIsToldFromAFlippedBit(t *testing.T) {
	first := appendRecord(nil, logRecord{kind: recordEntry, data: []byte("first")})
	contents := appendRecord(first, logRecord{kind: recordEntry, data: append(bytes.Repeat([]byte{1}, 2*sectorBytes), 0, 0)})
	for end := len(first); end < len(contents); end++ {
		if !isTornWrite(contents[:end], len(first)) {
			t.Errorf("a file that ends at %d counts as corrupt", end)
		}
	}
	for _, end := range []int{len(first), sectorBytes, 2 * sectorBytes} {
		if !isTornWrite(slices.Concat(contents[:end], make([]byte, len(contents)-end)), len(first)) {
			t.Errorf("a file with zeros from %d counts as corrupt", end)
		}
	}
	for bit := range 8 * len(contents) {
		corrupt, offset := bytes.Clone(contents), 0
		if corrupt[bit/8] ^= 1 << (bit % 8); bit/8 >= len(first) {
			offset = len(first)
		}
		if isTornWrite(corrupt, offset) {
			t.Errorf("flipped bit %d counts as a torn write", bit)
		}
	}
}
