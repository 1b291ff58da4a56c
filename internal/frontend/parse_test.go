package frontend

import (
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
)

// FuzzParseResourceURLs requires that each resource has exactly one URL.
func FuzzParseResourceURLs(f *testing.F) {
	urls := urlSet{"https://ca.test"}
	order := shardapi.OrderID{1, 2, 3}.String()
	for _, seed := range []string{urls.formatAccount(pathAccount, shardapi.AccountID{1}), order + "/0", order + "/255", order + "/01", order + "/256", "/"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, ok := urls.parseAccount(text); ok && urls.formatAccount(pathAccount, id) != text {
			t.Errorf("%q is accepted as the account %v", text, id)
		}
		if id, ok := parseAuthorizationID(text); ok && urls.formatAuthorization(id) != urls.base+pathAuthorization+"/"+text {
			t.Errorf("%q is accepted as the authorization %v", text, id)
		}
	})
}

func TestAcceptsProperties(t *testing.T) {
	const named = acme.MediaTypeChainWithProperties
	for accept, expected := range map[string]bool{
		"": false, "*/*": false, "application/*": false, acme.MediaTypeChain: false, named + "-v2": false, named + ";q=0": false,
		named + "; q=0.000, */*": false, `text/plain;x="` + named + `"`: false,
		named: true, strings.ToUpper(named): true, "*/*;q=0.1, " + named + " ;q=0.9": true,
	} {
		if actual := acceptsProperties(accept); actual != expected {
			t.Errorf("acceptsProperties(%q) = %v, expected %v", accept, actual, expected)
		}
	}
}

func FuzzAcceptsProperties(f *testing.F) {
	f.Add("*/*;q=0.5, " + acme.MediaTypeChainWithProperties + ";q=0")
	f.Fuzz(func(t *testing.T, accept string) {
		if acceptsProperties(accept) && !strings.Contains(strings.ToLower(accept), acme.MediaTypeChainWithProperties) {
			t.Errorf("%q selects a format that it does not name", accept)
		}
		if !acceptsProperties(accept + "," + acme.MediaTypeChainWithProperties) {
			t.Errorf("%q hides a later element", accept)
		}
	})
}
