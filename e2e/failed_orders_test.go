package e2e

import (
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
)

func TestFinalizingARejectedOrderGivesAFinalResponse(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--frontends", "1")
	owner := s.newAccount(t)
	compromised, order := owner.obtain(t, "compromised.test"), owner.prepare(t, "refused.test")
	s.KillNodes(s.ListNames(config.RoleReader)...) // Frontends learn of blocked keys from the readers.
	runSequencerCommand(s.Cluster, "revoke", "--serial", formatSerial(compromised), "--reason", "keyCompromise")
	for range 2 {
		s.post(t, owner.signer, order.Finalize, newFinalizeRequest(compromised.Key, "refused.test")).
			checkProblem(t, http.StatusForbidden, acme.OrderNotReady, "the log refused the entry")
	}
}
