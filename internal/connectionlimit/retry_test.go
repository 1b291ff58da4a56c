package connectionlimit

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"
)

// failingListener returns each of its errors once.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	err := l.errs[0]
	l.errs = l.errs[1:]
	return nil, err
}

func TestAcceptIsRetriedUntilClose(t *testing.T) {
	inner := &failingListener{errs: []error{syscall.EMFILE, syscall.ENFILE, nil, net.ErrClosed}}
	listener := RetryingListener{inner, slog.New(slog.DiscardHandler)}
	for _, expected := range []error{nil, net.ErrClosed} {
		if _, err := listener.Accept(); !errors.Is(err, expected) {
			t.Fatalf("Accept returned %v, expected %v", err, expected)
		}
	}
}
