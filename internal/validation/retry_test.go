package validation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

const (
	methodHTTP, methodDNS, methodTLS = string(acme.ChallengeHTTP01), string(acme.ChallengeDNS01), string(acme.ChallengeTLSALPN01)
	// maxFailureDuration leaves 2 s of the promised 20 s for storing and polling the result.
	maxFailureDuration = 18 * time.Second
)

// healthyChecks has every kind of step.
var healthyChecks = []struct{ method, name string }{
	{methodHTTP, "a.test"}, {methodHTTP, "redirect.test"}, {methodHTTP, "alias.alias.a.test"}, {methodHTTP, "dual.test"}, {methodHTTP, siteIPv4},
	{methodTLS, "a.test"}, {methodDNS, "a.test"}, {methodDNS, "alias.large.test"}, {MethodCAA, "www.a.test alias.b.test large.test"},
}

// partialFaults spare the path to the root name servers, so that they look exactly like a broken site.
var partialFaults = map[string]fault{
	"dropped connections":      {dialErr: os.ErrDeadlineExceeded},
	"unreachable network":      {dialErr: syscall.ENETUNREACH},
	"unreachable host":         {dialErr: syscall.EHOSTUNREACH},
	"prohibited by a router":   {dialErr: syscall.EACCES},
	"dropped recursions":       {responseCode: testdns.Drop, matchesQuestion: isSiteQuestion},
	"recursions with SERVFAIL": {responseCode: dns.RcodeServerFailure, matchesQuestion: isSiteQuestion},
	"refused recursions":       {responseCode: dns.RcodeRefused, matchesQuestion: isSiteQuestion},
}

// evidentFaults are those that the CA can tell from a broken site.
var evidentFaults = map[string]fault{
	"unresponsive uplink":           {dialErr: os.ErrDeadlineExceeded, responseCode: testdns.Drop, matchesQuestion: isRecursion},
	"unreachable uplink":            {dialErr: syscall.EHOSTUNREACH, responseCode: dns.RcodeServerFailure, matchesQuestion: isRecursion},
	"no route":                      {dialErr: socketloop.ErrNoRoute},
	"no file descriptor":            {dialErr: syscall.EMFILE},
	"paused resolver":               {responseCode: testdns.Drop},
	"refusing resolver":             {responseCode: dns.RcodeRefused},
	"stopped resolver":              {isResolverStopped: true},
	"resolver without TCP":          {breaksTCP: true},
	"failing top-level domain":      {responseCode: dns.RcodeServerFailure, matchesQuestion: func(q dns.Question) bool { return dns.IsSubDomain("test.", q.Name) }},
	"unresponsive top-level domain": {responseCode: testdns.Drop, matchesQuestion: func(q dns.Question) bool { return dns.IsSubDomain("test.", q.Name) }},
}

func (f fault) during(start, end time.Duration) []fault {
	f.start, f.end = start, end
	return []fault{f}
}

// forEachHealthyCheck calls test concurrently, so that the lookups share batches.
func forEachHealthyCheck(test func(method, name string)) {
	var running sync.WaitGroup
	for _, check := range healthyChecks {
		running.Go(func() { test(check.method, check.name) })
	}
	running.Wait()
}

func TestShortOutageFailsNoHealthySite(t *testing.T) {
	t.Parallel()
	for _, faults := range []map[string]fault{partialFaults, evidentFaults} {
		for description, f := range faults {
			for start := -roundTripTime / 2; start < 7*roundTripTime; start += roundTripTime { // before and in each step
				for _, end := range []time.Duration{start + 50*time.Millisecond, 2500 * time.Millisecond, 9 * time.Second, 15 * time.Second} {
					simulate(t, func(t *testing.T) {
						n := &simulatedNetwork{faults: f.during(start, end)}
						v := n.start(t, Config{RequireIPv6: true})
						forEachHealthyCheck(func(method, name string) {
							if problem, _ := v.runCheck(n, method, name); problem != nil {
								t.Errorf("%s from %s to %s, %s of %s: %v", description, start, end, method, name, problem)
							}
						})
					})
				}
			}
		}
	}
}

func TestOutageThatStartsDuringASlowResponseFailsNoSite(t *testing.T) {
	t.Parallel()
	const responseTime, outageDuration = time.Second, 15 * time.Second
	for description, f := range partialFaults {
		for start := time.Duration(0); start <= 2*roundTripTime+responseTime; start += roundTripTime / 2 {
			simulate(t, func(t *testing.T) {
				n, methods := &simulatedNetwork{faults: f.during(start, start+outageDuration)}, []string{methodHTTP, methodTLS}
				if n.siteDelay = responseTime - roundTripTime; f.dialErr == nil {
					n.siteDelay, n.dnsDelay, methods = 0, responseTime-roundTripTime, []string{methodHTTP, methodDNS, MethodCAA}
				}
				v := n.start(t, Config{})
				var running sync.WaitGroup
				for _, method := range methods {
					running.Go(func() {
						if problem, _ := v.runCheck(n, method, "a.test"); problem != nil {
							t.Errorf("%s from %s, %s: %v", description, start, method, problem)
						}
					})
				}
				running.Wait()
			})
		}
	}
}

