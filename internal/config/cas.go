package config

import (
	"cmp"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/mtc"
)

// Each key is a CA of its own (draft, Section 5). The first is described by the tables ca, log and sequencer and by readers, and every
// other by a FurtherCA. An active CA has its own sequencer group and readers. All other nodes and settings are shared.

// CAState is the stage of a CA's key. A CA moves only to a later one.
type CAState string

const (
	// CAReserve is the state of a CA that relying parties trust, and whose key no node has.
	CAReserve CAState = "reserve"
	// CAActive is the state of a CA that serves its logs and revocations, and issues for its share of the names.
	CAActive CAState = "active"
	// CARetired is the state of a CA that has no nodes, and that relying parties no longer trust.
	CARetired CAState = "retired"
)

var caStates = []CAState{CAReserve, CAActive, CARetired}

// FurtherCA is a CA other than the first. Its fields are as for that one.
type FurtherCA struct {
	ID        ID               `toml:"id"`
	State     CAState          `toml:"state"`
	KeyFile   string           `toml:"key_file,omitempty"`
	Log       Log              `toml:"log"`
	Sequencer FurtherSequencer `toml:"sequencer,omitempty"`
	Readers   []Machine        `toml:"readers,omitempty"`
}

// FurtherSequencer contains the fields of Sequencer that each CA has for itself.
type FurtherSequencer struct {
	LogNumber  uint16    `toml:"log_number,omitempty"`
	VoterCount int       `toml:"voters,omitempty"`
	Replicas   []Machine `toml:"replicas,omitempty"`
}

// ListedCA is any CA of a cluster, with its defaults.
type ListedCA struct {
	FurtherCA
	// Index is 0 for the first CA. The data of the shards refers to it, so it never changes.
	Index int
	// InitialLog is zero except for the first CA of a development cluster.
	InitialLog InitialLog
}

// ListCAs returns all CAs, by index.
func (c *Cluster) ListCAs() []ListedCA {
	cas := make([]ListedCA, 1+len(c.FurtherCAs))
	for index := range cas {
		cas[index] = c.GetCA(index)
	}
	return cas
}

// ListActiveCAs returns the CAs that have nodes.
func (c *Cluster) ListActiveCAs() []ListedCA {
	return slices.DeleteFunc(c.ListCAs(), func(ca ListedCA) bool { return ca.State != CAActive })
}

// GetCA returns the CA with index.
func (c *Cluster) GetCA(index int) ListedCA {
	if index > 0 {
		ca := ListedCA{FurtherCA: c.FurtherCAs[index-1], Index: index}
		ca.Sequencer.LogNumber = cmp.Or(ca.Sequencer.LogNumber, 1)
		return ca
	}
	return ListedCA{InitialLog: c.Sequencer.InitialLog, FurtherCA: FurtherCA{
		ID: c.CA.ID, State: cmp.Or(c.CA.State, CAActive), KeyFile: c.CA.KeyFile, Log: c.Log, Readers: c.Readers,
		Sequencer: FurtherSequencer{c.Sequencer.LogNumber, c.Sequencer.VoterCount, c.Sequencer.Replicas},
	}}
}

// GetCA returns the CA of a sequencer replica or reader, and for any other node of a cluster the first one.
func (n *Node) GetCA() ListedCA { return n.Cluster.GetCA(n.Member.CAIndex) }

// FormatName returns the name of the CA's own node, group or file, such as ca-2-sequencer for the sequencer of the second CA.
func (ca ListedCA) FormatName(name string) string {
	if ca.Index == 0 {
		return name
	}
	return fmt.Sprintf("ca-%d-%s", ca.Index+1, name)
}

// formatKey returns the CA's key in the cluster file. firstTable contains that key for the first CA, or is empty.
func (ca ListedCA) formatKey(firstTable, key string) string {
	if ca.Index == 0 {
		return firstTable + key
	}
	return fmt.Sprintf("further_cas[%d].%s", ca.Index, key)
}

// ListReplicas returns the replicas of an active CA's sequencer.
func (ca ListedCA) ListReplicas() []Member {
	group := ca.FormatName("sequencer")
	return ca.listNodes(RoleSequencer, group, group, "sequencer.replicas", ca.Sequencer.Replicas)
}

// ListReaders returns the readers of an active CA.
func (ca ListedCA) ListReaders() []Member {
	return ca.listNodes(RoleReader, ca.FormatName("reader"), "", "readers", ca.Readers)
}

func (ca ListedCA) listNodes(role Role, prefix, group, key string, machines []Machine) []Member {
	if ca.State != CAActive {
		return nil
	}
	members := listMembers(role, prefix, group, ca.formatKey("", key), machines)
	for index := range members {
		members[index].CAIndex = ca.Index
	}
	return members
}

