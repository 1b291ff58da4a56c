package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/mtc"
)

type revokeIncidentCommand struct {
	incidentFlags
	Replaced      bool   `help:"Revoke the certificates that have a replacement."`
	All           bool   `help:"Revoke all certificates."`
	Reason        string `default:"superseded" enum:"unspecified,affiliationChanged,superseded,cessationOfOperation,privilegeWithdrawn" help:"One of ${enum} (default: ${default})."`
	BeforeRenewal bool   `help:"Revoke although sites have not had the time to follow the renewal window."`
	SkipCount     bool   `help:"With --all, do not look for replacements, which reads the unexpired entries of all CAs."`
	DryRun        bool   `help:"Print the serial numbers that would be revoked, and change nothing."`
	confirmationFlag
}

func (revokeIncidentCommand) Help() string {
	return `Relying parties learn of the revocations with their next snapshot or CRL. They cannot be undone. Until 24 hours after
the end of the window, --all revokes a certificate without a replacement only with --before-renewal.
Repeat the command after an interruption, or to revoke those that were replaced since.

Example:
  mtca admin incident revoke --config /etc/mtca/sequencer-1/node.toml --name caa-2027 --replaced`
}

// isSelected includes the expired certificates in --all, because the leader's clock may be ahead.
func (c *revokeIncidentCommand) isSelected(member sequenceradmin.Member) bool {
	if c.All {
		return member.State != sequencerapi.StateRevoked
	}
	return member.State == sequencerapi.StateValid && member.Replacement == sequenceradmin.Replaced
}

func (c *revokeIncidentCommand) Run(ctx context.Context) error {
	if c.Replaced == c.All || c.Replaced && c.SkipCount {
		return usageError{errors.New("expected either --replaced or --all, and --skip-count only with --all")}
	}
	incident, err := c.fetchIncident(ctx)
	if err != nil {
		return err
	}
	if c.SkipCount {
		incident.Schedule.ReplacementStart = ^mtc.Serial(0)
	}
	members, err := c.fetchMembers(ctx, incident)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	counts := members.Count()
	preview := describeIncidentCounts(incident, counts)
	if c.SkipCount {
		preview = describeIncident(&incident.Window) + "\nIt is unknown how many of them have no replacement."
	}
	validCount, unreplacedCount := counts.Replaced, 0
	if c.All {
		unreplacedCount = counts.Unreplaced + counts.Uncertain
		validCount += unreplacedCount
	}
	if validCount == 0 {
		fmt.Printf("%s\nThere is nothing to revoke.\n", preview)
		return nil
	}
	preview += fmt.Sprintf("\nThis revokes %d valid certificates as %s.", validCount, c.Reason)
	if unreplacedCount > 0 && !c.BeforeRenewal {
		if err := checkGraceEnd(ctx, c.nodeFlags, &incident.Schedule); err != nil {
			fmt.Fprintln(os.Stderr, preview)
			return err
		}
	}
	if c.DryRun {
		fmt.Fprintf(os.Stderr, "%s\nNothing was changed.\n", preview)
		return printSerials(func(yield func(mtc.Serial) bool) {
			for member := range members.All() {
				if member.State == sequencerapi.StateValid && c.isSelected(member) && !yield(member.Serial) {
					return
				}
			}
		})
	}
	if err := c.confirmAction(ctx, preview); err != nil {
		return err
	}
	if err := c.sendRevocations(ctx, members.PlanRevocation(sequencerapi.ListRevocationReasons()[c.Reason], c.isSelected)); err != nil {
		return err
	}
	fmt.Printf("Revoked %d certificates of incident %s.\n", validCount, c.Name)
	if !c.SkipCount {
		counts.RevokedReplaced += counts.Replaced
		counts.RevokedUnreplaced += unreplacedCount
		if counts.Replaced = 0; c.All {
			counts.Unreplaced, counts.Uncertain = 0, 0
		}
		c.recordCounts(ctx, incident, counts)
	}
	warnUnlessOnReader(ctx, c.nodeFlags)
	return nil
}

func (c *revokeIncidentCommand) sendRevocations(ctx context.Context, requests []sequenceradmin.RevokeSetsRequest) error {
	progress := newProgressReporter("Revoking", "blocks")
	for index := range requests {
		if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.RevokeSets, &requests[index]); err != nil {
			return fmt.Errorf("stopped with %d of %d blocks revoked; repeat the command for the others: %w", index, len(requests), err)
		}
		progress(uint64(index+1), uint64(len(requests)))
	}
	return nil
}
