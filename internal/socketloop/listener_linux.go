package socketloop

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// NewListener returns a listener that owns inner, whose connections must be unbuffered TCP sockets.
func NewListener(inner net.Listener) (net.Listener, error) {
	plain, isPlain := inner.(*net.TCPListener)
	if !isPlain {
		return adoptingListener{inner}, nil
	}
	socket := &connection{isReadable: true, local: inner.Addr()}
	if err := socket.adoptSocket(plain); err != nil {
		return nil, err
	}
	return listener{socket}, nil
}

// pollerSocket is a listener or connection of package net.
type pollerSocket interface {
	syscall.Conn
	io.Closer
}

// adoptSocket registers c with a duplicate of the descriptor of original. It closes original, which removes the socket
// from the runtime's poller.
func (c *connection) adoptSocket(original pollerSocket) error {
	defer original.Close()
	raw, err := original.SyscallConn()
	if err != nil {
		return err
	}
	var duplicateError error
	err = raw.Control(func(descriptor uintptr) {
		c.descriptor, duplicateError = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := cmp.Or(err, os.NewSyscallError("fcntl", duplicateError)); err != nil {
		return err
	}
	return c.register()
}

// listener accepts in the loop's ticks, with 3 system calls for a connection where adoptingListener takes 12.
type listener struct{ socket *connection }

// Accept implements net.Listener. Its connections send no keep-alive probes, and their local address is the listener's.
func (l listener) Accept() (net.Conn, error) {
	descriptor, source, err := l.waitForSocket()
	if err != nil {
		return nil, err
	}
	_ = setOption(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, int32(1)) // After an error, the first read fails too.
	c := &connection{descriptor: descriptor, isReadable: true, isWritable: true, needsSubscription: true, local: l.socket.local, remote: net.TCPAddrFromAddrPort(source)}
	_ = processLoop.add(c) // It fails only to start the loop, which the listener has done.
	return c, nil
}

func (l listener) waitForSocket() (descriptor int, source netip.AddrPort, err error) {
	socket := l.socket
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	for !socket.isClosed {
		if !socket.isReadable {
			socket.changed.Wait()
			continue
		}
		descriptor, source, err = acceptSocket(socket.descriptor)
		if errors.Is(err, unix.EAGAIN) {
			socket.isReadable = false
		} else if !errors.Is(err, unix.ECONNABORTED) {
			return descriptor, source, os.NewSyscallError("accept4", err)
		}
	}
	return 0, source, net.ErrClosed
}

// Close implements net.Listener.
func (l listener) Close() error { return l.socket.Close() }

// SyscallConn implements syscall.Conn. The result supports only Control.
func (l listener) SyscallConn() (syscall.RawConn, error) { return l.socket.SyscallConn() }

// Addr implements net.Listener.
func (l listener) Addr() net.Addr { return l.socket.local }

// adoptingListener moves the connections of another listener, such as one for the PROXY protocol, to the loop.
type adoptingListener struct{ net.Listener }

// Accept implements net.Listener.
func (l adoptingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Adopt(accepted)
}

// Adopt moves an unbuffered TCP connection of package net to the loop, with its socket options. It closes original.
func Adopt(original net.Conn) (net.Conn, error) {
	c := &connection{isReadable: true, isWritable: true, local: original.LocalAddr(), remote: original.RemoteAddr()}
	if err := c.adoptSocket(original.(pollerSocket)); err != nil {
		return nil, err
	}
	return c, nil
}
