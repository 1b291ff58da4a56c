//go:build !linux

package mirrorclient

import (
	"errors"
	"net"
)

func readTCPState(net.Conn) (tcpState, error) { return tcpState{}, errors.ErrUnsupported }
