package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
)

type nextLogCommand struct {
	nodeFlags
	From            uint16 `required:"" placeholder:"LOG" help:"The number of the log to close. Repeating the command therefore closes no second log."`
	Abandon         bool   `help:"Do not wait for the mirrors: orders whose entries are not certified become invalid. Required after a halt."`
	NextLogIsUnused bool   `help:"State that the CA has never opened the next log, so that it starts although a mirror cannot confirm that."`
	AcceptDataLoss  bool   `help:"After a halt, abandon the log although a mirror is silent, or its lost entries cannot be restored. They can then be revoked only by range."`
	confirmationFlag
}

func (nextLogCommand) Help() string {
	return `Certificates of the closed log stay valid, and readers keep serving it. The move cannot be undone, and the
CA certificate allows few log numbers. After a rollback, try restore-log first. See docs/runbook.md.

Example:
  mtca admin next-log --config /etc/mtca/sequencer-1/node.toml --from 1`
}

func (c *nextLogCommand) describeMove(log sequenceradmin.LogSummary) string {
	text := fmt.Sprintf("This closes log %d, which has %d certified entries, and continues with log %d. By default, the CA certificate allows %d logs.",
		c.From, log.Size, c.From+1, config.TrustedLogCount)
	if c.Abandon {
		text += "\nOrders whose entries are not certified become invalid, and restore-log can no longer repair the log."
	}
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
	request := &sequenceradmin.NextLogRequest{LogNumber: c.From, Abandon: c.Abandon, IsNextLogUnused: c.NextLogIsUnused, AcceptDataLoss: c.AcceptDataLoss}
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.MoveToNextLog, request); err != nil {
		return err
	}
	fmt.Printf("Log %d is closed. Set sequencer.log_number in the cluster file to the current log.\n", c.From)
	return nil
}

type restoreLogCommand struct {
	nodeFlags
	ReadersAreCurrent bool `xor:"readers" help:"State that no reader has lost its disk or runs on an old one, although some have restarted."`
	AcceptDataLoss    bool `xor:"readers" help:"Continue although the readers may have lost revocations and landmarks. The log may then get no further landmark."`
}

func (restoreLogCommand) Help() string {
	return `A sequencer halts when a mirror or reader proves that all of its replicas have lost state. This command copies
the lost entries from a mirror, and the batch records, landmarks and revocations from a reader, verifies them, and
ends the halt. It needs every reader and a quorum of mirrors, logs its progress on the node, and may be repeated.

Example:
  mtca admin restore-log --config /etc/mtca/sequencer-1/node.toml`
}

func (c *restoreLogCommand) Run(ctx context.Context) error {
	fmt.Fprintln(os.Stderr, `Restoring. The log of the node reports the progress as "restoring entries".`)
	request := &sequenceradmin.RestoreRequest{AreReadersCurrent: c.ReadersAreCurrent, AcceptDataLoss: c.AcceptDataLoss}
	report, err := callOperation(ctx, c.nodeFlags, sequenceradmin.RestoreLog, request)
	if err != nil {
		return err
	}
	fmt.Printf("Restored log %d from size %d to size %d, with batch records up to index %d. The halt has ended.\n",
		report.LogNumber, report.PreviousSize, report.Size, report.CertifiedSize)
	if report.AreReadersBehind {
		fmt.Println("No reader had the last entries. If a reader has lost data, repeat the revocations since its disk's date.")
	}
	if report.HasLostLandmarks {
		fmt.Printf("Log %d gets no further landmark, because the next numbers may be in use. Run next-log --from %[1]d.\n", report.LogNumber)
	}
	return nil
}
