package tilestore

import (
	"errors"
	"fmt"
)

var (
	// ErrCorrupt means that stored data is missing or fails its checksum. If the error is a
	// *CorruptSegmentError, RepairSegment can replace the data.
	ErrCorrupt = errors.New("tile store is corrupt")
	// ErrConflict means that data given to the store differs from the log that it contains.
	ErrConflict = errors.New("data conflicts with the stored log")
	// ErrPruned means that the data is below the minimum index.
	ErrPruned = errors.New("data is pruned")
	// ErrOutOfRange means that a read, or the start of an append, is beyond the end of the log.
	ErrOutOfRange = errors.New("beyond the end of the log")
	// ErrArchiveUnavailable means that a read of the archive has failed, and may succeed later.
	ErrArchiveUnavailable = errors.New("the archive is unavailable")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("tile store is closed")
)

// CorruptSegmentError is an ErrCorrupt that is confined to one sealed segment.
type CorruptSegmentError struct {
	Number uint64 // the segment starts at index Number * SegmentSize
	Reason string
}

func (e *CorruptSegmentError) Error() string {
	return fmt.Sprintf("%v: segment %d: %s", ErrCorrupt, e.Number, e.Reason)
}

// Unwrap returns ErrCorrupt.
func (e *CorruptSegmentError) Unwrap() error { return ErrCorrupt }
