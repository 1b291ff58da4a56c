package main

import (
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/mirror"
)

type discardPendingCommand struct {
	nodeFlags
	Origin string `required:"" help:"The origin of the log, as the mirror's /status lists it."`
	confirmationFlag
}

func (discardPendingCommand) Help() string {
	return `A mirror accepts only checkpoints that extend its pending one, even if it never cosigned that one and the CA
has since lost it. This command returns the log to the last checkpoint that the mirror cosigned. It cannot cause a
conflicting signature. See docs/operation/mirror.md.

Example:
  mtca admin discard-pending --config /etc/mtca/mirror-1/node.toml --origin oid/1.3.6.1.4.1.32473.1.0.1`
}

// fetchLogStatus returns zero sizes for an unknown origin, which the operation rejects.
func (c *discardPendingCommand) fetchLogStatus(ctx context.Context) (log mirror.LogStatus, err error) {
	settings, err := config.LoadNode(c.Config)
	if err != nil {
		return log, err
	}
	status, err := nodeapi.FetchStatus(ctx, settings.GetStatusBaseURL()+"/status")
	if err != nil {
		return log, err
	}
	var details mirror.Status
	text, err := json.Marshal(status.Details)
	if err := errors.Join(err, json.Unmarshal(text, &details)); err != nil {
		return log, err
	}
	if index := slices.IndexFunc(details.Logs, func(log mirror.LogStatus) bool { return log.Origin == c.Origin }); index >= 0 {
		log = details.Logs[index]
	}
	return log, nil
}

func (c *discardPendingCommand) Run(ctx context.Context) error {
	log, err := c.fetchLogStatus(ctx)
	if err != nil {
		return err
	}
	if log.PendingSize > log.CosignedSize {
		preview := fmt.Sprintf("This deletes the checkpoint of size %d, which the CA signed, and returns %s to size %d.\n"+
			"Save the log's state file first: it may be the only evidence of that signature.", log.PendingSize, log.Origin, log.CosignedSize)
		if err := c.confirmAction(ctx, preview); err != nil {
			return err
		}
	}
	status, err := callOperation(ctx, c.nodeFlags, mirror.DiscardPending, &mirror.DiscardPendingRequest{Origin: c.Origin})
	if err != nil {
		return err
	}
	fmt.Printf("The mirror accepts any checkpoint that extends its cosigned one, of size %d.\n", status.CosignedSize)
	return nil
}

type overrideFloorCommand struct {
	nodeFlags
	AcceptDataLoss bool     `help:"Confirm that whatever only the unreachable nodes hold may be lost."`
	Origin         []string `help:"The origin of a log, as /status lists it. Required, and may be repeated."`
}

func (overrideFloorCommand) Help() string {
	return `A restarted mirror cannot tell whether its disk is old, so it waits for the log's operator or its peers. Use this
command only when those are lost for good, and read docs/operation/mirror.md first. For a replica, see "mtca admin recover".

Example:
  mtca admin override-floor --config /etc/mtca/mirror-1/node.toml --origin oid/1.3.6.1.4.1.32473.1.0.1 --accept-data-loss`
}

func (c *overrideFloorCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return usageError{errors.New("override-floor can lose acknowledged writes; confirm it with --accept-data-loss")}
	}
	if _, err := callOperation(ctx, c.nodeFlags, mirror.OverrideMinimumSizes, &mirror.OverrideRequest{Origins: c.Origin}); err != nil {
		return err
	}
	fmt.Println("The node no longer waits for its peers.")
	return nil
}
