package connectionlimit

import (
	"errors"
	"log/slog"
	"net"
	"time"
)

const acceptRetryDelay = 20 * time.Millisecond

// RetryingListener hides errors such as EMFILE, after which fasthttp would stop serving.
type RetryingListener struct {
	net.Listener
	Logger *slog.Logger
}

// Accept returns a connection or net.ErrClosed, and logs all other errors.
func (l RetryingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return connection, err
		}
		l.Logger.Warn("accepting a connection failed", "error", err)
		time.Sleep(acceptRetryDelay)
	}
}
