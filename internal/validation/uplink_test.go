package validation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

// uplinkResolver answers for the root zone, and gives SERVFAIL for recursion probes while isCutOff is set.
type uplinkResolver struct {
	isCutOff, hasProbe, hasFailedProbe atomic.Bool
	// outageEndTime, if not nil, is the earliest time of a response to a recursion probe.
	outageEndTime atomic.Pointer[time.Time]
}

func (r *uplinkResolver) ServeDNS(writer dns.ResponseWriter, query *dns.Msg) {
	code := dns.RcodeSuccess
	if strings.HasPrefix(strings.ToLower(query.Question[0].Name), "mtca-probe-") {
		if r.isCutOff.Load() {
			code = dns.RcodeServerFailure
			r.hasFailedProbe.Store(true)
		}
		r.hasProbe.Store(true)
		if endTime := r.outageEndTime.Load(); endTime != nil {
			time.Sleep(time.Until(*endTime))
		}
	}
	_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true, AuthenticatedData: true}}).SetRcode(query, code))
}

// uplinkFixture is a Validator whose connection attempts end with the result of dial.
type uplinkFixture struct {
	*fixture
	dial func() error
}

func newUplinkFixture(t *testing.T, resolvers ...*uplinkResolver) *uplinkFixture {
	f := new(uplinkFixture)
	config := Config{
		RequireDNSSEC: true, Logger: slog.New(slog.DiscardHandler), AllowedRanges: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		Dial: func(context.Context, netip.AddrPort, time.Duration) (net.Conn, error) { return nil, f.dial() },
	}
	for _, handler := range resolvers {
		conn := testutil.Must(net.ListenPacket("udp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = conn.Close() })
		go func() { _ = dns.ActivateAndServe(nil, conn, handler) }()
		config.Resolvers = append(config.Resolvers, conn.LocalAddr().String())
	}
	f.fixture = newFixture(t, config)
	for _, server := range resolvers {
		waitForProbe(t, &server.hasProbe)
	}
	return f
}

// waitForProblem repeats a challenge whose connection fails with dialError while cutOff cannot recurse, until its problem has expectedType.
// The first probe of a resolver runs in the background, and a recent probe is reused.
func (f *uplinkFixture) waitForProblem(dialError error, expectedType acme.ProblemType, cutOff ...*uplinkResolver) {
	f.t.Helper()
	f.dial = func() error { return dialError }
	testutil.WaitUntil(f.t, time.Minute, func() error {
		for _, server := range cutOff {
			server.isCutOff.Store(true)
			defer server.isCutOff.Store(false)
		}
		if _, problem := f.validate(acme.ChallengeHTTP01, "127.0.0.1"); problem.Type != expectedType {
			return fmt.Errorf("problem %w, expected type %s", problem, expectedType)
		}
		return nil
	})
}

func TestOutageBeyondTheFirstHopIsALocalFailure(t *testing.T) {
	var first, second uplinkResolver
	f := newUplinkFixture(t, &first, &second)
	for _, dialError := range []error{os.ErrDeadlineExceeded, syscall.EHOSTUNREACH, syscall.ENETUNREACH} {
		f.waitForProblem(dialError, acme.ServerInternal, &first, &second)
		f.waitForProblem(dialError, acme.Connection)
	}
	f.waitForProblem(syscall.ECONNREFUSED, acme.Connection, &first, &second)
	checkProblem(t, f.validateAfterOutage(&first, &second), acme.ServerInternal, "no route")
	checkProblem(t, f.validateAfterOutage(&first), acme.Connection, "timeout")
}

// validateAfterOutage returns the problem of a connection that times out after each of cutOff has failed two probes and recovered.
func (f *uplinkFixture) validateAfterOutage(cutOff ...*uplinkResolver) *acme.Problem {
	f.dial = func() error {
		for _, server := range cutOff {
			server.isCutOff.Store(true)
			for range 2 {
				server.hasFailedProbe.Store(false)
				waitForProbe(f.t, &server.hasFailedProbe)
			}
			server.isCutOff.Store(false)
		}
		return os.ErrDeadlineExceeded
	}
	_, problem := f.validate(acme.ChallengeHTTP01, "127.0.0.1")
	return problem
}

func waitForProbe(t testing.TB, hasProbe *atomic.Bool) {
	testutil.WaitUntil(t, time.Minute, func() error {
		if !hasProbe.Load() {
			return errors.New("no recursion probe has arrived")
		}
		return nil
	})
}

func TestResolverThatNeverRecursedIndicatesNoOutage(t *testing.T) {
	var server uplinkResolver
	server.isCutOff.Store(true)
	f := newUplinkFixture(t, &server)
	f.dial = func() error {
		time.Sleep(linkCheckInterval) // The first probe is not reused.
		return os.ErrDeadlineExceeded
	}
	_, problem := f.validate(acme.ChallengeHTTP01, "127.0.0.1")
	checkProblem(t, problem, acme.Connection, "timeout")
}

// A router of the CA has no route to the site, but one to the root name servers.
func TestKnownIssuePartialNetworkOutageFailsAChallenge(t *testing.T) {
	f := newUplinkFixture(t, new(uplinkResolver))
	f.dial = func() error { return syscall.ENETUNREACH }
	var violation error
	if _, problem := f.validate(acme.ChallengeHTTP01, "127.0.0.1"); !IsLocalFailure(problem) {
		violation = problem
	}
	testutil.ExpectFailure(t, violation, "network is unreachable")
}

// The outage outlasts the timeout of the first probe, but not that of the second.
func TestKnownIssueShortUplinkOutageFailsAChallenge(t *testing.T) {
	t.Parallel()
	const outageDuration, maxAttemptCount = 2500 * time.Millisecond, 10
	var server uplinkResolver
	f := newUplinkFixture(t, &server)
	f.waitForProblem(syscall.EHOSTUNREACH, acme.ServerInternal, &server)
	var violation error
	// A stall of this process can fail the second probe or count as a pause, which hides the bug.
	for attempt := 0; attempt < maxAttemptCount && violation == nil; attempt++ {
		f.waitForProblem(syscall.EHOSTUNREACH, acme.Connection)
		time.Sleep(linkCheckInterval) // The successful probe is not reused.
		f.dial = func() error {
			endTime := time.Now().Add(outageDuration)
			server.outageEndTime.Store(&endTime)
			return syscall.EHOSTUNREACH
		}
		if _, problem := f.validate(acme.ChallengeHTTP01, "127.0.0.1"); !IsLocalFailure(problem) {
			violation = problem
		}
	}
	testutil.ExpectFailure(t, violation, syscall.EHOSTUNREACH.Error())
}
