package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const basePort, firstMirrorPort, firstInternalPort = 14000, 14201, 14400

// link delays the packets of one direction, in order.
type link struct {
	delay, jitter  time.Duration
	bytesPerSecond float64 // 0 is unlimited
	isCut          atomic.Bool
	busyUntil      time.Time
	packets        chan packet
}

type packet struct {
	data    []byte
	dueTime time.Time
}

// network routes all loopback traffic of the network namespace through a TUN device, so TCP sees the delays.
type network struct {
	device   *os.File
	mirrors  [5][2]*link
	internal map[uint16]*link // by destination port, or by source port for replies
}

func startNetwork(mirrorRoundTrips []time.Duration, slowMirrorBytesPerSecond float64, internalDelay time.Duration) (*network, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request, _ := unix.NewIfreq("delay")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	script := `ip link set delay up mtu 60000 txqueuelen 10000
sysctl -q net.ipv4.conf.delay.{route_localnet,accept_local}=1 net.ipv4.conf.{all,delay}.rp_filter=0
ip route add default dev delay src 127.0.0.1 table 100
ip rule add pref 100 lookup local; ip rule del pref 0
for ports in 14201-14205 14400-14499; do for side in sport dport; do ip rule add pref 10 iif lo ipproto tcp $side $ports lookup 100; done; done`
	if output, err := exec.Command("bash", "-ec", script).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	n := &network{device: os.NewFile(uintptr(descriptor), "tun"), internal: map[uint16]*link{}}
	for index, roundTrip := range mirrorRoundTrips {
		n.mirrors[index] = [2]*link{n.startLink(roundTrip/2, 0), n.startLink(roundTrip/2, 0)}
	}
	n.mirrors[3][0].bytesPerSecond = slowMirrorBytesPerSecond
	go n.forwardPackets(internalDelay)
	return n, nil
}

func (n *network) startLink(delay, jitter time.Duration) *link {
	l := &link{delay: delay, jitter: jitter, packets: make(chan packet, 1<<14)}
	go func() {
		for next := range l.packets {
			time.Sleep(time.Until(next.dueTime))
			_, _ = n.device.Write(next.data)
		}
	}()
	return l
}

func (n *network) forwardPackets(internalDelay time.Duration) {
	buffer := make([]byte, 1<<16)
	for {
		size, err := n.device.Read(buffer)
		if err != nil {
			return
		}
		if size < 40 || buffer[0] != 0x45 {
			continue
		}
		source, destination := binary.BigEndian.Uint16(buffer[20:]), binary.BigEndian.Uint16(buffer[22:])
		var selected *link
		switch port := min(source, destination); {
		case port < firstInternalPort && port == destination:
			selected = n.mirrors[port-firstMirrorPort][0]
		case port < firstInternalPort:
			selected = n.mirrors[port-firstMirrorPort][1]
		default:
			if selected = n.internal[port]; selected == nil {
				selected = n.startLink(internalDelay/2, internalDelay)
				n.internal[port] = selected
			}
		}
		selected.send(buffer[:size])
	}
}

func (l *link) send(data []byte) {
	now := time.Now()
	if l.isCut.Load() || l.busyUntil.Sub(now) > 300*time.Millisecond {
		return
	}
	if l.bytesPerSecond > 0 {
		if l.busyUntil.After(now) {
			now = l.busyUntil
		}
		l.busyUntil = now.Add(time.Duration(float64(len(data)) / l.bytesPerSecond * float64(time.Second)))
		now = l.busyUntil
	}
	select {
	case l.packets <- packet{append([]byte(nil), data...), now.Add(l.delay + rand.N(l.jitter+1))}:
	default:
	}
}

func (n *network) cutNearestMirrors(isCut bool) {
	for _, directions := range n.mirrors[:3] {
		directions[0].isCut.Store(isCut)
		directions[1].isCut.Store(isCut)
	}
}
