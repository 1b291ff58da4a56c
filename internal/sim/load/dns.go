package load

import (
	"bytes"
	"cmp"
	"net/netip"
	"runtime"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testdns"
)

// newDNSConfig returns a server at listen for the sites of all generators, which serve DNS on the same port. ownAddress is
// that of this process among them, or the zero value. getDelay returns the median delay of a response.
func newDNSConfig(listen netip.AddrPort, ownAddress netip.Addr, generators []netip.Addr, getDelay func() time.Duration) testdns.Config {
	findResponder := func(name []byte) netip.Addr {
		site, _ := parseSite(string(name))
		if site.responder.IsUnspecified() {
			return generators[site.selectGenerator(len(generators))]
		}
		return cmp.Or(site.responder, ownAddress, generators[0])
	}
	config := testdns.Config{
		Address: listen.String(), SocketCount: (runtime.GOMAXPROCS(0) + 7) / 8, ResolveAddress: findResponder,
		// Only the instance that runs an order knows its dns-01 record.
		FindAuthority: func(name []byte) netip.AddrPort {
			if bytes.HasPrefix(name, []byte(acmeclient.DNS01NamePrefix)) {
				if address := findResponder(name); address != ownAddress {
					return netip.AddrPortFrom(address, listen.Port())
				}
			}
			return netip.AddrPort{}
		},
	}
	if getDelay != nil {
		config.SelectDelay = func(name []byte) time.Duration {
			// A recursive resolver has the answers about the top-level domain in its cache.
			if !bytes.HasSuffix(name, []byte(domainSuffix)) {
				return 0
			}
			return sampleDelay(getDelay())
		}
	}
	return config
}

// StartResolver serves DNS for the sites of generators from a process that offers no load. delay is as Workload.DNSDelay.
func StartResolver(listen netip.AddrPort, generators []netip.Addr, delay time.Duration) (*testdns.Server, error) {
	config := newDNSConfig(listen, netip.Addr{}, generators, func() time.Duration { return delay })
	config.SocketCount = runtime.GOMAXPROCS(0)
	return testdns.Start(config)
}
