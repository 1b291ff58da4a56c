package frontend

import (
	"strconv"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
)

// The first segment of a path selects its endpoint.
const (
	pathDirectory     = "/directory"
	pathNewNonce      = "/new-nonce"
	pathNewAccount    = "/new-account"
	pathNewOrder      = "/new-order"
	pathKeyChange     = "/key-change"
	pathRevoke        = "/revoke-cert"
	pathRenewalInfo   = "/renewal-info"  // /CERTIFICATE-ID
	pathAccount       = "/account"       // /ACCOUNT
	pathOrderList     = "/orders"        // /ACCOUNT, or /ACCOUNT/LAST-ORDER for a later page
	pathOrder         = "/order"         // /ORDER
	pathFinalize      = "/finalize"      // /ORDER
	pathCertificate   = "/cert"          // /ORDER
	pathLandmark      = "/landmark-cert" // /ORDER, or /ORDER/LOCATOR
	pathAuthorization = "/authz"         // /ORDER/INDEX
	pathChallenge     = "/challenge"     // /ORDER/INDEX/TYPE
	pathResume        = "/resume"        // /ACCOUNT/SECRET
)

// urlSet builds absolute URLs.
type urlSet struct{ base string }

func (u urlSet) formatAccount(path string, id shardapi.AccountID) string {
	return u.base + path + "/" + id.String()
}

func (u urlSet) parseAccount(url string) (shardapi.AccountID, bool) {
	path, hasBase := strings.CutPrefix(url, u.base)
	text, hasPath := strings.CutPrefix(path, pathAccount+"/")
	id, ok := shardapi.ParseAccountID(text)
	return id, hasBase && hasPath && ok
}

// urlBuffer fits a usual URL, so that only the result is allocated.
type urlBuffer [160]byte

func (u urlSet) appendOrder(url []byte, path string, id shardapi.OrderID) []byte {
	return id.AppendTo(append(append(append(url, u.base...), path...), '/'))
}

func (u urlSet) appendAuthorization(url []byte, path string, id shardapi.AuthorizationID) []byte {
	return strconv.AppendUint(append(u.appendOrder(url, path, id.Order), '/'), uint64(id.Index), 10)
}

func (u urlSet) formatOrder(path string, id shardapi.OrderID) string {
	return string(u.appendOrder(new(urlBuffer)[:0], path, id))
}

func (u urlSet) formatAuthorization(id shardapi.AuthorizationID) string {
	return string(u.appendAuthorization(new(urlBuffer)[:0], pathAuthorization, id))
}

func (u urlSet) formatChallenge(id shardapi.AuthorizationID, challengeType acme.ChallengeType) string {
	return string(append(append(u.appendAuthorization(new(urlBuffer)[:0], pathChallenge, id), '/'), challengeType...))
}

// parseAuthorizationID parses "ORDER/INDEX".
func parseAuthorizationID(text string) (shardapi.AuthorizationID, bool) {
	orderText, indexText, _ := strings.Cut(text, "/")
	order, ok := shardapi.ParseOrderID(orderText)
	index, err := strconv.ParseUint(indexText, 10, 8)
	return shardapi.AuthorizationID{Order: order, Index: uint8(index)}, ok && err == nil && strconv.Itoa(int(index)) == indexText
}

func formatLink(url, relation string) string { return "<" + url + `>;rel="` + relation + `"` }