// Each poll starts the check again after a local failure.
func TestLongOutageOfTheUplinkOrResolverFailsNoHealthySite(t *testing.T) {
	t.Parallel()
	for description, f := range evidentFaults {
		for end := 15 * time.Second; end < 36*time.Second; end += 700 * time.Millisecond {
			simulate(t, func(t *testing.T) {
				n := &simulatedNetwork{faults: f.during(0, end), siteDelay: 2 * time.Second}
				v := n.start(t, Config{RequireIPv6: true})
				forEachHealthyCheck(func(method, name string) {
					problem, _ := v.runCheck(n, method, name)
					for IsLocalFailure(problem) && time.Since(n.origin) < end+DefaultRetryPeriod {
						problem, _ = v.runCheck(n, method, name)
					}
					if problem != nil {
						t.Errorf("%s until %s, %s of %s: %v", description, end, method, name, problem)
					}
				})
			})
		}
	}
}

// interruptedConn calls beforeWrite, whose error replaces the write.
type interruptedConn struct {
	net.Conn
	beforeWrite func() error
}

func (c *interruptedConn) Write(data []byte) (int, error) {
	if err := c.beforeWrite(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// checkInterruptedWrites validates a healthy site once for each write to it, and calls interrupt before that write.
func checkInterruptedWrites(t *testing.T, interrupt func(*fixture) error) {
	for _, test := range []struct {
		method, name string
		writeCount   int
	}{{methodHTTP, "a.test", 1}, {methodTLS, "a.test", 2}, {methodHTTP, "redirect.test", 4}} {
		for writeNumber := 1; writeNumber <= test.writeCount; writeNumber++ {
			simulate(t, func(t *testing.T) {
				n, count := new(simulatedNetwork), 0
				v := n.start(t, Config{})
				v.config.Dial = func(ctx context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error) {
					conn, err := n.dialSite(ctx, address, timeout)
					return &interruptedConn{conn, func() error {
						if count++; count == writeNumber {
							return interrupt(v)
						}
						return nil
					}}, err
				}
				if problem, _ := v.runCheck(n, test.method, test.name); problem != nil || count < writeNumber {
					t.Errorf("%s of %s, write %d of %d: %v", test.method, test.name, writeNumber, count, problem)
				}
			})
		}
	}
}

// A write fails at once if the previous step has ended just before the deadline.
func TestTimeoutOfAWriteFailsNoSite(t *testing.T) {
	checkInterruptedWrites(t, func(*fixture) error {
		time.Sleep(DefaultResponseTimeout)
		return nil
	})
}

func TestConnectionThatASiteClosesDuringAPauseFailsNoSite(t *testing.T) {
	checkInterruptedWrites(t, func(v *fixture) error {
		time.Sleep(minPauseDuration)
		v.pauses.mutex.Lock()
		defer v.pauses.mutex.Unlock()
		v.pauses.lastCheck = time.Now().Add(-minPauseDuration)
		return syscall.ECONNRESET
	})
}

// The restart loses the queries in progress, and no probe need notice it.
func TestResolverRestartFailsNoSlowDomain(t *testing.T) {
	t.Parallel()
	for start := time.Duration(0); start < 6*time.Second; start += 250 * time.Millisecond {
		for _, duration := range []time.Duration{time.Millisecond, time.Second} {
			simulate(t, func(t *testing.T) {
				n := &simulatedNetwork{faults: fault{isResolverStopped: true}.during(start, start+duration), dnsDelay: 6 * time.Second}
				v := n.start(t, Config{})
				var running sync.WaitGroup
				for _, method := range []string{methodHTTP, methodDNS, MethodCAA} {
					running.Go(func() {
						if problem, _ := v.runCheck(n, method, "a.test"); problem != nil {
							t.Errorf("restart at %s for %s, %s: %v", start, duration, method, problem)
						}
					})
				}
				running.Wait()
			})
		}
	}
}

func isQuestionAAAA(question dns.Question) bool { return question.Qtype == dns.TypeAAAA }

func isIPv6(address netip.AddrPort) bool { return address.Addr().Is6() }

func isIPv4(address netip.AddrPort) bool { return address.Addr().Is4() }

func respondWith(response string) func(netip.AddrPort, *http.Request) string {
	return func(netip.AddrPort, *http.Request) string { return response }
}

func TestBrokenSiteFailsWithinThePeriod(t *testing.T) {
	t.Parallel()
	dropped, droppedAAAA := partialFaults["dropped connections"], fault{responseCode: testdns.Drop, matchesQuestion: isQuestionAAAA}
	droppedTLS := fault{dialErr: os.ErrDeadlineExceeded, matchesAddress: func(address netip.AddrPort) bool { return address.Port() == DefaultTLSPort }}
	var probeCount atomic.Int64
	circumstances := map[string][]fault{
		"no outage": nil,
		"unreachable root name servers": fault{
			responseCode: dns.RcodeServerFailure, matchesQuestion: func(q dns.Question) bool { return isProbe(q) && probeCount.Add(1)%3 == 0 },
		}.during(-forever, forever),
		"restart of the resolver": evidentFaults["stopped resolver"].during(time.Second, 6*time.Second),
	}
	for circumstance, background := range circumstances {
		for description, test := range map[string]struct {
			method, name string
			network      *simulatedNetwork
			faults       []fault
			expected     acme.ProblemType
			detail       string
		}{
			"firewall":                  {methodHTTP, "dual.test", &simulatedNetwork{}, []fault{dropped}, acme.Connection, "timeout"},
			"firewall for TLS":          {methodTLS, "a.test", &simulatedNetwork{}, []fault{dropped}, acme.Connection, "timeout"},
			"unreachable":               {methodHTTP, "a.test", &simulatedNetwork{}, []fault{partialFaults["unreachable host"]}, acme.Connection, "no route to host"},
			"no response":               {methodHTTP, "a.test", &simulatedNetwork{getResponse: respondWith("")}, nil, acme.Connection, "timeout"},
			"no handshake":              {methodTLS, "a.test", &simulatedNetwork{siteDelay: 30 * time.Second}, nil, acme.TLS, "timeout"},
			"slow, then a firewall":     {methodHTTP, "redirect.test", &simulatedNetwork{siteDelay: 9 * time.Second}, []fault{droppedTLS}, acme.Connection, "timeout"},
			"no AAAA, firewall":         {methodHTTP, "redirect.test", &simulatedNetwork{}, []fault{droppedAAAA, droppedTLS}, acme.Connection, "timeout"},
			"unresponsive name servers": {methodHTTP, "a.test", &simulatedNetwork{}, []fault{partialFaults["dropped recursions"]}, acme.DNS, "timed out"},
			"no TXT response":           {methodDNS, "a.test", &simulatedNetwork{}, []fault{partialFaults["dropped recursions"]}, acme.DNS, "timed out"},
			"no CAA response":           {MethodCAA, "a.test b.test", &simulatedNetwork{}, []fault{partialFaults["dropped recursions"]}, acme.DNS, "timed out"},
			"SERVFAIL":                  {MethodCAA, "a.test", &simulatedNetwork{}, []fault{partialFaults["recursions with SERVFAIL"]}, acme.DNS, "SERVFAIL"},
		} {
			simulate(t, func(t *testing.T) {
				n := test.network
				n.faults = background
				for _, f := range test.faults {
					n.faults = append(f.during(0, forever), n.faults...)
				}
				problem, duration := n.start(t, Config{RequireDNSSEC: true}).runCheck(n, test.method, test.name)
				hasCause := problem != nil && problem.Type == test.expected && strings.Contains(problem.Detail, test.detail)
				if !hasCause || duration > maxFailureDuration {
					t.Errorf("%s, %s: problem %v after %s, expected %s with %q", description, circumstance, problem, duration, test.expected, test.detail)
				}
				if count := n.dialCount.Load(); count > 12 {
					t.Errorf("%s, %s: %d connection attempts", description, circumstance, count)
				}
			})
		}
	}
}

// Each SERVFAIL asks for a probe, which may reach the root name servers.
func TestBrokenDomainsCauseFewProbes(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"dropped recursions", "recursions with SERVFAIL"} {
		simulate(t, func(t *testing.T) {
			var probeCount atomic.Int64
			countProbe := fault{responseCode: dns.RcodeServerFailure, matchesQuestion: func(q dns.Question) bool { return isProbe(q) && probeCount.Add(1) < 0 }}
			n := &simulatedNetwork{faults: append(countProbe.during(0, forever), partialFaults[name].during(0, forever)...)}
			f := n.start(t, Config{})
			var checks sync.WaitGroup
			for index := range 100 {
				checks.Go(func() {
					problem, _ := f.runCheck(n, MethodCAA, fmt.Sprintf("site%d.test", index))
					checkProblem(t, problem, acme.DNS, "")
				})
			}
			checks.Wait()
			if count, duration := probeCount.Load(), time.Since(n.origin); count == 0 || float64(count) > 4*duration.Seconds() {
				t.Errorf("%s: %d probes in %v, expected at most 4 per second", name, count, duration)
			}
		})
	}
}

func TestDefiniteResultIsNotRetried(t *testing.T) {
	for description, test := range map[string]struct {
		method, name string
		network      *simulatedNetwork
		expected     acme.ProblemType
	}{
		"success":    {methodHTTP, "a.test", &simulatedNetwork{}, ""},
		"status 503": {methodHTTP, "a.test", &simulatedNetwork{getResponse: respondWith(formatResponse(503, ""))}, acme.Unauthorized},
		"refused":    {methodTLS, "a.test", &simulatedNetwork{faults: fault{dialErr: syscall.ECONNREFUSED}.during(0, forever)}, acme.Connection},
		"NXDOMAIN":   {methodDNS, "a.test", &simulatedNetwork{faults: fault{responseCode: dns.RcodeNameError}.during(0, forever)}, acme.DNS},
		"CAA rejection beside SERVFAIL": {MethodCAA, "broken.test forbidden.test", &simulatedNetwork{faults: fault{
			responseCode: dns.RcodeServerFailure, matchesQuestion: func(q dns.Question) bool { return q.Name == "broken.test." },
		}.during(0, forever)}, acme.CAA},
	} {
		simulate(t, func(t *testing.T) {
			problem, duration := test.network.start(t, Config{}).runCheck(test.network, test.method, test.name)
			checkProblem(t, problem, test.expected, "")
			if duration > 4*roundTripTime || test.network.dialCount.Load() > 1 {
				t.Errorf("%s: %d connections in %s, expected one attempt", description, test.network.dialCount.Load(), duration)
			}
		})
	}
}

func TestSlowSiteGetsFiveSecondsForEveryResponse(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{dnsDelay: 5 * time.Second, siteDelay: 5 * time.Second}
		problem, _ := n.start(t, Config{}).runCheck(n, methodHTTP, "redirect.test")
		checkProblem(t, problem, "", "")
	})
}

