package mtc

import (
	"fmt"
	"math"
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

// LogNumber returns the number of the log that holds the entry.
func (s Serial) LogNumber() uint16 {
	return uint16(s >> indexBits)
}

// Index returns the index of the entry in its log.
func (s Serial) Index() uint64 {
	return uint64(s) & MaxTreeSize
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

// RevokedRangeList is the JSON document at "<log URL>/revoked-ranges". It lists
// the revoked serial numbers of all logs of a CA (Section 7.5). The draft defines
// no format for this list.
type RevokedRangeList struct {
	Ranges []SerialRange `json:"revoked_ranges"`
}
