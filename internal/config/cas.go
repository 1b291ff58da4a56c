package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// CAState says whether the sequencer has the key of a CA.
type CAState string

const (
	// CAOnline is the state of a CA that issues, is about to, or still signs CRLs.
	CAOnline CAState = ""
	// CAReserve is the state of a CA that relying parties trust, and whose key no node has yet.
	CAReserve CAState = "reserve"
	// CARetired is the state of a CA whose logs are only served.
	CARetired CAState = "retired"
)

// SigningKeyFile is the name that mtca init gives the key of a mirror or of the first CA.
const SigningKeyFile = "signing.key"

// maxCACount allows a new key every 6 months for 30 years.
const maxCACount = 64

// Successor is a CA that may take over from an earlier one.
type Successor struct {
	ID      ID      `toml:"id"`
	State   CAState `toml:"state,omitempty"`
	KeyFile string  `toml:"key_file,omitempty"`
}

// ListedCA is the first CA of a cluster, or a successor.
type ListedCA struct {
	Successor
	Index sequencerapi.CAIndex
}

// ListCAs returns the first CA and its successors.
func (c *Cluster) ListCAs() []ListedCA {
	cas := []ListedCA{{Successor: Successor{c.CA.ID, c.CA.State, c.CA.KeyFile}}}
	for i, successor := range c.CA.Successors {
		cas = append(cas, ListedCA{successor, sequencerapi.CAIndex(i + 1)})
	}
	return cas
}

// FormatPrefixURL returns the CA's prefix URL below a base URL of the readers.
func (ca ListedCA) FormatPrefixURL(baseURL string) string {
	return ca.Index.FormatPrefixURL(baseURL, ca.ID.TrustAnchorID)
}

// FormatFileName returns the name of the CA's own version of a file of the first CA, such as ca-32473.3.pem for ca.pem.
func (ca ListedCA) FormatFileName(name string) string {
	if ca.Index == 0 {
		return name
	}
	extension := filepath.Ext(name)
	return name[:len(name)-len(extension)] + "-" + ca.ID.String() + extension
}

func (ca ListedCA) getTableName() string {
	if ca.Index == 0 {
		return "ca"
	}
	return fmt.Sprintf("ca.successors[%d]", ca.Index)
}

// GetLogCount returns the number of logs of all CAs.
func (c *Cluster) GetLogCount() uint16 { return uint16(len(c.ListCAs()) * TrustedLogCount) }

// FormatOrigin returns the origin of a log, given its cluster number, or "" if that is above GetLogCount.
func (c *Cluster) FormatOrigin(logNumber uint16) string {
	if logNumber > c.GetLogCount() {
		return ""
	}
	return mtc.LogOrigin(c.ListCAs()[sequencerapi.FindCAIndex(logNumber)].ID.TrustAnchorID, sequencerapi.ToPublicLog(logNumber))
}

func (c *Cluster) checkCAs(problems *checker) {
	requireRange(problems, "number of ca.successors", len(c.CA.Successors), 0, maxCACount-1)
	requireRange(problems, "sequencer.log_number", c.Sequencer.LogNumber, 1, c.GetLogCount())
	cas, current := c.ListCAs(), sequencerapi.FindCAIndex(c.Sequencer.LogNumber)
	for i, ca := range cas {
		table := ca.getTableName()
		checkCosigner(problems, table, ca.ID, "")
		if err := mtc.CheckCAID(ca.ID.TrustAnchorID); err != nil {
			problems.add("%s.id: %v", table, err)
		}
		problems.require(!slices.ContainsFunc(cas[:i], func(other ListedCA) bool {
			return ca.ID.IsInArc(other.ID.TrustAnchorID) || other.ID.IsInArc(ca.ID.TrustAnchorID)
		}), table+".id", ca.ID, "an ID whose arc is apart from those of the earlier CAs, because a new key is a new CA") // draft, Section 5
		checkKeyFile(problems, table, ca.KeyFile)
		switch {
		case ca.State == CAReserve:
			problems.require(ca.Index != 0 && ca.Index != current, table+".state", string(ca.State), "no value for the first CA and for that of sequencer.log_number")
		case ca.State == CARetired:
			problems.require(ca.Index != current, table+".state", string(ca.State), "no value for the CA of sequencer.log_number")
		case ca.State != CAOnline:
			problems.require(false, table+".state", string(ca.State), `no value, "reserve" or "retired"`)
		}
	}
}

func checkKeyFile(problems *checker, table, path string) {
	problems.require(path == "" || filepath.IsAbs(path), table+".key_file", path, "an absolute path")
}

// checkCAOrder checks that each CA keeps its position, which determines the numbers of its logs.
func (c *Cluster) checkCAOrder(problems *checker, previous *Cluster) {
	const advice = `; only append to the list, and set state = "retired" to withdraw a CA`
	problems.require(len(c.CA.Successors) >= len(previous.CA.Successors), "number of ca.successors", len(c.CA.Successors),
		fmt.Sprint("at least ", len(previous.CA.Successors), advice))
	for i := range min(len(c.CA.Successors), len(previous.CA.Successors)) {
		id, previousID := c.CA.Successors[i].ID, previous.CA.Successors[i].ID
		problems.require(id == previousID, fmt.Sprintf("ca.successors[%d].id", i+1), id, previousID.String()+advice)
	}
}
