package frontend

import (
	"net/http"
	"testing"

	"heliotrope.example/mtca/internal/frontend/httpsserver"
)

func (a *testAccount) send(method, path string) *httpsserver.Response {
	var response httpsserver.Response
	a.frontend.Serve(&httpsserver.Request{Method: method, Path: path, Address: a.address}, &response)
	return &response
}

func TestQueryDoesNotChangeAResource(t *testing.T) {
	subscriber := newTestAccount(t)
	for _, path := range []string{pathDirectory, pathNewNonce, pathRenewalInfo + "/gf1ZAQ.AQAAAAAAAA"} {
		expected := subscriber.send(http.MethodGet, path).Status
		for _, query := range []string{"?x=1", "?", "?a/b"} {
			if status := subscriber.send(http.MethodGet, path+query).Status; status != expected {
				t.Errorf("%s%s has status %d, expected %d", path, query, status, expected)
			}
		}
	}
	if status := subscriber.post(t, pathNewOrder+"?x=1", `{"identifiers":[{"type":"dns","value":"a.test"}]}`).Status; status != http.StatusCreated {
		t.Errorf("a new order has status %d, expected 201", status)
	}
}
