package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/backup"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/shard"
)

// RestoreOptions are the operator's choices for RestoreBackup.
type RestoreOptions struct {
	// Generation is empty for the newest one.
	Generation     string
	IsLossAccepted bool
	// IsDryRun restores into a temporary directory, which may be done beside a running node, and deletes the result.
	IsDryRun bool
}

// RestoreBackup fills the empty data directory of the stopped replica that the file at configPath describes from the
// backup of its group. After an error that directory holds no state.
func RestoreBackup(ctx context.Context, configPath string, options RestoreOptions) (report *backup.Report, err error) {
	n, err := newNode(configPath)
	if err != nil {
		return nil, err
	}
	if n.config.Member.Group == "" {
		return nil, fmt.Errorf("%s is a %s, but only shards and the sequencer have a backup", n.config.Name, n.config.Role)
	}
	repository, err := n.openRepository(n.config.Cluster.Backup)
	if err != nil {
		return nil, err
	} else if repository == nil {
		return nil, fmt.Errorf("%s has neither backup.directory nor backup.s3.endpoint", n.config.Files.Cluster)
	}
	selection, err := repository.Select(ctx, options.Generation)
	if err != nil {
		return nil, err
	}
	if options.IsDryRun {
		staging, err := os.MkdirTemp("", "mtca-restore-")
		if err != nil {
			return nil, err
		}
		report, err = n.restoreInto(ctx, staging, selection, options)
		return report, errors.Join(err, os.RemoveAll(staging))
	}
	lock, err := claimDataDirectory(n.config.DataDirectory, newOwner(n.config, n.keys))
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	return n.restoreDataDirectory(ctx, selection, options)
}

func (n *node) restoreDataDirectory(ctx context.Context, selection *backup.Selection, options RestoreOptions) (report *backup.Report, err error) {
	targets := []string{n.getRaftDirectory()}
	if n.config.Role == config.RoleSequencer {
		targets = []string{n.getLogStoreOptions().Directory, n.getRaftDirectory()}
	}
	for _, target := range targets {
		if _, err := os.Stat(target); err == nil {
			return nil, fmt.Errorf("data_dir %s is not empty, and may be newer than the backup; move it away first", n.config.DataDirectory)
		}
	}
	staging := filepath.Join(n.config.DataDirectory, "restore")
	if err := os.RemoveAll(staging); err != nil { // An interrupted restore leaves it.
		return nil, err
	}
	defer func() {
		err = errors.Join(err, os.RemoveAll(staging), durablefile.SyncDirectory(vfs.Default, n.config.DataDirectory))
	}()
	if report, err = n.restoreInto(ctx, staging, selection, options); err != nil {
		return nil, err
	}
	// The Raft directory comes last. Without it, the node counts as empty.
	for _, target := range targets {
		if err := os.Rename(filepath.Join(staging, filepath.Base(target)), target); err != nil {
			return nil, err
		}
	}
	return report, nil
}

// restoreInto writes the contents of a data directory to directory.
func (n *node) restoreInto(ctx context.Context, directory string, selection *backup.Selection, options RestoreOptions) (report *backup.Report, err error) {
	raftConfig := raftgroup.Config{
		FS: vfs.Default, Directory: filepath.Join(directory, filepath.Base(n.getRaftDirectory())), Group: n.config.Member.Group, Logger: n.logger,
	}
	var restorer *raftgroup.Restorer
	var importExternal func([]byte) error
	if n.config.Role == config.RoleShard {
		restorer, err = shard.NewRestorer(raftConfig, uint16(n.config.Member.ShardIndex))
	} else {
		tiles := n.getLogStoreOptions()
		tiles.Directory = filepath.Join(directory, filepath.Base(tiles.Directory))
		store, openError := logstore.Open(logstore.Options{Tiles: tiles, Logger: n.logger})
		if openError != nil {
			return nil, openError
		}
		defer func() { err = errors.Join(err, store.Sync(), store.Close()) }()
		initial := n.config.Cluster.Sequencer.InitialLog
		restorer, err = sequencer.NewRestorer(raftConfig, store, sequencer.InitialLog{Size: initial.Size, Root: initial.Root})
		importExternal = store.Import
	}
	if err != nil {
		return nil, err
	}
	report, err = selection.Restore(ctx, restorer, importExternal, options.IsLossAccepted)
	return report, errors.Join(err, restorer.Close())
}
