package workerpool

import (
	"testing"
	"testing/synctest"
	"time"
)

// The test also fails, in synctest, if Close leaves a goroutine behind.
func TestWorkRunsConcurrentlyAndIdleWorkersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		defer pool.Close()
		for range 2 {
			startTime, done := time.Now(), make(chan struct{})
			for range 2 * maxIdleCount {
				pool.Go(func() {
					time.Sleep(time.Second)
					done <- struct{}{}
				})
			}
			for range 2 * maxIdleCount {
				<-done
			}
			synctest.Wait()
			if elapsed := time.Since(startTime); elapsed != time.Second || len(pool.idle) != maxIdleCount {
				t.Errorf("work took %v and left %d idle workers, expected 1s and %d", elapsed, len(pool.idle), maxIdleCount)
			}
		}
	})
}
