package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// storedLog is a log that a node may hold.
type storedLog struct {
	number    uint16
	origin    string
	directory string // of its tile store
}

func (n *node) listStoredLogs() (logs []storedLog) {
	switch n.config.Role {
	case config.RoleMirror:
		for _, ca := range n.keys.mirroredCAs {
			for _, number := range ca.LogNumbers {
				origin := mtc.LogOrigin(ca.Verifier.ID(), number)
				logs = append(logs, storedLog{number, origin, mirror.GetStoreDirectory(vfs.Default, n.config.DataDirectory, origin)})
			}
		}
	case config.RoleSequencer, config.RoleReader:
		for number := uint16(1); number <= config.TrustedLogCount; number++ {
			logs = append(logs, storedLog{number, n.getLogOrigin(number), logstore.GetTileDirectory(vfs.Default, n.getLogStoreOptions().Directory, number)})
		}
	}
	return logs
}

// runOffline calls work with the node that the file at configPath describes, while it holds the lock of the node's data
// directory.
func runOffline(configPath string, createDirectory bool, work func(*node) error) error {
	n, err := newNode(configPath)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(n.config.DataDirectory, ownerFileName)); err != nil && !createDirectory {
		return fmt.Errorf("data_dir %s is not the directory of a node that has run: %w", n.config.DataDirectory, err)
	}
	lock, err := claimDataDirectory(n.config.DataDirectory, newOwner(n.config, n.keys), nil)
	if err != nil {
		return err
	}
	defer lock.Close()
	return work(n)
}

// SeedLog gives a stopped node that stores logs, but has none yet, the tile store at sourceDirectory as its first log.
func SeedLog(configPath, sourceDirectory string) error {
	return runOffline(configPath, true, func(n *node) error {
		directory := n.listStoredLogs()[0].directory
		if exists, err := tilestore.Exists(vfs.Default, directory); err != nil || exists {
			return err
		}
		return tilestore.Clone(vfs.Default, sourceDirectory, directory)
	})
}

// StorageReport is the result of CheckStorage.
type StorageReport struct {
	Logs []LogReport `json:"logs"`
	// ObjectCount is that of a wal-archive node.
	ObjectCount int `json:"object_count,omitzero"`
	// ArchiveDistance is that of a replica whose group has a WAL archive.
	ArchiveDistance *ArchiveDistance `json:"wal_archive,omitzero"`
	Problems        []string         `json:"problems"`
}

// LogReport describes one log of a node. Root is zero if damage prevents computing it.
type LogReport struct {
	Origin       string   `json:"origin"`
	MinimumIndex uint64   `json:"minimum_index"`
	Size         uint64   `json:"size"`
	Root         mtc.Hash `json:"root,omitzero"`
}

func (r *StorageReport) addProblem(subject string, err error) {
	if err != nil {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: %v", subject, err))
	}
}

// ProgressFunc receives the number of checked entries of a log.
type ProgressFunc func(log LogReport, entryCount uint64)

// CheckStorage verifies the data directory of the stopped node that the file at configPath describes, and changes
// nothing. Damage is in the report; an error means that the check did not run.
func CheckStorage(ctx context.Context, configPath string, reportProgress ProgressFunc) (*StorageReport, error) {
	report := &StorageReport{}
	return report, runOffline(configPath, false, func(n *node) error {
		if n.config.Role == config.RoleWALArchive {
			return n.checkWALArchive(ctx, report)
		}
		targets, hasRecord := n.checkState(report)
		if hasRecord {
			report.ArchiveDistance = n.measureArchiveDistance(ctx)
		}
		for index, log := range n.listStoredLogs() {
			var target logstore.Target
			if index < len(targets) {
				target = targets[index]
			}
			if _, err := os.Stat(log.directory); errors.Is(err, fs.ErrNotExist) && target.Size == 0 {
				continue
			}
			err := n.checkTiles(ctx, log, &target, report, reportProgress)
			if errors.Is(err, tilestore.ErrArchiveUnavailable) {
				return fmt.Errorf("the check is incomplete; repeat it when the bucket answers: %w", err)
			}
			report.addProblem(log.directory, err)
			if n.config.Role != config.RoleMirror {
				report.addProblem("batch records", logstore.CheckBatches(vfs.Default, n.getLogStoreOptions().Directory, log.number, target))
			}
		}
		if !hasRecord && len(report.Problems) == 0 {
			return fmt.Errorf("data_dir %s has no record of confirmed data: the node has lost it, or has stored none yet", n.config.DataDirectory)
		}
		return ctx.Err()
	})
}

