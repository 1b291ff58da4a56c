package coroutines

import (
	"sync"
	"testing"
)

func TestTasksTakeTurnsAlthoughOneBlocksItsLoop(t *testing.T) {
	const taskCount, roundCount = 50, 20
	var turnMutex sync.Mutex
	changed, turn := Cond{L: &turnMutex}, 0
	var tasks sync.WaitGroup
	tasks.Add(taskCount)
	Go(tasks.Wait)
	for index := range taskCount {
		Go(func() {
			defer tasks.Done()
			for range roundCount {
				Yield()
				if Block(func() bool { return findCurrentTask() != nil }) || findCurrentTask() == nil {
					t.Error("findCurrentTask confuses a task with a goroutine")
				}
				turnMutex.Lock()
				for turn%taskCount != index {
					changed.Wait()
				}
				turn++
				changed.Broadcast()
				turnMutex.Unlock()
			}
		})
	}
	if tasks.Wait(); turn != taskCount*roundCount {
		t.Errorf("turn = %d, expected %d", turn, taskCount*roundCount)
	}
}
