package socketloop

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// connection is a net.Conn. Calls of Write must not overlap.
type connection struct {
	// mutex is held during system calls, so none uses the descriptor after Close. It is acquired before the loop's.
	mutex      sync.Mutex
	descriptor int
	id         int32
	// subscription contains the events that the loop reports. It is empty until the first wait, which many connections never reach.
	subscription uint32
	lastSlot     int64 // belongs to the loop's loadMeter

	isClosed, isDatagram bool
	// hasHangup keeps the socket readable after a short read, because the end of the input has no event of its own then.
	hasHangup bool
	// delaysAcknowledgements is ListenerOptions.DelayAcknowledgements. With it, inputTime is that of the first input since
	// the last output, or zero.
	delaysAcknowledgements bool
	inputTime              time.Time

	read          waitingRead
	input, output direction
	writeError    error

	// timer signals both directions at timerDeadline, unless that is zero. It moves only if it would be late, so a connection
	// whose deadline recedes with each request seldom touches it.
	timer         *time.Timer
	timerDeadline time.Time

	local  net.Addr // nil if it is unknown
	remote netip.AddrPort
}

// direction is the input or the output of a connection.
type direction struct {
	// Events are edge-triggered. A call that finds the socket empty or full clears isReady, and the next event sets it.
	isReady     bool
	waiterCount int32
	deadline    time.Time
	// changed signals an event, the timer or Close.
	changed sync.Cond
}

// waitingRead is a call of Read for which the loop receives.
type waitingRead struct {
	buffer []byte // nil if no call waits
	count  int
	err    error
}

func (r *waitingRead) isComplete() bool { return r.count > 0 || r.err != nil }

// newConnection takes ownership of descriptor, a non-blocking socket.
func newConnection(descriptor int, local net.Addr, remote netip.AddrPort) (*connection, error) {
	c := &connection{descriptor: descriptor, local: local, remote: remote}
	for _, d := range [...]*direction{&c.input, &c.output} {
		d.isReady, d.changed.L = true, &c.mutex
	}
	if err := processLoop.addConnection(c); err != nil {
		_ = closeSocket(descriptor)
		return nil, err
	}
	return c, nil
}

// handleEvent leaves it to the caller to signal the input.
func (c *connection) handleEvent(flags uint32) {
	const failureFlags = unix.EPOLLERR | unix.EPOLLHUP
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	if flags&(failureFlags|unix.EPOLLOUT) != 0 {
		c.output.isReady = true
		c.output.changed.Broadcast()
	}
	c.hasHangup = c.hasHangup || flags&(failureFlags|unix.EPOLLRDHUP) != 0
	c.input.isReady = c.input.isReady || c.hasHangup || flags&unix.EPOLLIN != 0
	if c.read.buffer != nil && !c.read.isComplete() {
		c.read.count, c.read.err = c.receive(c.read.buffer)
	}
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.checkOpen(&c.input); err != nil || len(buffer) == 0 {
			return 0, err
		}
		if count, err := c.receive(buffer); count > 0 || err != nil {
			return count, err
		}
		isFirst := c.read.buffer == nil
		if isFirst {
			c.read.buffer = buffer
		}
		err := c.waitForEvent(&c.input)
		var result waitingRead
		if isFirst {
			result, c.read = c.read, result
		}
		if result.isComplete() || err != nil {
			return result.count, cmp.Or(result.err, err)
		}
	}
}

// receive returns 0 and nil if no input has arrived.
func (c *connection) receive(buffer []byte) (int, error) {
	for c.input.isReady {
		switch count, code := transferBytes(unix.SYS_RECVFROM, c.descriptor, buffer); {
		case code == unix.EAGAIN:
			c.input.isReady = false
		case code != 0:
			return 0, os.NewSyscallError("recvfrom", code)
		case count > 0:
			c.input.isReady = count == len(buffer) || c.hasHangup || c.isDatagram
			if c.delaysAcknowledgements && c.inputTime.IsZero() {
				c.inputTime = time.Now()
			}
			return count, nil
		case !c.isDatagram: // A failed send has consumed the socket's error.
			return 0, cmp.Or(c.writeError, io.EOF)
		}
	}
	return 0, nil
}

