package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const serialHelp = `A serial number is LOG/INDEX, such as 1/42, or hexadecimal as openssl prints it. The node is any sequencer replica.`

// serialFlag is a serial number on the command line.
type serialFlag struct{ mtc.Serial }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *serialFlag) UnmarshalText(text []byte) (err error) {
	f.Serial, err = mtc.ParseSerial(string(text))
	return err
}

type serialRangeFlags struct {
	First serialFlag `required:"" placeholder:"SERIAL" help:"The first serial number of the range."`
	Last  serialFlag `required:"" placeholder:"SERIAL" help:"The last serial number of the range, included."`
}

func (f serialRangeFlags) getRange() mtc.SerialRange {
	return mtc.SerialRange{Start: f.First.Serial, End: f.Last.Serial + 1}
}

type revokeCommand struct {
	nodeFlags
	Serial serialFlag `required:"" placeholder:"SERIAL" help:"The serial number of the certificate."`
	Reason string     `default:"unspecified" enum:"unspecified,keyCompromise,affiliationChanged,superseded,cessationOfOperation,privilegeWithdrawn" help:"One of ${enum}."`
}

func (revokeCommand) Help() string {
	return `The reason keyCompromise also blocks the key, and revokes every other unexpired certificate that has it.
` + serialHelp + `

Example:
  mtca admin revoke --config /etc/mtca/sequencer-1/node.toml --serial 1/42 --reason keyCompromise`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	reason := sequencerapi.ListRevocationReasons()[c.Reason]
	reply, err := callOperation(ctx, c.nodeFlags, sequenceradmin.Revoke,
		&sequenceradmin.RevokeRequest{Serial: c.Serial.Serial, Reason: reason, BlockKey: reason == sequencerapi.ReasonKeyCompromise})
	if err != nil {
		return err
	}
	if reply.AlreadyRevoked {
		fmt.Printf("The certificate at %s was already revoked.\n", c.Serial.Describe())
	} else {
		fmt.Printf("Revoked the certificate at %s.\n", c.Serial.Describe())
	}
	return nil
}

type revokeRangeCommand struct {
	nodeFlags
	serialRangeFlags
}

func (revokeRangeCommand) Help() string {
	return `Relying parties learn of the range with their next snapshot; CRLs do not list it. It cannot be undone.
` + serialHelp + `

Example:
  mtca admin revoke-range --config /etc/mtca/sequencer-1/node.toml --first 1/1000 --last 1/1999`
}

func (c *revokeRangeCommand) Run(ctx context.Context) error {
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.RevokeRange, new(c.getRange())); err != nil {
		return err
	}
	fmt.Printf("Revoked the certificates from %s to %s.\n", c.First.Describe(), c.Last.Describe())
	return nil
}

type setRenewalWindowCommand struct {
	nodeFlags
	serialRangeFlags
	Start          time.Time     `placeholder:"RFC3339" help:"The start of the window (default: now)."`
	Duration       time.Duration `required:"" help:"The length of the window, over which clients spread their renewals."`
	ExplanationURL string        `placeholder:"URL" help:"A page that tells subscribers why."`
}

func (setRenewalWindowCommand) Help() string {
	return `ACME Renewal Information spreads the renewals of the range evenly over the window. A later window replaces an
earlier one for the serial numbers that both cover.
` + serialHelp + `

Example:
  mtca admin set-renewal-window --config /etc/mtca/sequencer-1/node.toml --first 1/0 --last 1/39999999 --duration 12h`
}

func (c *setRenewalWindowCommand) Run(ctx context.Context) error {
	if c.Start.IsZero() {
		c.Start = time.Now()
	}
	window := &sequenceradmin.RenewalWindow{Serials: c.getRange(), Start: c.Start, End: c.Start.Add(c.Duration), ExplanationURL: c.ExplanationURL}
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.SetRenewalWindow, window); err != nil {
		return err
	}
	fmt.Printf("The certificates from %s to %s are to be renewed between %s and %s.\n",
		c.First.Describe(), c.Last.Describe(), window.Start.UTC().Format(time.RFC3339), window.End.UTC().Format(time.RFC3339))
	return nil
}

type nextLogCommand struct {
	nodeFlags
	From    uint16 `required:"" placeholder:"LOG" help:"The number of the log to close. Repeating the command therefore closes no second log."`
	Abandon bool   `help:"Do not wait for the mirrors: orders whose entries are not certified become invalid. Required after a halt."`
}

func (nextLogCommand) Help() string {
	return `Certificates of the closed log stay valid, and readers keep serving it. The move cannot be undone, and the
CA certificate allows few log numbers. After a rollback, try restore-log first. See docs/runbook.md.

Example:
  mtca admin next-log --config /etc/mtca/sequencer-1/node.toml --from 1`
}

func (c *nextLogCommand) Run(ctx context.Context) error {
	if c.From == 0 {
		return usageError{errors.New("--from is 0, but log numbers start at 1")}
	}
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.MoveToNextLog, &sequenceradmin.NextLogRequest{LogNumber: c.From, Abandon: c.Abandon}); err != nil {
		return err
	}
	fmt.Printf("Log %d is closed. Set sequencer.log_number in the cluster file to the current log.\n", c.From)
	return nil
}

type restoreLogCommand struct{ nodeFlags }

func (restoreLogCommand) Help() string {
	return `A sequencer halts when a mirror or reader proves that all of its replicas have lost state. This command copies
the lost entries from a mirror, and the batch records, landmarks and revocations from a reader, verifies them, and
ends the halt. It needs every reader and a quorum of mirrors, logs its progress on the node, and may be repeated.

Example:
  mtca admin restore-log --config /etc/mtca/sequencer-1/node.toml`
}

func (c *restoreLogCommand) Run(ctx context.Context) error {
	fmt.Fprintln(os.Stderr, `Restoring. The log of the node reports the progress as "restoring entries".`)
	report, err := callOperation(ctx, c.nodeFlags, sequenceradmin.RestoreLog, &admin.Empty{})
	if err != nil {
		return err
	}
	fmt.Printf("Restored log %d from size %d to size %d, with batch records up to index %d. The halt has ended.\n",
		report.LogNumber, report.PreviousSize, report.Size, report.CertifiedSize)
	return nil
}
