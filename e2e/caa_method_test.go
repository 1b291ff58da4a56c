package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

func TestNewOrderCanUseTheMethodThatCAADemands(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--frontends", "1")
	owner := s.newAccount(t)
	control := testdns.ControlClient{URL: s.DNSControlURL}
	testutil.RequireNoError(t, control.AddRecord(t.Context(), "method.test", "CAA", `0 issue "heliotrope.test; validationmethods=http-01"`))
	names := []string{"allowed.test", "method.test"}
	rejected := owner.prepare(t, names...)
	s.post(t, owner.signer, rejected.Finalize, newFinalizeRequest(generateKey(t), names...)).
		checkProblem(t, http.StatusForbidden, acme.CAA, "validationmethods")

	next := owner.createOrder(t, newOrderRequest(names...))
	if next.Authorizations[0] != rejected.Authorizations[0] || next.Authorizations[1] == rejected.Authorizations[1] {
		t.Fatalf("the authorizations are %q after %q, expected a new one for method.test only", next.Authorizations, rejected.Authorizations)
	}
	solver := acmeclient.ListenerSolver{Address: fmt.Sprint("127.0.0.1:", s.HTTP01Port)}
	testutil.RequireNoError(t, owner.Client.Authorize(t.Context(), owner.Account, next, solver))
	_, err := owner.CompleteOrder(t.Context(), next)
	testutil.RequireNoError(t, err)
}
