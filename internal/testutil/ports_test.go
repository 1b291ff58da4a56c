package testutil

import (
	"fmt"
	"net"
	"testing"
)

func TestReservationSkipsRangesWithLeftoverSockets(t *testing.T) {
	start := ReservePorts(t)
	defer Must(net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", start))).Close()
	defer Must(net.Listen("tcp", fmt.Sprint("127.0.0.1:", start+2))).Close()
	for _, expected := range []int{start + 4, start + 6} {
		if port := reserveRange(t, start, start+8, 2, 1); port != expected {
			t.Errorf("the reserved port is %d, expected %d", port, expected)
		}
	}
}
