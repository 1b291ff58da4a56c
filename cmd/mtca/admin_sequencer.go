package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/config"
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
	Serial []serialFlag `required:"" sep:"none" placeholder:"SERIAL" help:"The serial number of a certificate; repeatable."`
	Reason string       `default:"unspecified" enum:"unspecified,keyCompromise,affiliationChanged,superseded,cessationOfOperation,privilegeWithdrawn" help:"One of ${enum}."`
}

func (revokeCommand) Help() string {
	return `The reason keyCompromise also blocks the key, and revokes every other unexpired certificate that has it.
` + serialHelp + `

Example:
  mtca admin revoke --config /etc/mtca/sequencer-1/node.toml --serial 1/42 --reason keyCompromise`
}

// Run attempts every certificate, so that one mistyped serial number delays no other revocation.
func (c *revokeCommand) Run(ctx context.Context) error {
	var failures []error
	for _, serial := range c.Serial {
		if err := c.revokeCertificate(ctx, serial.Serial); err != nil {
			failures = append(failures, fmt.Errorf("--serial %d/%d: %w", serial.LogNumber(), serial.Index(), err))
		}
	}
	if len(failures) < len(c.Serial) {
		warnUnlessOnReader(ctx, c.nodeFlags)
	}
	return errors.Join(failures...)
}

// warnUnlessOnReader follows committed revocations, so it causes no failure.
func warnUnlessOnReader(ctx context.Context, flags nodeFlags) {
	if _, err := callOperation(ctx, flags, sequenceradmin.AwaitReader, &admin.Empty{}); err != nil {
		fmt.Fprintf(os.Stderr, "mtca: warning: the revocation is committed, but until a reader has it, it is not published and a restore of the sequencer loses it: %v\n", err)
	}
}

func (c *revokeCommand) revokeCertificate(ctx context.Context, serial mtc.Serial) error {
	reason := sequencerapi.ListRevocationReasons()[c.Reason]
	reply, err := callOperation(ctx, c.nodeFlags, sequenceradmin.Revoke,
		&sequenceradmin.RevokeRequest{Serial: serial, Reason: reason, BlockKey: reason == sequencerapi.ReasonKeyCompromise})
	if err != nil {
		return err
	}
	if reply.AlreadyRevoked {
		fmt.Printf("The certificate at %s was already revoked.\n", serial.Describe())
	} else {
		fmt.Printf("Revoked the certificate at %s.\n", serial.Describe())
	}
	return nil
}

type revokeRangeCommand struct {
	nodeFlags
	serialRangeFlags
	confirmationFlag
}

func (revokeRangeCommand) Help() string {
	return `Relying parties learn of the range with their next snapshot; CRLs do not list it. It cannot be undone.
` + serialHelp + `

Example:
  mtca admin revoke-range --config /etc/mtca/sequencer-1/node.toml --first 1/1000 --last 1/1999`
}

// describeRange says how much of each log the range covers.
func (c *revokeRangeCommand) describeRange(logs []sequenceradmin.LogSummary) string {
	text, serials := fmt.Sprintf("This revokes every certificate from %s to %s.", c.First.Describe(), c.Last.Describe()), c.getRange()
	for index, log := range logs {
		number := uint16(index + 1)
		countEntriesFrom := func(start uint64) uint64 {
			first, end := max(serials.Start, mtc.NewSerial(number, start)), min(serials.End, mtc.NewSerial(number, log.Size))
			return uint64(max(first, end) - first)
		}
		if count := countEntriesFrom(0); count > 0 {
			text += fmt.Sprintf("\n  Log %d: %d of its %d certified entries (%.1f%%), of which up to %d are unexpired.",
				number, count, log.Size, 100*float64(count)/float64(log.Size), countEntriesFrom(log.ExpiredSize))
		}
	}
	return text
}

func (c *revokeRangeCommand) Run(ctx context.Context) error {
	if c.First.Serial > c.Last.Serial {
		return usageError{fmt.Errorf("--first (%s) is after --last (%s)", c.First.Describe(), c.Last.Describe())}
	}
	list, err := callOperation(ctx, c.nodeFlags, sequenceradmin.ListLogs, &admin.Empty{})
	if err != nil {
		return err
	}
	if err := c.confirmAction(ctx, c.describeRange(list.Logs)); err != nil {
		return err
	}
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.RevokeRange, new(c.getRange())); err != nil {
		return err
	}
	fmt.Printf("Revoked the certificates from %s to %s.\n", c.First.Describe(), c.Last.Describe())
	warnUnlessOnReader(ctx, c.nodeFlags)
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
