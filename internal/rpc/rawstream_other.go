//go:build !linux

package rpc

import (
	"io"
	"net"
)

func newRawStream(conn net.Conn) io.ReadWriter { return conn }
