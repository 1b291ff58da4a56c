package main

import (
	"context"
	"fmt"

	"heliotrope.example/mtca/internal/mirror"
)

type discardPendingCommand struct {
	nodeFlags
	Origin string `required:"" help:"The origin of the log, as the mirror's /status lists it."`
}

func (discardPendingCommand) Help() string {
	return `A mirror accepts only checkpoints that extend its pending one, even if it never cosigned that one and the CA
has since lost it. This command returns the log to the last checkpoint that the mirror cosigned. It cannot cause a
conflicting signature. See docs/mirror.md.

Example:
  mtca admin discard-pending --config /etc/mtca/mirror-1/node.toml --origin oid/1.3.6.1.4.1.32473.1.0.1`
}

func (c *discardPendingCommand) Run(ctx context.Context) error {
	status, err := callOperation(ctx, c.nodeFlags, mirror.DiscardPending, &mirror.DiscardPendingRequest{Origin: c.Origin})
	if err != nil {
		return err
	}
	fmt.Printf("The mirror accepts any checkpoint that extends its cosigned one, of size %d.\n", status.CosignedSize)
	return nil
}