// No step reaches its timeout, but their sum exceeds the time that a frontend allows a perspective.
func TestSlowRedirectsAreTheSubscribersFailure(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{siteDelay: 5 * time.Second, getResponse: respondWith("HTTP/1.1 302 Found\r\nLocation: /a\r\n\r\n")}
		v := n.start(t, Config{})
		problem, duration := v.runCheck(n, methodHTTP, "a.test")
		if checkProblem(t, problem, acme.Connection, "longer than 40s"); duration >= v.getRemoteTimeout() {
			t.Errorf("the validation took %s", duration)
		}
	})
}

// The site has both address records, but serves only IPv6.
func TestIPv6OutageFailsNoChallenge(t *testing.T) {
	refusedIPv4 := fault{dialErr: syscall.ECONNREFUSED, matchesAddress: isIPv4}.during(0, forever)
	otherSiteAtIPv4 := func(address netip.AddrPort, _ *http.Request) string {
		if isIPv4(address) {
			return formatResponse(http.StatusNotFound, "")
		}
		return formatResponse(http.StatusOK, testKeyAuthorization)
	}
	noRoute := fault{dialErr: socketloop.ErrNoRoute, matchesAddress: isIPv6}
	for description, test := range map[string]struct {
		outage      []fault
		requireIPv6 bool
		staysOpen   bool
		passes      bool
	}{
		"short loss of the route": {outage: noRoute.during(-forever, 10*time.Second), passes: true},
		"short loss of packets":   {outage: fault{dialErr: os.ErrDeadlineExceeded, matchesAddress: isIPv6}.during(0, 10*time.Second), passes: true},
		"short AAAA failure":      {outage: fault{responseCode: dns.RcodeServerFailure, matchesQuestion: isQuestionAAAA}.during(0, 10*time.Second), passes: true},
		"long loss of the route":  {outage: noRoute.during(-forever, forever), requireIPv6: true, staysOpen: true},
		"machine without IPv6":    {outage: noRoute.during(-forever, forever)},
	} {
		for _, n := range []*simulatedNetwork{{faults: refusedIPv4}, {getResponse: otherSiteAtIPv4}} {
			simulate(t, func(t *testing.T) {
				n.faults = append(n.faults[:len(n.faults):len(n.faults)], test.outage...)
				problem, _ := n.start(t, Config{RequireIPv6: test.requireIPv6}).runCheck(n, methodHTTP, "dual.test")
				if (problem == nil) != test.passes || IsLocalFailure(problem) != test.staysOpen {
					t.Errorf("%s: problem %v", description, problem)
				}
			})
		}
	}
}

