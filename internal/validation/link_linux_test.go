package validation

import (
	"net"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/socketloop"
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
				return socketloop.ErrNoRoute
			}
			return nil
		})
	}
	listener := testutil.Must(net.Listen("tcp", "192.0.2.1:0"))
	defer listener.Close()
	validator := testutil.Must(New(Config{
		Resolvers: []string{"127.0.0.1:53"}, AllowedRanges: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")},
		ResponseTimeout: time.Second, RetryPeriod: time.Nanosecond, HTTPPort: listener.Addr().(*net.TCPAddr).Port,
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

	// The link returns during the last attempt, too late for it.
	check := validator.newCheck(t.Context(), string(acme.ChallengeHTTP01), 0)
	check.config.RetryPeriod = time.Hour
	check.challenge = newRequest(acme.ChallengeHTTP01, "192.0.2.1")
	problem := check.runAttempt()
	runScript("ip link set far up")
	waitForCarrier(true)
	check.deadline = time.Now().Add(2 * lastAttemptTimeout)
	checkProblem(t, check.retry(problem), acme.ServerInternal, "no route")
}