func checkCAs(problems *checker, c *Cluster) {
	requireRange(problems, "number of further_cas", len(c.FurtherCAs), 0, shardapi.MaxCACount-1)
	problems.require(c.CA.State == "" || c.CA.State == CAActive || c.CA.State == CARetired, "ca.state", string(c.CA.State), `"active" or "retired"`)
	problems.require(len(c.ListActiveCAs()) > 0, "ca.state", string(c.CA.State), `"active", because no other CA is`)
	checkCosigner(problems, "ca", c.CA.ID, c.CA.PublicKey)
	cas := c.ListCAs()
	for _, ca := range cas {
		idKey := ca.formatKey("ca.", "id")
		if ca.Index > 0 {
			checkCosigner(problems, fmt.Sprintf("further_cas[%d]", ca.Index), ca.ID, "")
			problems.require(slices.Contains(caStates, ca.State), ca.formatKey("", "state"), string(ca.State), `"reserve", "active" or "retired"`)
			requireRange(problems, ca.formatKey("", "sequencer.log_number"), ca.Sequencer.LogNumber, 1, TrustedLogCount)
		}
		if err := mtc.CheckCAID(ca.ID.TrustAnchorID); err != nil {
			problems.add("%s: %v", idKey, err)
		}
		checkKeyFile(problems, ca.formatKey("ca.", "key_file"), ca.KeyFile)
		ca.Log.check(problems, ca.formatKey("", "log"))
		for _, other := range cas[:ca.Index] { // An arc is reserved for the CA's logs and landmarks (draft, Section 5.1).
			problems.require(!ca.ID.IsInArc(other.ID.TrustAnchorID) && !other.ID.IsInArc(ca.ID.TrustAnchorID), idKey, ca.ID,
				fmt.Sprintf("an ID whose arc does not overlap that of CA %v, because a new key is a new CA", other.ID))
			problems.require(!slices.ContainsFunc(ca.Log.ListNamedURLs(), func(url string) bool { return slices.Contains(other.Log.ListNamedURLs(), url) }),
				ca.formatKey("", "log.url"), ca.Log.URL, fmt.Sprintf("URLs that CA %v does not have", other.ID))
		}
		if ca.State == CAActive {
			requireRange(problems, "number of "+ca.formatKey("", "readers"), len(ca.Readers), 1, maxListLength)
		}
	}
}

// checkCAChanges checks that each CA keeps its index, its key and the URLs in its certificates, and returns to no earlier state.
func checkCAChanges(problems *checker, c, previous *Cluster) {
	const advice = `; only append to further_cas, and set state = "retired" to withdraw a CA`
	problems.require(len(c.FurtherCAs) >= len(previous.FurtherCAs), "number of further_cas", len(c.FurtherCAs), fmt.Sprint("at least ", len(previous.FurtherCAs), advice))
	if !slices.ContainsFunc(c.ListActiveCAs(), func(ca ListedCA) bool {
		return ca.Index <= len(previous.FurtherCAs) && previous.GetCA(ca.Index).State == CAActive
	}) {
		problems.add(`no CA that was active stays active, so its blocked keys would be lost; first activate the new CA, then run "mtca admin set-shares", and then retire the old one`)
	}
	for index := range 1 + min(len(c.FurtherCAs), len(previous.FurtherCAs)) {
		ca, before := c.GetCA(index), previous.GetCA(index)
		if index > 0 {
			problems.require(ca.ID == before.ID, ca.formatKey("", "id"), ca.ID, before.ID.String()+advice)
		}
		problems.require(slices.Index(caStates, ca.State) >= slices.Index(caStates, before.State), ca.formatKey("ca.", "state"), string(ca.State),
			fmt.Sprintf(`%q or a later state; "mtca admin set-shares" stops issuance by an active CA`, before.State))
		checkKeyFileIsUnchanged(problems, ca.formatKey("ca.", "key_file"), ca.KeyFile, before.KeyFile)
		ca.checkNamedURLs(problems, before.Log.ListNamedURLs(), "earlier certificates name")
	}
}

// checkNamedURLs checks that the log keeps urls. A CRL covers only the certificates that name one of its URLs.
func (ca ListedCA) checkNamedURLs(problems *checker, urls []string, reason string) {
	for _, url := range urls {
		problems.require(slices.Contains(ca.Log.ListNamedURLs(), url), ca.formatKey("", "log.url"), ca.Log.URL,
			fmt.Sprintf(`%q there or in log.former_urls, because %s it; see "Move the log to another URL" in docs/operation/runbook.md`, url, reason))
	}
}

// keepFurtherLogs gives each further CA that is active in c and running the settings of running that only a restart applies.
func (c *Cluster) keepFurtherLogs(running *Cluster) {
	c.FurtherCAs = slices.Clone(c.FurtherCAs)
	for index, before := range running.FurtherCAs[:min(len(running.FurtherCAs), len(c.FurtherCAs))] {
		if ca := &c.FurtherCAs[index]; ca.State == CAActive && before.State == CAActive {
			ca.Log = before.Log
			if c.GetCA(index+1).Sequencer.LogNumber != running.GetCA(index+1).Sequencer.LogNumber { // 0 stands for 1.
				ca.Sequencer.LogNumber = before.Sequencer.LogNumber
			}
		}
	}
}