// systemd-resolved gives SERVFAIL for the addresses of a name with one label, without asking its upstream.
func TestSystemdResolvedIsAWorkingResolver(t *testing.T) {
	singleLabel := fault{responseCode: dns.RcodeServerFailure, matchesQuestion: func(q dns.Question) bool {
		return q.Name != "localhost." && dns.CountLabel(q.Name) == 1 && (q.Qtype == dns.TypeA || q.Qtype == dns.TypeAAAA)
	}}
	for _, responseCode := range []int{dns.RcodeServerFailure, testdns.Drop} {
		simulate(t, func(t *testing.T) {
			n := &simulatedNetwork{faults: append(singleLabel.during(-forever, forever), fault{
				responseCode: responseCode, matchesQuestion: func(q dns.Question) bool { return isQuestionAAAA(q) || q.Name == "broken.test." },
			}.during(0, forever)...)}
			v := n.start(t, Config{})
			problem, _ := v.runCheck(n, methodHTTP, "a.test")
			checkProblem(t, problem, "", "")
			problem, _ = v.runCheck(n, methodHTTP, "broken.test")
			checkProblem(t, problem, acme.DNS, "name servers")
			if states := fmt.Sprint(v.ListResolvers()); states != "map[0:[resolver.test:53]]" {
				t.Errorf("resolvers by state: %s, expected a working one", states)
			}
		})
	}
}

