//go:build !linux

package mirrorclient

import (
	"errors"
	"net"
	"time"
)

func readReceiveIdleTime(net.Conn) (time.Duration, error) { return 0, errors.ErrUnsupported }
