package e2e

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json/jsontext"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func TestAccounts(t *testing.T) {
	t.Parallel()
	startACMEServer(t).runInParallel(t, map[string]func(*testing.T, *acmeServer){
		"directory and nonces":            checkDirectoryAndNonces,
		"registration":                    checkRegistration,
		"concurrent registration":         checkConcurrentRegistration,
		"update":                          checkAccountUpdate,
		"contacts":                        checkContacts,
		"deactivation":                    checkAccountDeactivation,
		"key change":                      checkKeyChange,
		"invalid key changes":             checkInvalidKeyChanges,
		"two accounts take one key":       checkRaceForOneKey,
		"one account takes two keys":      checkRaceOfTwoKeys,
		"key change against registration": checkRaceAgainstRegistration,
		"orders list":                     checkOrdersList,
	})
}

// postConcurrently makes count requests at once, and returns their responses by index.
func postConcurrently(t *testing.T, count int, post func(index int) (*acmeResponse, error)) []*acmeResponse {
	t.Helper()
	responses := make([]*acmeResponse, count)
	var group errgroup.Group
	group.SetLimit(64)
	for index := range count {
		group.Go(func() (err error) {
			responses[index], err = post(index)
			return err
		})
	}
	testutil.RequireNoError(t, group.Wait())
	return responses
}

func countStatuses(responses []*acmeResponse) map[int]int {
	counts := map[int]int{}
	for _, response := range responses {
		counts[response.StatusCode]++
	}
	return counts
}

// findAccount returns the URL of the account with key, or "".
func (s *acmeServer) findAccount(t *testing.T, key crypto.Signer) string {
	t.Helper()
	response := s.post(t, signer{key: key}, s.directory.NewAccount, `{"onlyReturnExisting":true}`)
	if response.StatusCode != http.StatusOK {
		response.checkProblem(t, http.StatusBadRequest, acme.AccountDoesNotExist, "")
	}
	return response.Header.Get("Location")
}

func checkDirectoryAndNonces(t *testing.T, s *acmeServer) {
	owner, d := s.newAccount(t), s.directory
	for _, url := range []string{d.NewNonce, d.NewAccount, d.NewOrder, d.RevokeCert, d.KeyChange, d.RenewalInfo} {
		checkEqual(t, url+" is absolute", strings.HasPrefix(url, s.baseURL+"/"), true)
	}
	checkEqual(t, "caaIdentities", fmt.Sprint(d.Meta.CAAIdentities), "[heliotrope.test]")
	directory := s.get(t, s.ACMEDirectory).body
	checkEqual(t, "the directory has newAuthz", bytes.Contains(directory, []byte("newAuthz")), false)
	checkEqual(t, "directory by POST-as-GET", string(s.post(t, owner.signer, s.ACMEDirectory, nil).body), string(directory))
	s.post(t, owner.signer, d.NewNonce, nil).decode(t, http.StatusOK, nil)

	for method, expectedStatus := range map[string]int{http.MethodHead: http.StatusOK, http.MethodGet: http.StatusNoContent} {
		for issuer := range s.transports {
			for redeemer := range s.transports {
				response := s.selectFrontend(issuer).send(t, method, d.NewNonce, nil, nil).decode(t, expectedStatus, nil)
				checkEqual(t, "Cache-Control", response.Header.Get("Cache-Control"), "no-store")
				nonce := setProtected("nonce", response.Header.Get("Replay-Nonce"))
				s.selectFrontend(redeemer).post(t, owner.signer, owner.url, nil, nonce).decode(t, http.StatusOK, nil)
				for range s.transports {
					response = s.post(t, owner.signer, owner.url, nil, nonce)
					response.checkProblem(t, http.StatusBadRequest, acme.BadNonce, "JWS has an invalid anti-replay nonce")
				}
				s.post(t, owner.signer, owner.url, nil, setProtected("nonce", response.Header.Get("Replay-Nonce"))).decode(t, http.StatusOK, nil)
			}
		}
	}
}

