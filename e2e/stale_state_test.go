package e2e

import (
	"net/http"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestFrontendWithoutBlockedKeysRejectsSignedRequests(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t).selectFrontend(0)
	owner, readers := s.newAccount(t), s.ListNames(config.RoleReader)
	s.KillNodes(append(readers, "frontend-1")...)
	s.StartNodes("frontend-1")
	request := newSignedRequest(owner.signer, owner.url, nil)
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		response, err := s.sendRequest(t.Context(), http.MethodHead, s.directory.NewNonce, nil, nil)
		if err == nil {
			request.protected["nonce"] = response.Header.Get("Replay-Nonce")
		}
		return err
	})
	response, err := s.sendRequest(t.Context(), http.MethodPost, owner.url, request.httpHeader, request.encode())
	testutil.RequireNoError(t, err)
	checkEqual(t, "status without a reader", response.StatusCode, http.StatusServiceUnavailable)
	s.StartNodes(readers...)
	s.WaitUntilReady("frontend-1")
	checkEqual(t, "status with a reader", s.post(t, owner.signer, owner.url, nil).StatusCode, http.StatusOK)

	s.KillNodes(readers...)
	waitForCondition(t, "the frontend's status reports the stale list", func() bool {
		return strings.Contains(s.GetStatus("frontend-1").Outage, "blocked keys")
	})
}
