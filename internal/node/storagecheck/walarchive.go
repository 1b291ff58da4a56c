package storagecheck

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/peers"
	"heliotrope.example/mtca/internal/node/stores"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/walarchive/archivenode"
)

const archiveTimeout = 5 * time.Second

func (c *checker) checkWALArchive(ctx context.Context) (err error) {
	c.report.ObjectCount, err = archivenode.CheckObjects(ctx, vfs.Default, datadir.GetWALArchivePath(c.node.Config), c.report.addProblem)
	if err == nil && c.report.ObjectCount == 0 {
		return fmt.Errorf("data_dir %s has no objects: the node has lost them, or has stored none yet", c.node.Config.DataDirectory)
	}
	return err
}

// measureArchiveDistance returns nil unless the node is a replica with an archive.
func (c *checker) measureArchiveDistance(ctx context.Context) *ArchiveDistance {
	network := peers.NewNetwork(c.node.Live, c.node.Logger, func(error) {}) // A stopped node has no audit trail.
	defer network.CloseClients()
	archive, err := stores.OpenWALArchive(c.node.Live, network, c.node.Logger)
	if err != nil {
		return &ArchiveDistance{Error: err.Error()}
	} else if archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	head, headErr := archive.FindHead(ctx)
	lastIndex, logErr := raftgroup.ReadLastIndex(vfs.Default, datadir.GetRaftPath(c.node.Config))
	if err := cmp.Or(logErr, headErr); err != nil {
		return &ArchiveDistance{Error: err.Error()}
	}
	return &ArchiveDistance{LastIndex: lastIndex, ArchiveIndex: head.Last.Index}
}