func checkRegistration(t *testing.T, s *acmeServer) {
	key := generateKey(t)
	checkEqual(t, "account before registration", s.findAccount(t, key), "")
	var object acme.Account
	created := s.post(t, signer{key: key}, s.directory.NewAccount,
		`{"contact":["mailto:a@example.test"],"onlyReturnExisting":false,"orders":"https://other.test","status":"deactivated","unknown":1}`).
		decode(t, http.StatusCreated, &object)
	if object.Status != acme.StatusValid || !strings.HasPrefix(object.Orders, s.baseURL) || len(object.Contact) != 1 ||
		bytes.Contains(created.body, []byte("unknown")) || bytes.Contains(created.body, []byte("onlyReturnExisting")) {
		t.Fatalf("the new account is %s", created.body)
	}
	again := s.post(t, signer{key: key}, s.directory.NewAccount, `{"contact":["tel:1"]}`).decode(t, http.StatusOK, nil)
	checkEqual(t, "account after a second registration", string(again.body), string(created.body))
	checkEqual(t, "Location of a second registration", again.Header.Get("Location"), created.Header.Get("Location"))
	checkEqual(t, "account of the key", s.findAccount(t, key), created.Header.Get("Location"))
}

func checkConcurrentRegistration(t *testing.T, s *acmeServer) {
	by := signer{key: generateKey(t)}
	responses := postConcurrently(t, 16, func(int) (*acmeResponse, error) { return s.postRequest(t.Context(), by, s.directory.NewAccount, "{}") })
	checkEqual(t, "statuses", fmt.Sprint(countStatuses(responses)), "map[200:15 201:1]")
	for _, response := range responses {
		checkEqual(t, "Location", response.Header.Get("Location"), responses[0].Header.Get("Location"))
	}
}

func checkAccountUpdate(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	for _, step := range []struct{ payload, expectedContact string }{
		{`{"contact":["mailto:a@example.test","mailto:b@example.test"]}`, "[mailto:a@example.test mailto:b@example.test]"},
		{`{"status":"revoked","orders":"x","termsOfServiceAgreed":false,"unknown":1}`, "[mailto:a@example.test mailto:b@example.test]"},
		{`{"contact":["mailto:c@example.test"],"status":"valid"}`, "[mailto:c@example.test]"},
		{`{}`, "[mailto:c@example.test]"},
		{`{"contact":[]}`, "[]"},
	} {
		// Both frontends cache the account under a lease, and must still show the update.
		for _, payload := range []any{step.payload, nil, nil} {
			var object acme.Account
			s.post(t, owner.signer, owner.url, payload).checkObjectStatus(t, acme.StatusValid).decode(t, http.StatusOK, &object)
			checkEqual(t, "contact after "+step.payload, fmt.Sprint(object.Contact), step.expectedContact)
			checkEqual(t, "termsOfServiceAgreed", object.TermsOfServiceAgreed, true)
		}
	}
}

func checkContacts(t *testing.T, s *acmeServer) {
	owner, key := s.newAccount(t), generateKey(t)
	for contacts, expectedType := range map[string]acme.ProblemType{
		"tel:+12025550100": acme.UnsupportedContact, "a@example.test": acme.UnsupportedContact,
		"mailto:": acme.InvalidContact, "mailto:nobody": acme.InvalidContact, "mailto:a@example.test?subject=x": acme.InvalidContact,
		"mailto:a@example.test,b@example.test": acme.InvalidContact, "mailto:a@example.test\r\nBcc:b@example.test": acme.InvalidContact,
		"mailto:" + strings.Repeat("a", 400) + "@example.test":                 acme.InvalidContact,
		strings.Repeat("mailto:a@example.test ", 10) + "mailto:a@example.test": acme.InvalidContact,
	} {
		request := acme.AccountRequest{Contact: strings.Split(contacts, " ")}
		s.post(t, signer{key: key}, s.directory.NewAccount, request).checkProblem(t, http.StatusBadRequest, expectedType, "contact")
		s.post(t, owner.signer, owner.url, request).checkProblem(t, http.StatusBadRequest, expectedType, "contact")
	}
	checkEqual(t, "account after refusals", s.findAccount(t, key), "")
}

