package socketloop

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// connection is a net.Conn. Calls of Write must not overlap.
type connection struct {
	descriptor int
	id         int32
	isDatagram bool
	lastSlot   int64 // belongs to the loop's loadMeter

	// mutex is held during system calls, so none uses the descriptor after Close. It is acquired before the loop's.
	mutex sync.Mutex
	// changed signals an event, a deadline or Close.
	changed  sync.Cond
	isClosed bool
	// Events are edge-triggered. A call that finds the socket empty or full clears its flag, and the next event sets it.
	isReadable, isWritable bool
	// hasHangup keeps the socket readable after a short read, because the end of the input has no event of its own then.
	hasHangup bool
	// needsSubscription is set while an accepted connection has not had to wait. One that answers a single request often never does.
	needsSubscription bool
	// hasWriteEvents is set once the subscription includes EPOLLOUT.
	hasWriteEvents bool

	read       waitingRead
	writeError error

	readDeadline, writeDeadline time.Time
	// timer signals changed at timerDeadline, unless that is zero. It moves only if it would be late, so a connection
	// whose deadline recedes with each request seldom touches it.
	timer         *time.Timer
	timerDeadline time.Time

	local, remote net.Addr
}

// waitingRead is a call of Read for which the loop receives.
type waitingRead struct {
	buffer []byte // nil if no call waits
	count  int
	err    error
}

func (r *waitingRead) isComplete() bool { return r.count > 0 || r.err != nil }

// register takes ownership of c.descriptor, a non-blocking socket, and adds c to the loop.
func (c *connection) register() error {
	var flags uint32
	if c.hasWriteEvents {
		flags = unix.EPOLLOUT
	}
	err := processLoop.add(c)
	if err == nil {
		err = processLoop.setEvents(unix.EPOLL_CTL_ADD, c, flags)
	}
	if err != nil {
		_ = c.Close()
	}
	return err
}

// handleEvent leaves it to the caller to signal changed.
func (c *connection) handleEvent(flags uint32) {
	const failureFlags = unix.EPOLLERR | unix.EPOLLHUP
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	c.hasHangup = c.hasHangup || flags&(failureFlags|unix.EPOLLRDHUP) != 0
	c.isReadable = c.isReadable || c.hasHangup || flags&unix.EPOLLIN != 0
	c.isWritable = c.isWritable || flags&(failureFlags|unix.EPOLLOUT) != 0
	if c.read.buffer != nil && !c.read.isComplete() {
		c.read.count, c.read.err = c.receive(c.read.buffer)
	}
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.checkOpen(c.readDeadline); err != nil || len(buffer) == 0 {
			return 0, err
		}
		if count, err := c.receive(buffer); count > 0 || err != nil {
			return count, err
		}
		if c.read.buffer != nil { // Another call is first.
			c.waitForChange(c.readDeadline)
			continue
		}
		if err := c.ensureSubscription(); err != nil {
			return 0, err
		}
		c.read.buffer = buffer
		c.waitForChange(c.readDeadline)
		result := c.read
		if c.read = (waitingRead{}); result.isComplete() {
			return result.count, result.err
		}
	}
}

// receive returns 0 and nil if no input has arrived.
func (c *connection) receive(buffer []byte) (int, error) {
	for c.isReadable {
		switch count, code := transferBytes(unix.SYS_RECVFROM, c.descriptor, buffer); {
		case code == unix.EAGAIN:
			c.isReadable = false
		case code != 0:
			return 0, os.NewSyscallError("recvfrom", code)
		case count > 0:
			c.isReadable = count == len(buffer) || c.hasHangup || c.isDatagram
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
		if err := cmp.Or(c.checkOpen(c.writeDeadline), c.writeError); err != nil || count == len(data) {
			return count, err
		}
		if !c.isWritable {
			c.waitForChange(c.writeDeadline)
			continue
		}
		switch sentCount, code := transferBytes(unix.SYS_SENDTO, c.descriptor, data[count:]); code {
		case 0:
			if count += sentCount; count == len(data) {
				return count, nil
			}
		case unix.EAGAIN:
			c.isWritable, c.writeError = false, c.requestWriteEvents()
		default:
			c.writeError = os.NewSyscallError("sendto", code)
		}
	}
}

// ensureSubscription precedes a wait. A new subscription reports the input that has arrived before it.
func (c *connection) ensureSubscription() error {
	if !c.needsSubscription {
		return nil
	}
	err := processLoop.setEvents(unix.EPOLL_CTL_ADD, c, 0)
	c.needsSubscription = err != nil
	return err
}

func (c *connection) requestWriteEvents() error {
	if err := c.ensureSubscription(); err != nil || c.hasWriteEvents {
		return err
	}
	c.hasWriteEvents = true
	return processLoop.setEvents(unix.EPOLL_CTL_MOD, c, unix.EPOLLOUT)
}

func (c *connection) checkOpen(deadline time.Time) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case !deadline.IsZero() && time.Until(deadline) <= 0:
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForChange releases the mutex until changed is signaled, which happens no later than at deadline.
func (c *connection) waitForChange(deadline time.Time) {
	if !deadline.IsZero() && (c.timerDeadline.IsZero() || deadline.Before(c.timerDeadline)) {
		if c.timerDeadline = deadline; c.timer == nil {
			c.timer = time.AfterFunc(time.Until(deadline), c.handleTimer)
		} else {
			c.timer.Reset(time.Until(deadline))
		}
	}
	c.changed.Wait()
}

func (c *connection) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timerDeadline = time.Time{}
	c.changed.Broadcast()
}

// SetDeadline implements net.Conn.
func (c *connection) SetDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline, &c.writeDeadline)
}

// SetReadDeadline implements net.Conn.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline)
}

// SetWriteDeadline implements net.Conn.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.writeDeadline)
}

func (c *connection) setDeadlines(deadline time.Time, fields ...*time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, field := range fields {
		*field = deadline
	}
	if c.timerDeadline.IsZero() || deadline.Before(c.timerDeadline) {
		c.changed.Broadcast()
	}
	return c.checkOpen(time.Time{})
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
	c.changed.Broadcast()
	processLoop.remove(c)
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

// LocalAddr implements net.Conn. It is unspecified in a connection from Dial, where reading it would cost a system call.
func (c *connection) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *connection) RemoteAddr() net.Addr { return c.remote }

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
