package config

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"heliotrope.example/mtca/mtc"
)

const (
	// minRetentionDays keeps an entry for longer than a client keeps a snapshot that covers it.
	minRetentionDays = 35
	maxRetentionDays = 36500
)

// Storage says how long a sequencer replica, reader or mirror keeps log entries, and where.
type Storage struct {
	// Pruning bounds a log at 6 million entries a day to about 23 GB. It is off by default because
	// deletion is irreversible and tlog-tiles allows it only under a published retention policy.
	// See journal/tile-store-archive.md.
	RetentionDays int `toml:"retention_days" comment:"Delete entries this many days after they expire: at least 35. With 0, the node keeps every entry."`
	// SafeToPruneBefore is the value of that name in Chrome's cosigners.json (Chrome Quantum-resistant Root
	// Program Policy, Section 2.5.1.3), by CA ID.
	SafeToPruneBefore map[string]uint64 `toml:"safe_to_prune_before,omitempty,inline" comment:"By CA ID, the serial number from which nothing is pruned, as a root program publishes it. A CA that issues for public names prunes nothing without it."`
	// An archive bounds the local disk of an unpruned log. It is off by default because it needs
	// a bucket, and makes a read of an old entry a network request.
	S3 S3 `toml:"s3" comment:"With an endpoint, old segments of the log move to S3-compatible storage."`
}

// S3 locates the archive of a node.
type S3 struct {
	Endpoint      string `toml:"endpoint" comment:"URL of the service, such as https://s3.eu-west-1.amazonaws.com."`
	Region        string `toml:"region" comment:"Region of the bucket."`
	Bucket        string `toml:"bucket" comment:"An existing bucket."`
	Prefix        string `toml:"prefix" comment:"The node's objects are below PREFIX/NODE NAME/. Nodes of the same name must not share a prefix."`
	AccessKeyID   string `toml:"access_key_id" comment:"Needs permission to get, put, list and delete objects."`
	SecretKeyFile string `toml:"secret_key_file" comment:"Holds the secret access key. Only its owner may be able to read it."`
	LocalMiB      int64  `toml:"local_mib" comment:"The newest segments of each log stay on the local disk, up to this size."`
	CacheMiB      uint64 `toml:"cache_mib" comment:"Memory for recent reads from the bucket."`
}

// newStorage returns the defaults. 8 GiB store the unexpired entries of a CA that issues 13 million certificates a day.
func newStorage() Storage {
	return Storage{S3: S3{Region: defaultBucketRegion, LocalMiB: 8 << 10, CacheMiB: 64}}
}

// GetPruningLimit returns the index from which the node must keep a log of the CA with caID.
func (n *Node) GetPruningLimit(caID mtc.TrustAnchorID, logNumber uint16) uint64 {
	limits := n.Storage.SafeToPruneBefore
	configured, isConfigured := limits[caID.String()]
	serial := mtc.Serial(configured) // A CA that neither the table nor the list has keeps everything.
	if issuer := n.CosignerList.FindIssuer(caID); issuer != nil && (!isConfigured || issuer.SafeToPruneBefore != 0 && issuer.SafeToPruneBefore < serial) {
		serial = issuer.SafeToPruneBefore
	}
	switch isPublic := n.Cluster != nil && n.Cluster.Policy.IsPublic(); {
	case len(limits) == 0 && n.CosignerList == nil && !isPublic, logNumber < serial.LogNumber():
		return math.MaxUint64
	case logNumber == serial.LogNumber():
		return serial.Index()
	}
	return 0
}

// GetReloadedPruningLimit is GetPruningLimit for a process that prunes after runningDays until its restart. The limit of n is safe
// only together with its retention, so nothing is pruned if that is longer.
func (n *Node) GetReloadedPruningLimit(runningDays int, caID mtc.TrustAnchorID, logNumber uint16) uint64 {
	if days := n.Storage.RetentionDays; days != runningDays && (days == 0 || days > runningDays) {
		return 0
	}
	return n.GetPruningLimit(caID, logNumber)
}

// MayRetainLonger reports whether the node's policy can keep an entry that another node has rightly pruned.
func (n *Node) MayRetainLonger() bool {
	return n.Storage.RetentionDays != minRetentionDays || len(n.Storage.SafeToPruneBefore) > 0 || n.CosignerList != nil || n.Cluster != nil && n.Cluster.Policy.IsPublic()
}

func (s *Storage) check(problems *checker) {
	problems.require(s.RetentionDays == 0 || minRetentionDays <= s.RetentionDays && s.RetentionDays <= maxRetentionDays,
		"storage.retention_days", s.RetentionDays, fmt.Sprintf("0, or %d to %d", minRetentionDays, maxRetentionDays))
	for _, text := range slices.Sorted(maps.Keys(s.SafeToPruneBefore)) {
		id, err := mtc.ParseTrustAnchorID(text)
		problems.require(err == nil && id.String() == text, "storage.safe_to_prune_before", text, "CA IDs as keys")
	}
	if s.S3.Endpoint != "" {
		s.S3.check(problems)
	} else {
		problems.require(s.S3.Bucket == "", "storage.s3.endpoint", "", "a URL, because storage.s3.bucket is set")
	}
}

// GetBucket returns the location of the archive.
func (s *S3) GetBucket() Bucket {
	return Bucket{s.Endpoint, s.Region, s.Bucket, s.Prefix, s.AccessKeyID, s.SecretKeyFile}
}

func (s *S3) check(problems *checker) {
	s.GetBucket().check(problems, "storage.s3")
	problems.require(s.Region != "", "storage.s3.region", "", "a region")
	requireRange(problems, "storage.s3.local_mib", s.LocalMiB, 0, 1<<30)
	requireRange(problems, "storage.s3.cache_mib", s.CacheMiB, 0, 1<<20)
}
