package tuning

import "strings"

// NewBallast returns an untouched, pointer-free block of size bytes. While it is live, the collector adds its size to the heap
// goal, at no cost in resident memory. Without it a node with a small live heap collects many times per second.
func NewBallast(size int) *strings.Builder {
	// Unlike make, Grow never zeroes its allocation, which would make all of it resident.
	ballast := new(strings.Builder)
	ballast.Grow(size)
	return ballast
}
