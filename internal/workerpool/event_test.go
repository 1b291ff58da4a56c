package workerpool

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestEventEndsEveryKindOfWait(t *testing.T) {
	var event Event
	var waiters sync.WaitGroup
	result := 0
	for _, wait := range []func() bool{
		func() bool { event.Wait(); return true },
		func() bool { return event.WaitTimeout(time.Hour) },
		func() bool { return event.WaitContext(t.Context()) },
		func() bool { return event.WaitContext(context.Background()) },
	} {
		waiters.Go(func() {
			if isSet := wait(); !isSet || result != 1 {
				t.Errorf("isSet = %v and result = %d, expected true and 1", isSet, result)
			}
		})
	}
	// Waits that give up must not end the others.
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if event.WaitContext(ctx) || event.WaitTimeout(10*time.Millisecond) || event.WaitTimeout(-time.Second) {
		t.Error("a wait succeeded before Set")
	}
	result = 1
	event.Set()
	waiters.Wait()
	if !event.WaitContext(ctx) || !event.WaitTimeout(0) {
		t.Error("a wait failed after Set")
	}
}
