package acme

import (
	"encoding/json/jsontext"
	"time"
)

// Media types of ACME requests and responses.
const (
	MediaTypeJOSE                = "application/jose+json"
	MediaTypeJSON                = "application/json"
	MediaTypeProblem             = "application/problem+json"
	MediaTypeChain               = "application/pem-certificate-chain"
	MediaTypeChainWithProperties = "application/pem-certificate-chain-with-properties"
)

// Base64URLAlphabet contains the characters of nonces and tokens.
const Base64URLAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"

// Directory lists the entry points of a server (RFC 8555, Section 7.1.1; RFC 9773, Section 3).
type Directory struct {
	NewNonce    string        `json:"newNonce"`
	NewAccount  string        `json:"newAccount"`
	NewOrder    string        `json:"newOrder"`
	RevokeCert  string        `json:"revokeCert,omitempty"`
	KeyChange   string        `json:"keyChange,omitempty"`
	RenewalInfo string        `json:"renewalInfo,omitempty"`
	Meta        DirectoryMeta `json:"meta"`
}

// DirectoryMeta describes the service.
type DirectoryMeta struct {
	TermsOfService          string            `json:"termsOfService,omitempty"`
	Website                 string            `json:"website,omitempty"`
	CAAIdentities           []string          `json:"caaIdentities,omitempty"`
	IssuerDomainNames       []string          `json:"issuerDomainNames,omitempty"`
	ExternalAccountRequired bool              `json:"externalAccountRequired"`
	Profiles                map[string]string `json:"profiles,omitempty"`
}

// AccountRequest is the payload of newAccount and of an account update (RFC 8555, Section 7.3).
// In an update, a nil Contact keeps the stored one.
type AccountRequest struct {
	Status                 Status         `json:"status,omitempty"`
	Contact                []string       `json:"contact,omitzero"`
	TermsOfServiceAgreed   bool           `json:"termsOfServiceAgreed,omitzero"`
	OnlyReturnExisting     bool           `json:"onlyReturnExisting,omitzero"`
	ExternalAccountBinding jsontext.Value `json:"externalAccountBinding,omitzero"`
}

// Account is an account object (RFC 8555, Section 7.1.2).
type Account struct {
	Status                 Status         `json:"status"`
	Contact                []string       `json:"contact,omitempty"`
	TermsOfServiceAgreed   bool           `json:"termsOfServiceAgreed,omitzero"`
	ExternalAccountBinding jsontext.Value `json:"externalAccountBinding,omitzero"`
	Orders                 string         `json:"orders"`
	Key                    jsontext.Value `json:"key,omitzero"`
}

// OrderList is one page of an account's order URLs (RFC 8555, Section 7.1.2.1).
type OrderList struct {
	Orders []string `json:"orders"`
}

// OrderRequest is the payload of newOrder (RFC 8555, Section 7.4; RFC 9773, Section 5).
type OrderRequest struct {
	Identifiers []Identifier `json:"identifiers"`
	NotBefore   string       `json:"notBefore,omitempty"`
	NotAfter    string       `json:"notAfter,omitempty"`
	Profile     string       `json:"profile,omitempty"`
	Replaces    string       `json:"replaces,omitempty"`
}

// Order is an order object (RFC 8555, Section 7.1.3).
type Order struct {
	Status         Status       `json:"status"`
	Expires        time.Time    `json:"expires,omitzero"`
	Identifiers    []Identifier `json:"identifiers"`
	Profile        string       `json:"profile,omitempty"`
	Replaces       string       `json:"replaces,omitempty"`
	Error          *Problem     `json:"error,omitempty"`
	Authorizations []string     `json:"authorizations"`
	Finalize       string       `json:"finalize"`
	Certificate    string       `json:"certificate,omitempty"`
}

// FinalizeRequest is the payload of a finalize request. CSR is DER in base64url.
type FinalizeRequest struct {
	CSR string `json:"csr"`
}

// Authorization is an authorization object (RFC 8555, Section 7.1.4).
type Authorization struct {
	Status     Status      `json:"status"`
	Expires    time.Time   `json:"expires,omitzero"`
	Identifier Identifier  `json:"identifier"`
	Wildcard   bool        `json:"wildcard,omitzero"`
	Challenges []Challenge `json:"challenges"`
}

// Challenge is a challenge object (RFC 8555, Section 8).
type Challenge struct {
	Type      ChallengeType `json:"type"`
	URL       string        `json:"url"`
	Status    Status        `json:"status"`
	Token     string        `json:"token"`
	Validated time.Time     `json:"validated,omitzero"`
	Error     *Problem      `json:"error,omitempty"`
	// For dns-persist-01, the first two members offer records with accounturi (draft -01), and the last with accountdigest (draft -04).
	AccountURI        string   `json:"accounturi,omitempty"`
	URIIssuerNames    []string `json:"issuer-domain-names,omitempty"`
	IssuerDomainNames []string `json:"issuerDomainNames,omitempty"`
}

// RevocationRequest is the payload of revokeCert (RFC 8555, Section 7.6). Certificate is DER in base64url.
type RevocationRequest struct {
	Certificate string `json:"certificate"`
	Reason      int    `json:"reason,omitzero"`
}

// RenewalInfo says when to renew a certificate (RFC 9773, Section 4.2).
type RenewalInfo struct {
	SuggestedWindow struct {
		Start time.Time `json:"start"`
		End   time.Time `json:"end"`
	} `json:"suggestedWindow"`
	ExplanationURL string `json:"explanationURL,omitempty"`
}
