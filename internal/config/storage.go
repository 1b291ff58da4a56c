package config

import (
	"fmt"
	"io/fs"
	"net/url"

	"github.com/minio/minio-go/v7/pkg/s3utils"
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

// newStorage returns the defaults. 8 GiB hold the unexpired entries of a CA that issues 13 million certificates a day.
func newStorage() Storage {
	return Storage{S3: S3{Region: "us-east-1", LocalMiB: 8 << 10, CacheMiB: 64}}
}

// StoresLog reports whether nodes of the role hold a copy of the log.
func (r Role) StoresLog() bool { return r == RoleSequencer || r == RoleReader || r == RoleMirror }

func (s *Storage) check(problems *checker) {
	problems.require(s.RetentionDays == 0 || minRetentionDays <= s.RetentionDays && s.RetentionDays <= maxRetentionDays,
		"storage.retention_days", s.RetentionDays, fmt.Sprintf("0, or %d to %d", minRetentionDays, maxRetentionDays))
	s.S3.check(problems, "storage.s3")
}

// check checks the settings of the TOML table with the name table.
func (s S3) check(problems *checker, table string) {
	if s.Endpoint == "" {
		problems.require(s.Bucket == "", table+".endpoint", "", "a URL, because "+table+".bucket is set")
		return
	}
	problems.requireURL(table+".endpoint", s.Endpoint, "http", "https")
	if endpoint, err := url.Parse(s.Endpoint); err == nil {
		problems.require(endpoint.Path == "", table+".endpoint", s.Endpoint, "a URL without a path")
	}
	problems.require(s.Region != "", table+".region", "", "a region")
	problems.require(s3utils.CheckValidBucketName(s.Bucket) == nil, table+".bucket", s.Bucket, "a valid bucket name")
	problems.require(s.Prefix == "" || fs.ValidPath(s.Prefix), table+".prefix", s.Prefix, "a relative path without a final slash")
	problems.require(s.AccessKeyID != "", table+".access_key_id", "", "an access key ID")
	problems.require(s.SecretKeyFile != "", table+".secret_key_file", "", "a path")
	requireRange(problems, table+".local_mib", s.LocalMiB, 0, 1<<30)
	requireRange(problems, table+".cache_mib", s.CacheMiB, 0, 1<<20)
}
