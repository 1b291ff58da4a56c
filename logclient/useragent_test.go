package logclient_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
)

func TestRequestsCarryTheContact(t *testing.T) {
	userAgents := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		userAgents <- request.UserAgent()
		http.NotFound(writer, request)
	}))
	defer server.Close()
	testutil.RequireNoError(t, logclient.SetContact("ops@monitor.test"))
	_, err := testutil.Must(logclient.New(server.URL, nil)).FetchCheckpoint(t.Context())
	if userAgent := <-userAgents; userAgent != "mtca (+ops@monitor.test)" {
		t.Errorf("User-Agent is %q, and the error %v", userAgent, err)
	}
}
