package eventloop_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/simenv"
)

func TestQueueReleasesOnChangeTimeoutAndOverflow(t *testing.T) {
	environment := simenv.NewEnvironment(1, nil)
	defer environment.Close()
	var outcomes []string
	environment.AddMachine("node", rpc.RoleReader, func(p *simenv.Process) func() {
		queue, value := eventloop.NewWaitQueue(p, time.Second, 2), 0
		waitFor := func(expected int) {
			queue.Wait(func() bool { return value >= expected }, func(ready bool) {
				outcomes = append(outcomes, fmt.Sprint(expected, " ", ready, " ", environment.Elapsed().Round(100*time.Millisecond)))
			})
		}
		for expected := range 4 {
			waitFor(expected)
		}
		p.After(500*time.Millisecond, func() {
			value = 1
			queue.Notify()
			waitFor(4)
		})
		return nil
	}).Start()
	environment.Run(time.Minute)
	if expected := []string{"0 true 0s", "3 false 0s", "1 true 500ms", "2 false 1s", "4 false 1.5s"}; !slices.Equal(outcomes, expected) {
		t.Errorf("outcomes %q, expected %q", outcomes, expected)
	}
}
