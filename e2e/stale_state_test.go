package e2e

import (
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/config"
)

func TestFrontendWithoutBlockedKeysRefusesSignedRequests(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t).selectFrontend(0)
	owner, readers := s.newAccount(t), s.ListNames(config.RoleReader)
	s.KillNodes(append(readers, "frontend-1")...)
	s.StartNodes("frontend-1")
	var response *acmeResponse
	waitForCondition(t, "the frontend answers", func() bool {
		var err error
		response, err = s.postRequest(t.Context(), owner.signer, owner.url, nil)
		return err == nil
	})
	checkEqual(t, "status without a reader", response.StatusCode, http.StatusServiceUnavailable)
	s.StartNodes(readers...)
	s.WaitUntilReady("frontend-1")
	checkEqual(t, "status with a reader", s.post(t, owner.signer, owner.url, nil).StatusCode, http.StatusOK)
}
