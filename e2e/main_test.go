package e2e

import (
	"flag"
	"os"
	"os/signal"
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
	if signal.Ignored(os.Interrupt) { // as in a shell's background job. Child processes inherit that, unless the signal has a handler.
		signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	}
	os.Exit(m.Run())
}
