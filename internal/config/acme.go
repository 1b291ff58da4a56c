package config

import (
	"encoding/base64"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/secretfile"
	"time"
)

// defaultEvidenceRetentionDays is the two years after expiry that the Baseline Requirements require (Section 5.4.3).
const defaultEvidenceRetentionDays = 2*366 + 7

// ACME contains the settings of the frontends.
type ACME struct {
	URL                     string `toml:"url" comment:"Public base URL that all frontends share. The ACME directory is URL/directory. Account URLs contain it, so a change makes subscribers register again."`
	CAAIdentity             string `toml:"caa_identity" comment:"Issuer domain name that CAA records use to authorize this CA."`
	TermsOfService          string `toml:"terms_of_service" comment:"If not empty, the URL of the terms to which a new account must agree."`
	Website                 string `toml:"website" comment:"If not empty, a URL that describes the CA."`
	ExternalAccountKeysFile string `toml:"external_account_keys_file" comment:"TOML file of KEY_ID = \"MAC key in base64url\" lines, on each frontend, relative to its cluster file."`
	ExternalAccountRequired bool   `toml:"external_account_required" comment:"Refuse a new account without an external account binding."`
	EvidenceRetentionDays   int    `toml:"evidence_retention_days" comment:"How long shards keep the validation evidence of a certificate."`
}

// ListCAAIdentities returns CAAIdentity in lower case, as the records of dns-persist-01 must have it.
func (a ACME) ListCAAIdentities() []string { return []string{strings.ToLower(a.CAAIdentity)} }

// GetEvidenceRetention returns EvidenceRetentionDays as a duration.
func (a ACME) GetEvidenceRetention() time.Duration {
	return time.Duration(a.EvidenceRetentionDays) * 24 * time.Hour
}

func (a *ACME) check(problems *checker) {
	problems.requireURL("acme.url", a.URL, "https")
	problems.require(hostNamePattern.MatchString(a.CAAIdentity), "acme.caa_identity", a.CAAIdentity, "a domain name")
	for _, setting := range [][2]string{{"acme.terms_of_service", a.TermsOfService}, {"acme.website", a.Website}} {
		parsed, err := url.Parse(setting[1])
		problems.require(setting[1] == "" || err == nil && parsed.IsAbs(), setting[0], setting[1], "an absolute URL")
	}
	problems.require(!a.ExternalAccountRequired || a.ExternalAccountKeysFile != "",
		"acme.external_account_keys_file", a.ExternalAccountKeysFile, "a path, because acme.external_account_required is true")
	requireRange(problems, "acme.evidence_retention_days", a.EvidenceRetentionDays, 10, 100*366)
}

// LoadExternalAccountKeys reads the MAC keys of external accounts by key identifier.
func LoadExternalAccountKeys(path string) (map[string][]byte, error) {
	text, err := secretfile.Read(path)
	if err != nil {
		return nil, err
	}
	var encoded externalAccountKeys
	if err := parseDocument(text, &encoded); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	keys := make(map[string][]byte, len(encoded))
	for id, key := range encoded {
		keys[id], _ = decodeMACKey(key) // check has accepted it.
	}
	return keys, nil
}

const minMACKeySize = 32

type externalAccountKeys map[string]string

func (k *externalAccountKeys) check(problems *checker) {
	for _, id := range slices.Sorted(maps.Keys(*k)) {
		if key, err := decodeMACKey((*k)[id]); err != nil || len(key) < minMACKeySize {
			problems.add("%q: expected at least %d bytes in base64url", id, minMACKeySize)
		}
	}
}

func decodeMACKey(text string) ([]byte, error) {
	return base64.RawURLEncoding.DecodeString(strings.TrimRight(text, "="))
}
