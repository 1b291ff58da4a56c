// Package socketloop provides connections whose input one event loop reads in batches. The runtime's poller wakes a
// thread for each packet, and each goroutine then enters the kernel with cold caches. The loop instead receives all
// that has arrived once per tick, and resumes the readers together (journal/frontend-roofline.md). Under a light load it
// does not tick, and adds no delay.
//
// Only Linux has the loop. On other systems the connections are those of package net.
package socketloop

import (
	"errors"
	"net"
)

// ErrNoRoute reports that no packet could leave this machine for the address.
var ErrNoRoute = errors.New("the CA has no route to that address")

// MaxDatagramSize exceeds every UDP payload that Ethernet carries without fragments.
const MaxDatagramSize = 1500

// ListenerOptions configures the connections of a listener.
type ListenerOptions struct {
	// DelayAcknowledgements lets a response within 40 ms carry the acknowledgement of its request. By default Linux sends a
	// separate packet for the first request, and for each one after a slower response (journal/frontend-packets.md).
	DelayAcknowledgements bool
}

// writeEachDatagram is WriteDatagrams for a connection outside the loop.
func writeEachDatagram(conn net.Conn, count int, encode func(buffer []byte, index int) []byte) error {
	buffer := make([]byte, 0, MaxDatagramSize)
	for index := range count {
		if datagram := encode(buffer, index); len(datagram) > 0 {
			if _, err := conn.Write(datagram); err != nil {
				return err
			}
		}
	}
	return nil
}

// readOneDatagram is ReadDatagrams for a connection outside the loop.
func readOneDatagram(conn net.Conn, handle func(datagram []byte)) error {
	buffer := make([]byte, MaxDatagramSize)
	size, err := conn.Read(buffer)
	if err == nil {
		handle(buffer[:size])
	}
	return err
}
