package frontend

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/testutil"
)

// The wait time of a request can include waits of its connection that ended long before the request was signed.
func TestWaitTimeOfAConnectionDoesNotExtendALease(t *testing.T) {
	first, second := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	testutil.RequireNoError(t, first.post(owner, owner.URL, nil, new(acme.Account)))
	testutil.RequireNoError(t, second.post(owner, owner.URL, map[string]string{"status": "deactivated"}, new(acme.Account)))

	request, _, err := first.client.SignRequest(t.Context(), owner, first.client.Directory.NewOrder, []byte(`{"identifiers":[{"type":"dns","value":"a.test"}]}`))
	testutil.RequireNoError(t, err)
	var response httpsserver.Response
	first.Serve(&httpsserver.Request{
		Method: request.Method, Path: strings.TrimPrefix(request.URL, testBaseURL), ContentType: acme.MediaTypeJOSE, Body: request.Body,
		Address: netip.IPv6Loopback(), WaitTime: shardapi.AccountLease,
	}, &response)
	if response.Status != http.StatusUnauthorized {
		t.Errorf("newOrder of the deactivated account has the status %d, expected 401: %s", response.Status, response.Body)
	}
}
