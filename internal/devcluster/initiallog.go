package devcluster

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/offline"
	"heliotrope.example/mtca/internal/tilestore"
)

// describeInitialLog reads the tile store at directory.
func describeInitialLog(directory string) (config.InitialLog, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return config.InitialLog{}, err
	}
	if exists, err := tilestore.Exists(vfs.Default, directory); !exists {
		return config.InitialLog{}, errors.Join(fmt.Errorf("--initial-log %s is not the output of mtca-sim generate-log", directory), err)
	}
	store, err := tilestore.Open(tilestore.Options{FS: vfs.Default, Directory: directory})
	if err != nil {
		return config.InitialLog{}, err
	}
	root, err := store.Root(store.Size())
	return config.InitialLog{Size: store.Size(), Root: root, MinimumIndex: store.MinimumIndex(), Directory: directory}, errors.Join(err, store.Close())
}

// seedLogs gives each node that stores the log, and has none yet, hard links to the segments in directory.
func seedLogs(endpoints *Endpoints, directory string) error {
	for _, member := range endpoints.Nodes {
		if member.Role.StoresLog() {
			if err := offline.SeedLog(member.ConfigFile, directory); err != nil {
				return fmt.Errorf("linking --initial-log into %s, which must be on the same file system: %w", member.Name, err)
			}
		}
	}
	return nil
}
