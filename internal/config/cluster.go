package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
)

// Cluster is the cluster file: the topology of a CA and the settings that all of its nodes share.
type Cluster struct {
	Version      int            `toml:"version" comment:"Format version of this file."`
	Development  bool           `toml:"development,omitempty" comment:"Set by mtca dev: issue for names under .test, with rate limits that a load test does not reach."`
	DataRoot     string         `toml:"data_root,omitempty" comment:"mtca init sets the data_dir of each node to data_root/NAME. If empty, it is the directory data beside the node file."`
	CA           CA             `toml:"ca"`
	ACME         ACME           `toml:"acme"`
	Log          Log            `toml:"log"`
	Validation   Validation     `toml:"validation"`
	Policy       profile.Config `toml:"policy"`
	RateLimits   quota.Limits   `toml:"rate_limits" comment:"Each limit allows a burst of count events, and then count events per period."`
	Sequencer    Sequencer      `toml:"sequencer"`
	Storage      Storage        `toml:"storage" comment:"mtca init copies this table to the node file of each sequencer replica, reader and mirror."`
	Frontends    []Machine      `toml:"frontends" comment:"Frontends serve ACME. Nodes are named by position (frontend-1, ...): only append to each list."`
	Shards       []Shard        `toml:"shards" comment:"Each shard is a Raft group that stores accounts and orders."`
	Readers      []Machine      `toml:"readers" comment:"Readers serve the log, landmarks, CRLs and proofs."`
	WALArchives  []WALArchive   `toml:"wal_archives,omitempty" comment:"Each Raft group keeps a complete copy of itself in one WAL archive: a node with an address, or a bucket. Without this key, mtca init adds a node."`
	Perspectives []Perspective  `toml:"perspectives,omitempty" comment:"Remote perspectives repeat each validation from another network."`
	FurtherCAs   []FurtherCA    `toml:"further_cas,omitempty" comment:"Further keys, each a CA with its own ID and log URL and, while active, its own sequencer and readers. See docs/operation/keys.md."`
	Mirrors      []Mirror       `toml:"mirrors" comment:"Mirrors copy, check and cosign the log. One with a public_key and no public_listen belongs to another operator."`

	Generations map[string]uint64 `toml:"generations,omitempty" comment:"Set by mtca init --update: how often each node was added, replaced or removed. Nodes refuse the certificate of an earlier generation."`
}

// CA contains the identity of the first CA, and the settings that all CAs share.
type CA struct {
	ID                ID         `toml:"id" comment:"Trust anchor ID of the CA: your private enterprise number and at least one more arc. Fixed by mtca init."`
	SignatureScheme   mtc.Scheme `toml:"signature_scheme" comment:"ml-dsa-44, or ed25519-padded, which only mtca mirrors accept. Fixed by mtca init."`
	KeyFile           string     `toml:"key_file,omitempty" comment:"The key that mtca init gives a new CA, such as a file of mtca-pkcs11. If empty, it generates one."`
	State             CAState    `toml:"state,omitempty" comment:"Set to \"retired\" to withdraw this CA, once one of further_cas has taken over."`
	PublicKey         PublicKey  `toml:"public_key,omitempty" comment:"Set by mtca init --update when this CA retires. Its key still identifies the data of the shared nodes."`
	MirrorQuorum      int        `toml:"mirror_quorum" comment:"Number of mirrors that must cosign before a certificate is issued: more than half of them."`
	AccountShardCount int        `toml:"account_shard_count" comment:"Accounts are stored on the first account_shard_count shards. Fixed by mtca init, where 0 means all."`
}

// Log says where the public reads the log.
type Log struct {
	URL          string   `toml:"url" comment:"Public base URL of the readers. Log number N is served at URL/N."`
	FormerURLs   []string `toml:"former_urls,omitempty" comment:"Every earlier value of url. Certificates name them, so CRLs do too. Keep them reachable."`
	FallbackURLs []string `toml:"fallback_urls" comment:"Base URLs of single readers, which a restarted mirror tries when url does not answer."`
}

// ListNamedURLs returns every base URL that a certificate may name, the current one first.
func (l Log) ListNamedURLs() []string { return append([]string{l.URL}, l.FormerURLs...) }

