package resolver

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/testutil"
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
		writeCode(writer, query, code)
	})
}

func writeCode(writer dns.ResponseWriter, query *dns.Msg, code int) {
	if code != noResponse {
		_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true}}).SetRcode(query, code))
	}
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

func TestFailingTopLevelDomainIsALocalFailure(t *testing.T) {
	for name, code := range map[string]int{"SERVFAIL": dns.RcodeServerFailure, "timeout": noResponse} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := newClient(t, 3*time.Second, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
				if !dns.IsSubDomain("org.", query.Question[0].Name) {
					writeCode(writer, query, dns.RcodeSuccess)
				} else {
					writeCode(writer, query, code)
				}
			}))
			for _, name := range []string{"www.example.org", "org"} {
				if _, err := client.Start(Question{Name: name, Type: TypeCAA}).Wait(t.Context()); !errors.Is(err, ErrUnavailable) {
					t.Errorf("%s: error %v, expected %v", name, err, ErrUnavailable)
				}
			}
		})
	}
}

func TestServerFailureIsLocalWhileAFailedKeyMayBeCached(t *testing.T) {
	var hasUplink atomic.Bool
	address := startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		if name := query.Question[0].Name; name == "." || hasUplink.Load() && dns.CountLabel(name) == 1 {
			writeCode(writer, query, dns.RcodeSuccess)
		} else {
			writeCode(writer, query, dns.RcodeServerFailure)
		}
	})
	client := newClient(t, time.Hour, address)
	monitor := client.monitors[address]
	requireError := func(expected error) {
		t.Helper()
		if _, err := client.Start(testQuestion).Wait(t.Context()); !errors.Is(err, expected) {
			t.Fatalf("error %v, expected %v", err, expected)
		}
	}
	advanceTime := func(duration time.Duration) {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.lastFailure, monitor.lastOutage = monitor.lastFailure.Add(-duration), monitor.lastOutage.Add(-duration)
	}
	requireError(ErrUnavailable)
	requireError(ErrUnavailable)
	hasUplink.Store(true)
	advanceTime(time.Hour)
	requireError(ErrUnavailable)
	advanceTime(time.Minute)
	requireError(errServerFailure)
}

// lookUpAcrossRestart returns the error of a lookup for a slow domain. The resolver restarts after the query at 3.5 s, and so loses
// the first four. If it takes long enough, it also drops two probes before the query at 7.5 s, whose answer would be late.
func lookUpAcrossRestart(t *testing.T, dropsProbe bool) error {
	var queryCount, dropCount atomic.Int32
	client := newClient(t, 10*time.Second, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		switch name := query.Question[0].Name; {
		case name == testQuestion.Name+".":
			if queryCount.Add(1) == 4 && dropsProbe {
				time.AfterFunc(time.Second/2, func() { dropCount.Store(4) }) // A probe has two questions.
			}
		case dropCount.Add(-1) < 0:
			writeCode(writer, query, dns.RcodeSuccess)
		}
	}))
	_, err := client.Start(testQuestion).Wait(t.Context())
	return err
}

func TestRestartBetweenTwoRetransmissionsIsALocalFailure(t *testing.T) {
	t.Parallel()
	if err := lookUpAcrossRestart(t, true); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error %v, expected %v", err, ErrUnavailable)
	}
}

func TestKnownIssueRestartBetweenTwoProbesFailsASlowDomain(t *testing.T) {
	t.Parallel()
	var violation error
	for attempt := 0; attempt < 5 && violation == nil; attempt++ { // A stall of this process also fails a probe.
		if err := lookUpAcrossRestart(t, false); !errors.Is(err, ErrUnavailable) {
			violation = err
		}
	}
	testutil.ExpectFailure(t, violation, "check the domain's name servers")
}

func TestNameThatAResponseWouldEscapeIsTheDomainsFailure(t *testing.T) {
	client := newClient(t, 10*time.Second, startCodeServer(t, dns.RcodeSuccess, dns.RcodeNameError, dns.RcodeNameError))
	for character := range 256 {
		name := string([]byte{'a', '.', 'b', byte(character), 'c'})
		if _, err := client.Start(Question{Name: name, Type: TypeA}).Wait(t.Context()); errors.Is(err, ErrUnavailable) || errors.Is(err, errTimeout) {
			t.Fatalf("name %q has the error %v, expected NXDOMAIN or an invalid name", name, err)
		}
	}
}

func TestSilentDomainCausesFewRecursionProbes(t *testing.T) {
	t.Parallel()
	var probeCount atomic.Int32
	address := startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		name := query.Question[0].Name
		if strings.HasPrefix(name, "mtca-probe-") {
			probeCount.Add(1)
		}
		if name != testQuestion.Name+"." {
			writeCode(writer, query, dns.RcodeSuccess)
		}
	})
	_, err := newClient(t, 3*time.Second, address).Start(testQuestion).Wait(t.Context())
	if count := probeCount.Load(); err == nil || count > 6 {
		t.Errorf("error %v after %d recursion probes, expected at most two for each of 2 retransmissions and the failure", err, count)
	}
}

// newLossyRootClient returns a client whose resolver fails every third recursion probe, and testQuestion.
func newLossyRootClient(t *testing.T, probeCount *atomic.Int32) *Client {
	return newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		code := dns.RcodeSuccess
		if name := query.Question[0].Name; name == testQuestion.Name+"." || strings.HasPrefix(name, "mtca-probe-") && probeCount.Add(1)%3 == 0 {
			code = dns.RcodeServerFailure
		}
		writeCode(writer, query, code)
	}))
}

func TestKnownIssueUnreachableRootServersKeepABrokenDomainOpen(t *testing.T) {
	t.Parallel()
	client := newLossyRootClient(t, new(atomic.Int32))
	var violation error
	for attempt := 0; attempt < 5 && violation == nil; attempt++ {
		if _, err := client.Start(testQuestion).Wait(t.Context()); errors.Is(err, ErrUnavailable) {
			violation = err
		}
	}
	testutil.ExpectFailure(t, violation, "cannot reach the root")
}

func TestSingleFailedProbesAreNoLossOfTheUplink(t *testing.T) {
	t.Parallel()
	var probeCount atomic.Int32
	client := newLossyRootClient(t, &probeCount)
	client.RequireDNSSEC(true, slog.New(slog.DiscardHandler))
	testutil.WaitUntil(t, time.Minute, func() error { // A stall of this process can fail two consecutive probes.
		startTime, startCount := time.Now(), probeCount.Load()
		for range 3 {
			if time.Sleep(recursionProbeInterval); client.HasLostUplink(startTime) {
				return errors.New("the uplink counts as lost")
			}
		}
		if probeCount.Load() < startCount+3 {
			return errors.New("fewer than 3 probes have arrived")
		}
		return nil
	})
}
