// Package offline works on the data directory of a stopped node, and fills those of nodes that have never run. Each
// function takes the path of a node file. A directory is written only under its lock, so never while its node runs.
package offline

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/liveconfig"
	"heliotrope.example/mtca/internal/node/stores"
	"heliotrope.example/mtca/internal/tilestore"
)

// Node is a node that does not run.
type Node struct {
	Config *config.Node
	Live   *liveconfig.Store
	Logs   *stores.Logs
	Logger *slog.Logger
}

func loadNode(configPath string) (*Node, error) {
	live, err := liveconfig.Load(configPath)
	if err != nil {
		return nil, err
	}
	logs, err := stores.NewLogs(live)
	if err != nil {
		return nil, err
	}
	return &Node{Config: live.Initial, Live: live, Logs: logs, Logger: live.NewLogger()}, nil
}

// Run calls work with the node that the file at configPath describes, while it holds the lock of the node's data directory.
func Run(configPath string, createDirectory bool, work func(*Node) error) error {
	n, err := loadNode(configPath)
	if err != nil {
		return err
	}
	lock, err := datadir.Lock(n.Config.DataDirectory, n.Live.GetOwner(), createDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return work(n)
}

// SeedLog gives a stopped node that stores logs, but has none yet, the tile store at sourceDirectory as its first log.
func SeedLog(configPath, sourceDirectory string) error {
	return Run(configPath, true, func(n *Node) error {
		directory := n.Logs.ListStoredLogs()[0].Directory
		if exists, err := tilestore.Exists(vfs.Default, directory); err != nil || exists {
			return err
		}
		return tilestore.Clone(vfs.Default, sourceDirectory, directory)
	})
}
