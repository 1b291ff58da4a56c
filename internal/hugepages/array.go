package hugepages

import (
	"runtime"
	"unsafe"
)

// minMappedBytes is the size from which an Array has a mapping of its own.
const minMappedBytes = 256 << 10

// Array holds zeroed elements without pointers. A large one is outside the heap, where it would count twice, because the
// heap grows by its live size between collections. Items is valid only while the Array is reachable, so a function that
// holds the only reference must end with runtime.KeepAlive.
type Array[T any] struct{ Items []T }

// NewArray returns an array of itemCount elements.
func NewArray[T any](itemCount int) *Array[T] {
	var item T
	if byteCount := itemCount * int(unsafe.Sizeof(item)); byteCount >= minMappedBytes {
		if mapping := mapMemory(byteCount); mapping != nil {
			array := &Array[T]{unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(mapping))), itemCount)}
			runtime.AddCleanup(array, unmapMemory, mapping)
			return array
		}
	}
	return &Array[T]{make([]T, itemCount)}
}
