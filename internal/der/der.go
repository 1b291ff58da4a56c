// Package der appends DER elements to a slice (X.690, Sections 8.1 and 10.1). cryptobyte.Builder would allocate for each
// element, and its recursion would grow the goroutine's stack.
package der

import (
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte/asn1"
)

// AppendHeader appends what precedes length bytes of contents.
func AppendHeader(dst []byte, tag asn1.Tag, length int) []byte {
	if length < 0x80 {
		return append(dst, byte(tag), byte(length))
	}
	octetCount := (bits.Len(uint(length)) + 7) / 8
	dst = append(dst, byte(tag), 0x80|byte(octetCount))
	for index := octetCount - 1; index >= 0; index-- {
		dst = append(dst, byte(length>>(8*index)))
	}
	return dst
}

// Wrap puts dst[start:] inside one element for each of tags, the outermost first.
func Wrap(dst []byte, start int, tags ...asn1.Tag) []byte {
	var header [2 + 8]byte
	for _, tag := range slices.Backward(tags) {
		dst = slices.Insert(dst, start, AppendHeader(header[:0], tag, len(dst)-start)...)
	}
	return dst
}

// AppendNested appends contents inside one element for each of tags, the outermost first.
func AppendNested(dst []byte, contents string, tags ...asn1.Tag) []byte {
	return Wrap(append(dst, contents...), len(dst), tags...)
}
