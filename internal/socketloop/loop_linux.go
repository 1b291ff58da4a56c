package socketloop

import (
	"cmp"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// tickInterval trades CPU time against latency. The frames of package rpc leave at the multiples of its batch period on the
	// wall clock. Ticks lie half an interval after the multiples of theirs, so that most requests make their call before the next
	// frame, for which they would have waited anyway.
	tickInterval = 10 * time.Millisecond
	// maxBatchSize is the number of connections that one goroutine serves in a tick. Larger ticks use more cores.
	maxBatchSize  = 64
	maxEventCount = 1024
)

// loop serves all connections of the process, as the runtime's poller does. It never ends.
type loop struct {
	mutex sync.Mutex
	// descriptor is the epoll instance. It does not change once isStarted is set.
	descriptor int
	isStarted  bool
	// connections is indexed by descriptor. lastID tells the events of a closed connection from those of its successor.
	connections []*connection
	lastID      int32
	isTicking   atomic.Bool
	// customInterval, a time.Duration, replaces tickInterval unless it is 0.
	customInterval atomic.Int64

	// Only the goroutine of run uses these fields.
	meter    loadMeter
	reported [maxEventCount]unix.EpollEvent
	events   [maxEventCount]event
}

var processLoop loop

// event is what the kernel has reported for a connection.
type event struct {
	target *connection
	flags  uint32
}

// addConnection directs the events of c.descriptor to c, and starts the loop at the first call.
func (l *loop) addConnection(c *connection) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.start(); err != nil {
		return err
	}
	l.lastID = l.lastID%math.MaxInt32 + 1
	c.id = l.lastID
	l.connections = append(l.connections, make([]*connection, max(c.descriptor+1-len(l.connections), 0))...)
	l.connections[c.descriptor] = c
	return nil
}

func (l *loop) start() error {
	if l.isStarted {
		return nil
	}
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	_ = unix.SetNonblock(descriptor, true) // The runtime polls no other file. It fails only for an invalid descriptor.
	l.descriptor, l.isStarted = descriptor, true
	go l.run()
	return nil
}

// subscribe replaces c.subscription in the kernel.
func (l *loop) subscribe(c *connection, events uint32) error {
	operation := unix.EPOLL_CTL_MOD
	if c.subscription == 0 {
		operation = unix.EPOLL_CTL_ADD
	}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.descriptor, operation, c.descriptor, &unix.EpollEvent{Events: events, Fd: int32(c.descriptor), Pad: c.id}))
}

// removeConnection must precede the closing of the descriptor, which ends the subscription.
func (l *loop) removeConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[c.descriptor] = nil
}

// GetTickInterval returns 0 while the loop does not tick.
func GetTickInterval() time.Duration {
	if !processLoop.isTicking.Load() {
		return 0
	}
	return cmp.Or(time.Duration(processLoop.customInterval.Load()), tickInterval)
}

// SetTickInterval replaces the interval of this process, whose default suits a frontend.
func SetTickInterval(interval time.Duration) { processLoop.customInterval.Store(int64(interval)) }

// FollowBatchPeriod gives period at least two ticks. With one, a client's next request misses the frame after its response.
func FollowBatchPeriod(period time.Duration) { SetTickInterval(min(period/2, tickInterval)) }

func (l *loop) run() {
	for {
		if l.serveAtOnce() != nil { // The process has no free descriptor.
			l.meter.isBusy = true
		}
		l.serveInTicks()
	}
}

// serveAtOnce handles each event when it arrives, until the meter is busy. The epoll instance is in the runtime's
// poller only for that time, because there each packet wakes a thread.
func (l *loop) serveAtOnce() error {
	descriptor, err := unix.FcntlInt(uintptr(l.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(descriptor), "epoll")
	defer file.Close()
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(uintptr) bool {
		l.receiveEvents()
		return l.meter.isBusy
	})
}

// serveInTicks returns when the meter is no longer busy.
func (l *loop) serveInTicks() {
	l.isTicking.Store(true)
	for l.meter.isBusy {
		interval := GetTickInterval()
		time.Sleep(timeutil.UntilMultiple(time.Duration(time.Now().UnixNano())-interval/2, interval))
		l.receiveEvents()
	}
	l.isTicking.Store(false)
}

// receiveEvents handles all events that the kernel has.
func (l *loop) receiveEvents() {
	l.meter.advance(time.Now())
	for reportedCount := maxEventCount; reportedCount == maxEventCount; {
		reportedCount = pollEvents(l.descriptor, &l.reported)
		events := l.events[:0]
		l.mutex.Lock()
		for _, report := range l.reported[:reportedCount] {
			if target := l.connections[report.Fd]; target != nil && target.id == report.Pad {
				l.meter.countEvent(&target.lastSlot)
				events = append(events, event{target, report.Events})
			}
		}
		l.mutex.Unlock()
		first := events[:min(len(events), maxBatchSize)]
		for batch := range slices.Chunk(events[len(first):], maxBatchSize) {
			go handleEvents(slices.Clone(batch))
		}
		handleEvents(first)
		clear(events)
	}
}

// handleEvents resumes the goroutines after all system calls, so that no other thread starts for just one of them.
func handleEvents(events []event) {
	for _, event := range events {
		event.target.handleEvent(event.flags)
	}
	for _, event := range events {
		event.target.input.changed.Broadcast()
	}
}
