package validation

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// maxInterfaceListAge bounds the rate at which failed connections list the interfaces.
const maxInterfaceListAge = 100 * time.Millisecond

// linkChecker tells whether a packet can leave this machine. The kernel reports the loss of a link late, or not
// at all, and in the same terms as a site's failure.
type linkChecker struct {
	mutex         sync.Mutex
	listTime      time.Time
	downAddresses []net.Addr // of the interfaces without a carrier
}

// hasLink reports whether there is a route to address, and the interface of its source address has a carrier.
func (c *linkChecker) hasLink(address netip.AddrPort) bool {
	probe, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address)) // It sends nothing.
	if err != nil {
		return false
	}
	source := probe.LocalAddr().(*net.UDPAddr).IP
	probe.Close()
	return !slices.ContainsFunc(c.listDownAddresses(), func(prefix net.Addr) bool { return prefix.(*net.IPNet).IP.Equal(source) })
}

func (c *linkChecker) listDownAddresses() []net.Addr {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.listTime) >= maxInterfaceListAge {
		devices, _ := net.Interfaces() // Without a list, the route decides.
		c.downAddresses = nil
		for _, device := range devices {
			if device.Flags&net.FlagRunning == 0 {
				prefixes, _ := device.Addrs()
				c.downAddresses = append(c.downAddresses, prefixes...)
			}
		}
		c.listTime = time.Now()
	}
	return c.downAddresses
}
