package node

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/internal/walarchive/archiveapi"
	"heliotrope.example/mtca/internal/walarchive/archivenode"
	"heliotrope.example/mtca/internal/walarchive/s3store"
)

const (
	walArchiveDirectoryName = "wal-archive"
	// walArchiveParallelism keeps the parts of a snapshot that are in transit within the queue of one connection.
	walArchiveParallelism = 8
	offlineArchiveTimeout = 5 * time.Second
)

func (n *node) getWALArchiveDirectory() string {
	return filepath.Join(n.config.DataDirectory, walArchiveDirectoryName)
}

func (n *node) startWALArchive() *role {
	server := archivenode.Start(archivenode.Config{
		Disk: archivenode.DiskOptions{FS: vfs.Default, Directory: n.getWALArchiveDirectory(), Logger: n.logger},
		Mux:  n.mux, GetGroup: config.GetReplicaGroup, Registerer: n.registry,
	})
	return &role{close: server.Close, getStatus: func() nodeapi.RoleStatus {
		status := server.GetStatus()
		return nodeapi.RoleStatus{Ready: status.Reason == "", Reason: status.Reason, Fault: status.Fault, Details: status}
	}}
}

func (n *node) checkWALArchive(ctx context.Context, report *StorageReport) (err error) {
	report.ObjectCount, err = archivenode.CheckObjects(ctx, vfs.Default, n.getWALArchiveDirectory(), report.addProblem)
	if err == nil && report.ObjectCount == 0 {
		return fmt.Errorf("data_dir %s has no objects: the node has lost them, or has stored none yet", n.config.DataDirectory)
	}
	return err
}

// ArchiveDistance compares the end of a stopped replica's Raft log with that of its group's archive. A disk that has
// lost its newest log files equals an older one, so nothing else shows that loss.
type ArchiveDistance struct {
	LastIndex    uint64 `json:"last_index"`
	ArchiveIndex uint64 `json:"archive_index"`
	// Error, unless it is "", says why the indexes are unknown.
	Error string `json:"error,omitzero"`
}

// measureArchiveDistance returns nil unless the node is a replica with an archive.
func (n *node) measureArchiveDistance(ctx context.Context) *ArchiveDistance {
	defer n.peers.close()
	archive, err := n.openWALArchive()
	if err != nil {
		return &ArchiveDistance{Error: err.Error()}
	} else if archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, offlineArchiveTimeout)
	defer cancel()
	head, headErr := archive.FindHead(ctx)
	lastIndex, logErr := raftgroup.ReadLastIndex(vfs.Default, n.getRaftDirectory())
	if err := cmp.Or(logErr, headErr); err != nil {
		return &ArchiveDistance{Error: err.Error()}
	}
	return &ArchiveDistance{LastIndex: lastIndex, ArchiveIndex: head.Last.Index}
}

// openWALArchive returns the archive of this replica's group, or nil if the cluster file gives it none.
func (n *node) openWALArchive() (*walarchive.Archive, error) {
	group := n.config.Member.Group
	if group == "" {
		return nil, nil
	}
	location, found := n.config.Cluster.FindWALArchive(group)
	if !found {
		return nil, nil
	}
	store, err := n.newWALStore(location)
	if err != nil {
		return nil, err
	}
	return walarchive.New(walarchive.Options{
		Store: store, Group: group, Key: n.keys.walArchiveKey, CA: n.config.GetCA().ID.String() + " " + string(n.keys.identity),
		Parallelism: walArchiveParallelism, Logger: n.logger,
	})
}

func (n *node) newWALStore(location config.WALStore) (walarchive.Store, error) {
	if member, isNode := n.config.Cluster.FindMember(location.NodeName); isNode {
		return &archiveapi.Client{NodeName: member.Name, Caller: n.peers.getClient(member, true), BulkCaller: n.peers.getClient(member, false)}, nil
	}
	clientConfig, err := loadBucketConfig(location.Bucket, n.resolveClusterPath(location.Bucket.SecretKeyFile))
	if err != nil {
		return nil, fmt.Errorf("wal_archives: s3.%w", err)
	}
	return s3store.New(clientConfig, location.Bucket.Prefix, n.config.Member.Group)
}

// applyWALArchiveStatus adds the leader's view of its group's archive.
func (n *node) applyWALArchiveStatus(status *nodeapi.RoleStatus, archive raftgroup.ArchiveStatus) {
	switch {
	case archive == raftgroup.ArchiveStatus{}:
	case n.walArchive == nil:
		status.Warnings = append(slices.Clip(status.Warnings),
			"the group has no WAL archive, so it does not survive the loss of most of its disks; see docs/operation/wal-archive.md")
	default:
		status.WALArchive = &nodeapi.WALArchiveStatus{
			IsComplete: archive.IsComplete, Problem: archive.Problem, LastProblem: archive.LastProblem,
			Generation: archive.Generation, Index: archive.Index,
		}
	}
}

// hasSameWALArchive reports whether this node's group, if it has one, keeps its store in cluster. Its node may move.
func (n *node) hasSameWALArchive(cluster *config.Cluster) bool {
	current, _ := n.config.Cluster.FindWALArchive(n.config.Member.Group)
	next, _ := cluster.FindWALArchive(n.config.Member.Group)
	return next == current
}
