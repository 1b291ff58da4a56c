package coroutines

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBacklog is the wait of a task at which another loop starts.
	maxBacklog = 5 * time.Millisecond
	// watchInterval is how long each task that blocks outside a Cond can delay the others.
	watchInterval = 10 * time.Millisecond
	maxLoopCount  = 4096
	maxIdleCount  = 2048
)

// task is a coroutine that runs one function after another.
type task struct {
	goroutine uintptr
	work      func() // nil while the task is idle
	resume    func() (*sync.Mutex, bool)
	// suspend returns to the loop, which then unlocks the mutex. Whoever wakes the task must hold that mutex.
	suspend   func(*sync.Mutex) bool
	readyTime time.Duration
	next      *task // in ready or in a Cond
}

// taskList is a queue.
type taskList struct{ first, last *task }

func (l *taskList) push(added *task) {
	if added.next = nil; l.first == nil {
		l.first = added
	} else {
		l.last.next = added
	}
	l.last = added
}

func (l *taskList) pop() *task {
	removed := l.first
	if removed != nil {
		l.first = removed.next
	}
	return removed
}

// loopSlot holds the task that one loop runs. It has a cache line of its own.
type loopSlot struct {
	goroutine atomic.Uintptr
	current   *task
	isUsed    bool
	_         [40]byte
}

var (
	startTime = time.Now()
	slots     [maxLoopCount]loopSlot

	mutex         sync.Mutex
	ready         taskList
	idle          []*task
	loopCount     int
	lastLoopStart time.Duration
	resumeCount   int
	isWatching    bool
	// slotCount bounds the indexes of the used slots.
	slotCount atomic.Int32
)

// findCurrentTask returns nil on an ordinary goroutine.
func findCurrentTask() *task {
	goroutine := getGoroutine()
	for index := range slotCount.Load() {
		if slots[index].goroutine.Load() == goroutine {
			return slots[index].current
		}
	}
	return nil
}

// Go runs work as a coroutine.
func Go(work func()) {
	mutex.Lock()
	defer mutex.Unlock()
	var started *task
	if last := len(idle) - 1; last >= 0 {
		started, idle = idle[last], idle[:last]
	} else {
		started = new(task)
		started.resume, _ = iter.Pull(started.run)
		started.resume() // A task ends by returning.
	}
	started.work = work
	makeReady(started)
}

func (t *task) run(suspend func(*sync.Mutex) bool) {
	t.goroutine, t.suspend = getGoroutine(), suspend
	for suspend(nil); ; suspend(&mutex) {
		t.work()
		t.work = nil
		mutex.Lock()
		if len(idle) >= maxIdleCount {
			mutex.Unlock()
			return
		}
		idle = append(idle, t)
	}
}

// Yield lets the tasks that are ready run first.
func Yield() {
	current := findCurrentTask()
	if current == nil {
		runtime.Gosched()
		return
	}
	mutex.Lock()
	makeReady(current)
	current.suspend(&mutex)
}

// makeReady and startLoop require the mutex.
func makeReady(t *task) {
	t.readyTime = time.Since(startTime)
	ready.push(t)
	if loopCount == 0 {
		startLoop()
	}
	if !isWatching {
		isWatching = true
		go watchLoops()
	}
}

func startLoop() {
	for index := range slots {
		if slot := &slots[index]; !slot.isUsed {
			slot.isUsed, loopCount, lastLoopStart = true, loopCount+1, time.Since(startTime)
			slotCount.Store(max(slotCount.Load(), int32(index+1)))
			go runLoop(slot)
			return
		}
	}
}

// runLoop resumes tasks until none is ready.
func runLoop(slot *loopSlot) {
	mutex.Lock()
	defer mutex.Unlock()
	for current := ready.pop(); current != nil; current = ready.pop() {
		resumeCount++
		if now := time.Since(startTime); now-current.readyTime > maxBacklog && now-lastLoopStart > time.Millisecond && loopCount < runtime.GOMAXPROCS(0) {
			startLoop()
		}
		mutex.Unlock()
		slot.current = current
		slot.goroutine.Store(current.goroutine)
		held, _ := current.resume()
		slot.goroutine.Store(0)
		if held != &mutex {
			if held != nil {
				held.Unlock()
			}
			mutex.Lock()
		}
	}
	slot.isUsed, loopCount = false, loopCount-1
}

// watchLoops starts another loop while all are blocked in something that is not a Cond. It returns when they are idle.
func watchLoops() {
	for lastCount, isBusy := -1, true; isBusy; {
		time.Sleep(watchInterval)
		mutex.Lock()
		if resumeCount == lastCount && ready.first != nil {
			startLoop()
		}
		isBusy = resumeCount != lastCount || ready.first != nil
		isWatching, lastCount = isBusy, resumeCount
		mutex.Unlock()
	}
}
