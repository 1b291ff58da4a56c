package coroutines

import "sync"

// Cond is a sync.Cond on which a task waits without blocking its loop.
type Cond struct {
	L          sync.Locker
	mutex      sync.Mutex
	tasks      taskList
	goroutines sync.Cond
}

// Wait implements sync.Cond.
func (c *Cond) Wait() {
	if current := findCurrentTask(); current != nil {
		c.mutex.Lock()
		c.tasks.push(current)
		c.L.Unlock()
		current.suspend(&c.mutex)
		c.L.Lock()
		return
	}
	if c.goroutines.L == nil {
		c.goroutines.L = c.L
	}
	c.goroutines.Wait()
}

// Broadcast implements sync.Cond.
func (c *Cond) Broadcast() {
	c.goroutines.Broadcast()
	c.mutex.Lock()
	woken := c.tasks
	c.tasks = taskList{}
	c.mutex.Unlock()
	if woken.first == nil {
		return
	}
	mutex.Lock()
	defer mutex.Unlock()
	for current := woken.pop(); current != nil; current = woken.pop() {
		makeReady(current)
	}
}

// Block runs work, which waits for something other than a Cond, on a goroutine, and returns its result.
func Block[T any](work func() T) (result T) {
	var resultMutex sync.Mutex
	done := Cond{L: &resultMutex}
	resultMutex.Lock()
	go func() {
		result = work()
		resultMutex.Lock()
		done.Broadcast()
		resultMutex.Unlock()
	}()
	done.Wait()
	return result
}
