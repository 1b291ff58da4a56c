// Package exclusive acquires the resources that only one process may hold. It waits briefly for a predecessor that
// was killed a moment ago and has not yet released them.
package exclusive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	releaseTimeout = 2 * time.Second
	retryInterval  = 20 * time.Millisecond
)

// ErrLocked reports that LockDirectory found that another process has the lock.
var ErrLocked = errors.New("locked by another running process")

func retryWhileBusy(busy syscall.Errno, acquire func() error) error {
	deadline := time.Now().Add(releaseTimeout)
	for {
		if err := acquire(); !errors.Is(err, busy) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(retryInterval)
	}
}

// Listen binds the TCP address. It declines Multipath TCP, whose sockets take no filter.
func Listen(address string) (listener net.Listener, err error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	err = retryWhileBusy(syscall.EADDRINUSE, func() (err error) {
		listener, err = config.Listen(context.Background(), "tcp", address)
		return err
	})
	return listener, err
}

// LockDirectory locks the directory at path until the result is closed or the process exits. It creates no file.
func LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = retryWhileBusy(syscall.EWOULDBLOCK, func() error {
		return syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	})
	if err == nil {
		return directory, nil
	}
	directory.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("the directory %s is %w", path, ErrLocked)
	}
	return nil, fmt.Errorf("locking %s: %w", path, err)
}
