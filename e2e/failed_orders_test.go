package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

func TestSubscriberCanActOnAFailedOrder(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--frontends", "1")
	owner := s.newAccount(t)

	t.Run("a new order can use the validation method that CAA demands", func(t *testing.T) {
		control := testdns.ControlClient{URL: s.DNSControlURL}
		testutil.RequireNoError(t, control.AddRecord(t.Context(), "method.test", "CAA", `0 issue "heliotrope.test; validationmethods=http-01"`))
		names := []string{"allowed.test", "method.test"}
		refused := owner.prepare(t, names...)
		s.post(t, owner.signer, refused.Finalize, newFinalizeRequest(generateKey(t), names...)).
			checkProblem(t, http.StatusForbidden, acme.CAA, "validationmethods")

		next := owner.createOrder(t, newOrderRequest(names...))
		if next.Authorizations[0] != refused.Authorizations[0] || next.Authorizations[1] == refused.Authorizations[1] {
			t.Fatalf("the authorizations are %q after %q, expected a new one for method.test only", next.Authorizations, refused.Authorizations)
		}
		solver := acmeclient.ListenerSolver{Address: fmt.Sprint("127.0.0.1:", s.HTTP01Port)}
		testutil.RequireNoError(t, owner.Client.Authorize(t.Context(), owner.Account, next, solver))
		_, err := owner.CompleteOrder(t.Context(), next)
		testutil.RequireNoError(t, err)
	})

	t.Run("finalizing an order whose entry the log refused gives a final answer", func(t *testing.T) {
		compromised, order := owner.obtain(t, "compromised.test"), owner.prepare(t, "refused.test")
		s.KillNodes(s.ListNames(config.RoleReader)...) // Frontends learn of blocked keys from the readers.
		runSequencerCommand(s.Cluster, "revoke", "--serial", formatSerial(compromised), "--reason", "keyCompromise")
		for range 2 {
			s.post(t, owner.signer, order.Finalize, newFinalizeRequest(compromised.Key, "refused.test")).
				checkProblem(t, http.StatusForbidden, acme.OrderNotReady, "the log refused the entry")
		}
	})
}
