package quota

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

func TestSavedCountsRefillWhileAllFrontendsAreStopped(t *testing.T) {
	runCluster(t, Limit{Count: 5, PeriodHours: 5}, func(t *testing.T, c *testCluster) {
		c.checkAllowed(10, 5)
		paths := make([]string, len(c.frontends))
		for number, frontend := range c.frontends {
			paths[number] = filepath.Join(t.TempDir(), "counts")
			testutil.RequireNoError(t, frontend.limiter.Save(paths[number]))
			frontend.stop()
			frontend.mux.Store(nil)
		}
		synctest.Sleep(2 * time.Hour)
		damaged := testutil.Must(os.ReadFile(paths[0]))
		damaged[len(damaged)/2] ^= 1
		testutil.RequireNoError(t, os.WriteFile(paths[0], damaged, 0o600))
		for number, frontend := range c.frontends {
			c.start(number)
			if err := frontend.limiter.Load(paths[number]); (err != nil) != (number == 0) {
				t.Errorf("loading file %d has the error %v, expected one only for the damaged file", number, err)
			}
		}
		synctest.Sleep(settlingTime)
		c.checkAllowed(10, 2)
	})
}
