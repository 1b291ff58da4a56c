package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/timeutil"
)

type moveShardCommand struct {
	nodeFlags
	confirmationFlag
}

func (moveShardCommand) Help() string {
	return `The node is any replica of a shard that has a successor in the cluster file, and no order from the last 10 days.
The move cannot be undone. It goes on if this command is interrupted; run it again to wait for the end. See docs/membership.md.

Example:
  mtca admin move-shard --config /etc/mtca/shard-2-1/node.toml`
}

func (c *moveShardCommand) Run(ctx context.Context) error {
	move, err := callOperation(ctx, c.nodeFlags, nodeapi.GetShardMove, &admin.Empty{})
	if err != nil {
		return err
	}
	if !move.IsComplete {
		if err := c.confirmAction(ctx, describeShardMove(move)); err != nil {
			return err
		}
	}
	if _, err := callOperation(ctx, c.nodeFlags, nodeapi.MoveShard, &admin.Empty{}); err != nil {
		return err
	}
	for delay := 100 * time.Millisecond; ; delay = min(2*delay, 10*time.Second) {
		if err := timeutil.Sleep(ctx, delay); err != nil {
			return err
		}
		move, err := callOperation(ctx, c.nodeFlags, nodeapi.GetShardMove, &admin.Empty{})
		if err != nil {
			return err
		}
		if move.IsComplete {
			fmt.Printf("Moved %d records to %s.\n", move.RecordCount, move.Successor)
			return nil
		}
		fmt.Fprintf(os.Stderr, "%s has %d records so far\n", move.Successor, move.RecordCount)
	}
}

func describeShardMove(move *nodeapi.ShardMove) string {
	text := fmt.Sprintf("This moves the accounts, rate limit overrides and issuance records of %s to %s. %[1]s will never take an order again.", move.Source, move.Successor)
	if move.RecordCount > 0 {
		text += fmt.Sprintf("\n%s already has %d records.", move.Successor, move.RecordCount)
	}
	return text
}
