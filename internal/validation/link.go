package validation

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/validation/resolver"
)

const (
	// linkCheckInterval is below the duration of an outage from which TCP does not recover within the response timeout.
	linkCheckInterval = time.Second
	// maxInterfaceListAge bounds the rate at which samples list the interfaces.
	maxInterfaceListAge = 100 * time.Millisecond
)

// linkWatch samples, while one connection is open, whether a packet can leave this machine for its address, and
// whether the resolvers reach the root name servers.
type linkWatch struct {
	startTime            time.Time
	links                *linkChecker
	address              netip.AddrPort
	hasOutage, isStopped atomic.Bool
	firstTimer           *time.Timer
}

// linkChecker caches the addresses of the interfaces without a carrier.
type linkChecker struct {
	resolver *resolver.Client
	// uplinkProbes bounds the rate at which samples probe the resolvers.
	uplinkProbes rate.Sometimes

	mutex         sync.Mutex
	listTime      time.Time
	downAddresses []net.Addr
}

func (c *linkChecker) watchLink(address netip.AddrPort) *linkWatch {
	w := &linkWatch{startTime: time.Now(), links: c, address: address}
	w.firstTimer = time.AfterFunc(linkCheckInterval, w.sampleLink)
	return w
}

func (w *linkWatch) sampleLink() {
	switch {
	case w.isStopped.Load():
	case w.links.hasLink(w.address, maxInterfaceListAge):
		w.links.uplinkProbes.Do(w.links.resolver.ProbeUplink)
		time.AfterFunc(linkCheckInterval, w.sampleLink)
	default:
		w.hasOutage.Store(true)
	}
}

func (w *linkWatch) stopSampling() {
	w.isStopped.Store(true)
	w.firstTimer.Stop()
}

// attributeToLink returns errNoRoute in place of err if the link or the uplink is lost now, or was at a sample. The kernel
// reports the loss of a link late, or not at all, and in the same terms as a site's failure.
func (w *linkWatch) attributeToLink(err error) error {
	isSilence := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, syscall.ETIMEDOUT) ||
		errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
	if isSilence && (w.hasOutage.Load() || !w.links.hasLink(w.address, 0) || w.links.resolver.HasLostUplink(w.startTime)) {
		return errNoRoute
	}
	return err
}

// hasLink reports whether there is a route to address, and the interface of its source address has a carrier.
func (c *linkChecker) hasLink(address netip.AddrPort, maxListAge time.Duration) bool {
	probe, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address)) // It sends nothing.
	if err != nil {
		return false
	}
	source := probe.LocalAddr().(*net.UDPAddr).IP
	probe.Close()
	return !slices.ContainsFunc(c.listDownAddresses(maxListAge), func(prefix net.Addr) bool { return prefix.(*net.IPNet).IP.Equal(source) })
}

func (c *linkChecker) listDownAddresses(maxAge time.Duration) []net.Addr {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.listTime) >= maxAge {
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
