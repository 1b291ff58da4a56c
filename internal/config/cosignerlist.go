package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

// Cosigners selects Chrome's list of cosigners as a further source of mirrors.
type Cosigners struct {
	File                string   `toml:"file" comment:"If not empty, a copy of Chrome's cosigners.json on each sequencer replica, relative to its cluster file."`
	KeysFile            string   `toml:"keys_file" comment:"The matching copy of cosigners.pem."`
	Realm               string   `toml:"realm" comment:"The mirrors to use: PUBLICLY_TRUSTED (if empty), or UNTRUSTED_VALIDATION_ONLY for Chrome's test root store."`
	AffiliatedOperators []string `toml:"affiliated_operators" comment:"Operators in the list whose cosignatures Chrome does not count for this CA, besides the CA's own."`
}

const (
	realmPublic = "PUBLICLY_TRUSTED"
	realmTest   = "UNTRUSTED_VALIDATION_ONLY"
	// maxListedMirrors bounds the uploads of the sequencer's leader.
	maxListedMirrors = 64
)

func (c *Cosigners) check(problems *checker) {
	problems.require((c.File == "") == (c.KeysFile == ""), "cosigners.keys_file", c.KeysFile, "a path exactly if cosigners.file has one")
	problems.require(slices.Contains([]string{"", realmPublic, realmTest}, c.Realm), "cosigners.realm", c.Realm, realmPublic+" or "+realmTest)
}

// CosignerList holds the mirrors to which a CA must submit its log (Chrome's policy, Section 2.5.1.2).
type CosignerList struct {
	Timestamp time.Time
	Mirrors   []ListedMirror
	// Warnings describes the entries that were skipped, so that another operator's mistake does not stop the CA.
	Warnings []string
}

// ListedMirror is a mirror in the state Candidate, Qualified or Usable.
type ListedMirror struct {
	ID                 ID
	PublicKey          PublicKey
	URL, MonitoringURL string
	// IsUsable means that Chrome accepts its cosignature in a certificate of this CA (Section 2.4.5).
	IsUsable bool
}

// cosignersDocument is cosigners.json, without the members that a CA does not need.
type cosignersDocument struct {
	Timestamp time.Time       `json:"timestamp"`
	Issuers   []cosignerEntry `json:"issuers"`
	Mirrors   []cosignerEntry `json:"mirrors"`
}

// cosignerEntry has its current state and operator first.
type cosignerEntry struct {
	BaseID           string `json:"base_id"`
	BaseURL          string `json:"base_url"`
	SubmissionPrefix string `json:"submission_prefix"`
	Realm            string `json:"realm"`
	KeyHash          string `json:"key_sha256"`
	States           []struct {
		State string `json:"state"`
	} `json:"state_history"`
	Operators []struct {
		Name string `json:"name"`
	} `json:"operator_history"`
}

// ParseCosignerKeys returns the keys of cosigners.pem by their SHA-256 in hexadecimal.
func ParseCosignerKeys(data []byte) (map[string]PublicKey, error) {
	blocks, err := inputfile.DecodeBlocks(data, "PUBLIC KEY")
	keys := make(map[string]PublicKey)
	for _, block := range blocks {
		hash := sha256.Sum256(block.Bytes)
		keys[hex.EncodeToString(hash[:])] = PublicKey(base64.StdEncoding.EncodeToString(block.Bytes))
	}
	return keys, err
}

// ParseCosignerList parses cosigners.json for the CA of c. It requires a usable mirror.
func (c *Cluster) ParseCosignerList(data []byte, keys map[string]PublicKey) (*CosignerList, error) {
	text, err := inputfile.DecodeText(data)
	if err != nil {
		return nil, err
	}
	var document cosignersDocument
	if err := json.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	affiliated := slices.Clone(c.Cosigners.AffiliatedOperators)
	for _, issuer := range document.Issuers {
		if c.hasCA(issuer.BaseID) && len(issuer.Operators) > 0 {
			affiliated = append(affiliated, issuer.Operators[0].Name)
		}
	}
	if len(affiliated) == 0 {
		return nil, fmt.Errorf(`"issuers" lacks CA %v, so cosigners.affiliated_operators must name its operator`, c.CA.ID)
	}
	list, realm := &CosignerList{Timestamp: document.Timestamp}, cmp.Or(c.Cosigners.Realm, realmPublic)
	for _, entry := range document.Mirrors {
		if entry.Realm != realm {
			continue
		}
		if err := c.addListedMirror(list, &entry, keys, affiliated); err != nil {
			list.Warnings = append(list.Warnings, fmt.Sprintf("cosigners.file: mirror %.64q is skipped: %v", entry.BaseID, err))
		}
	}
	if len(list.Mirrors) > maxListedMirrors {
		return nil, fmt.Errorf("realm %s has %d active mirrors, expected at most %d", realm, len(list.Mirrors), maxListedMirrors)
	}
	if !slices.ContainsFunc(list.Mirrors, func(mirror ListedMirror) bool { return mirror.IsUsable }) {
		return nil, errors.New(strings.Join(slices.Insert(list.Warnings, 0,
			fmt.Sprintf("realm %s has no mirror in the state USABLE whose operator is not one of %q", realm, affiliated)), "; "))
	}
	return list, nil
}

func (c *Cluster) addListedMirror(list *CosignerList, entry *cosignerEntry, keys map[string]PublicKey, affiliated []string) (err error) {
	if len(entry.States) == 0 || len(entry.Operators) == 0 {
		return errors.New("it has no state or no operator")
	}
	mirror := ListedMirror{
		PublicKey: keys[strings.ToLower(entry.KeyHash)],
		URL:       strings.TrimRight(cmp.Or(entry.SubmissionPrefix, entry.BaseURL), "/"), MonitoringURL: strings.TrimRight(entry.BaseURL, "/"),
	}
	switch state := entry.States[0].State; state {
	case "FROZEN", "REMOVED", "UNSET":
		return nil
	case "USABLE":
		mirror.IsUsable = !slices.Contains(affiliated, entry.Operators[0].Name)
	case "CANDIDATE", "QUALIFIED":
	default:
		return fmt.Errorf("the state %.32q is unknown", state)
	}
	if mirror.ID.TrustAnchorID, err = mtc.ParseTrustAnchorID(entry.BaseID); err != nil {
		return err
	}
	if c.hasCA(entry.BaseID) || slices.ContainsFunc(list.Mirrors, func(other ListedMirror) bool { return other.ID == mirror.ID }) {
		return errors.New("the CA or an earlier mirror has its ID")
	}
	for _, text := range []string{mirror.URL, mirror.MonitoringURL} {
		if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || parsed.Scheme != "https" && parsed.Scheme != "http" {
			return fmt.Errorf("%.200q is not an HTTP URL", text)
		}
	}
	if mirror.PublicKey == "" {
		return fmt.Errorf("cosigners.keys_file has no key with the hash %.64q", entry.KeyHash)
	}
	if _, err := mirror.PublicKey.NewVerifier(mirror.ID); err != nil {
		return err
	}
	if configured, found := c.FindMirror(mirror.ID); found && !slices.Equal(configured.PublicKey.DER(), mirror.PublicKey.DER()) {
		return errors.New("the cluster file has another key for it")
	}
	list.Mirrors = append(list.Mirrors, mirror)
	return nil
}

func (c *Cluster) hasCA(id string) bool {
	return slices.ContainsFunc(c.ListCAs(), func(ca ListedCA) bool { return ca.ID.String() == id })
}
