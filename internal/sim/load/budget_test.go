package load

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testutil"
)

func TestConnectionLimitDropsOrdersUntilAConnectionIsIdle(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	pool := testutil.Must(newSubscriberPool(&Config{
		Target: Target{Directory: server.URL + "/directory"}, Workload: parseWorkload(t, "--max-connections 2 --request-timeout 1m"),
	}))
	defer pool.Close()
	expectOutcome := func(clientType ClientType, expected Outcome) *subscriber {
		t.Helper()
		s := pool.acquireSubscriber(clientType, false)
		_, err := s.SendWithRetries(t.Context(), acmeclient.Request{Method: http.MethodGet, URL: server.URL + "/"})
		if outcome := classifyError(err, false); outcome != expected {
			t.Fatalf("the outcome is %s (%v), expected %s", outcome, err, expected)
		}
		return s
	}
	for range 3 {
		pooled, own := expectOutcome(ClientHTTP1, OutcomeIssued), expectOutcome(ClientCertbot, OutcomeIssued)
		pool.releaseSubscriber(expectOutcome(ClientCertbot, OutcomeDropped))
		pool.releaseSubscriber(pooled)
		replacement := expectOutcome(ClientCertbot, OutcomeIssued)
		pool.releaseSubscriber(expectOutcome(ClientHTTP1, OutcomeDropped))
		pool.releaseSubscriber(own)
		pool.releaseSubscriber(replacement)
	}
	if openCount := pool.frontends[0].budget.openCount.Load(); openCount != 0 {
		t.Errorf("%d connections are counted as open, expected 0", openCount)
	}
}

func TestHangingSiteEndsWithItsConnection(t *testing.T) {
	siteSide, serverSide := net.Pipe()
	r, done := &responder{lifetime: t.Context()}, make(chan struct{})
	go func() {
		defer close(done)
		r.serveConnection(siteSide)
	}()
	name := newSite(0, netip.IPv4Unspecified(), defectHang).listNames(1)[0]
	testutil.Must(io.WriteString(serverSide, "GET "+acmeclient.HTTP01PathPrefix+"token HTTP/1.1\r\nHost: "+name+headEnd))
	testutil.Must(io.WriteString(serverSide, "x")) // It fails unless the site is reading.
	testutil.RequireNoError(t, serverSide.Close())
	<-done
}
