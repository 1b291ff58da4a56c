package e2e

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// coresPerTest is the share of the machine for one parallel test, whose cluster has about 18 processes.
const coresPerTest = 4

// minParallelTests is for small machines. A test mostly waits for timers, and uses less than one core on average.
const minParallelTests = 2

// TestMain lowers the default of -parallel. Tests that saturate the machine do not call t.Parallel, and so run alone.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/coresPerTest, minParallelTests))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}
