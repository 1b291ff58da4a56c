package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/timeutil"
)

const archivePollInterval = 200 * time.Millisecond

type archiveAuditCommand struct {
	nodeFlags
	Shard []uint16 `placeholder:"NUMBER" help:"Only these shards, numbered from 1; repeatable."`
}

func (archiveAuditCommand) Help() string {
	return `The node is any frontend. Shards with a [storage.s3] table archive by themselves beyond local_mib; this command
does it now for all records but those of operations. Queries find them as before.

Example:
  mtca admin archive-audit --config /etc/mtca/frontend-1/node.toml`
}

func (c *archiveAuditCommand) Run(ctx context.Context) error {
	client, shards, err := listAuditShards(ctx, c.nodeFlags, c.Shard)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		request := &frontend.ArchiveAuditRequest{Shard: shard}
		progress, err := frontend.ArchiveAudit.Call(ctx, client, request)
		for err == nil && progress.RemainingCount > 0 {
			if progress.Error != "" {
				return fmt.Errorf("shard %d keeps %d segments on its disks: %s", shard+1, progress.RemainingCount, progress.Error)
			}
			if err = timeutil.Sleep(ctx, archivePollInterval); err == nil {
				progress, err = frontend.PollArchiveAudit.Call(ctx, client, request)
			}
		}
		if err != nil {
			return err
		}
		fmt.Printf("Archived the audit trail of shard %d.\n", shard+1)
	}
	return nil
}

type copyAuditCommand struct {
	nodeFlags
	From uint16 `required:"" placeholder:"NUMBER" help:"The shard that receives no new orders, numbered from 1."`
	To   uint16 `default:"1" placeholder:"NUMBER" help:"The shard that keeps the copy."`
}

func (copyAuditCommand) Help() string {
	return `The node is any frontend. Run it before you remove a shard. After a failure, run it again.

Example:
  mtca admin copy-audit --config /etc/mtca/frontend-1/node.toml --from 3`
}

func (c *copyAuditCommand) Run(ctx context.Context) error {
	if c.From == 0 || c.To == 0 {
		return usageError{errors.New("--from and --to number the shards from 1")}
	}
	reply, err := callOperation(ctx, c.nodeFlags, frontend.CopyAudit, &frontend.CopyAuditRequest{From: c.From - 1, To: c.To - 1})
	if err != nil {
		return err
	}
	fmt.Printf("Copied %d audit records from shard %d to shard %d.\n", reply.RecordCount, c.From, c.To)
	return nil
}
