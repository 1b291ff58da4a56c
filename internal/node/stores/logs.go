// Package stores derives the options of a node's persistent stores from its configuration: the tile stores with their
// bucket and maintenance, and a replica's state database and WAL archive. The roles open the local ones.
//
// A running node and the offline commands both use this package, so they agree on each location. The invariants are:
//   - Each log has its own prefix in the bucket, below the name of the node.
//   - The open tile segments of all logs use about a quarter of the file descriptors at most, as does a state database.
//   - Maintenance has stopped before the role closes a tile store.
package stores

import (
	"fmt"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/s3archive"
	"heliotrope.example/mtca/internal/tuning"
	"heliotrope.example/mtca/mtc"
)

// Logs configures and maintains the tile stores of a node.
type Logs struct {
	live            *liveconfig.Store
	bucket          *s3archive.Bucket // nil if the node has none
	prefix          string            // in bucket, of this node
	stopMaintenance func()            // set by StartMaintenance
}

// NewLogs reads the secret of the node's bucket, if it has one, and sends no request.
func NewLogs(live *liveconfig.Store) (*Logs, error) {
	s3 := live.Initial.Storage.S3
	if s3.Endpoint == "" {
		return &Logs{live: live}, nil
	}
	clientConfig, err := loadBucketConfig(s3.GetBucket(), s3.SecretKeyFile)
	if err != nil {
		return nil, fmt.Errorf("storage.s3.%w", err)
	}
	clientConfig.CacheBytes = s3.CacheMiB << 20
	bucket, err := s3archive.NewBucket(clientConfig)
	if err != nil {
		return nil, err
	}
	return &Logs{live: live, bucket: bucket, prefix: path.Join(s3.Prefix, live.Initial.Name)}, nil
}

func loadBucketConfig(bucket config.Bucket, secretKeyPath string) (s3archive.Config, error) {
	secret, err := secretfile.Read(secretKeyPath)
	if err != nil {
		return s3archive.Config{}, fmt.Errorf("secret_key_file: %w", err)
	}
	return s3archive.Config{
		Endpoint: bucket.Endpoint, Region: bucket.GetRegion(), Bucket: bucket.Bucket,
		AccessKeyID: bucket.AccessKeyID, SecretAccessKey: strings.Trim(string(secret), "\uFEFF \t\r\n"),
	}, nil
}

// GetArchive returns the archive of the log with origin, or nil.
func (s *Logs) GetArchive(origin string) tilestore.Archive {
	if s.bucket == nil {
		return nil
	}
	return s.bucket.NewArchive(path.Join(s.prefix, mtc.OriginHash(origin)))
}

// GetLogArchive returns the archive of a log of the node's CA, or nil.
func (s *Logs) GetLogArchive(logNumber uint16) tilestore.Archive {
	return s.GetArchive(s.getLogOrigin(logNumber))
}

func (s *Logs) getLogOrigin(logNumber uint16) string {
	return mtc.LogOrigin(s.live.Initial.GetCA().ID.TrustAnchorID, logNumber)
}

// GetLogStoreOptions configures the log store of a reader or sequencer.
func (s *Logs) GetLogStoreOptions() tilestore.Options {
	options := s.GetTileOptions(config.TrustedLogCount)
	options.FS, options.Directory = vfs.Default, datadir.GetLogStorePath(s.live.Initial)
	return options
}

// GetTileOptions configures each tile store of a node that may have logCount logs.
func (s *Logs) GetTileOptions(logCount int) tilestore.Options {
	return tilestore.Options{
		OpenFileLimit:    limitOpenSegments(tuning.CountFileDescriptors(), logCount),
		PreservesSkipped: func() bool { return s.live.Initial.MayRetainLonger() || s.live.Current().MayRetainLonger() },
	}
}

// limitOpenSegments shares a quarter of a node's descriptors among its logs. Half may be public connections.
func limitOpenSegments(descriptorCount, logCount int) int {
	return min(max(1, descriptorCount/4/logCount), tilestore.DefaultOpenFileLimit)
}

// StoredLog is a log that a node may store.
type StoredLog struct {
	Number    uint16
	Origin    string
	Directory string // of its tile store
}

// ListStoredLogs returns the logs that the node may store, whether or not they exist.
func (s *Logs) ListStoredLogs() (logs []StoredLog) {
	switch s.live.Initial.Role {
	case config.RoleMirror:
		for _, ca := range s.live.InitialKeys.MirroredCAs {
			for _, number := range ca.LogNumbers {
				origin := mtc.LogOrigin(ca.Verifier.ID(), number)
				logs = append(logs, StoredLog{number, origin, mirror.GetStoreDirectory(vfs.Default, s.live.Initial.DataDirectory, origin)})
			}
		}
	case config.RoleSequencer, config.RoleReader:
		for number := uint16(1); number <= config.TrustedLogCount; number++ {
			logs = append(logs, StoredLog{number, s.getLogOrigin(number), logstore.GetTileDirectory(vfs.Default, datadir.GetLogStorePath(s.live.Initial), number)})
		}
	}
	return logs
}
