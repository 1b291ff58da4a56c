package e2e

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

func TestCSRWithTheKeyOfAnotherAccountIsRejected(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	owner, first := s.newAccount(t), s.selectFrontend(0)
	order := owner.prepare(t, "a.test")
	checkRejected := func(view *acmeServer, key crypto.Signer) {
		t.Helper()
		view.post(t, owner.signer, order.Finalize, newFinalizeRequest(key, "a.test")).checkProblem(t, http.StatusBadRequest, acme.BadCSR, "key of an account")
	}
	oldKey, newKey, rsaKey := generateKey(t), generateKey(t), testutil.Must(rsa.GenerateKey(rand.Reader, 2048))
	other := first.registerAccount(t, oldKey)
	checkRejected(first, oldKey)
	first.registerAccount(t, rsaKey)
	changeKey(t, other, newKey)
	for _, key := range []crypto.Signer{rsaKey, newKey} {
		checkRejected(s.selectFrontend(1), key)
	}

	s.KillNodes("frontend-1")
	s.StartNodes("frontend-1")
	s.WaitUntilReady("frontend-1")
	checkRejected(first, newKey)
	first.post(t, owner.signer, order.Finalize, newFinalizeRequest(oldKey, "a.test")).decode(t, http.StatusOK, nil)
}