// Without a successful recursion, failed probes are no evidence of an outage.
func TestBrokenSiteFailsOnAnIsolatedNetwork(t *testing.T) {
	isOutside := func(q dns.Question) bool { return isRecursion(q) && !isSiteQuestion(q) }
	for _, responseCode := range []int{dns.RcodeServerFailure, dns.RcodeRefused, testdns.Drop} {
		for _, matches := range []func(dns.Question) bool{isOutside, isProbe} {
			for description, f := range partialFaults {
				simulate(t, func(t *testing.T) {
					n := &simulatedNetwork{faults: append(f.during(0, forever), fault{responseCode: responseCode, matchesQuestion: matches}.during(-forever, forever)...)}
					if problem, duration := n.start(t, Config{}).runCheck(n, methodHTTP, "a.test"); problem == nil || IsLocalFailure(problem) || duration > maxFailureDuration {
						t.Errorf("%s, probes get code %d: problem %v after %s", description, responseCode, problem, duration)
					}
				})
			}
		}
	}
}

// The resolver answers for the root and the top-level domain from its cache, and was overloaded before the validator started.
func TestPublicCANeverTakesItsResolverForIsolated(t *testing.T) {
	overload := fault{responseCode: testdns.Drop, matchesQuestion: func(q dns.Question) bool { return isProbe(q) || isSiteQuestion(q) }}
	filter := fault{responseCode: dns.RcodeRefused, matchesQuestion: isProbe}
	for expected, faults := range map[acme.ProblemType][]fault{
		acme.ServerInternal: overload.during(-forever, forever),
		acme.DNS:            append(filter.during(-forever, forever), overload.during(-forever, forever)...), // REFUSED is no overload.
	} {
		simulate(t, func(t *testing.T) {
			n := &simulatedNetwork{faults: faults}
			problem, _ := n.start(t, Config{RequireDNSSEC: true}).runCheck(n, MethodCAA, "a.test")
			checkProblem(t, problem, expected, "")
		})
	}
}

// Unbound answers SERVFAIL for a minute for a zone whose keys it could not fetch.
func TestServerFailureIsLocalWhileAFailedKeyMayBeCached(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 3 * time.Second} {
		for _, validatesDNSSEC := range []bool{true, false} {
			simulate(t, func(t *testing.T) {
				faults := append(evidentFaults["unreachable uplink"].during(0, duration), partialFaults["recursions with SERVFAIL"].during(0, forever)...)
				n := &simulatedNetwork{faults: faults, omitsADBit: !validatesDNSSEC}
				v := n.start(t, Config{})
				problem, _ := v.runCheck(n, MethodCAA, "a.test")
				for IsLocalFailure(problem) && time.Since(n.origin) < time.Hour {
					problem, _ = v.runCheck(n, MethodCAA, "a.test")
				}
				checkProblem(t, problem, acme.DNS, "SERVFAIL")
				if elapsed := time.Since(n.origin); validatesDNSSEC != (elapsed > duration+time.Minute) || elapsed > 100*time.Second {
					t.Errorf("validatesDNSSEC %t: the failure is final %s after the start of an outage of %s", validatesDNSSEC, elapsed, duration)
				}
			})
		}
	}
}

// The resolver passes its probes again, but fails the sites' lookups for almost as long as the outage lasted.
func TestRecoveringResolverFailsNoHealthyDomain(t *testing.T) {
	for _, duration := range []time.Duration{20 * time.Second, 5 * time.Minute} {
		simulate(t, func(t *testing.T) {
			recoveryEnd := duration + min(duration, 30*time.Second) - 3*time.Second
			n := &simulatedNetwork{faults: append(evidentFaults["unresponsive uplink"].during(0, duration), partialFaults["dropped recursions"].during(0, recoveryEnd)...)}
			v := n.start(t, Config{})
			problem, _ := v.runCheck(n, MethodCAA, "a.test")
			for IsLocalFailure(problem) && time.Since(n.origin) < time.Hour {
				problem, _ = v.runCheck(n, MethodCAA, "a.test")
			}
			checkProblem(t, problem, "", "")
		})
	}
}

func TestTwoResolvers(t *testing.T) {
	for _, description := range []string{"unresponsive uplink", "unreachable uplink", "paused resolver", "refusing resolver", "stopped resolver"} {
		for siteState, test := range map[string]struct {
			faults   []fault
			method   string
			expected acme.ProblemType
		}{
			"healthy":               {nil, methodHTTP, ""},
			"with SERVFAIL":         {partialFaults["recursions with SERVFAIL"].during(0, forever), MethodCAA, acme.DNS},
			"without name servers":  {partialFaults["dropped recursions"].during(0, forever), methodDNS, acme.DNS},
			"behind a firewall":     {partialFaults["dropped connections"].during(0, forever), methodHTTP, acme.Connection},
			"with both cut off":     {evidentFaults["unresponsive uplink"].during(0, forever), methodHTTP, acme.ServerInternal},
			"with the other paused": {evidentFaults["paused resolver"].during(0, forever), MethodCAA, acme.ServerInternal},
		} {
			simulate(t, func(t *testing.T) {
				n := &simulatedNetwork{faults: test.faults, secondResolver: &simulatedNetwork{faults: evidentFaults[description].during(-time.Second, forever)}}
				problem, duration := n.start(t, Config{}).runCheck(n, test.method, "a.test")
				if (problem == nil) != (test.expected == "") || problem != nil && problem.Type != test.expected || duration > maxFailureDuration {
					t.Errorf("%s of one, site %s: problem %v after %s, expected the type %q", description, siteState, problem, duration, test.expected)
				}
			})
		}
	}
}

