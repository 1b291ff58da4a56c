package tuning

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxAdvisedBytes = 1 << 30
	// The kernel rejects a mapping that exceeds the memory, and the runtime then ends the process.
	memoryDivisor = 4
)

// AdviseHeap asks the kernel to back the heap's first gibibyte with huge pages, whenever the heap
// grows into it. It has no effect on a system that uses huge pages always or never.
//
// The runtime does not expose the addresses of its heap. But it keeps the mapping of a freed object,
// and with it the advice, and allocates from the lowest free address.
func AdviseHeap() {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                                                               // It fails only for an invalid pointer.
	size := min(maxAdvisedBytes, uint64(system.Totalram)*uint64(system.Unit)/memoryDivisor) //nolint:unconvert // Totalram has 32 bits on some platforms.
	buffer := NewBallast(int(size))
	buffer.WriteByte(0)                                                                          // An empty string has no defined address.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(buffer.String()), size), unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	debug.FreeOSMemory()
}

// mapMemory returns nil if the kernel rejects the mapping.
func mapMemory(byteCount int) []byte {
	mapping, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	return mapping
}

func unmapMemory(mapping []byte) { _ = unix.Munmap(mapping) } // It fails only for another slice than mapMemory's.
