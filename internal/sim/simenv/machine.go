package simenv

import (
	"container/heap"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
)

// Machine has a disk and a clock, and runs at most one process.
type Machine struct {
	Name string
	Disk *Disk
	// ClockOffset is added to the wall clock of its processes.
	ClockOffset time.Duration
	// ClockError is the result of CheckClock, unless the program replaces the clock.
	ClockError error
	// WorkLatency is the longest delay before, and again after, the work of Process.Go.
	WorkLatency time.Duration
	// MinWorkLatency is added to the delay before that work.
	MinWorkLatency time.Duration
	// ArchiveLatency is added to each call to the archive.
	ArchiveLatency time.Duration

	environment *Environment
	role        rpc.Role
	program     func(*Process) (stop func())
	process     *Process // the latest, which may be dead
}

// AddMachine adds a machine with an empty disk. Each Start calls program, whose result, unless it
// is nil, releases the resources of the process after its death.
func (w *Environment) AddMachine(name string, role rpc.Role, program func(*Process) (stop func())) *Machine {
	m := &Machine{Name: name, Disk: NewDisk(), WorkLatency: time.Millisecond, environment: w, role: role, program: program}
	w.machines = append(w.machines, m)
	return m
}

// Process returns the running process, or nil.
func (m *Machine) Process() *Process {
	if m.process == nil || !m.process.IsAlive() {
		return nil
	}
	return m.process
}

// Start starts a process, unless one is running.
func (m *Machine) Start() {
	if m.Process() != nil {
		return
	}
	m.releaseProcess()
	p := &Process{
		FS: m.Disk.mount(), Mux: rpc.NewMux(), Random: rand.New(rand.NewPCG(m.environment.Random.Uint64(), 0)),
		Logger: slog.New(m.environment.logHandler).With("machine", m.Name), Clock: systemClock{m}, machine: m,
	}
	m.process = p
	p.stop = m.program(p)
}

// Kill ends the process at once, even in the middle of a callback: the rest of that callback can
// neither write nor send. Unsynchronized writes survive.
func (m *Machine) Kill() {
	if p := m.process; p != nil {
		p.dead.Store(true)
		m.Disk.unmount()
	}
}

// CutPower is Kill, and loses a random part of the unsynchronized writes.
func (m *Machine) CutPower() {
	m.Kill()
	m.Disk.loseUnsynchronizedWrites(m.environment.Random.Uint64())
}

func (m *Machine) releaseProcess() {
	if p := m.process; p != nil && p.stop != nil {
		p.stop()
	}
	m.process = nil
}

// Pause delays all events of the process, as SIGSTOP does.
func (m *Machine) Pause() {
	if p := m.Process(); p != nil {
		p.paused = true
	}
}

// Resume ends a Pause.
func (m *Machine) Resume() {
	p := m.Process()
	if p == nil {
		return
	}
	m.environment.mutex.Lock()
	defer m.environment.mutex.Unlock()
	for _, e := range p.delayedEvents {
		heap.Push(&m.environment.events, e)
	}
	p.paused, p.delayedEvents = false, nil
}

// Process is one run of a machine's program. It implements eventloop.Loop.
type Process struct {
	// Clock is the machine's system clock, unless the program replaces it.
	eventloop.Clock
	FS     vfs.FS
	Mux    *rpc.Mux
	Random *rand.Rand
	Logger *slog.Logger

	machine       *Machine
	stop          func()
	dead          atomic.Bool
	paused        bool
	delayedEvents []*event
	// workDuration is the time that the current work of Go has spent in calls to the archive.
	workDuration time.Duration
	// deadConnections are those to the archive on which the next call times out.
	deadConnections [2]bool
	// probeStepCount counts towards ArchiveServer.ProbeStepCount.
	probeStepCount int
}

// IsAlive reports whether the process has not been killed.
func (p *Process) IsAlive() bool { return !p.dead.Load() }

// IsPaused reports whether the process is paused.
func (p *Process) IsPaused() bool { return p.paused }

// systemClock is the eventloop.Clock that trusts the clock of a machine.
type systemClock struct{ machine *Machine }

func (c systemClock) Now() time.Time    { return c.machine.environment.Now().Add(c.machine.ClockOffset) }
func (c systemClock) CheckClock() error { return c.machine.ClockError }

// Monotonic implements eventloop.Loop.
func (p *Process) Monotonic() time.Duration {
	return p.machine.environment.Elapsed() + p.machine.environment.skippedRunning
}

// Post implements eventloop.Loop.
func (p *Process) Post(callback func()) { p.After(0, callback) }

// After implements eventloop.Loop.
func (p *Process) After(delay time.Duration, callback func()) (cancel func()) {
	if !p.IsAlive() {
		return func() {}
	}
	e := p.machine.environment.schedule(p, delay, callback)
	return func() { e.callback = nil }
}

// Go implements eventloop.Loop. The work runs as one event, and must not wait for another.
func (p *Process) Go(work, done func()) {
	if !p.IsAlive() {
		return
	}
	environment, latency := p.machine.environment, p.machine.WorkLatency
	doneDelay := environment.SampleDuration(latency)
	p.After(p.machine.MinWorkLatency+environment.SampleDuration(latency), func() {
		p.workDuration = 0
		work()
		p.After(doneDelay+p.workDuration, done)
	})
}

// GoMeasured implements eventloop.Loop. The simulated loop has no queue, so all of the latency belongs to work.
func (p *Process) GoMeasured(work func(), done func(duration time.Duration)) {
	startTime := p.Monotonic()
	p.Go(work, func() { done(p.Monotonic() - startTime) })
}

// TunePebble makes a small database that writes only while its caller waits for it.
func TunePebble(options *pebble.Options) {
	options.CacheSize = 8 << 20
	options.MemTableSize = 2 << 20
	options.MaxOpenFiles = 100
	options.DisableAutomaticCompactions = true
	options.DisableTableStats = true
	options.Experimental.FileCacheShards = 1
	options.Experimental.SpanPolicyFunc = nil // One file per flush is quicker.
}