// Write implements net.Conn.
func (c *connection) Write(data []byte) (count int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := cmp.Or(c.checkOpen(&c.output), c.writeError); err != nil || count == len(data) {
			return count, err
		}
		if !c.output.isReady {
			c.writeError = c.waitForEvent(&c.output)
			continue
		}
		switch sentCount, code := transferBytes(unix.SYS_SENDTO, c.descriptor, data[count:]); code {
		case 0:
			c.restoreAcknowledgementDelay()
			if count += sentCount; count == len(data) {
				return count, nil
			}
		case unix.EAGAIN:
			c.output.isReady = false
		default:
			c.writeError = os.NewSyscallError("sendto", code)
		}
	}
}

// restoreAcknowledgementDelay follows output. The kernel has ended the delay if the input had to wait 40 ms for that.
func (c *connection) restoreAcknowledgementDelay() {
	const minResponseTime = 40*time.Millisecond - tickInterval
	if !c.inputTime.IsZero() && time.Since(c.inputTime) >= minResponseTime {
		_ = delayAcknowledgements(c.descriptor) // A failure costs only a packet.
	}
	c.inputTime = time.Time{}
}

func (c *connection) checkOpen(d *direction) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case !d.deadline.IsZero() && time.Until(d.deadline) <= 0:
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForEvent releases the mutex until d is signaled, which happens no later than at its deadline.
// A new subscription reports the state that the socket already has, so no event is lost before it.
func (c *connection) waitForEvent(d *direction) error {
	events := c.subscription | unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	if d == &c.output {
		events |= unix.EPOLLOUT
	}
	if events != c.subscription {
		if err := processLoop.subscribe(c, events); err != nil {
			return err
		}
		c.subscription = events
	}
	c.advanceTimer(d.deadline)
	d.waiterCount++
	d.changed.Wait()
	d.waiterCount--
	return nil
}

// advanceTimer makes the timer expire no later than at deadline, unless that is zero.
func (c *connection) advanceTimer(deadline time.Time) {
	if deadline.IsZero() || !c.timerDeadline.IsZero() && !deadline.Before(c.timerDeadline) {
		return
	}
	if c.timerDeadline = deadline; c.timer == nil {
		c.timer = time.AfterFunc(time.Until(deadline), c.handleTimer)
	} else {
		c.timer.Reset(time.Until(deadline))
	}
}

func (c *connection) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timerDeadline = time.Time{}
	c.signalWaiters()
}

func (c *connection) signalWaiters() {
	c.input.changed.Broadcast()
	c.output.changed.Broadcast()
}

// SetDeadline implements net.Conn.
func (c *connection) SetDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.input, &c.output)
}

// SetReadDeadline implements net.Conn.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.input)
}

// SetWriteDeadline implements net.Conn.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.output)
}

func (c *connection) setDeadlines(deadline time.Time, directions ...*direction) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	for _, d := range directions {
		if d.deadline = deadline; d.waiterCount > 0 {
			c.advanceTimer(deadline)
		}
	}
	return nil
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if c.isClosed = true; c.timer != nil {
		c.timer.Stop()
	}
	c.signalWaiters()
	processLoop.removeConnection(c)
	return os.NewSyscallError("close", closeSocket(c.descriptor))
}

// CloseWrite ends the output after what was written.
func (c *connection) CloseWrite() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(c.descriptor, unix.SHUT_WR))
}

// LocalAddr implements net.Conn. It is unspecified in a dialed connection, where reading it would cost a system call.
func (c *connection) LocalAddr() net.Addr { return cmp.Or[net.Addr](c.local, &net.TCPAddr{}) }

// RemoteAddr implements net.Conn.
func (c *connection) RemoteAddr() net.Addr {
	if c.isDatagram {
		return net.UDPAddrFromAddrPort(c.remote)
	}
	return net.TCPAddrFromAddrPort(c.remote)
}

// SyscallConn implements syscall.Conn. The result supports only Control.
func (c *connection) SyscallConn() (syscall.RawConn, error) { return rawConnection{c}, nil }

type rawConnection struct{ *connection }

func (c rawConnection) Control(use func(descriptor uintptr)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	use(uintptr(c.descriptor))
	return nil
}

func (rawConnection) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawConnection) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
