// Package storagecheck implements `mtca admin check-storage`, which verifies the data directory of a stopped node or a backup.
//
// A node records what it has confirmed apart from the data itself: a replica in its Raft state, a reader or mirror in its
// state files. The check verifies that record, derives from it the size and root that each log must reach, and then
// verifies the tiles and batch records against them. The invariants are:
//   - Corruption is a problem in the Report. An error means that the check is incomplete.
//   - A directory without such a record never passes, because a lost directory looks like a new one.
//   - The check migrates nothing, so the program that wrote a backup can still read it.
//
// An intact but stale directory passes. For a replica, ArchiveDistance shows how stale it is.
package storagecheck

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/node/datadir"
	"heliotrope.example/mtca/internal/node/offline"
	"heliotrope.example/mtca/internal/node/stores"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// checker adds the findings about one locked data directory to report.
type checker struct {
	node           *offline.Node
	report         *Report
	reportProgress ProgressFunc
}

// Run verifies the data directory of the stopped node that the file at configPath describes, and changes
// nothing. Corruption is in the report; an error means that the check did not run.
func Run(ctx context.Context, configPath string, reportProgress ProgressFunc) (*Report, error) {
	report := &Report{}
	return report, offline.Run(configPath, false, func(node *offline.Node) error {
		c := &checker{node: node, report: report, reportProgress: reportProgress}
		return c.checkDirectory(ctx)
	})
}

func (c *checker) checkDirectory(ctx context.Context) error {
	if c.node.Config.Role == config.RoleWALArchive {
		return c.checkWALArchive(ctx)
	}
	targets, hasRecord := c.checkState()
	c.report.addProblem("audit records", audit.CheckSpool(datadir.GetAuditSpoolPath(c.node.Config)))
	if hasRecord {
		c.report.ArchiveDistance = c.measureArchiveDistance(ctx)
	}
	for index, log := range c.node.Logs.ListStoredLogs() {
		var target logstore.Target
		if index < len(targets) {
			target = targets[index]
		}
		if _, err := os.Stat(log.Directory); errors.Is(err, fs.ErrNotExist) && target.Size == 0 {
			continue
		}
		err := c.checkTiles(ctx, log, &target)
		if errors.Is(err, tilestore.ErrArchiveUnavailable) {
			return fmt.Errorf("the check is incomplete; repeat it when the bucket answers: %w", err)
		}
		c.report.addProblem(log.Directory, err)
		if c.node.Config.Role != config.RoleMirror {
			c.report.addProblem("batch records", logstore.CheckBatches(vfs.Default, datadir.GetLogStorePath(c.node.Config), log.Number, target))
		}
	}
	if !hasRecord && len(c.report.Problems) == 0 {
		return fmt.Errorf("data_dir %s has no record of confirmed data: the node has lost it, or has stored none yet", c.node.Config.DataDirectory)
	}
	return ctx.Err()
}

// checkState verifies the files in which the node records what it has confirmed, and returns what its logs must
// therefore contain, in the order of ListStoredLogs. hasRecord is false if the role has such files and all are absent.
func (c *checker) checkState() (targets []logstore.Target, hasRecord bool) {
	var err error
	switch c.node.Config.Role {
	case config.RoleMirror:
		for _, log := range c.node.Logs.ListStoredLogs() {
			cosigned, err := mirror.CheckState(vfs.Default, c.node.Config.DataDirectory, log.Origin)
			c.report.addProblem("state", err)
			targets = append(targets, logstore.Target{Size: cosigned.Size, Root: cosigned.Root})
			hasRecord = hasRecord || !durablefile.IsMissing(vfs.Default, log.Directory) // CheckState then requires the record.
		}
	case config.RoleReader:
		if _, err = os.Stat(datadir.GetLogStorePath(c.node.Config)); err == nil {
			targets, err = logstore.CheckReaderFiles(vfs.Default, datadir.GetLogStorePath(c.node.Config))
		}
		c.report.addProblem("state", err)
		hasRecord = len(targets) > 0
	case config.RoleSequencer:
		c.report.addProblem("Raft", raftgroup.CheckDirectory(vfs.Default, datadir.GetRaftPath(c.node.Config), func(state pebble.Reader, hasLaterCommands bool) error {
			hasRecord = true
			targets, err = sequencer.ReadTargets(state)
			for i := range targets {
				targets[i].MayHaveLaterDeletions = hasLaterCommands
			}
			return err
		}))
	case config.RoleShard:
		c.report.addProblem("Raft", raftgroup.CheckDirectory(vfs.Default, datadir.GetRaftPath(c.node.Config), func(pebble.Reader, bool) error {
			hasRecord = true
			return nil
		}))
	default:
		hasRecord = true
	}
	return targets, hasRecord
}

// checkTiles verifies the tile store of log, and clears target.MayHaveLaterDeletions if its entries rule those out.
func (c *checker) checkTiles(ctx context.Context, log stores.StoredLog, target *logstore.Target) error {
	if exists, err := tilestore.Exists(vfs.Default, log.Directory); !exists { // Open would create a store.
		return errors.Join(errors.New("the tile store has no manifest"), err)
	}
	store, err := tilestore.Open(tilestore.Options{
		FS: vfs.Default, Directory: log.Directory, OpenFileLimit: c.node.Logs.GetTileOptions(1).OpenFileLimit, Archive: c.node.Logs.GetArchive(log.Origin),
	})
	if err != nil {
		return err
	}
	defer store.Close()
	logReport := LogReport{Origin: log.Origin, MinimumIndex: store.MinimumIndex(), Size: store.Size()}
	corrupt, err := store.Check(ctx, func(entryCount uint64) { c.reportProgress(logReport, entryCount) })
	if len(corrupt) > 0 && err == nil { // The node may have pruned its archive since this backup.
		logReport.MinimumIndex, err = store.FindArchivedMinimum()
	}
	for _, segment := range corrupt {
		if segment.Number*store.SegmentSize() >= logReport.MinimumIndex || store.Repairer.HasSegmentFile(segment.Number) {
			c.report.addProblem(log.Directory, segment)
		}
	}
	root, rootErr := store.Root(store.Size())
	logReport.Root = root
	c.report.Logs = append(c.report.Logs, logReport)
	target.MayHaveLaterDeletions = target.MayHaveLaterDeletions && !c.isMissingUnexpiredBatches(log, store)
	return errors.Join(err, rootErr, checkTarget(store, *target))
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
func (c *checker) isMissingUnexpiredBatches(log stores.StoredLog, store *tilestore.Store) bool {
	start, err := logstore.FindBatchStart(vfs.Default, datadir.GetLogStorePath(c.node.Config), log.Number)
	if start = min(start, store.Size()); err != nil || start == 0 {
		return false
	}
	entries, err := store.ReadEntries(start-1, start)
	if err != nil { // The entry is pruned, or its corruption is reported.
		return false
	}
	notAfter, _, err := mtc.SummarizeEntry(entries[0])
	return err == nil && notAfter > time.Now().Unix()
}