func TestOverloadedResolverFailsNoHealthyDomain(t *testing.T) {
	for _, lossPercent := range []int{30, 80, 95} {
		simulate(t, func(t *testing.T) {
			var mutex sync.Mutex
			source := rand.New(rand.NewPCG(1, 1))
			n := &simulatedNetwork{faults: fault{responseCode: testdns.Drop, matchesQuestion: func(q dns.Question) bool {
				mutex.Lock()
				defer mutex.Unlock()
				return isRecursion(q) && source.IntN(100) < lossPercent
			}}.during(0, forever)}
			v := n.start(t, Config{})
			var running sync.WaitGroup
			for index := range 200 {
				running.Go(func() {
					if problem, _ := v.runCheck(n, MethodCAA, fmt.Sprintf("www.site%d.test", index)); problem != nil && !IsLocalFailure(problem) {
						t.Errorf("%d%% of the queries are lost: %v", lossPercent, problem)
					}
				})
			}
			running.Wait()
		})
	}
}

// The resolver's queue contains two recursions and drains between bursts, so every probe passes.
func TestResolverThatDropsBurstsFailsNoHealthySite(t *testing.T) {
	t.Parallel()
	for _, method := range []string{methodHTTP, methodDNS, MethodCAA} {
		for _, secondResolver := range []*simulatedNetwork{nil, {faults: evidentFaults["stopped resolver"].during(0, forever)}} {
			simulate(t, func(t *testing.T) {
				// The site's delay also fails a check whose lookup is answered late.
				n := &simulatedNetwork{maxBurstSize: 2, siteDelay: 4 * time.Second, secondResolver: secondResolver}
				counts := n.start(t, Config{}).countResults(n, method, "www.site%d.test", 200)
				if counts[acme.ServerInternal] == 0 || counts[acme.ServerInternal]+counts[""] != 200 {
					t.Errorf("%s: results by problem type: %v, expected local failures and no others", method, counts)
				}
			})
		}
	}
}

// A lookup reaches the last resolvers too late for a control.
func TestManyResolversThatDropBurstsFailNoHealthySite(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{maxBurstSize: 2, furtherAddressCount: 19}
		counts := n.start(t, Config{}).countResults(n, methodDNS, "site%d.test", 1000)
		if counts[acme.ServerInternal] == 0 || counts[acme.ServerInternal]+counts[""] != 1000 {
			t.Errorf("results by problem type: %v, expected local failures and no others", counts)
		}
	})
}

// Unresponsive domains are almost all of the load, and share their batches with the other checks.
func TestManyUnresponsiveDomainsAreNoOverload(t *testing.T) {
	t.Parallel()
	for _, secondResolver := range []*simulatedNetwork{nil, {maxBurstSize: 2}} {
		simulate(t, func(t *testing.T) {
			unresponsive := fault{responseCode: testdns.Drop, matchesQuestion: func(q dns.Question) bool { return strings.Contains(q.Name, "unresponsive") }}
			n := &simulatedNetwork{faults: slices.Concat(unresponsive.during(0, forever), partialFaults["dropped connections"].during(0, forever))}
			if n.secondResolver = secondResolver; secondResolver != nil {
				secondResolver.faults = n.faults
			}
			v := n.start(t, Config{})
			var running sync.WaitGroup
			for _, load := range []struct {
				method, nameFormat string
				count              int
				expected           acme.ProblemType
			}{{MethodCAA, "www.unresponsive%d.test", 1000, acme.DNS}, {methodHTTP, "firewall%d.test", 10, acme.Connection}, {methodDNS, "site%d.test", 10, ""}} {
				running.Go(func() {
					if counts := v.countResults(n, load.method, load.nameFormat, load.count); counts[load.expected] != load.count || time.Since(n.origin) > maxFailureDuration {
						t.Errorf("%s: results by problem type: %v after %s, expected only %q", load.nameFormat, counts, time.Since(n.origin), load.expected)
					}
				})
			}
			running.Wait()
		})
	}
}

// countResults runs checkCount checks at once, and counts their problem types; "" means passed.
func (f *fixture) countResults(n *simulatedNetwork, method, nameFormat string, checkCount int) map[acme.ProblemType]int {
	counts := make(map[acme.ProblemType]int)
	var mutex sync.Mutex
	var running sync.WaitGroup
	for index := range checkCount {
		running.Go(func() {
			problem, _ := f.runCheck(n, method, fmt.Sprintf(nameFormat, index))
			mutex.Lock()
			defer mutex.Unlock()
			counts[cmp.Or(problem, new(acme.Problem)).Type]++
		})
	}
	running.Wait()
	return counts
}

// No attempt gets the answers for all names.
func TestCAARetryKeepsTheAnswersOfOtherNames(t *testing.T) {
	simulate(t, func(t *testing.T) {
		failName := func(name string) fault {
			return fault{responseCode: dns.RcodeServerFailure, matchesQuestion: func(q dns.Question) bool { return q.Name == name }}
		}
		n := &simulatedNetwork{faults: append(failName("a.test.").during(0, 3*time.Second), failName("b.test.").during(time.Second/4, forever)...)}
		problem, _ := n.start(t, Config{}).runCheck(n, MethodCAA, "a.test b.test")
		checkProblem(t, problem, "", "")
	})
}

