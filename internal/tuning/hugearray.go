package tuning

import (
	"runtime"
	"unsafe"
)

// minMappedBytes is the size from which a HugeArray has a mapping of its own. A shard has 256 arrays of counters.
const minMappedBytes = 16 << 10

// HugeArray contains zeroed elements without pointers. A large one is outside the heap, where it would count twice, because the
// heap grows by its live size between collections. Items is valid only while the HugeArray is reachable, so a function that
// holds the only reference must end with runtime.KeepAlive.
type HugeArray[T any] struct {
	Items   []T
	mapping []byte
	cleanup runtime.Cleanup
}

// NewHugeArray returns an array of itemCount elements.
func NewHugeArray[T any](itemCount int) *HugeArray[T] {
	var item T
	if byteCount := itemCount * int(unsafe.Sizeof(item)); byteCount >= minMappedBytes {
		if mapping := mapMemory(byteCount); mapping != nil {
			array := &HugeArray[T]{Items: unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(mapping))), itemCount), mapping: mapping}
			array.cleanup = runtime.AddCleanup(array, unmapMemory, mapping)
			return array
		}
	}
	return &HugeArray[T]{Items: make([]T, itemCount)}
}

// Free releases the memory of a large array before a collection would. Nothing may use its items afterwards.
func (a *HugeArray[T]) Free() {
	if a.mapping != nil {
		a.cleanup.Stop()
		unmapMemory(a.mapping)
	}
	*a = HugeArray[T]{}
}
