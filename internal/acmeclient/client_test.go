package acmeclient

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

// The complete protocol runs against an independent server in the tests of package certrequest.

// scriptedTransport responds to each POST with its next response, and repeats the last one. A zero
// response is a connection error.
type scriptedTransport struct {
	responses []Response
	postCount int
}

func (s *scriptedTransport) RoundTrip(_ context.Context, request Request) (*Response, error) {
	response := Response{StatusCode: http.StatusOK}
	if request.Method == http.MethodPost {
		response = s.responses[min(s.postCount, len(s.responses)-1)]
		s.postCount++
	}
	if response.StatusCode == 0 {
		return nil, errors.New("connection reset")
	}
	response.Nonce = "nonce"
	return &response, nil
}

func newScriptedClient(responses ...Response) (*Client, *Account, *scriptedTransport) {
	transport := &scriptedTransport{responses: responses}
	account := testutil.Must(NewAccount(testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	return &Client{Transport: transport, Directory: &acme.Directory{NewOrder: "https://ca.test/new-order"}}, account, transport
}

func TestRetries(t *testing.T) {
	success, overloaded := Response{StatusCode: http.StatusOK}, Response{StatusCode: http.StatusServiceUnavailable, RetryAfter: "7"}
	badNonce := Response{StatusCode: http.StatusBadRequest, Body: fmt.Appendf(nil, `{"type":%q}`, acme.BadNonce)}
	for _, c := range []struct {
		name      string
		responses []Response
		retry     bool
		succeeds  bool
		postCount int
		elapsed   time.Duration
	}{
		{"bad nonce and lost connection", []Response{badNonce, {}, success}, false, true, 3, 0},
		{"endless bad nonces", []Response{badNonce}, true, false, 1 + maxNonceRetries, 0},
		{"dead server", []Response{{}}, false, false, 1 + maxConnectionRetries, 0},
		{"incomplete request", []Response{{StatusCode: http.StatusRequestTimeout}, success}, false, true, 2, 0},
		{"rejection", []Response{overloaded, success}, false, false, 1, 0},
		{"rejection with Retry", []Response{overloaded, success}, true, true, 2, 7 * time.Second},
		{"Retry-After beyond the deadline", []Response{overloaded}, true, false, 3, 14 * time.Second},
		{"permanent error", []Response{{StatusCode: http.StatusNotFound}}, true, false, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, account, transport := newScriptedClient(c.responses...)
			client.Retry = c.retry
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			start := time.Now()
			_, err := client.Post(ctx, account, "https://ca.test/order", nil, nil)
			if (err == nil) != c.succeeds || transport.postCount != c.postCount || time.Since(start) != c.elapsed {
				t.Errorf("%s: error %v after %d requests and %v", c.name, err, transport.postCount, time.Since(start))
			}
		})
	}
}

func TestServerChoosesNeitherPathNorName(t *testing.T) {
	for expected, values := range map[string][2]string{
		"is not base64url":        {"a.test", "../../index"},
		"the order does not name": {"b.test", "token"},
	} {
		client, account, _ := newScriptedClient(
			Response{StatusCode: http.StatusCreated, Location: "/order", Body: []byte(`{"status":"pending","authorizations":["https://ca.test/a"]}`)},
			Response{StatusCode: http.StatusOK, Body: fmt.Appendf(nil,
				`{"status":"pending","identifier":{"type":"dns","value":%q},"challenges":[{"type":"http-01","token":%q}]}`, values[0], values[1])})
		order := testutil.Must(client.CreateOrder(t.Context(), account, acme.OrderRequest{Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: "a.test"}}}))
		root := filepath.Join(t.TempDir(), "root")
		if err := client.Authorize(t.Context(), account, order, WebrootSolver{Directory: root}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
		if _, err := os.Stat(root); !os.IsNotExist(err) {
			t.Errorf("the solver ran for %q", values)
		}
	}
}

func FuzzFindLink(f *testing.F) {
	f.Add(`<https://ca.test/dir>;rel="index"`)
	f.Add(`<https://ca.test/a;rel=up>; title="x"`)
	f.Fuzz(func(t *testing.T, other string) {
		response := Response{Links: []string{`</first>;rel=alternate, </second> ; REL="up", <` + other, other}}
		if link := response.findLink("https://ca.test/order", "up"); link != "https://ca.test/second" {
			t.Errorf("link is %q", link)
		}
		if link := response.findLink("https://ca.test/order", "absent"); link != "" && !strings.Contains(strings.ToLower(other), "ent") {
			t.Errorf("found the link %q in %q", link, other)
		}
	})
}