func checkAccountDeactivation(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	certificate, order := owner.obtain(t, "deactivated.test"), owner.prepare(t, "deactivated.test")
	s.post(t, owner.signer, owner.url, `{"status":"deactivated"}`).checkObjectStatus(t, acme.StatusDeactivated)
	for url, payload := range map[string]any{
		owner.url: `{"status":"valid"}`, order.URL: nil, order.Authorizations[0]: nil, certificate.Order.Certificate: nil,
		order.Finalize: newFinalizeRequest(generateKey(t), "deactivated.test"), s.directory.NewOrder: newOrderRequest("deactivated.test"),
		s.directory.RevokeCert: newRevocationRequest(certificate, 0), s.directory.KeyChange: s.newKeyChange(owner.signer, generateKey(t)).encode(),
	} {
		for range s.transports {
			s.post(t, owner.signer, url, payload).checkProblem(t, http.StatusUnauthorized, acme.Unauthorized, "deactivated")
		}
	}
	s.post(t, signer{key: owner.key}, s.directory.NewAccount, "{}").checkProblem(t, http.StatusUnauthorized, acme.Unauthorized, "deactivated")
	other := s.newAccount(t)
	s.post(t, other.signer, s.directory.KeyChange, s.newKeyChange(other.signer, owner.key).encode()).checkProblem(t, http.StatusConflict, acme.Malformed, "belongs")
}

// newKeyChange returns the inner JWS of a key change.
func (s *acmeServer) newKeyChange(owner signer, newKey crypto.Signer) *signedRequest {
	return newSignedRequest(signer{key: newKey}, s.directory.KeyChange, map[string]any{"account": owner.url, "oldKey": encodeJWK(owner.key.Public())})
}

// changeKey makes owner sign with key from now on.
func changeKey(t *testing.T, owner *account, key crypto.Signer) {
	t.Helper()
	next := testutil.Must(acmeclient.NewAccount(key))
	testutil.RequireNoError(t, owner.Client.ChangeKey(t.Context(), owner.Account, next))
	owner.Account, owner.key = next, key
}

func checkKeyChange(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	ready, pending, old := owner.prepare(t, "ready.change.test"), owner.createOrder(t, newOrderRequest("pending.change.test")), owner.signer
	changeKey(t, owner, testutil.Must(rsa.GenerateKey(rand.Reader, 2048)))
	for range s.transports {
		s.post(t, old, ready.URL, nil).checkProblem(t, http.StatusBadRequest, acme.Malformed, "JWS")
	}
	checkEqual(t, "account of the new key", s.findAccount(t, owner.key), owner.url)
	checkEqual(t, "account of the old key", s.findAccount(t, old.key), "")
	owner.complete(t, ready)
	owner.complete(t, pending)

	changeKey(t, owner, old.key)
	checkEqual(t, "account of the old key after changing back", s.findAccount(t, old.key), owner.url)
	changeKey(t, owner, generateKey(t))
	checkEqual(t, "the old key registers the old account", s.registerAccount(t, old.key).url == owner.url, false)
}

func checkInvalidKeyChanges(t *testing.T, s *acmeServer) {
	owner, other, key := s.newAccount(t), s.newAccount(t), generateKey(t)
	for _, taken := range []*account{other, owner} {
		response := s.post(t, owner.signer, s.directory.KeyChange, s.newKeyChange(owner.signer, taken.key).encode())
		checkEqual(t, "Location of the conflict", response.decode(t, http.StatusConflict, nil).Header.Get("Location"), taken.url)
	}
	edit := func(change func(*signedRequest)) *signedRequest {
		inner := s.newKeyChange(owner.signer, key)
		change(inner)
		return inner
	}
	for expectedDetail, inner := range map[string]*signedRequest{
		`"nonce"`:   edit(setProtected("nonce", "AAAA")),
		`"url"`:     edit(setProtected("url", s.directory.NewOrder)),
		"signature": edit(func(r *signedRequest) { r.key = generateKey(t) }),
		"payload":   edit(func(r *signedRequest) { r.payload = []byte("[]") }),
		`"jwk"`:     newSignedRequest(other.signer, s.directory.KeyChange, "{}"),
		`"account"`: s.newKeyChange(signer{owner.key, other.url}, key),
		`"oldKey"`:  s.newKeyChange(signer{other.key, owner.url}, key),
	} {
		s.post(t, owner.signer, s.directory.KeyChange, inner.encode()).checkProblem(t, http.StatusBadRequest, acme.Malformed, expectedDetail)
	}
	s.post(t, owner.signer, s.directory.KeyChange, nil).checkProblem(t, http.StatusBadRequest, acme.Malformed, "inner")
	s.post(t, owner.signer, s.directory.KeyChange, s.newKeyChange(owner.signer, testutil.Must(rsa.GenerateKey(rand.Reader, 1024))).encode()).
		checkProblem(t, http.StatusBadRequest, acme.BadPublicKey, "1024")
	checkEqual(t, "account of the old key", s.findAccount(t, owner.key), owner.url)
	checkEqual(t, "account of the refused key", s.findAccount(t, key), "")
}

