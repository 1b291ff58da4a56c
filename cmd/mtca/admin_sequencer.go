package main

import (
	"context"
	"errors"
	"fmt"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
)

type nextLogCommand struct {
	nodeFlags
	From uint16 `required:"" placeholder:"LOG" help:"The number of the log to close. Repeating the command therefore closes no second log."`
	confirmationFlag
}

func (nextLogCommand) Help() string {
	return `Certificates of the closed log stay valid, and readers keep serving it. The move cannot be undone, and the
CA certificate allows few log numbers. If the mirrors refuse the log, see "mtca admin recover".

Example:
  mtca admin next-log --config /etc/mtca/sequencer-1/node.toml --from 1`
}

func (c *nextLogCommand) describeMove(log sequenceradmin.LogSummary) string {
	text := fmt.Sprintf("This closes log %d, which has %d certified entries, and continues with log %d. By default, the CA certificate allows %d logs.",
		c.From, log.Size, c.From+1, config.TrustedLogCount)
	return text + "\nChrome's policy requires a public CA to report the move as an incident."
}

func (c *nextLogCommand) Run(ctx context.Context) error {
	if c.From == 0 {
		return usageError{errors.New("--from is 0, but log numbers start at 1")}
	}
	list, err := callOperation(ctx, c.nodeFlags, sequenceradmin.ListLogs, &admin.Empty{})
	if err != nil {
		return err
	}
	switch current := len(list.Logs); {
	case int(c.From) > current:
		return fmt.Errorf("log %d cannot be closed: the current log is %d", c.From, current)
	case int(c.From) == current: // For an earlier log, the operation changes nothing.
		if err := c.confirmAction(ctx, c.describeMove(list.Logs[current-1])); err != nil {
			return err
		}
	}
	request := &sequenceradmin.NextLogRequest{LogNumber: c.From}
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.MoveToNextLog, request); err != nil {
		return err
	}
	fmt.Printf("Log %d is closed. Set this CA's sequencer.log_number in the cluster file to the current log.\n", c.From)
	return nil
}
