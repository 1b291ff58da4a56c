package mtc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Limits of issuance logs (Section 5.2).
const (
	MaxLogNumber = math.MaxUint16
	MaxTreeSize  = 1<<indexBits - 1

	indexBits = 48
)

// Serial is a certificate serial number: log_number << 48 | index (Section 6.2).
type Serial uint64

// NewSerial returns the serial number of an entry. index is at most MaxTreeSize.
func NewSerial(logNumber uint16, index uint64) Serial {
	return Serial(uint64(logNumber)<<indexBits | index)
}

// ParseSerial parses LOG/INDEX in decimal, or a hexadecimal serial number, which
// may have a 0x prefix and colons, as OpenSSL prints it.
func ParseSerial(text string) (serial Serial, err error) {
	if logText, indexText, hasSlash := strings.Cut(text, "/"); hasSlash {
		logNumber, logErr := strconv.ParseUint(logText, 10, 16)
		index, indexErr := strconv.ParseUint(indexText, 10, indexBits)
		serial, err = NewSerial(uint16(logNumber), index), errors.Join(logErr, indexErr)
	} else {
		var value uint64
		value, err = strconv.ParseUint(strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(text), "0x"), ":", ""), 16, 64)
		serial = Serial(value)
	}
	if err != nil || serial.LogNumber() == 0 {
		return 0, fmt.Errorf("%.64q is neither LOG/INDEX nor a hexadecimal serial number with a log number from 1", text)
	}
	return serial, nil
}

// LogNumber returns the number of the log that contains the entry.
func (s Serial) LogNumber() uint16 {
	return uint16(s >> indexBits)
}

// Index returns the index of the entry in its log.
func (s Serial) Index() uint64 {
	return uint64(s) & MaxTreeSize
}

// Format returns LOG/INDEX, which ParseSerial accepts.
func (s Serial) Format() string {
	return fmt.Sprintf("%d/%d", s.LogNumber(), s.Index())
}

// Describe formats the serial number as "log 1 index 42".
func (s Serial) Describe() string {
	return fmt.Sprintf("log %d index %d", s.LogNumber(), s.Index())
}

// SerialRange is the half-open interval [Start, End) of serial numbers.
type SerialRange struct {
	Start Serial `json:"start"`
	End   Serial `json:"end"`
}

// Contains reports whether serial is in the range.
func (r SerialRange) Contains(serial Serial) bool { return r.Start <= serial && serial < r.End }

const serialRangeSize = 16

// AppendSerialRanges appends the start and end of each range as 64-bit big-endian integers.
func AppendSerialRanges(destination []byte, ranges []SerialRange) []byte {
	for _, serials := range ranges {
		destination = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(destination, uint64(serials.Start)), uint64(serials.End))
	}
	return destination
}

// ParseSerialRanges is the inverse of AppendSerialRanges.
func ParseSerialRanges(data []byte) (ranges []SerialRange, err error) {
	if len(data)%serialRangeSize != 0 {
		return nil, fmt.Errorf("the ranges of serial numbers have %d bytes, expected a multiple of %d", len(data), serialRangeSize)
	}
	for encoded := range slices.Chunk(data, serialRangeSize) {
		ranges = append(ranges, SerialRange{Serial(binary.BigEndian.Uint64(encoded)), Serial(binary.BigEndian.Uint64(encoded[8:]))})
	}
	return ranges, nil
}

// RevokedRangeList is the JSON document at "<log URL>/revoked-ranges". It is not signed and omits the
// revocations of single certificates, so relying parties use verify.RevocationList instead.
type RevokedRangeList struct {
	Ranges []SerialRange `json:"revoked_ranges"`
}
