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
func NewListener(inner net.Listener, options ListenerOptions) (net.Listener, error) {
	plain, isPlain := inner.(*net.TCPListener)
	if !isPlain {
		return adoptingListener{inner, options}, nil
	}
	socket, err := adoptSocket(plain, inner.Addr(), netip.AddrPort{})
	if err != nil {
		return nil, err
	}
	// Accepted sockets inherit these options.
	err = setOption(socket.descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, int32(1))
	if err == nil && options.DelayAcknowledgements {
		err = delayAcknowledgements(socket.descriptor)
	}
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("setsockopt", err), socket.Close())
	}
	return listener{socket, options}, nil
}

// pollerSocket is a listener or connection of package net.
type pollerSocket interface {
	syscall.Conn
	io.Closer
}

// adoptSocket duplicates the descriptor of original. It closes original, which removes the socket from the runtime's poller.
func adoptSocket(original pollerSocket, local net.Addr, remote netip.AddrPort) (*connection, error) {
	defer original.Close()
	raw, err := original.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	var duplicateError error
	err = raw.Control(func(descriptor uintptr) {
		duplicate, duplicateError = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := cmp.Or(err, os.NewSyscallError("fcntl", duplicateError)); err != nil {
		return nil, err
	}
	return newConnection(duplicate, local, remote)
}

// listener accepts in the loop's ticks, with 2 system calls for a connection where adoptingListener takes 12.
type listener struct {
	socket  *connection
	options ListenerOptions
}

// Accept implements net.Listener. Its connections send no keep-alive probes, and their local address is the listener's.
func (l listener) Accept() (net.Conn, error) {
	descriptor, source, err := l.waitForSocket()
	if err != nil {
		return nil, err
	}
	accepted, err := newConnection(descriptor, l.socket.local, source)
	if err != nil {
		return nil, err
	}
	accepted.delaysAcknowledgements = l.options.DelayAcknowledgements
	return accepted, nil
}

func (l listener) waitForSocket() (descriptor int, source netip.AddrPort, err error) {
	socket := l.socket
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	for !socket.isClosed {
		if !socket.input.isReady {
			if err := socket.waitForEvent(&socket.input); err != nil {
				return 0, source, err
			}
			continue
		}
		descriptor, source, err = acceptSocket(socket.descriptor)
		if errors.Is(err, unix.EAGAIN) {
			socket.input.isReady = false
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
type adoptingListener struct {
	net.Listener
	options ListenerOptions
}

// Accept implements net.Listener.
func (l adoptingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	adopted, err := Adopt(accepted)
	if err == nil {
		adopted.(*connection).delaysAcknowledgements = l.options.DelayAcknowledgements
	}
	return adopted, err
}

// Adopt moves an unbuffered TCP connection of package net to the loop, with its socket options. It closes original.
func Adopt(original net.Conn) (net.Conn, error) {
	adopted, err := adoptSocket(original.(pollerSocket), original.LocalAddr(), original.RemoteAddr().(*net.TCPAddr).AddrPort())
	if err != nil {
		return nil, err
	}
	return adopted, nil
}