func TestRetryEnforcesTheCAARecordsThatItFinds(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{faults: fault{
			responseCode: dns.RcodeServerFailure, matchesQuestion: func(q dns.Question) bool { return q.Name == "forbidden.test." },
		}.during(0, 3*time.Second)}
		problem, _ := n.start(t, Config{}).runCheck(n, MethodCAA, "a.test www.forbidden.test")
		checkProblem(t, problem, acme.CAA, "forbidden.test forbid")
	})
}

func TestRetryReportsItsStateAndRecordsOnlyTheLastAttempt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{faults: fault{
			dialErr: syscall.EHOSTUNREACH, matchesAddress: func(address netip.AddrPort) bool { return address.Port() == DefaultTLSPort },
		}.during(-forever, 0)}
		request := newRequest(acme.ChallengeHTTP01, "redirect.test")
		request.LastFailure = new(atomic.Pointer[acme.Problem])
		encoded, problem := n.start(t, Config{}).Validate(t.Context(), request)
		checkProblem(t, problem, "", "")
		checkProblem(t, request.LastFailure.Load(), acme.Connection, "no route to host")
		if connections := mustDecodeEvidence(t, encoded).Connections; len(connections) != 2 || connections[0].RedirectURL != "" {
			t.Errorf("the evidence has the connections %+v, expected those of one attempt", connections)
		}
	})
}

// timedSlot measures for how long it is acquired.
type timedSlot struct {
	startTime time.Time
	total     time.Duration
	count     int
}

func (s *timedSlot) Acquire() bool {
	if s.startTime.IsZero() {
		s.startTime = time.Now()
		s.count++
	}
	return true
}

func (s *timedSlot) Release() {
	if !s.startTime.IsZero() {
		s.total += time.Since(s.startTime)
		s.startTime = time.Time{}
	}
}

func TestWaitForALookupOrARetryTakesNoSocketSlot(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{faults: partialFaults["unreachable host"].during(-forever, forever)}
		slot, request := new(timedSlot), newRequest(acme.ChallengeHTTP01, "a.test")
		request.Socket = slot
		_, problem := n.start(t, Config{}).Validate(t.Context(), request)
		checkProblem(t, problem, acme.Connection, "no route to host")
		if slot.count < 2 || slot.total > time.Duration(slot.count)*roundTripTime || !slot.startTime.IsZero() {
			t.Errorf("the slot is %+v, expected it to be acquired for one round trip in each attempt", slot)
		}
	})
}

func TestValidationUsesEarlyLookupsOnlyWhileTheyAreRecent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		v := (&simulatedNetwork{}).start(t, Config{})
		measureValidation := func(lookupAge time.Duration) time.Duration {
			request := newRequest(acme.ChallengeHTTP01, "a.test")
			if lookupAge > 0 {
				request.Lookups = v.StartAddressLookups(request.Identifier)
				time.Sleep(lookupAge)
			}
			startTime := time.Now()
			_, problem := v.Validate(t.Context(), request)
			checkProblem(t, problem, "", "")
			return time.Since(startTime)
		}
		usual, early, outdated := measureValidation(0), measureValidation(maxEarlyLookupAge/2), measureValidation(maxEarlyLookupAge)
		if usual-early < roundTripTime/2 || outdated-early < roundTripTime/2 {
			t.Errorf("a validation took %v, with early lookups %v, and with outdated ones %v", usual, early, outdated)
		}
	})
}

func TestCloseAndCancellationEndARetry(t *testing.T) {
	for _, closes := range []bool{true, false} {
		simulate(t, func(t *testing.T) {
			n := &simulatedNetwork{faults: partialFaults["unreachable host"].during(-forever, forever)}
			v, startTime := n.start(t, Config{}), time.Now()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			time.AfterFunc(3*time.Second, map[bool]func(){true: v.Close, false: cancel}[closes])
			_, problem := v.Validate(ctx, newRequest(acme.ChallengeHTTP01, siteIPv4))
			if checkProblem(t, problem, acme.ServerInternal, "interrupted"); time.Since(startTime) > 3*time.Second {
				t.Errorf("the check ended after %s", time.Since(startTime))
			}
		})
	}
}

func TestPauseAtTheEndOfThePeriodIsALocalFailure(t *testing.T) {
	for pauseEnd, expected := range map[time.Duration]acme.ProblemType{3 * time.Second: acme.Connection, 16 * time.Second: acme.ServerInternal} {
		simulate(t, func(t *testing.T) {
			n := &simulatedNetwork{faults: partialFaults["dropped connections"].during(0, forever)}
			v := n.start(t, Config{})
			time.AfterFunc(warmUpDuration+pauseEnd+time.Millisecond, func() {
				v.pauses.mutex.Lock()
				defer v.pauses.mutex.Unlock()
				v.pauses.lastCheck = time.Now().Add(-pauseEnd)
			})
			problem, _ := v.runCheck(n, methodHTTP, "a.test")
			checkProblem(t, problem, expected, "")
		})
	}
}

