package validation

import (
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

func TestLostLinkIsALocalFailure(t *testing.T) {
	if !enterEmptyNamespace(t) {
		return
	}
	runScript := func(script string) {
		if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", script, err, output)
		}
	}
	runScript("ip link set lo up; ip link add near type veth peer far; ip address add 192.0.2.1/24 dev near; ip link set near up; ip link set far up")
	waitForCarrier := func(expected bool) {
		testutil.WaitUntil(t, time.Minute, func() error {
			if (testutil.Must(net.InterfaceByName("near")).Flags&net.FlagRunning != 0) != expected {
				return errNoRoute
			}
			return nil
		})
	}
	listener := testutil.Must(net.Listen("tcp", "192.0.2.1:0"))
	defer listener.Close()
	validator := testutil.Must(New(Config{
		Resolvers: []string{"127.0.0.1:53"}, AllowedRanges: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")},
		ResponseTimeout: time.Second, HTTPPort: listener.Addr().(*net.TCPAddr).Port,
	}))
	defer validator.Close()
	checkAddresses := func(expected acme.ProblemType, detail string) {
		for _, address := range []string{"192.0.2.2", "192.0.2.1"} { // The first never connects, and the second never responds.
			_, problem := validator.Validate(t.Context(), newRequest(acme.ChallengeHTTP01, address))
			checkProblem(t, problem, expected, detail)
		}
	}
	waitForCarrier(true)
	checkAddresses(acme.Connection, "")
	runScript("ip link set far down")
	waitForCarrier(false)
	checkAddresses(acme.ServerInternal, "no route")

	conn := testutil.Must(validator.dialAddress(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort()))
	defer conn.Close()
	testutil.WaitUntil(t, time.Minute, func() error {
		if !conn.link.hasOutage.Load() {
			return errors.New("no sample has found the outage")
		}
		return nil
	})
	runScript("ip link set far up")
	waitForCarrier(true)
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, errNoRoute) {
		t.Errorf("a connection that timed out after an outage has the error %v, expected %v", err, errNoRoute)
	}
}
