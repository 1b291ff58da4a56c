package monitor

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// limitMirror puts a server in front of the first mirror, which answers 429 if getRetryAfter returns a value.
func (f *fixture) limitMirror(getRetryAfter func(*http.Request) string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if retryAfter := getRetryAfter(request); retryAfter != "" {
			writer.Header().Set("Retry-After", retryAfter)
			http.Error(writer, "rate limited", http.StatusTooManyRequests)
			return
		}
		f.mirrors[0].ServeHTTP(writer, request)
	}))
	f.t.Cleanup(server.Close)
	f.config.MirrorURLs[f.ca.Mirrors[0].ID()] = server.URL
}

func TestRateLimitOnlySlowsTheAudit(t *testing.T) {
	f := newFixture(t)
	var refusalCount atomic.Int32
	f.limitMirror(func(request *http.Request) string {
		if strings.HasSuffix(request.URL.Path, "/tile/entries/001") && refusalCount.Add(1) <= 4 {
			return time.Now().UTC().Format(time.RFC1123) // as Sunlight does
		}
		return ""
	})
	f.checkProblems()
	if count := refusalCount.Load(); count != 5 {
		t.Errorf("the limited bundle was requested %d times, expected 5", count)
	}
}

func TestLongRetryAfterIsReportedAsUnavailable(t *testing.T) {
	f := newFixture(t)
	f.limitMirror(func(request *http.Request) string {
		if strings.Contains(request.URL.Path, "/tile/") && !strings.HasSuffix(request.UserAgent(), " (audit@monitor.test)") {
			return "600"
		}
		return ""
	})
	f.checkProblems("unavailable at mirror " + f.ca.Mirrors[0].ID().String())
	f.config.Contact = "audit@monitor.test"
	f.checkProblems()
}
