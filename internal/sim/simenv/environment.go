// Package simenv simulates machines, their disks and the network between them, in virtual time and
// on the calling goroutine. A seed determines every event.
//
//	world := simenv.NewEnvironment(seed, nil)
//	machine := world.AddMachine("shard-1", rpc.RoleShard, func(p *simenv.Process) (stop func()) {
//		node := start(p /* eventloop.Loop */, p.FS, p.Mux, p.Dial("shard-2"), p.Logger)
//		return node.Stop
//	})
//	machine.Start()
//	world.RunUntil(time.Minute, isReady)
package simenv

import (
	"container/heap"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"
)

// startUnixSeconds is the wall clock at virtual time 0.
const startUnixSeconds = 1_800_000_000

// Environment is a set of machines and a virtual clock.
type Environment struct {
	// Random is the source of all decisions.
	Random *rand.Rand
	// Network may be changed at any time.
	Network NetworkConditions

	logHandler slog.Handler
	machines   []*Machine
	blocked    map[link]bool
	trace      hash.Hash64
	// skipped advances the wall clock, and skippedRunning the monotonic clock of each process.
	skipped, skippedRunning time.Duration

	// mutex covers the fields below, because Pebble calls back from its own goroutines while the
	// simulation waits for it.
	mutex        sync.Mutex
	now          time.Duration
	events       eventHeap
	lastSequence uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	process  *Process // nil for an event of the environment itself
	callback func()   // nil once it is canceled
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// NewEnvironment returns an environment with a reliable network. Processes log to logHandler unless it is nil.
func NewEnvironment(seed uint64, logHandler slog.Handler) *Environment {
	if logHandler == nil {
		logHandler = slog.DiscardHandler
	}
	return &Environment{
		Random: rand.New(rand.NewPCG(seed, 0)), Network: NetworkConditions{Latency: 500 * time.Microsecond},
		logHandler: logHandler, blocked: make(map[link]bool), trace: fnv.New64a(),
	}
}

// Elapsed returns the virtual time.
func (w *Environment) Elapsed() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.now
}

// Now returns the true wall clock.
func (w *Environment) Now() time.Time {
	return time.Unix(startUnixSeconds, 0).Add(w.Elapsed() + w.skipped).UTC()
}

// SkipTime advances the true wall clock but no timer, as if every machine had been suspended for duration.
func (w *Environment) SkipTime(duration time.Duration) { w.skipped += duration }

// SkipRunningTime also advances the monotonic clocks, as if every process had run for duration and its timers were that late.
func (w *Environment) SkipRunningTime(duration time.Duration) {
	w.SkipTime(duration)
	w.skippedRunning += duration
}

// After schedules callback outside any process.
func (w *Environment) After(delay time.Duration, callback func()) { w.schedule(nil, delay, callback) }

func (w *Environment) schedule(process *Process, delay time.Duration, callback func()) *event {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastSequence++
	e := &event{w.now + max(delay, 0), w.lastSequence, process, callback}
	heap.Push(&w.events, e)
	return e
}

// Run advances the virtual time by duration.
func (w *Environment) Run(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil runs events until condition holds or timeout has passed, and reports whether it holds.
func (w *Environment) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.Elapsed() + timeout
	for !condition() {
		switch e := w.popEvent(deadline); {
		case e == nil:
			return condition()
		case e.callback == nil || e.process != nil && !e.process.IsAlive():
		case e.process != nil && e.process.paused:
			e.process.delayedEvents = append(e.process.delayedEvents, e)
		default:
			e.callback()
		}
	}
	return true
}

func (w *Environment) popEvent(deadline time.Duration) *event {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.events) == 0 || w.events[0].time > deadline {
		w.now = deadline
		return nil
	}
	e := heap.Pop(&w.events).(*event)
	w.now = max(w.now, e.time)
	return e
}

// SampleDuration returns a uniformly distributed duration from 0 to limit.
func (w *Environment) SampleDuration(limit time.Duration) time.Duration {
	return time.Duration(w.Random.Int64N(int64(limit) + 1))
}

// SampleChance returns true with the given probability.
func (w *Environment) SampleChance(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}

// Trace adds the current time and data to the trace hash.
func (w *Environment) Trace(data []byte) {
	var record [12]byte
	binary.LittleEndian.PutUint64(record[:], uint64(w.Elapsed()))
	binary.LittleEndian.PutUint32(record[8:], crc32.ChecksumIEEE(data))
	w.trace.Write(record[:])
}

// TraceHash summarizes the time and content of every message so far.
func (w *Environment) TraceHash() uint64 { return w.trace.Sum64() }

// Close ends all processes.
func (w *Environment) Close() {
	for _, machine := range w.machines {
		machine.Kill()
		machine.releaseProcess()
	}
}