func checkRaceForOneKey(t *testing.T, s *acmeServer) {
	owners, key := []*account{s.newAccount(t), s.newAccount(t), s.newAccount(t), s.newAccount(t)}, generateKey(t)
	responses := postConcurrently(t, len(owners), func(index int) (*acmeResponse, error) {
		return s.postRequest(t.Context(), owners[index].signer, s.directory.KeyChange, s.newKeyChange(owners[index].signer, key).encode())
	})
	checkEqual(t, "statuses", fmt.Sprint(countStatuses(responses)), "map[200:1 409:3]")
	for index, owner := range owners {
		if responses[index].StatusCode == http.StatusOK {
			owner.key = key
		}
		checkEqual(t, "account of the key", s.findAccount(t, owner.key), owner.url)
		s.post(t, owner.signer, owner.url, nil).checkObjectStatus(t, acme.StatusValid)
	}
}

func checkRaceOfTwoKeys(t *testing.T, s *acmeServer) {
	owner, keys := s.newAccount(t), []crypto.Signer{generateKey(t), generateKey(t)}
	responses := postConcurrently(t, len(keys), func(index int) (*acmeResponse, error) {
		return s.postRequest(t.Context(), owner.signer, s.directory.KeyChange, s.newKeyChange(owner.signer, keys[index]).encode())
	})
	checkEqual(t, "successful changes", countStatuses(responses)[http.StatusOK], 1)
	for index, key := range keys {
		checkEqual(t, "the key belongs to the account", s.registerAccount(t, key).url == owner.url, responses[index].StatusCode == http.StatusOK)
	}
}

func checkRaceAgainstRegistration(t *testing.T, s *acmeServer) {
	owner, key := s.newAccount(t), generateKey(t)
	responses := postConcurrently(t, 4, func(index int) (*acmeResponse, error) {
		if index == 0 {
			return s.postRequest(t.Context(), owner.signer, s.directory.KeyChange, s.newKeyChange(owner.signer, key).encode())
		}
		return s.postRequest(t.Context(), signer{key: key}, s.directory.NewAccount, "{}")
	})
	url := s.findAccount(t, key)
	for _, response := range responses {
		checkEqual(t, "Location", response.Header.Get("Location"), url)
	}
	checkEqual(t, "the change succeeded", responses[0].StatusCode == http.StatusOK, url == owner.url)
}

// listOrders returns the URLs on all pages of an account's orders list.
func (s *acmeServer) listOrders(t *testing.T, owner *account) (urls []string, pageCount int) {
	t.Helper()
	var object acme.Account
	s.post(t, owner.signer, owner.url, nil).decode(t, http.StatusOK, &object)
	for url := object.Orders; url != ""; pageCount++ {
		var page map[string]jsontext.Value
		var list acme.OrderList
		url = s.post(t, owner.signer, url, nil).decode(t, http.StatusOK, &page).decode(t, http.StatusOK, &list).findLink("next")
		checkEqual(t, `JSON type of "orders"`, page["orders"].Kind(), '[')
		urls = append(urls, list.Orders...)
	}
	return urls, pageCount
}

