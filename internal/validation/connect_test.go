package validation

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
)

// recordingDialer opens no socket. It responds in memory for the addresses in responses.
type recordingDialer struct {
	responses map[string]string
	err       error
	dialed    []string
}

func (d *recordingDialer) dial(_ context.Context, address netip.AddrPort, _ time.Duration) (net.Conn, error) {
	d.dialed = append(d.dialed, address.String())
	response, found := d.responses[address.String()]
	if !found {
		return nil, d.err
	}
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		if _, err := http.ReadRequest(bufio.NewReader(server)); err == nil {
			_, _ = io.WriteString(server, response)
		}
	}()
	return client, nil
}

// newRecordingFixture allows only documentation ranges, which stand in for public addresses.
func newRecordingFixture(t testing.TB, responses map[string]string) (*fixture, *recordingDialer) {
	dialer := &recordingDialer{responses: responses, err: syscall.ECONNREFUSED}
	allowed := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")}
	return newFixture(t, Config{Dial: dialer.dial, AllowedRanges: allowed}), dialer
}

func (d *recordingDialer) checkDialed(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(d.dialed, expected) {
		t.Fatalf("dialed %q, expected %q", d.dialed, expected)
	}
}

func TestReservedAddressesAreNeverDialed(t *testing.T) {
	for _, address := range []string{"127.0.0.1", "0.0.0.0", "10.0.0.1", "169.254.0.1", "192.168.0.1", "::1", "::", "fe80::1", "fd00::1", "::ffff:127.0.0.1", "64:ff9b::a00:1"} {
		t.Run(address, func(t *testing.T) {
			record, host := "reserved.test A "+address, address
			if netip.MustParseAddr(address).Is6() {
				record, host = "reserved.test AAAA "+address, "["+address+"]"
			}
			fixture, dialer := newRecordingFixture(t, map[string]string{
				"192.0.2.1:80": "HTTP/1.1 302 Found\r\nLocation: http://" + host + "/\r\n\r\n",
				"192.0.2.2:80": "HTTP/1.1 302 Found\r\nLocation: https://alias.test/\r\n\r\n",
			})
			fixture.addRecords(record, "alias.test CNAME reserved.test.")
			for _, challengeType := range []acme.ChallengeType{acme.ChallengeHTTP01, acme.ChallengeTLSALPN01} {
				_, problem := fixture.validate(challengeType, "reserved.test")
				checkProblem(t, problem, acme.DNS, "reserved")
				_, problem = fixture.validate(challengeType, address)
				checkProblem(t, problem, acme.Connection, "reserved")
			}
			_, problem := fixture.validate(acme.ChallengeHTTP01, "192.0.2.1")
			checkProblem(t, problem, acme.Connection, "reserved")
			_, problem = fixture.validate(acme.ChallengeHTTP01, "192.0.2.2")
			checkProblem(t, problem, acme.DNS, "reserved")
			dialer.checkDialed(t, "192.0.2.1:80", "192.0.2.2:80")
		})
	}
}

func TestIPv6IsPreferredAndIPv4IsTheFallback(t *testing.T) {
	valid := formatResponse(200, testKeyAuthorization)
	fixture, dialer := newRecordingFixture(t, map[string]string{"192.0.2.1:80": valid, "[2001:db8::1]:80": valid})
	fixture.addRecords("a.test A 192.0.2.1", "a.test AAAA 2001:db8::1", "b.test A 10.0.0.1", "b.test A 192.0.2.1", "b.test AAAA 2001:db8::2")
	for _, identifier := range []string{"a.test", "b.test", "2001:db8::1"} {
		_, problem := fixture.validate(acme.ChallengeHTTP01, identifier)
		checkProblem(t, problem, "", "")
	}
	dialer.checkDialed(t, "[2001:db8::1]:80", "[2001:db8::2]:80", "192.0.2.1:80", "[2001:db8::1]:80")
}

func TestDialErrorsAreClassified(t *testing.T) {
	fixture, dialer := newRecordingFixture(t, nil)
	_, problem := fixture.validate(acme.ChallengeHTTP01, "192.0.2.1")
	checkProblem(t, problem, acme.Connection, "connection refused")
	dialer.err = &net.OpError{Op: "dial", Err: syscall.EMFILE}
	_, problem = fixture.validate(acme.ChallengeHTTP01, "192.0.2.1")
	checkProblem(t, problem, acme.ServerInternal, "too many open files")
}
