package resolver

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
)

const noResponse = -1

// startCodeServer answers for the root zone, for a recursion probe and for all other names with a response code each.
func startCodeServer(t *testing.T, rootCode, probeCode, otherCode int) (address string) {
	return startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		code := otherCode
		if name := query.Question[0].Name; name == "." {
			code = rootCode
		} else if strings.Count(name, ".") == 1 {
			code = probeCode
		}
		if code != noResponse {
			_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, code))
		}
	})
}

func TestFailingRecursionDiffersFromFailingDomain(t *testing.T) {
	const success, failure, absent = dns.RcodeSuccess, dns.RcodeServerFailure, dns.RcodeNameError
	for name, test := range map[string]struct {
		servers  [][3]int
		expected error
	}{
		"recursions are dropped":     {[][3]int{{success, noResponse, noResponse}}, ErrUnavailable},
		"recursions give SERVFAIL":   {[][3]int{{success, failure, failure}}, ErrUnavailable},
		"silent domain":              {[][3]int{{success, absent, noResponse}}, errTimeout},
		"broken domain":              {[][3]int{{success, absent, failure}}, errServerFailure},
		"isolated network":           {[][3]int{{failure, failure, failure}}, errServerFailure},
		"one resolver is overloaded": {[][3]int{{success, failure, failure}, {success, absent, success}}, nil},
		"and the domain is broken":   {[][3]int{{success, failure, failure}, {success, absent, failure}}, errServerFailure},
		"and the other one is down":  {[][3]int{{success, noResponse, noResponse}, {noResponse, noResponse, noResponse}}, ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var servers []string
			for _, codes := range test.servers {
				servers = append(servers, startCodeServer(t, codes[0], codes[1], codes[2]))
			}
			if _, err := newClient(t, 3*time.Second, servers...).Start(testQuestion).Wait(t.Context()); !errors.Is(err, test.expected) {
				t.Errorf("error %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestQueryIsRepeatedAfterOneServerFailure(t *testing.T) {
	var hasFailed atomic.Bool
	checkLookup(t, newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		if hasFailed.Swap(true) {
			answerQuery(writer, query)
		} else {
			_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeServerFailure))
		}
	})))
}