func (l Log) check(problems *checker, table string) {
	problems.requireURL(table+".url", l.URL, "http", "https")
	for index, url := range l.FormerURLs {
		problems.requireURL(fmt.Sprintf("%s.former_urls[%d]", table, index+1), url, "http", "https")
	}
	for index, url := range l.FallbackURLs {
		problems.requireURL(fmt.Sprintf("%s.fallback_urls[%d]", table, index+1), url, "http", "https")
	}
}

// Machine is the location of one node.
type Machine struct {
	// Address is where other nodes connect. Its host is in the node's internal TLS certificate.
	Address string `toml:"address"`
	// PublicListen and StatusListen, if set, replace the defaults that `mtca init` writes to the node file.
	PublicListen string `toml:"public_listen,omitempty"`
	StatusListen string `toml:"status_listen,omitempty"`
}

// Shard is one Raft group of the shard role.
type Shard struct {
	// Standby keeps new orders away from an added shard until every frontend knows it and can serve them.
	Standby bool `toml:"standby,omitempty"`
	// VoterCount is as in Sequencer.
	VoterCount int       `toml:"voters,omitempty"`
	Replicas   []Machine `toml:"replicas"`
}

// Mirror is one cosigning mirror.
type Mirror struct {
	ID ID `toml:"id"`
	// URL is the submission prefix (tlog-mirror), and also the monitoring prefix unless MonitoringURL is set.
	URL           string `toml:"url"`
	MonitoringURL string `toml:"monitoring_url,omitempty"`
	// UploadURL, if set, is the listen.uploads of an mtca mirror. The sequencer sends all its requests there.
	UploadURL string `toml:"upload_url,omitempty"`
	// PublicKey is empty only in the input of `mtca init`, which then generates a key.
	PublicKey PublicKey `toml:"public_key,omitempty"`
	// KeyFile, if set, is the key that `mtca init` gives a new mirror instead of generating one.
	KeyFile string `toml:"key_file,omitempty"`
	// From and Until, if set, bound the mirror's membership in the policy, for its replacement.
	From  time.Time `toml:"from,omitempty"`
	Until time.Time `toml:"until,omitempty"`
	// PublicListen is set exactly when the CA's operator runs the mirror, and `mtca init` writes its directory.
	PublicListen string `toml:"public_listen,omitempty"`
	StatusListen string `toml:"status_listen,omitempty"`
}

// GetMonitoringURL returns the prefix under which the mirror serves logs by origin hash.
func (m Mirror) GetMonitoringURL() string { return cmp.Or(m.MonitoringURL, m.URL) }

// NewCluster returns a cluster that contains the default of every setting, and no nodes.
func NewCluster() *Cluster {
	return &Cluster{
		Storage:    newStorage(),
		Version:    FormatVersion,
		CA:         CA{SignatureScheme: mtc.SchemeMLDSA44, MirrorQuorum: 3},
		ACME:       ACME{EvidenceRetentionDays: defaultEvidenceRetentionDays},
		RateLimits: quota.NewDefaultLimits(),
		Validation: Validation{
			HTTP01Port: validation.DefaultHTTPPort, TLSPort: validation.DefaultTLSPort, MaxConcurrent: validation.DefaultMaxConcurrent, PauseAfterDays: defaultPauseAfterDays,
		},
		Sequencer: Sequencer{LogNumber: 1, LandmarkInterval: Duration{time.Hour}},
	}
}

// LoadCluster reads and checks the cluster file at path.
func LoadCluster(path string) (*Cluster, error) {
	cluster := NewCluster()
	return cluster, cluster.Merge(path)
}

// Merge replaces the settings of c with those in the file at path, and checks the result.
func (c *Cluster) Merge(path string) error { return readDocument(path, c) }

// Check reports all invalid values of c.
func (c *Cluster) Check() error { return runChecks(c) }

// Marshal returns the text of the cluster file, with comments.
func (c *Cluster) Marshal() ([]byte, error) {
	return marshalDocument("# Cluster file of a Heliotrope CA. Every node holds the same copy. See docs/reference/configuration.md.\n\n", c)
}

// CountOrderShards returns the number of shards, from the first, that receive new orders.
func (c *Cluster) CountOrderShards() int {
	if index := slices.IndexFunc(c.Shards, func(shard Shard) bool { return shard.Standby }); index >= 0 {
		return index
	}
	return len(c.Shards)
}

