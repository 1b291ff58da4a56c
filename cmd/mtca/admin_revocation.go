package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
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

var errKeyCopyPending = errors.New("the certificate is revoked, but another active CA has not blocked its key yet; that CA gets the key when it returns")

// Run continues after a rejection, so that one mistyped serial number delays no other revocation. It stops after a signal
// and when the sequencer is unavailable, which would fail every remaining one.
func (c *revokeCommand) Run(ctx context.Context) error {
	var failures []error
	var revokedCount int
	for index, serial := range c.Serial {
		err := c.revokeCertificate(ctx, serial.Serial)
		if errors.Is(err, errKeyCopyPending) {
			failures, err = append(failures, fmt.Errorf("--serial %s: %w", serial.Format(), err)), nil
		}
		if err == nil {
			revokedCount++
			continue
		}
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		} else if errors.As(err, &admin.RejectionError{}) {
			failures = append(failures, fmt.Errorf("--serial %s: %w", serial.Format(), err))
			continue
		}
		failures = append(failures, fmt.Errorf("stopped at --serial %s with %d of %d certificates revoked; repeat the command for that one and the %d after it: %w",
			serial.Format(), revokedCount, len(c.Serial), len(c.Serial)-index-1, err))
		return errors.Join(failures...)
	}
	if revokedCount > 0 {
		warnUnlessOnReader(ctx, c.nodeFlags)
	}
	return errors.Join(failures...)
}

// warnUnlessOnReader follows committed revocations, so it causes no failure.
func warnUnlessOnReader(ctx context.Context, flags nodeFlags) {
	if _, err := callOperation(ctx, flags, sequenceradmin.AwaitReader, &admin.Empty{}); err != nil {
		fmt.Fprintf(os.Stderr, "mtca: warning: the revocation is committed, but until a reader has it, it is not published: %v\n", err)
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
	if reply.IsKeyCopyPending {
		return errKeyCopyPending
	}
	return nil
}

type revokeRangeCommand struct {
	nodeFlags
	serialRangeFlags
	BeforeRenewal bool `help:"Revoke although sites have not had the time to follow the range's renewal window."`
	SkipCount     bool `help:"Do not count the replacements, which reads the unexpired entries of all CAs."`
	confirmationFlag
}

func (revokeRangeCommand) Help() string {
	return `Relying parties learn of the range with their next snapshot, or from an extension of the CRLs. It cannot be undone.
The command first shows how many certificates have no replacement. Until 24 hours after the end of their renewal
window, it revokes such certificates only with --before-renewal.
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
		if first, end := max(serials.Start, mtc.NewSerial(number, log.Size)), min(serials.End, mtc.NewSerial(number, log.LoggedSize)); first < end {
			text += fmt.Sprintf("\n  Log %d: %d entries that are not certified.", number, uint64(end-first))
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
	renewals, err := c.fetchRenewalProgress(ctx, list.Logs)
	if err != nil {
		return err
	}
	preview := c.describeRange(list.Logs) + "\n" + renewals.describe()
	if !c.BeforeRenewal {
		if err := renewals.checkGracePeriod(ctx, c.nodeFlags); err != nil {
			fmt.Fprintln(os.Stderr, preview)
			return err
		}
	}
	if err := c.confirmAction(ctx, preview); err != nil {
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
	AllowShort     bool          `help:"Accept a window that ends within 12 hours, although many clients will learn of it only after its end."`
}

func (setRenewalWindowCommand) Help() string {
	return `ACME Renewal Information spreads the renewals of the range evenly over the window. A later window replaces an
earlier one for the serial numbers that both cover. Clients act at their next run, up to 24 hours after the window.
` + serialHelp + `

Example:
  mtca admin set-renewal-window --config /etc/mtca/sequencer-1/node.toml --first 1/0 --last 1/39999999 --duration 12h`
}

func (c *setRenewalWindowCommand) Run(ctx context.Context) error {
	now, err := fetchLeaderTime(ctx, c.nodeFlags)
	if err != nil {
		return err
	}
	if c.Start.IsZero() {
		c.Start = now
	}
	window := &sequenceradmin.RenewalWindow{Serials: c.getRange(), Start: c.Start, End: c.Start.Add(c.Duration), ExplanationURL: c.ExplanationURL}
	if err := checkRenewalNotice(window.End, now, c.AllowShort); err != nil {
		return err
	}
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.SetRenewalWindow, window); err != nil {
		return err
	}
	fmt.Printf("The certificates from %s to %s are to be renewed between %s and %s.\n",
		c.First.Describe(), c.Last.Describe(), formatTime(window.Start), formatTime(window.End))
	fmt.Printf("Clients that run once a day need until %s. revoke-range shows how many have a replacement.\n",
		formatTime(window.End.Add(sequenceradmin.RenewalGracePeriod)))
	return nil
}
