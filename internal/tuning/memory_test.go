package tuning

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestMemoryLimitAlwaysLeavesRoomForGarbage(t *testing.T) {
	for _, test := range []struct{ usedMiB, ballastMiB, expectedMiB int64 }{
		{0, 256, 2048}, {1256, 256, 2048}, {4256, 256, 5256}, {4500, 4096, 12288},
	} {
		if actual := selectMemoryLimit(test.usedMiB<<20, test.ballastMiB<<20) >> 20; actual != test.expectedMiB {
			t.Errorf("the limit for %+v is %d MiB", test, actual)
		}
	}
}

func TestMemoryLimitFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	ctx, cancel := context.WithCancel(t.Context())
	defer debug.SetMemoryLimit(math.MaxInt64)
	defer cancel()
	waitForLimit := func(minLimit, maxLimit int64) {
		t.Helper()
		testutil.WaitUntil(t, time.Minute, func() error {
			runtime.GC()
			if limit := debug.SetMemoryLimit(-1); limit < minLimit || limit > maxLimit {
				return fmt.Errorf("the limit is %d bytes, expected %d to %d", limit, minLimit, maxLimit)
			}
			return nil
		})
	}
	LimitMemory(ctx, 0)
	waitForLimit(memoryTarget, memoryTarget)
	live := NewBallast(memoryTarget) // It counts as live, but needs no memory.
	waitForLimit(memoryTarget+memoryTarget/minGrowthDivisor, 2*memoryTarget)
	runtime.KeepAlive(live)
	waitForLimit(memoryTarget, memoryTarget)
}
