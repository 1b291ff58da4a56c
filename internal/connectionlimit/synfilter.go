package connectionlimit

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/bpf"

	"heliotrope.example/mtca/internal/admission"
)

const (
	// Each rejected connection blocks its network for blockTimePerRejection times the number of blocked networks, which
	// keeps the rejections of all of them near 1,000 per second.
	blockTimePerRejection, maxBlockTime = time.Millisecond, 2 * time.Second
	// maxBlockedCount keeps the program within the default net.core.optmem_max of older kernels, 20 KiB.
	maxBlockedCount = 128
	// filterInterval separates updates of the program, which the kernel compiles.
	filterInterval = 20 * time.Millisecond
)

// synFilter makes the kernel drop the connection attempts of networks that were just rejected. A client whose connection is
// closed opens another at once, whereas its TCP repeats a dropped attempt after a second, at no cost to this process
// (journal/connection-shares.md). It is safe for concurrent use.
type synFilter struct {
	socket syscall.RawConn

	mutex sync.Mutex
	// blockedUntil is not empty exactly while a call of update is due.
	blockedUntil map[netip.Prefix]time.Time
	hasChanged   bool // since the last update
}

func newSYNFilter(socket syscall.RawConn) *synFilter {
	return &synFilter{socket: socket, blockedUntil: make(map[netip.Prefix]time.Time)}
}

// chargeRejection blocks the network of address, or prolongs its block.
func (f *synFilter) chargeRejection(address netip.Addr, now time.Time) {
	network := admission.GetNetwork(address)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	end, isBlocked := f.blockedUntil[network]
	switch {
	case isBlocked:
	case len(f.blockedUntil) == maxBlockedCount:
		return
	case len(f.blockedUntil) == 0:
		time.AfterFunc(filterInterval, f.update)
	}
	f.hasChanged = f.hasChanged || !isBlocked
	// The block starts at the next update.
	blockTime := max(end.Sub(now), filterInterval) + blockTimePerRejection*time.Duration(max(len(f.blockedUntil), 1))
	f.blockedUntil[network] = now.Add(min(blockTime, maxBlockTime))
}

func (f *synFilter) update() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previousCount, now := len(f.blockedUntil), time.Now()
	maps.DeleteFunc(f.blockedUntil, func(_ netip.Prefix, end time.Time) bool { return end.Before(now) })
	if f.hasChanged || len(f.blockedUntil) < previousCount {
		f.hasChanged = false
		setSocketFilter(f.socket, buildSYNProgram(slices.Collect(maps.Keys(f.blockedUntil))))
	}
	if len(f.blockedUntil) > 0 {
		time.AfterFunc(filterInterval, f.update)
	}
}

// buildSYNProgram returns a socket filter that drops the SYN segments from networks, or nil for no networks. Accepted
// sockets inherit it, so it passes all other segments.
func buildSYNProgram(networks []netip.Prefix) []bpf.Instruction {
	const (
		// Offsets count from the TCP header, or from the IP header if they include ipHeader (SKF_NET_OFF in linux/filter.h).
		ipHeader, flagsOffset, synFlag, ackFlag = 1<<32 - 0x100000, 13, 0x02, 0x10
		ipv4Source, ipv6Source                  = ipHeader + 12, ipHeader + 8
	)
	if len(networks) == 0 {
		return nil
	}
	pass, drop := bpf.RetConstant{Val: 1<<32 - 1}, bpf.RetConstant{}
	var ipv4, ipv6 []bpf.Instruction
	for _, network := range networks {
		address := network.Addr().AsSlice()
		matchWord := bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: binary.BigEndian.Uint32(address), SkipTrue: 1}
		if network.Addr().Is4() {
			ipv4 = append(ipv4, bpf.LoadAbsolute{Off: ipv4Source, Size: 4}, matchWord, drop)
			continue
		}
		matchWord.SkipTrue = 3
		ipv6 = append(ipv6, bpf.LoadAbsolute{Off: ipv6Source, Size: 4}, matchWord, bpf.LoadAbsolute{Off: ipv6Source + 4, Size: 2},
			bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: uint32(binary.BigEndian.Uint16(address[4:])), SkipTrue: 1}, drop)
	}
	return slices.Concat([]bpf.Instruction{
		bpf.LoadAbsolute{Off: flagsOffset, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: synFlag | ackFlag},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: synFlag, SkipTrue: 1},
		pass,
		bpf.LoadAbsolute{Off: ipHeader, Size: 1},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: 4, SkipTrue: 1},
		bpf.Jump{Skip: uint32(len(ipv4)) + 1},
	}, ipv4, []bpf.Instruction{pass}, ipv6, []bpf.Instruction{pass})
}
