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
type Array[T any] struct {
	Items   []T
	mapping []byte
	cleanup runtime.Cleanup
}

// NewArray returns an array of itemCount elements.
func NewArray[T any](itemCount int) *Array[T] {
	var item T
	if byteCount := itemCount * int(unsafe.Sizeof(item)); byteCount >= minMappedBytes {
		if mapping := mapMemory(byteCount); mapping != nil {
			array := &Array[T]{Items: unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(mapping))), itemCount), mapping: mapping}
			array.cleanup = runtime.AddCleanup(array, unmapMemory, mapping)
			return array
		}
	}
	return &Array[T]{Items: make([]T, itemCount)}
}

// Free releases the memory of a large array before a collection would. Nothing may use its items afterwards.
func (a *Array[T]) Free() {
	if a.mapping != nil {
		a.cleanup.Stop()
		unmapMemory(a.mapping)
	}
	*a = Array[T]{}
}
