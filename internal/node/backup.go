package node

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/backup"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/nodeapi"
)

// maxBackupAgeSeconds is the age of a backup beyond which the status has a warning.
const maxBackupAgeSeconds = 60

// backupService runs the writer that the cluster file asks for. After the start, its fields other than writer belong to reloads.
type backupService struct {
	source       backup.Source
	writtenBytes prometheus.Counter
	writer       atomic.Pointer[backup.Writer] // nil without a destination
	stopWriter   func()
	digest       string // of the settings and the secret in effect
}

// openRepository returns the backup of this node's group, or nil. It makes no request to the destination.
func (n *node) openRepository(settings config.Backup) (*backup.Repository, error) {
	if !settings.IsEnabled() {
		return nil, nil
	}
	repository := &backup.Repository{
		Destination: backup.Directory(settings.Directory),
		Identity:    backup.Identity{CA: newOwner(n.config, n.keys).KeyHash, Group: n.config.Member.Group},
	}
	var err error
	if s3 := settings.S3.GetBucket(); s3.Endpoint != "" {
		s3.SecretKeyFile, repository.Prefix = n.resolveClusterPath(s3.SecretKeyFile), s3.Prefix
		repository.Destination, err = openBucket(s3, "backup.s3")
	}
	return repository, err
}

// startBackup backs source up until stopBackup.
func (n *node) startBackup(source backup.Source) error {
	metrics, labels := promauto.With(n.registry), prometheus.Labels{"group": n.config.Member.Group}
	n.backup = &backupService{source: source, stopWriter: func() {}, writtenBytes: metrics.NewCounter(prometheus.CounterOpts{
		Name: "mtca_backup_written_bytes_total", Help: "Bytes of snapshots and log that the node has written to the backup.",
	})}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "mtca_backup_age_seconds", Help: "On a leader with a backup, the time since the last moment that it covers; otherwise 0.", ConstLabels: labels,
	}, func() float64 {
		if status := n.backup.getStatus(); status != nil {
			return status.AgeSeconds
		}
		return 0
	})
	apply, err := n.prepareBackup(n.config)
	if err == nil {
		apply()
	}
	return err
}

// prepareBackup returns a function that replaces the writer by one for settings. The new one continues the backup.
func (n *node) prepareBackup(settings *config.Node) (apply func(), err error) {
	service := n.backup
	if service == nil {
		return func() {}, nil
	}
	next := settings.Cluster.Backup
	repository, err := n.openRepository(next)
	if err != nil {
		return nil, err
	}
	var secret []byte
	if next.S3.Endpoint != "" {
		if secret, err = os.ReadFile(n.resolveClusterPath(next.S3.SecretKeyFile)); err != nil {
			return nil, err
		}
	}
	return func() {
		digest := formatDigest(fmt.Append(secret, next))
		if digest == service.digest { // A restart would abandon the snapshot in progress.
			return
		}
		service.digest = digest
		if service.stopWriter(); repository == nil {
			service.writer.Store(nil)
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		service.stopWriter = cancel
		service.writer.Store(backup.StartWriter(ctx, backup.Config{
			Source: service.source, Repository: repository, SnapshotInterval: next.SnapshotInterval.Duration,
			GenerationCount: next.GenerationCount, Logger: n.logger, WrittenBytes: service.writtenBytes,
		}))
	}, nil
}

// stopBackup does not wait for the writer, which a file system that hangs would block.
func (n *node) stopBackup() {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	if n.backup != nil {
		n.backup.stopWriter()
	}
}

func (s *backupService) getStatus() *backup.Status {
	if s == nil {
		return nil
	}
	if writer := s.writer.Load(); writer != nil {
		return writer.GetStatus()
	}
	return nil
}

func (n *node) applyBackupStatus(status *nodeapi.RoleStatus) {
	if status.Backup = n.backup.getStatus(); status.Backup != nil && (status.Backup.Error != "" || status.Backup.AgeSeconds > maxBackupAgeSeconds) {
		status.Warnings = append(status.Warnings, "the backup "+status.Backup.Describe())
	}
}