// GetLogURL returns the tlog-tiles prefix of the first CA's current log.
func (c *Cluster) GetLogURL() string { return fmt.Sprintf("%s/%d", c.Log.URL, c.Sequencer.LogNumber) }

// GetLogOrigin returns the checkpoint origin of the first CA's current log.
func (c *Cluster) GetLogOrigin() string {
	return mtc.LogOrigin(c.CA.ID.TrustAnchorID, c.Sequencer.LogNumber)
}

// GetMirrorLogURL returns the tlog-tiles prefix of the copy of the first CA's current log on mirror.
func (c *Cluster) GetMirrorLogURL(mirror Mirror) string {
	return mirror.GetMonitoringURL() + "/" + mtc.OriginHash(c.GetLogOrigin())
}

func (c *Cluster) check(problems *checker) {
	checkValues(problems, c)
	checkSafety(problems, c)
}

func checkValues(problems *checker, c *Cluster) {
	problems.require(c.Version == FormatVersion, "version", c.Version, fmt.Sprint(FormatVersion))
	problems.require(c.DataRoot == "" || filepath.IsAbs(c.DataRoot), "data_root", c.DataRoot, "an absolute path")
	checkCAs(problems, c)
	problems.require(c.CA.SignatureScheme == mtc.SchemeMLDSA44 || c.CA.SignatureScheme == mtc.SchemeEd25519Padded,
		"ca.signature_scheme", string(c.CA.SignatureScheme), `"ml-dsa-44" or "ed25519-padded"`)
	requireRange(problems, "ca.account_shard_count", c.CA.AccountShardCount, 0, c.CountOrderShards())
	c.ACME.check(problems)
	if err := c.RateLimits.Check(); err != nil {
		problems.add("%v", err)
	}
	c.Validation.check(problems)
	checkIssuancePolicy(problems, c)
	checkPerspectives(problems, c)
	c.Sequencer.check(problems)
	problems.require(c.Development || c.Sequencer.InitialLog == InitialLog{}, "sequencer.initial_log.size", c.Sequencer.InitialLog.Size,
		"no initial log outside mtca dev, because the CA has not validated its entries")
	c.Storage.check(problems)
	checkMembers(problems, c)
	checkWALArchives(problems, c)
	checkMirrors(problems, c)
}

func checkKeyFile(problems *checker, key, path string) {
	problems.require(path == "" || filepath.IsAbs(path), key, path, "an absolute path")
}

func checkMirrors(problems *checker, c *Cluster) {
	checkMirrorPolicies(problems, c)
	ids := map[ID]bool{}
	urls, publicKeys := map[string]bool{}, map[string]bool{}
	for index, mirror := range c.Mirrors {
		key := fmt.Sprintf("mirrors[%d]", index+1)
		checkCosigner(problems, key, mirror.ID, mirror.PublicKey)
		checkKeyFile(problems, key+".key_file", mirror.KeyFile)
		problems.require(mirror.KeyFile == "" || mirror.PublicListen != "", key+".key_file", mirror.KeyFile, "none for another operator's mirror")
		problems.require(!ids[mirror.ID], key+".id", mirror.ID, "a trust anchor ID that no other mirror has")
		for _, ca := range c.ListCAs() {
			problems.require(!mirror.ID.IsInArc(ca.ID.TrustAnchorID), key+".id", mirror.ID,
				"an ID outside the arc of "+ca.formatKey("ca.", "id")+", which is reserved for logs and landmarks") // draft, Section 5.1
		}
		problems.requireURL(key+".url", mirror.URL, "http", "https")
		if mirror.MonitoringURL != "" {
			problems.requireURL(key+".monitoring_url", mirror.MonitoringURL, "http", "https")
		}
		if mirror.UploadURL != "" {
			problems.requireURL(key+".upload_url", mirror.UploadURL, "http", "https")
		}
		problems.require(!urls[mirror.URL], key+".url", mirror.URL, "a URL that no other mirror has")
		if mirror.PublicKey == "" && mirror.PublicListen == "" {
			problems.add("%s: expected public_key for another operator's mirror, or public_listen for your own", key)
		} else if mirror.PublicKey != "" && publicKeys[string(mirror.PublicKey)] {
			problems.add("%s.public_key: another mirror has the same key", key)
		}
		ids[mirror.ID], urls[mirror.URL], publicKeys[string(mirror.PublicKey)] = true, true, true
	}
}
