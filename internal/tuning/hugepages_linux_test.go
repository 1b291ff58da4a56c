package tuning

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/testutil"
)

var initialPeakMiB = readPeakMiB() // before any test calls AdviseHeap

func readPeakMiB() int {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return int(usage.Maxrss >> 10)
}

// The runtime zeroes all of a new object if any of its pages was used before.
func TestAdviceAndBallastTouchNoMemoryAfterACollection(t *testing.T) {
	for range 10 { // The freed object must be the last in the heap.
		runtime.KeepAlive(make([]byte, 16<<20))
		runtime.GC()
		runtime.KeepAlive(NewBallast(256 << 20))
		AdviseHeap()
	}
	if growthMiB := readPeakMiB() - initialPeakMiB; growthMiB > 128 {
		t.Errorf("the peak resident memory grew by %d MiB, expected at most 128", growthMiB)
	}
}

// AdviseHeap depends on how the runtime reuses addresses, which a new Go version may change.
func TestLaterAllocationsAreAdvised(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	AdviseHeap()
	object := make([]byte, 32<<20)
	defer runtime.KeepAlive(object)
	if flags := readMappingFlags(uintptr(unsafe.Pointer(&object[len(object)-1]))); !slices.Contains(flags, "hg") {
		t.Errorf("the object's mapping has the flags %q, expected hg among them", flags)
	}
}

func TestProgramMappingsContainTheCode(t *testing.T) {
	CollapseProgram()
	address := reflect.ValueOf(CollapseProgram).Pointer()
	if !slices.ContainsFunc(listProgramMappings(), func(m *procfs.ProcMap) bool { return m.StartAddr <= address && address < m.EndAddr }) {
		t.Errorf("no mapping contains the function at %#x", address)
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
