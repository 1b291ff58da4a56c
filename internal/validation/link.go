package validation

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
)

// attributeToLink returns errNoRoute in place of err if no packet can leave this machine for address now. The kernel
// reports the loss of a link late, or not at all, and in the same terms as a site's failure.
func attributeToLink(err error, address netip.AddrPort) error {
	isSilence := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, syscall.ETIMEDOUT) ||
		errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
	if isSilence && !hasLink(address) {
		return errNoRoute
	}
	return err
}

// hasLink reports whether there is a route to address, and the interface of its source address has a carrier.
func hasLink(address netip.AddrPort) bool {
	probe, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address)) // It sends nothing.
	if err != nil {
		return false
	}
	source := probe.LocalAddr().(*net.UDPAddr).IP
	probe.Close()
	devices, _ := net.Interfaces() // Without a list, the route decides.
	return !slices.ContainsFunc(devices, func(device net.Interface) bool {
		if device.Flags&net.FlagRunning != 0 {
			return false
		}
		prefixes, _ := device.Addrs()
		return slices.ContainsFunc(prefixes, func(prefix net.Addr) bool { return prefix.(*net.IPNet).IP.Equal(source) })
	})
}
