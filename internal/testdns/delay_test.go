package testdns

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func TestForwardedAndDelayedResponses(t *testing.T) {
	const delay = 100 * time.Millisecond
	authority := startServer(t, Config{
		ResolveText: func(name []byte) string { return "for " + string(name) },
		SelectDelay: func([]byte) time.Duration { return delay },
	})
	forwarder := startServer(t, Config{FindAuthority: func(name []byte) netip.AddrPort {
		if string(name) == "remote.test" {
			return netip.MustParseAddrPort(authority.Address())
		}
		return netip.AddrPort{}
	}})
	for _, network := range []string{"udp", "tcp"} {
		for _, server := range []*Server{authority, forwarder} {
			start := time.Now()
			answers := formatAnswers(sendQuery(t, server, network, "Remote.test", dns.TypeTXT))
			if expected := []string{`Remote.test. 0 IN TXT "for remote.test"`}; !slices.Equal(answers, expected) || time.Since(start) < delay-delayTick {
				t.Errorf("answers over %s are %q after %v, expected %q after %v", network, answers, time.Since(start), expected, delay)
			}
		}
		if answers := formatAnswers(sendQuery(t, forwarder, network, "local.test", dns.TypeTXT)); len(answers) > 0 {
			t.Errorf("answers for a name without an authority are %q, expected none", answers)
		}
	}
}
