package main

import (
	"context"
	"fmt"

	"heliotrope.example/mtca/internal/node"
)

type restoreBackupCommand struct {
	nodeFlags
	Generation     string `placeholder:"NAME" help:"Start from the snapshot of this generation instead of the newest one."`
	AcceptDataLoss bool   `help:"If the backup's log is damaged, restore the part before the damage."`
	DryRun         bool   `help:"Test the backup: restore it below TMPDIR and delete the result. The node may be running."`
}

func (restoreBackupCommand) Help() string {
	return `Use it after the loss of all disks of a shard or of the sequencer, on one stopped replica whose data directory is
empty. Read docs/backup.md first.

Examples:
  mtca admin restore-backup --config /etc/mtca/shard-1-1/node.toml
  mtca admin restore-backup --config /etc/mtca/shard-1-1/node.toml --dry-run`
}

func (c *restoreBackupCommand) Run(ctx context.Context) error {
	report, err := node.RestoreBackup(ctx, c.Config, node.RestoreOptions{Generation: c.Generation, IsLossAccepted: c.AcceptDataLoss, IsDryRun: c.DryRun})
	if err != nil {
		return err
	}
	if report.Omission != "" {
		fmt.Printf("Skipped the end of the backup: %s.\n", report.Omission)
	}
	if c.DryRun {
		fmt.Printf("Generation %s restores %s. Nothing was changed.\n", report.Generation, report.DescribeState())
		return nil
	}
	fmt.Printf(`Restored %s from generation %s.
Later writes are lost. An account that was deactivated or suspended after that time is active again, and one
whose key changed has its previous key. The sequencer's revocations return with "mtca admin restore-log".
Start all replicas, and then run "mtca admin override-floor --accept-data-loss" on this one.
`, report.DescribeState(), report.Generation)
	return nil
}