func checkOrdersList(t *testing.T, s *acmeServer) {
	owner := s.newAccount(t)
	urls, _ := s.listOrders(t, owner)
	checkEqual(t, "orders of a new account", len(urls), 0)
	s.failValidation(t, owner, owner.createOrder(t, newOrderRequest("invalid.list.test")))
	s.newAccount(t).createOrder(t, newOrderRequest("other.list.test"))
	expected := map[string]bool{owner.obtain(t, "valid.list.test").Order.URL: true}
	for _, response := range postConcurrently(t, 1200, func(index int) (*acmeResponse, error) {
		return s.postRequest(t.Context(), owner.signer, s.directory.NewOrder, newOrderRequest(fmt.Sprint("list", index, ".test")))
	}) {
		expected[response.decode(t, http.StatusCreated, nil).Header.Get("Location")] = true
	}
	urls, pageCount := s.listOrders(t, owner)
	if slices.Sort(urls); pageCount < 2 || !slices.Equal(urls, slices.Sorted(maps.Keys(expected))) {
		t.Fatalf("%d pages list %d orders, expected several pages with the %d that are not invalid", pageCount, len(urls), len(expected))
	}
}

func TestTermsOfServiceAndExternalAccountBinding(t *testing.T) {
	t.Parallel()
	const terms = "https://ca.test/terms"
	macKey, path := []byte(strings.Repeat("k", 32)), filepath.Join(t.TempDir(), "keys.toml")
	testutil.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "customer-1 = %q\n", encodeBase64URL(macKey)), 0o600))
	s := startACMEServer(t, testcluster.WithSettings(t, fmt.Sprintf(
		"[acme]\nterms_of_service = %q\nexternal_account_required = true\nexternal_account_keys_file = %q", terms, path)))
	checkEqual(t, "termsOfService", s.directory.Meta.TermsOfService, terms)
	checkEqual(t, "externalAccountRequired", s.directory.Meta.ExternalAccountRequired, true)

	by := signer{key: generateKey(t)}
	newRequest := func(edits ...func(*signedRequest)) acme.AccountRequest {
		binding := &signedRequest{
			key: macKey, payload: encodeJWK(by.key.Public()), envelope: map[string]any{},
			protected: map[string]any{"alg": "HS256", "kid": "customer-1", "url": s.directory.NewAccount},
		}
		for _, edit := range edits {
			edit(binding)
		}
		return acme.AccountRequest{TermsOfServiceAgreed: true, ExternalAccountBinding: binding.encode()}
	}
	for _, test := range []struct {
		request acme.AccountRequest
		status  int
		problem acme.ProblemType
		detail  string
	}{
		{acme.AccountRequest{ExternalAccountBinding: newRequest().ExternalAccountBinding}, 400, acme.Malformed, terms},
		{acme.AccountRequest{TermsOfServiceAgreed: true}, 403, acme.ExternalAccountRequired, "externalAccountBinding"},
		{newRequest(setProtected("kid", "customer-2")), 403, acme.Unauthorized, "customer-2"},
		{newRequest(func(r *signedRequest) { r.key = []byte("another key") }), 403, acme.Unauthorized, "MAC is invalid"},
		{newRequest(setProtected("alg", "none"), setMember("signature", "")), 403, acme.Unauthorized, "none"},
		{newRequest(setProtected("nonce", "AAAA")), 400, acme.Malformed, "nonce"},
		{newRequest(setProtected("url", s.directory.NewOrder)), 400, acme.Malformed, "url"},
		{newRequest(func(r *signedRequest) { r.payload = encodeJWK(generateKey(t).Public()) }), 400, acme.Malformed, "not the account key"},
	} {
		s.post(t, by, s.directory.NewAccount, test.request).checkProblem(t, test.status, test.problem, test.detail)
	}
	checkEqual(t, "account after refusals", s.findAccount(t, by.key), "")

	var object acme.Account
	request := newRequest()
	s.post(t, by, s.directory.NewAccount, request).decode(t, http.StatusCreated, &object)
	checkEqual(t, "externalAccountBinding", string(object.ExternalAccountBinding), string(request.ExternalAccountBinding))
	s.registerAccount(t, by.key).obtain(t, "bound.test") // An existing account needs no binding.
}