// checkState verifies the files in which the node records what it has confirmed, and returns what its logs must
// therefore hold, in the order of listStoredLogs. hasRecord is false if the role has such files and all are absent.
func (n *node) checkState(report *StorageReport) (targets []logstore.Target, hasRecord bool) {
	var err error
	switch n.config.Role {
	case config.RoleMirror:
		for _, log := range n.listStoredLogs() {
			cosigned, err := mirror.CheckState(vfs.Default, n.config.DataDirectory, log.origin)
			report.addProblem("state", err)
			targets = append(targets, logstore.Target{Size: cosigned.Size, Root: cosigned.Root})
			hasRecord = hasRecord || !durablefile.IsMissing(vfs.Default, log.directory) // CheckState then requires the record.
		}
	case config.RoleReader:
		if _, err = os.Stat(n.getLogStoreOptions().Directory); err == nil {
			targets, err = logstore.CheckReaderFiles(vfs.Default, n.getLogStoreOptions().Directory)
		}
		report.addProblem("state", err)
		hasRecord = len(targets) > 0
	case config.RoleSequencer:
		report.addProblem("Raft", raftgroup.CheckDirectory(vfs.Default, n.getRaftDirectory(), func(state pebble.Reader, hasLaterCommands bool) error {
			hasRecord = true
			targets, err = sequencer.ReadTargets(state)
			for i := range targets {
				targets[i].MayHaveLaterDeletions = hasLaterCommands
			}
			return err
		}))
	case config.RoleShard:
		report.addProblem("Raft", raftgroup.CheckDirectory(vfs.Default, n.getRaftDirectory(), func(pebble.Reader, bool) error {
			hasRecord = true
			return nil
		}))
	default:
		hasRecord = true
	}
	return targets, hasRecord
}

// checkTarget compares the entries of store with what the node has recorded of them.
func checkTarget(store *tilestore.Store, target logstore.Target) error {
	if store.Size() < target.Size {
		return fmt.Errorf("%w: it has %d entries, but the node has confirmed %d", tilestore.ErrCorrupt, store.Size(), target.Size)
	}
	if target.Size <= store.MinimumIndex() {
		return nil
	}
	root, err := store.Root(target.Size)
	if err == nil && root != target.Root {
		return fmt.Errorf("%w: the root of size %d is %v, but the node has confirmed %v", tilestore.ErrConflict, target.Size, root, target.Root)
	}
	return err
}

// isMissingUnexpiredBatches reports whether the entry before the first batch file is unexpired, so that no command has deleted its record.
func (n *node) isMissingUnexpiredBatches(log storedLog, store *tilestore.Store) bool {
	start, err := logstore.FindBatchStart(vfs.Default, n.getLogStoreOptions().Directory, log.number)
	if start = min(start, store.Size()); err != nil || start == 0 {
		return false
	}
	entries, err := store.ReadEntries(start-1, start)
	if err != nil { // The entry is pruned, or its damage is reported.
		return false
	}
	notAfter, _, err := mtc.SummarizeEntry(entries[0])
	return err == nil && notAfter > time.Now().Unix()
}

// checkTiles verifies the tile store of log, and clears target.MayHaveLaterDeletions if its entries rule those out.
func (n *node) checkTiles(ctx context.Context, log storedLog, target *logstore.Target, report *StorageReport, reportProgress ProgressFunc) error {
	if exists, err := tilestore.Exists(vfs.Default, log.directory); !exists { // Open would create a store.
		return errors.Join(errors.New("the tile store has no manifest"), err)
	}
	store, err := tilestore.Open(tilestore.Options{FS: vfs.Default, Directory: log.directory, OpenFileLimit: n.getTileOptions(1).OpenFileLimit, Archive: n.archives.getArchive(log.origin)})
	if err != nil {
		return err
	}
	defer store.Close()
	logReport := LogReport{Origin: log.origin, MinimumIndex: store.MinimumIndex(), Size: store.Size()}
	damaged, err := store.Check(ctx, func(entryCount uint64) { reportProgress(logReport, entryCount) })
	if len(damaged) > 0 && err == nil { // The node may have pruned its archive since this backup.
		logReport.MinimumIndex, err = store.FindArchivedMinimum()
	}
	for _, segment := range damaged {
		if segment.Number*store.SegmentSize() >= logReport.MinimumIndex || store.Repairer.HasSegmentFile(segment.Number) {
			report.addProblem(log.directory, segment)
		}
	}
	root, rootErr := store.Root(store.Size())
	logReport.Root = root
	report.Logs = append(report.Logs, logReport)
	target.MayHaveLaterDeletions = target.MayHaveLaterDeletions && !n.isMissingUnexpiredBatches(log, store)
	return errors.Join(err, rootErr, checkTarget(store, *target))
}
