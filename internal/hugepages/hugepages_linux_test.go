package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"

	"heliotrope.example/mtca/internal/testutil"
)

var garbage []byte

// AdviseHeap depends on how the runtime reuses addresses, which a new Go version may change.
func TestLaterAllocationsAreAdvisedWithoutTouchingTheHeap(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	// The runtime clears a whole object if its first page has been used before.
	runtime.GC()
	garbage = slices.Repeat([]byte{1}, 32<<20)
	garbage = nil
	runtime.GC()
	AdviseHeap()
	if peakKiB := testutil.Must(testutil.Must(procfs.Self()).NewStatus()).VmHWM >> 10; peakKiB > 200<<10 {
		t.Errorf("the peak resident memory is %d KiB, expected at most 200 MiB", peakKiB)
	}
	object := make([]byte, 32<<20)
	defer runtime.KeepAlive(object)
	if flags := readMappingFlags(uintptr(unsafe.Pointer(&object[len(object)-1]))); !slices.Contains(flags, "hg") {
		t.Errorf("the object's mapping has the flags %q, expected hg among them", flags)
	}
}

func readMappingFlags(address uintptr) []string {
	containsAddress := false
	for line := range strings.Lines(string(testutil.Must(os.ReadFile("/proc/self/smaps")))) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		} else if flags, found := strings.CutPrefix(line, "VmFlags:"); found && containsAddress {
			return strings.Fields(flags)
		}
	}
	return nil
}