// startPerspectives returns one perspective in each of networks.
func startPerspectives(t *testing.T, config Config, networks ...*simulatedNetwork) (perspectives []Perspective) {
	for index, n := range networks {
		mux := rpc.NewMux()
		n.start(t, config).ServePerspective(mux)
		name := fmt.Sprint("perspective-", index+1)
		perspectives = append(perspectives, Perspective{Name: name, Registry: name, Caller: rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}})
	}
	return perspectives
}

func TestOutagesWithPerspectives(t *testing.T) {
	t.Parallel()
	for description, f := range partialFaults {
		method, problemType := methodHTTP, acme.Connection
		if f.dialErr == nil {
			method, problemType = MethodCAA, acme.DNS
		}
		for scenario, test := range map[string]struct {
			localEnd, remoteEnd time.Duration
			expected            acme.ProblemType
		}{
			"short at the perspectives":          {0, 12 * time.Second, ""},
			"short everywhere":                   {15 * time.Second, 15 * time.Second, ""},
			"long at the frontend":               {forever, 0, acme.ServerInternal},
			"broken site":                        {forever, forever, problemType},
			"blocked perspectives":               {0, forever, problemType},
			"blocked perspectives, short outage": {9 * time.Second, forever, problemType},
		} {
			simulate(t, func(t *testing.T) {
				remoteFaults := f.during(0, test.remoteEnd)
				perspectives := startPerspectives(t, Config{}, &simulatedNetwork{faults: remoteFaults}, &simulatedNetwork{faults: remoteFaults}, &simulatedNetwork{})
				n := &simulatedNetwork{faults: f.during(0, test.localEnd)}
				problem, duration := n.start(t, Config{Perspectives: perspectives}).runCheck(n, method, "a.test")
				if (problem == nil) != (test.expected == "") || problem != nil && (problem.Type != test.expected || duration > maxFailureDuration) {
					t.Errorf("%s, %s: problem %v after %s, expected the type %q", description, scenario, problem, duration, test.expected)
				}
			})
		}
	}
}

func TestSiteThatBlocksOnlyTheFrontendFailsAfterMaxPathOutage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		for faultName, expected := range map[string]acme.ProblemType{"dropped connections": acme.Connection, "no route": acme.ServerInternal} {
			f, isPartial := partialFaults[faultName]
			if !isPartial {
				f = evidentFaults[faultName]
			}
			perspectives := startPerspectives(t, Config{}, &simulatedNetwork{}, &simulatedNetwork{})
			n := &simulatedNetwork{faults: f.during(0, forever)}
			problem, duration := n.start(t, Config{Perspectives: perspectives}).runCheck(n, methodHTTP, "a.test")
			if early, late := LimitPathOutage(problem, duration), LimitPathOutage(problem, MaxPathOutage); !IsLocalFailure(early) || late.Type != expected {
				t.Errorf("%s: the results are %v and later %v, expected a local failure and later %s", faultName, early, late, expected)
			}
		}
	})
}

// The loop is that of a frontend whose client polls without a delay: each local failure starts another check.
func TestKnownIssueSiteThatBlocksOnlyTheFrontendFailsLate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{faults: partialFaults["dropped connections"].during(0, forever)}
		v := n.start(t, Config{Perspectives: startPerspectives(t, Config{}, &simulatedNetwork{}, &simulatedNetwork{})})
		problem, age := v.runCheck(n, methodHTTP, "a.test")
		for IsLocalFailure(LimitPathOutage(problem, age)) && age < 5*time.Minute {
			problem, _ = v.runCheck(n, methodHTTP, "a.test")
			age = time.Since(n.origin)
		}
		checkProblem(t, LimitPathOutage(problem, age), acme.Connection, "passes at the remote perspectives")
		var violation error
		if age > maxFailureDuration {
			violation = fmt.Errorf("the challenge fails after %.1f s", age.Seconds())
		}
		testutil.ExpectFailure(t, violation, `the challenge fails after ([\d.]+) s`, testutil.Severity{Min: 50, Max: 56})
	})
}

// 20 sites that block the perspectives start each second, and would occupy 340 of their 200 slots.
func TestBlockedPerspectivesKeepRoomForHealthySites(t *testing.T) {
	simulate(t, func(t *testing.T) {
		blocked := fault{responseCode: testdns.Drop, matchesQuestion: func(q dns.Question) bool { return strings.Contains(q.Name, "blocking") }}.during(0, forever)
		n := new(simulatedNetwork)
		v := n.start(t, Config{Perspectives: startPerspectives(t, Config{MaxConcurrent: 200}, &simulatedNetwork{faults: blocked}, &simulatedNetwork{faults: blocked})})
		time.Sleep(warmUpDuration)
		var running sync.WaitGroup
		defer running.Wait()
		for range 20 * 30 {
			running.Go(func() { _, _ = v.runCheck(n, methodDNS, "blocking.test") })
			running.Go(func() {
				if problem, _ := v.runCheck(n, methodDNS, "a.test"); problem != nil {
					t.Error(problem)
				}
			})
			time.Sleep(time.Second / 20)
		}
	})
}
