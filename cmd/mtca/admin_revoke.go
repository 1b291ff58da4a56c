package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const maxReportedErrors = 10

type revokeCommand struct {
	nodeFlags
	selectionFlags
	Reason string `default:"unspecified" enum:"unspecified,keyCompromise,affiliationChanged,superseded,cessationOfOperation,privilegeWithdrawn" help:"One of ${enum}."`
	DryRun bool   `help:"Change nothing, and print the serial numbers that would be revoked."`
	confirmationFlag
}

func (revokeCommand) Help() string {
	return `Except with --serial, the command first checks all certificates, shows their number and asks for confirmation. An
interrupted command can be repeated. The reason keyCompromise also blocks the keys, and revokes every other unexpired
certificate that has one of them. A serial number is LOG/INDEX, such as 1/42, or hexadecimal as openssl prints it.
The node is any frontend or sequencer replica. See docs/incidents.md.

Examples:
  mtca admin revoke --config /etc/mtca/sequencer-1/node.toml --serial 1/42 --reason keyCompromise
  mtca admin revoke --config /etc/mtca/sequencer-1/node.toml --name example.com --subdomains --dry-run
  mtca admin revoke --config /etc/mtca/sequencer-1/node.toml --serials-file serials.txt --reason superseded`
}

func (c *revokeCommand) Run(ctx context.Context) error {
	if err := c.checkSelection(); err != nil {
		return usageError{err}
	}
	if len(c.Serial) > 0 && !c.DryRun {
		return c.revokeEach(ctx)
	}
	client, err := nodeapi.NewAdminClient(c.Config)
	if err != nil {
		return err
	}
	selected, err := c.selectCertificates(ctx, client)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	pending, summary, err := c.checkSerials(ctx, client, selected)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if c.DryRun || len(pending) == 0 {
		fmt.Fprintf(os.Stderr, "%s\nNothing was changed.\n", summary)
		err = c.printSerials(pending)
	} else if err = c.confirmAction(ctx, summary); err == nil {
		err = c.revokeSerials(ctx, client, pending)
	}
	if err == nil && selected.uncertifiedCount > 0 {
		return fmt.Errorf("%d finalized orders had no serial number yet; suspend the account, and repeat the command", selected.uncertifiedCount)
	}
	return err
}

func (c *revokeCommand) printSerials(serials []mtc.Serial) error {
	output := bufio.NewWriter(os.Stdout)
	for _, serial := range serials {
		fmt.Fprintln(output, c.formatSerial(serial))
	}
	return output.Flush()
}

// callInChunks returns the outcome of each of serials.
func (c *revokeCommand) callInChunks(
	ctx context.Context, client *admin.Client, operation admin.Operation[sequenceradmin.SerialList, sequencerapi.BulkRevocationReply],
	activity string, serials []mtc.Serial,
) ([]sequencerapi.RevocationOutcome, error) {
	chunks := slices.Collect(slices.Chunk(serials, sequencerapi.MaxBulkSerials))
	return collectInParallel(ctx, activity, chunks, func(ctx context.Context, chunk []mtc.Serial) ([]sequencerapi.RevocationOutcome, error) {
		reply, err := operation.Call(ctx, client, &sequenceradmin.SerialList{Serials: chunk, Reason: sequencerapi.ListRevocationReasons()[c.Reason]})
		if err != nil {
			return nil, err
		}
		return reply.Outcomes, nil
	})
}

// checkSerials returns the certificates that a revocation would change, and a preview.
func (c *revokeCommand) checkSerials(ctx context.Context, client *admin.Client, selected *selection) (pending []mtc.Serial, summary string, _ error) {
	outcomes, err := c.callInChunks(ctx, client, sequenceradmin.CheckSerials, "Checking", selected.serials)
	if err != nil {
		return nil, "", err
	}
	counts := make(map[sequencerapi.RevocationOutcome]int)
	var failures []string
	for i, outcome := range outcomes {
		counts[outcome]++
		if serial := selected.serials[i]; outcome == sequencerapi.OutcomeRevoked {
			pending = append(pending, serial)
		} else if cause := outcome.DescribeError(); cause != "" && len(failures) < maxReportedErrors {
			failures = append(failures, selected.describeSerial(serial)+" "+cause)
		}
	}
	if len(failures) > 0 {
		return nil, "", fmt.Errorf("%d of %d serial numbers are invalid:\n  %s",
			counts[sequencerapi.OutcomeNotInLog]+counts[sequencerapi.OutcomeNotCertificate], len(outcomes), strings.Join(failures, "\n  "))
	}
	summary = fmt.Sprintf("Selected certificates: %d. Already revoked: %d. Expired: %d. To revoke as %s: %d.",
		len(outcomes), counts[sequencerapi.OutcomeAlreadyRevoked], counts[sequencerapi.OutcomeExpired], c.Reason, len(pending))
	if len(pending) > 0 && sequencerapi.ListRevocationReasons()[c.Reason] == sequencerapi.ReasonKeyCompromise {
		summary += "\nThat blocks their keys, and revokes every other certificate with one of those keys."
	}
	return pending, summary, nil
}

func (c *revokeCommand) revokeSerials(ctx context.Context, client *admin.Client, serials []mtc.Serial) error {
	if _, err := c.callInChunks(ctx, client, sequenceradmin.RevokeSerials, "Revoking", serials); err != nil {
		return fmt.Errorf("some certificates may be revoked; repeat the command for the others: %w", err)
	}
	fmt.Printf("Revoked certificates: %d.\n", len(serials))
	return nil
}

// revokeEach attempts every certificate, so that one mistyped serial number delays no other revocation.
func (c *revokeCommand) revokeEach(ctx context.Context) error {
	var failures []error
	for _, serial := range c.Serial {
		if err := c.revokeCertificate(ctx, serial.Serial); err != nil {
			failures = append(failures, fmt.Errorf("--serial %s: %w", serial.Format(), err))
		}
	}
	return errors.Join(failures...)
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
