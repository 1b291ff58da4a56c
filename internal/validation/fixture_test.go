package validation

import (
	"cmp"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testdns"
)

const (
	testToken            = "LoqXcYV8q5ONbJQxbmR7SCTNo3tiAXDfowyjxAjEuX0"
	testKeyAuthorization = testToken + ".9jg46WB3rR_AHD-EBXdN7cBkH1WOu0tA3M9fm21mqTI"
	testAccountURL       = "https://example.com/acme/acct/ExampleAccount"
)

// fixture is a Validator with its own DNS server.
type fixture struct {
	*Validator
	t   testing.TB
	dns *testdns.Server
}

// newFixture fills in the resolver and the CAA identity. It allows loopback unless config has a dialer, and
// makes one attempt unless config has a retry period.
func newFixture(t testing.TB, config Config) *fixture {
	t.Helper()
	server, err := testdns.Start(testdns.Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	if config.Resolvers == nil {
		config.Resolvers = []string{server.Address()}
	}
	config.RetryPeriod = cmp.Or(config.RetryPeriod, time.Nanosecond)
	config.CAAIdentities = []string{"ca.test"}
	if config.Dial == nil {
		config.AllowedRanges = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	}
	validator, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(validator.Close)
	return &fixture{Validator: validator, t: t, dns: server}
}

// addRecords adds records written as "NAME TYPE DATA".
func (f *fixture) addRecords(records ...string) {
	f.t.Helper()
	for _, record := range records {
		fields := strings.SplitN(record, " ", 3)
		if err := f.dns.AddRecord(fields[0], fields[1], fields[2]); err != nil {
			f.t.Fatal(err)
		}
	}
}

func newIdentifier(value string) acme.Identifier {
	if _, err := netip.ParseAddr(value); err == nil {
		return acme.Identifier{Type: acme.IdentifierIP, Value: value}
	}
	return acme.Identifier{Type: acme.IdentifierDNS, Value: value}
}

func newRequest(challengeType acme.ChallengeType, identifier string) Request {
	return Request{
		Identifier: newIdentifier(identifier), Type: challengeType,
		Token: testToken, KeyAuthorization: testKeyAuthorization, AccountURL: testAccountURL,
	}
}

func (f *fixture) validate(challengeType acme.ChallengeType, identifier string) ([]byte, *acme.Problem) {
	return f.Validate(f.t.Context(), newRequest(challengeType, identifier))
}

// checkProblem requires no problem if expectedType is empty.
func checkProblem(t testing.TB, problem *acme.Problem, expectedType acme.ProblemType, expectedDetail string) {
	t.Helper()
	switch {
	case problem == nil && expectedType == "":
	case problem == nil:
		t.Fatalf("the check passed, expected %s with %q", expectedType, expectedDetail)
	case problem.Type != expectedType || !strings.Contains(problem.Detail, expectedDetail):
		t.Fatalf("problem %v, expected type %q with %q", problem, expectedType, expectedDetail)
	}
}

func mustDecodeEvidence(t testing.TB, encoded []byte) *Evidence {
	t.Helper()
	evidence, err := DecodeEvidence(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return evidence
}

func getPort(listener net.Listener) int {
	return listener.Addr().(*net.TCPAddr).Port
}

// serveConnections calls handle for each connection to a new loopback port, which it returns.
func serveConnections(t testing.TB, handle func(net.Conn)) int {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
	return getPort(listener)
}
