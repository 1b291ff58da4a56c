package node

import (
	"context"
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/maintenance"
	"heliotrope.example/mtca/internal/tilestore/s3archive"
	"heliotrope.example/mtca/mtc"
)

// archives gives each log of a node its own part of the node's bucket.
type archives struct {
	bucket *s3archive.Bucket // nil if the node has none
	prefix string
}

func loadArchives(settings *config.Node) (archives, error) {
	if settings.Storage.S3.Endpoint == "" {
		return archives{}, nil
	}
	s3 := settings.Storage.S3
	clientConfig, err := loadBucketConfig(s3.GetBucket(), s3.SecretKeyFile)
	if err != nil {
		return archives{}, fmt.Errorf("storage.s3.%w", err)
	}
	clientConfig.CacheBytes = s3.CacheMiB << 20
	bucket, err := s3archive.NewBucket(clientConfig)
	return archives{bucket, path.Join(s3.Prefix, settings.Name)}, err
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

// getArchive returns the archive of the log with origin, or nil.
func (a archives) getArchive(origin string) tilestore.Archive {
	if a.bucket == nil {
		return nil
	}
	return a.bucket.NewArchive(path.Join(a.prefix, mtc.OriginHash(origin)))
}

func (n *node) getRaftDirectory() string { return filepath.Join(n.config.DataDirectory, "raft") }

// getLogStoreOptions configures the log store of a reader or sequencer.
func (n *node) getLogStoreOptions() tilestore.Options {
	options := n.getTileOptions(config.TrustedLogCount)
	options.FS, options.Directory = vfs.Default, filepath.Join(n.config.DataDirectory, "logs")
	return options
}

// getTileOptions configures each tile store of a node that may have logCount logs.
func (n *node) getTileOptions(logCount int) tilestore.Options {
	return tilestore.Options{
		OpenFileLimit:    limitOpenSegments(countFileDescriptors(), logCount),
		PreservesSkipped: func() bool { return n.config.MayRetainLonger() || n.currentConfig.Load().MayRetainLonger() },
	}
}

// limitOpenSegments shares a quarter of a node's descriptors among its logs. Half may be public connections.
func limitOpenSegments(descriptorCount, logCount int) int {
	return min(max(1, descriptorCount/4/logCount), tilestore.DefaultOpenFileLimit)
}

func (n *node) getLogOrigin(logNumber uint16) string {
	return mtc.LogOrigin(n.config.GetCA().ID.TrustAnchorID, logNumber)
}

func (n *node) getLogArchive(logNumber uint16) tilestore.Archive {
	return n.archives.getArchive(n.getLogOrigin(logNumber))
}

// listMaintainedLogs describes the logs of a reader or sequencer replica, which repairs its own segments over RPC. The
// mirrors and readers may still have those that the sequencer has pruned. A log is published as far as it has batch records.
func (n *node) listMaintainedLogs(store *logstore.Store) (logs []maintenance.Log) {
	for number := uint16(1); store != nil && store.GetLog(number) != nil; number++ {
		log := store.GetLog(number)
		maintained := maintenance.Log{
			Origin: n.getLogOrigin(number), Store: log.Tiles, PublishedSize: log.Batches.End(), Verifier: n.keys.ownCA.CAVerifier(),
			PruningLimit: n.getPruningLimit(n.config.GetCA().ID.TrustAnchorID, number),
		}
		for _, mirror := range n.config.Cluster.Mirrors {
			maintained.PeerURLs = append(maintained.PeerURLs, mirror.GetMonitoringURL()+"/"+mtc.OriginHash(maintained.Origin))
		}
		for _, url := range n.config.GetCA().Log.FallbackURLs {
			maintained.PeerURLs = append(maintained.PeerURLs, fmt.Sprintf("%s/%d", url, number))
		}
		logs = append(logs, maintained)
	}
	return logs
}

// getPruningLimit follows reloads of the configuration.
func (n *node) getPruningLimit(caID mtc.TrustAnchorID, logNumber uint16) *uint64 {
	return new(n.currentConfig.Load().GetPruningLimit(caID, logNumber))
}

// startMaintenance looks after the tile stores that listLogs returns, until the node stops.
// listLogs is called on other goroutines, concurrently.
func (n *node) startMaintenance(listLogs func() []maintenance.Log) {
	storage := n.config.Storage
	maintainer := maintenance.New(maintenance.Policy{
		Retention:  time.Duration(storage.RetentionDays) * 24 * time.Hour,
		HasArchive: n.archives.bucket != nil,
		LocalBytes: storage.S3.LocalMiB << 20,
	}, n.logger, n.registry)
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { maintainer.Run(ctx, n.loop, listLogs) })
	n.stopMaintenance = func() {
		cancel()
		group.Wait()
	}
}
