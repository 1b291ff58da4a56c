// Package datadir locks a node's data directory, checks its owner, and names its subdirectories.
//
// The file owner.json, the stamp, identifies the node and the format version of all other files. The invariants are:
//   - One process at a time uses a directory.
//   - The stamp is durable before the role's first write, so after a crash a directory is stamped or empty.
//   - A node reads no data of another node or of a later format. The exception is isAuthenticatedData.
//   - Nothing is deleted. Data without a readable stamp is renamed, and the node starts empty.
//
// The stamp says nothing about the age of the data. Each role must detect a stale directory itself (invariant I7).
package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/timeutil"
)

const walArchiveDirectoryName = "wal-archive"

// GetRaftPath returns the directory of a replica's Raft log and state database.
func GetRaftPath(settings *config.Node) string { return filepath.Join(settings.DataDirectory, "raft") }

// GetLogStorePath returns the directory of the logs of a reader or sequencer replica.
func GetLogStorePath(settings *config.Node) string {
	return filepath.Join(settings.DataDirectory, "logs")
}

// GetAuditSpoolPath returns the directory of the audit records that no shard has stored yet.
func GetAuditSpoolPath(settings *config.Node) string {
	return filepath.Join(settings.DataDirectory, "audit")
}

// GetWALArchivePath returns the directory of the objects of a wal-archive node.
func GetWALArchivePath(settings *config.Node) string {
	return filepath.Join(settings.DataDirectory, walArchiveDirectoryName)
}

// Directory is the locked data directory of a running node.
type Directory struct {
	// DiscardedCorruption is the error of the stamp for which Open has set the previous contents aside, or nil.
	DiscardedCorruption error

	path         string
	owner        Owner
	logger       *slog.Logger
	lock         io.Closer
	stopWatching func()
}

// Open locks the directory at path for a node that is about to serve. It sets the contents aside if the stamp is corrupt,
// migrates the stamp, and restores it after a deletion until Close.
func Open(path string, owner Owner, logger *slog.Logger) (_ *Directory, err error) {
	d := &Directory{path: path, owner: owner, logger: logger}
	if d.lock, err = lockAndCheck(path, owner, d.handleCorruptOwner); err != nil {
		return nil, err
	}
	if err := migrateOwner(path, owner); err != nil {
		d.lock.Close()
		return nil, fmt.Errorf("data_dir %s: %w", path, err)
	}
	d.stopWatching = d.watchOwner()
	return d, nil
}

// Close releases the lock.
func (d *Directory) Close() error {
	d.stopWatching()
	return d.lock.Close()
}

// Lock locks the directory at path for an offline command, until the result is closed. It migrates nothing, and a corrupt
// stamp is an error. So is a missing one, unless mayCreate is true.
func Lock(path string, owner Owner, mayCreate bool) (io.Closer, error) {
	if _, err := os.Stat(filepath.Join(path, ownerFileName)); err != nil && !mayCreate {
		return nil, fmt.Errorf("data_dir %s is not the directory of a node that has run: %w", path, err)
	}
	return lockAndCheck(path, owner, nil)
}

// lockAndCheck creates the directory at path if need be, locks it until the result is closed, and checks that
// it is empty or belongs to expected. If its stamp is corrupt, it repairs it, or calls handleCorruptOwner and checks again. With a nil
// handleCorruptOwner it does neither.
func lockAndCheck(path string, expected Owner, handleCorruptOwner func(cause error) error) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	lock, err := exclusive.LockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	err = checkOwner(path, expected, handleCorruptOwner != nil)
	if errors.Is(err, errOwnerCorrupt) && handleCorruptOwner != nil {
		if err = handleCorruptOwner(err); err == nil {
			err = checkOwner(path, expected, true)
		}
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("data_dir %s: %w", path, err)
	}
	return lock, nil
}

// watchOwner calls restoreOwner every second, and a last time in stop.
func (d *Directory) watchOwner() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for isRunning := true; isRunning; d.restoreOwner() {
			isRunning = timeutil.Sleep(ctx, time.Second) == nil
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// restoreOwner replaces a stamp that was deleted while the node runs. The role writes its own files again, and the
// next start would reject them without a stamp.
func (d *Directory) restoreOwner() {
	path := filepath.Join(d.path, ownerFileName)
	if !durablefile.IsMissing(vfs.Default, path) {
		return
	}
	if writeOwner(d.path, d.owner) == nil { // After an error, the next call tries again.
		d.logger.Error("replaced a deleted file", "path", path)
	}
}

func (d *Directory) handleCorruptOwner(cause error) error {
	suffix := durablefile.MakeSupersededSuffix(time.Now())
	d.logger.Warn("setting the local data aside and starting empty", "error", cause, "suffix", suffix)
	d.DiscardedCorruption = cause
	return renameUnownedData(d.path, suffix)
}

// renameUnownedData sets aside the contents of a data directory whose stamp is corrupt, because they may be another
// node's. The stamp is the last, so the next start continues after a crash.
func renameUnownedData(path, suffix string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); isDataName(name) && name != ownerFileName {
			if err := durablefile.RenameWithSuffix(vfs.Default, filepath.Join(path, name), suffix); err != nil {
				return err
			}
		}
	}
	return durablefile.RenameWithSuffix(vfs.Default, filepath.Join(path, ownerFileName), suffix)
}

// isDataName reports whether name, in a data directory, may be read by the node's role.
func isDataName(name string) bool {
	return name != "lost+found" && !strings.HasPrefix(name, durablefile.TemporaryPrefix) && !strings.Contains(name, durablefile.SupersededInfix)
}

// isAuthenticatedData reports whether name needs no stamp, because its readers detect the data of another CA.
func isAuthenticatedData(role config.Role, name string) bool {
	return role == config.RoleWALArchive && name == walArchiveDirectoryName
}
