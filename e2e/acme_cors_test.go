package e2e

import (
	"net/http"
	"strings"
	"testing"
)

func TestBrowserCanUseTheACMEAPIAcrossOrigins(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	owner := s.newAccount(t)
	for _, server := range []*acmeServer{s, s.selectHTTP1(t)} {
		header := http.Header{"Origin": {"https://app.test"}, "Access-Control-Request-Method": {"POST"}, "Access-Control-Request-Headers": {"content-type"}}
		preflight := server.send(t, http.MethodOptions, owner.url, header, nil)
		checkEqual(t, "status of the preflight", preflight.StatusCode, http.StatusNoContent)
		for name, expected := range map[string]string{"Origin": "*", "Methods": "POST", "Headers": "*"} {
			checkEqual(t, "Access-Control-Allow-"+name, preflight.Header.Get("Access-Control-Allow-"+name), expected)
		}
		exposed := server.post(t, owner.signer, owner.signer.url, nil).Header.Get("Access-Control-Expose-Headers")
		for _, name := range []string{"Replay-Nonce", "Location", "Link", "Retry-After"} {
			checkEqual(t, name+" is exposed", strings.Contains(exposed, name), true)
		}
	}
}
