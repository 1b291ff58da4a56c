package eventloop

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallbacksRunInOrderAndCancelPreventsTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New()
		var events []string
		record := func(event string) func() { return func() { events = append(events, event) } }
		loop.Run(func() {
			loop.After(2*time.Second, record("timer"))
			loop.After(time.Second, record("canceled"))()
			loop.Go(func() { time.Sleep(time.Second) }, record("done"))
			loop.Post(record("first"))
			loop.Post(record("second"))
		})
		time.Sleep(3 * time.Second)
		loop.Post(record("before stop"))
		loop.Stop()
		loop.Post(record("after stop"))
		synctest.Wait()
		expected := []string{"first", "second", "done", "timer", "before stop"}
		if !slices.Equal(events, expected) {
			t.Errorf("events = %q, expected %q", events, expected)
		}
	})
}

func TestBusyLoopLetsItsWorkStartOnOneThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	loop := New()
	defer loop.Stop()
	var hasStarted atomic.Bool
	passCount, done := 0, make(chan struct{})
	var poll func()
	poll = func() {
		if passCount++; hasStarted.Load() {
			close(done)
		} else {
			loop.Post(poll)
		}
	}
	loop.Post(func() {
		loop.Go(func() { hasStarted.Store(true) }, func() {})
		poll()
	})
	if <-done; passCount > 100 {
		t.Errorf("the work started after %d passes of the loop, expected a few", passCount)
	}
}
