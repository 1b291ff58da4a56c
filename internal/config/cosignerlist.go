package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// Cosigners names a local copy of Chrome's list of CAs and mirrors.
type Cosigners struct {
	File                string   `toml:"file" comment:"A copy of Chrome's cosigners.json."`
	KeysFile            string   `toml:"keys_file" comment:"The matching copy of cosigners.pem."`
	Realm               string   `toml:"realm,omitempty" comment:"The entries to use: PUBLICLY_TRUSTED (if empty), or UNTRUSTED_VALIDATION_ONLY for Chrome's test root store."`
	AffiliatedOperators []string `toml:"affiliated_operators,omitempty" comment:"On a sequencer replica, the operators in the list that are not independent of the CA's own."`
}

const (
	realmPublic = "PUBLICLY_TRUSTED"
	realmTest   = "UNTRUSTED_VALIDATION_ONLY"
)

func (c *Cosigners) check(problems *checker) {
	problems.require((c.File == "") == (c.KeysFile == ""), "cosigners.keys_file", c.KeysFile, "a path exactly if cosigners.file has one")
	problems.require(slices.Contains([]string{"", realmPublic, realmTest}, c.Realm), "cosigners.realm", c.Realm, realmPublic+" or "+realmTest)
}

// CosignerState is the current state of an entry of the list (Chrome's policy, Section 3.3).
type CosignerState string

// The states that change what a node does. A frozen or removed cosigner signs nothing.
const (
	CosignerUsable  CosignerState = "USABLE"
	CosignerFrozen  CosignerState = "FROZEN"
	CosignerRemoved CosignerState = "REMOVED"
)

// CosignerList contains the entries of one realm.
type CosignerList struct {
	Timestamp        time.Time
	Issuers, Mirrors []ListedCosigner
	// InactiveMirrorIDs are those of the frozen and the removed mirrors, also if their entries were skipped.
	InactiveMirrorIDs []mtc.TrustAnchorID
	// Warnings describes the entries that were skipped, so that one operator's mistake affects no other.
	Warnings []string
}

// ListedCosigner is a CA or a mirror that is not removed.
type ListedCosigner struct {
	Verifier  *mtc.Verifier
	PublicKey PublicKey
	State     CosignerState
	// URL is the prefix of a CA's logs, or the monitoring prefix of a mirror.
	URL string
	// SubmissionURL is where a mirror accepts uploads.
	SubmissionURL string
	Operator      string
	// MinLogNumber and SafeToPruneBefore are those of a CA, or 0.
	MinLogNumber      uint16
	SafeToPruneBefore mtc.Serial
}

// FindIssuer returns nil if l is nil or has no CA with id.
func (l *CosignerList) FindIssuer(id mtc.TrustAnchorID) *ListedCosigner {
	if l == nil {
		return nil
	}
	return findCosigner(l.Issuers, id)
}

func findCosigner(cosigners []ListedCosigner, id mtc.TrustAnchorID) *ListedCosigner {
	if index := slices.IndexFunc(cosigners, func(c ListedCosigner) bool { return c.Verifier.ID() == id }); index >= 0 {
		return &cosigners[index]
	}
	return nil
}

// cosignerStatus is the part of a cosignerEntry that says whether the cosigner signs.
type cosignerStatus struct {
	BaseID string `json:"base_id"`
	Realm  string `json:"realm"`
	// States has the current one first.
	States []struct {
		State CosignerState `json:"state"`
	} `json:"state_history"`
}

func (s *cosignerStatus) getState() CosignerState {
	if len(s.States) == 0 {
		return ""
	}
	return s.States[0].State
}

// cosignerEntry is an element of "issuers" or "mirrors", without the members that no node needs.
type cosignerEntry struct {
	cosignerStatus
	BaseURL          string `json:"base_url"`
	SubmissionPrefix string `json:"submission_prefix"`
	KeyHash          string `json:"key_sha256"`
	// Operators has the current one first.
	Operators []struct {
		Name string `json:"name"`
	} `json:"operator_history"`
	MinLogNumber uint16 `json:"min_log_number"`
	// SafeToPruneBefore is a number, or a string as which Protocol Buffers write one of 64 bits.
	SafeToPruneBefore jsontext.Value `json:"safe_to_prune_before"`
}

// loadList returns nil if c names no file.
func (c *Cosigners) loadList() (*CosignerList, error) {
	if c.File == "" {
		return nil, nil
	}
	keys, err := inputfile.Load(c.KeysFile, parseCosignerKeys)
	if err != nil {
		return nil, fmt.Errorf("cosigners.keys_file: %w", err)
	}
	list, err := inputfile.Load(c.File, func(data []byte) (*CosignerList, error) {
		return parseCosignerList(data, keys, cmp.Or(c.Realm, realmPublic))
	})
	if err != nil {
		return nil, fmt.Errorf("cosigners.file: %w", err)
	}
	return list, nil
}

// parseCosignerKeys returns the keys of cosigners.pem by their SHA-256 in hexadecimal.
func parseCosignerKeys(data []byte) (map[string]PublicKey, error) {
	blocks, err := inputfile.DecodeBlocks(data, "PUBLIC KEY")
	keys := make(map[string]PublicKey)
	for _, block := range blocks {
		hash := sha256.Sum256(block.Bytes)
		keys[hex.EncodeToString(hash[:])] = PublicKey(base64.StdEncoding.EncodeToString(block.Bytes))
	}
	return keys, err
}

