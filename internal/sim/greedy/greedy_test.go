package greedy

import (
	"net/netip"
	"strings"
	"testing"
)

func TestInvalidConfigurationIsRejected(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"expected a loopback address": func(c *Config) { c.Server = netip.AddrPort{} },
		"expected one on 127.0.0.1":   func(c *Config) { c.DNSControlURL = "file:///records" },
		"expected one of":             func(c *Config) { c.Kind = "unknown" },
		"address count is 50001":      func(c *Config) { c.AddressCount = MaxAddressCount + 1 },
	} {
		config := Config{Kind: "connections", Server: netip.MustParseAddrPort("127.0.0.1:1"), AddressCount: 1, Divisor: 1}
		change(&config)
		if _, err := newClient(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
