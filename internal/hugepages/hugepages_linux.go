package hugepages

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	maxAdvisedBytes = 1 << 30
	// The kernel refuses a mapping that exceeds the memory, and the runtime then ends the process.
	memoryDivisor = 4
	// The runtime clears a whole object if any of its pages has been used, so one large object could become resident.
	pieceBytes = 8 << 20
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
	pieces := make([][]byte, size/pieceBytes)
	for index := range pieces {
		pieces[index] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[index], unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
