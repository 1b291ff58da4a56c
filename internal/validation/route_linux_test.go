package validation

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

// enterEmptyNamespace runs the test again in a new network namespace, and reports whether this is that run.
func enterEmptyNamespace(t *testing.T) bool {
	const variable = "MTCA_TEST_EMPTY_NAMESPACE"
	if os.Getenv(variable) == "" {
		unshare := testutil.RequireProgram(t, "unshare")
		if output, err := exec.Command(unshare, "--map-root-user", "--net", "true").CombinedOutput(); err != nil {
			testutil.SkipUnlessCI(t, "this user cannot create network namespaces: %v: %s", err, output)
		}
		command := exec.Command(unshare, "--map-root-user", "--net", os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), variable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return false
	}
	if slices.ContainsFunc(testutil.Must(net.Interfaces()), func(device net.Interface) bool { return device.Flags&net.FlagUp != 0 }) {
		t.Fatal("a network interface is up, expected a new network namespace")
	}
	return true
}

func TestMissingRouteIsALocalFailure(t *testing.T) {
	if !enterEmptyNamespace(t) {
		return
	}
	allowed := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")}
	validator := testutil.Must(New(Config{Resolvers: []string{"127.0.0.1:53"}, AllowedRanges: allowed, RetryPeriod: time.Nanosecond}))
	defer validator.Close()
	for _, address := range []string{"192.0.2.1", "2001:db8::1"} {
		_, problem := validator.Validate(t.Context(), newRequest(acme.ChallengeHTTP01, address))
		checkProblem(t, problem, acme.ServerInternal, "no route")
	}
}
