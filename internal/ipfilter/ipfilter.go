// Package ipfilter decides which IP addresses the CA may connect to and certify.
package ipfilter

import (
	"fmt"
	"net/netip"
)

type reservedRange struct {
	prefix  netip.Prefix
	purpose string
}

// globalUnicast is the only IPv6 block from which IANA assigns public addresses.
var globalUnicast = netip.MustParsePrefix("2000::/3")

// reservedRanges contains the IANA special-purpose registries (RFC 6890) and IPv4 multicast. IPv6
// entries outside globalUnicast only give the error a more exact cause.
var reservedRanges = []reservedRange{
	{netip.MustParsePrefix("0.0.0.0/8"), "this network"},
	{netip.MustParsePrefix("10.0.0.0/8"), "private"},
	{netip.MustParsePrefix("100.64.0.0/10"), "shared address space"},
	{netip.MustParsePrefix("127.0.0.0/8"), "loopback"},
	{netip.MustParsePrefix("169.254.0.0/16"), "link-local"},
	{netip.MustParsePrefix("172.16.0.0/12"), "private"},
	{netip.MustParsePrefix("192.0.0.0/24"), "protocol assignments"},
	{netip.MustParsePrefix("192.0.2.0/24"), "documentation"},
	{netip.MustParsePrefix("192.31.196.0/24"), "AS112"},
	{netip.MustParsePrefix("192.52.193.0/24"), "multicast tunneling"},
	{netip.MustParsePrefix("192.88.99.0/24"), "6to4 relay"},
	{netip.MustParsePrefix("192.168.0.0/16"), "private"},
	{netip.MustParsePrefix("192.175.48.0/24"), "AS112"},
	{netip.MustParsePrefix("198.18.0.0/15"), "benchmarking"},
	{netip.MustParsePrefix("198.51.100.0/24"), "documentation"},
	{netip.MustParsePrefix("203.0.113.0/24"), "documentation"},
	{netip.MustParsePrefix("224.0.0.0/4"), "multicast"},
	{netip.MustParsePrefix("240.0.0.0/4"), "future use and broadcast"},
	{netip.MustParsePrefix("::1/128"), "loopback"},
	{netip.MustParsePrefix("2001::/23"), "protocol assignments"},
	{netip.MustParsePrefix("2001:db8::/32"), "documentation"},
	{netip.MustParsePrefix("2002::/16"), "6to4"},
	{netip.MustParsePrefix("2620:4f:8000::/48"), "AS112"},
	{netip.MustParsePrefix("3fff::/20"), "documentation"},
	{netip.MustParsePrefix("fc00::/7"), "private"},
	{netip.MustParsePrefix("fe80::/10"), "link-local"},
}

// Check returns an error if address is reserved and no prefix in allowed contains it. An
// IPv4-mapped address counts as its IPv4 address.
func Check(address netip.Addr, allowed []netip.Prefix) error {
	if !address.IsValid() || address.Zone() != "" {
		return fmt.Errorf("address %s is invalid or has a zone", address)
	}
	address = address.Unmap()
	for _, prefix := range allowed {
		if prefix.Contains(address) {
			return nil
		}
	}
	for _, reserved := range reservedRanges {
		if reserved.prefix.Contains(address) {
			return fmt.Errorf("address %s is in the reserved range %s (%s)", address, reserved.prefix, reserved.purpose)
		}
	}
	if address.Is6() && !globalUnicast.Contains(address) {
		return fmt.Errorf("address %s is reserved: it is outside the global unicast range %s", address, globalUnicast)
	}
	return nil
}