func parseCosignerList(data []byte, keys map[string]PublicKey, realm string) (*CosignerList, error) {
	text, err := inputfile.DecodeText(data)
	if err != nil {
		return nil, err
	}
	var document struct {
		Timestamp time.Time        `json:"timestamp"`
		Issuers   []jsontext.Value `json:"issuers"`
		Mirrors   []jsontext.Value `json:"mirrors"`
	}
	if err := json.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	list := &CosignerList{Timestamp: document.Timestamp}
	parseEntries := func(kind string, entries []jsontext.Value) (cosigners []ListedCosigner) {
		for index, encoded := range entries {
			cosigner, err := parseCosignerEntry(encoded, keys, realm)
			if cosigner != nil && findCosigner(cosigners, cosigner.Verifier.ID()) != nil {
				err = fmt.Errorf("an earlier entry has the ID %v", cosigner.Verifier.ID())
			}
			if err != nil {
				list.Warnings = append(list.Warnings, fmt.Sprintf("cosigners.file: entry %d of %q is skipped: %v", index+1, kind, err))
			} else if cosigner != nil {
				cosigners = append(cosigners, *cosigner)
			}
		}
		return cosigners
	}
	list.Issuers, list.Mirrors = parseEntries("issuers", document.Issuers), parseEntries("mirrors", document.Mirrors)
	for _, encoded := range document.Mirrors {
		if id, isInactive := parseInactiveID(encoded, realm); isInactive {
			list.InactiveMirrorIDs = append(list.InactiveMirrorIDs, id)
		}
	}
	if len(list.Issuers) == 0 || len(list.Issuers) > maxListLength || len(list.Mirrors) > maxListLength {
		return nil, errors.New(strings.Join(slices.Insert(list.Warnings, 0,
			fmt.Sprintf("realm %s has %d CAs and %d mirrors, expected a CA, and at most %d of each", realm, len(list.Issuers), len(list.Mirrors), maxListLength)), "; "))
	}
	return list, nil
}

// parseInactiveID returns the ID of an entry that is frozen or removed in realm, whatever its other members are.
func parseInactiveID(encoded jsontext.Value, realm string) (_ mtc.TrustAnchorID, isInactive bool) {
	var entry cosignerStatus
	err := json.Unmarshal(encoded, &entry)
	id, idErr := mtc.ParseTrustAnchorID(entry.BaseID)
	return id, err == nil && idErr == nil && entry.Realm == realm && (entry.getState() == CosignerFrozen || entry.getState() == CosignerRemoved)
}

// parseCosignerEntry returns nil for an entry that is removed, or in another realm.
func parseCosignerEntry(encoded jsontext.Value, keys map[string]PublicKey, realm string) (*ListedCosigner, error) {
	var entry cosignerEntry
	if err := json.Unmarshal(encoded, &entry); err != nil {
		return nil, err
	}
	cosigner := &ListedCosigner{URL: strings.TrimRight(entry.BaseURL, "/"), State: entry.getState(), MinLogNumber: entry.MinLogNumber}
	cosigner.SubmissionURL = cmp.Or(strings.TrimRight(entry.SubmissionPrefix, "/"), cosigner.URL)
	if len(entry.Operators) > 0 {
		cosigner.Operator = entry.Operators[0].Name
	}
	if entry.Realm != realm || cosigner.State == CosignerRemoved {
		return nil, nil
	}
	id, err := mtc.ParseTrustAnchorID(entry.BaseID)
	if err != nil {
		return nil, fmt.Errorf("base_id: %w", err)
	}
	var problems checker
	key := keys[strings.ToLower(entry.KeyHash)]
	problems.requireURL("base_url", cosigner.URL, "http", "https")
	if entry.SubmissionPrefix != "" {
		problems.requireURL("submission_prefix", cosigner.SubmissionURL, "http", "https")
	}
	problems.require(key != "", "key_sha256", entry.KeyHash, "the hash of a key in cosigners.keys_file")
	if entry.SafeToPruneBefore != nil && entry.SafeToPruneBefore.Kind() != 'n' {
		serial, err := mtc.ParseDecimal(strings.Trim(string(entry.SafeToPruneBefore), `"`))
		problems.require(err == nil, "safe_to_prune_before", string(entry.SafeToPruneBefore), "a serial number in decimal")
		cosigner.SafeToPruneBefore = mtc.Serial(serial)
	}
	if err = problems.getError(); err == nil {
		cosigner.PublicKey = key
		cosigner.Verifier, err = key.NewVerifier(ID{id})
	}
	if err != nil {
		return nil, fmt.Errorf("cosigner %v: %w", id, err)
	}
	return cosigner, nil
}

// CheckSuccessor rejects a list that is older than previous. Either may be nil.
func (l *CosignerList) CheckSuccessor(previous *CosignerList) error {
	if l != nil && previous != nil && l.Timestamp.Before(previous.Timestamp) {
		return fmt.Errorf("cosigners.file has the timestamp %v, expected none before %v of the loaded list", l.Timestamp, previous.Timestamp)
	}
	return nil
}
