package testdns

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/testutil"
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

func TestPipelinedQueriesAreEachAnsweredOnce(t *testing.T) {
	const queryCount = 2000
	server := startServer(t, Config{SelectDelay: func(name []byte) time.Duration { return time.Duration(len(name)%3) * 2 * delayTick }})
	conn, err := dns.Dial("tcp", server.Address())
	testutil.RequireNoError(t, err)
	defer conn.Close()
	var stream []byte
	for id := range uint16(queryCount) {
		query := new(dns.Msg).SetQuestion(fmt.Sprint(id, ".test."), dns.TypeA)
		query.Id = id
		packed, err := query.Pack()
		testutil.RequireNoError(t, err)
		stream = append(binary.BigEndian.AppendUint16(stream, uint16(len(packed))), packed...)
	}
	// The server must respond although the last query is incomplete.
	_, err = conn.Conn.Write(append(stream, 0, 40, 0))
	testutil.RequireNoError(t, err)
	answered := map[uint16]bool{}
	for range queryCount {
		response, err := conn.ReadMsg()
		testutil.RequireNoError(t, err)
		if answered[response.Id] || len(response.Answer) != 1 || response.Answer[0].Header().Name != fmt.Sprint(response.Id, ".test.") {
			t.Fatalf("response %d is repeated or for another name: %v", response.Id, response)
		}
		answered[response.Id] = true
	}
}
