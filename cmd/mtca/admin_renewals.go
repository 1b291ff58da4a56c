package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const countProgressInterval = 5 * time.Second

// renewalProgress describes how far the sites of a range of certificates have renewed.
type renewalProgress struct {
	schedule *sequenceradmin.RenewalSchedule
	counts   *sequenceradmin.ReplacementCounts // nil if unknown
}

// fetchRenewalProgress only warns if the count fails, so that unreadable entries cannot prevent a revocation.
func (c *revokeRangeCommand) fetchRenewalProgress(ctx context.Context, logs []sequenceradmin.LogSummary) (progress renewalProgress, err error) {
	progress.schedule, err = callOperation(ctx, c.nodeFlags, sequenceradmin.GetRenewalSchedule, new(c.getRange()))
	if err != nil || c.SkipCount {
		return progress, err
	}
	lastReportTime := time.Now()
	counter := sequenceradmin.ReplacementCounter{
		Logs:             logs,
		ReplacementStart: progress.schedule.ReplacementStart,
		ListNames: func(ctx context.Context, serials *mtc.SerialRange) (*sequencerapi.CertificateNames, error) {
			return callOperation(ctx, c.nodeFlags, sequenceradmin.ListCertificateNames, serials)
		},
		ReportProgress: func(readEntryCount, totalEntryCount uint64) {
			if time.Since(lastReportTime) >= countProgressInterval {
				lastReportTime = time.Now()
				fmt.Fprintf(os.Stderr, "Counting replacements: %d of %d entries are read. --skip-count omits this step.\n", readEntryCount, totalEntryCount)
			}
		},
	}
	switch counts, err := counter.CountReplacements(ctx, c.getRange()); {
	case ctx.Err() != nil:
		return progress, fmt.Errorf("nothing was changed: %w", context.Cause(ctx))
	case err != nil:
		fmt.Fprintf(os.Stderr, "mtca: warning: counting the replacements failed: %v\n", err)
	default:
		progress.counts = &counts
	}
	return progress, nil
}

func (p renewalProgress) describe() string {
	text := "It is unknown how many of them have no replacement."
	if p.counts != nil {
		text = fmt.Sprintf("%d of its %d valid certificates have no replacement.", p.counts.Unreplaced, p.counts.Total)
		if p.counts.Uncertain > 0 {
			text += fmt.Sprintf(" %d more share a name that has fewer replacements than certificates.", p.counts.Uncertain)
		}
	}
	if p.schedule.HasWiderWindow {
		text += "\nTheir renewal window covers more than this range, so a replacement may be that of another server with the same name."
	}
	switch end := p.schedule.LastWindowEnd; {
	case end.IsZero():
		return text + "\nNo renewal window has asked their sites to renew."
	case !p.schedule.IsComplete:
		return text + fmt.Sprintf("\nOnly a part of the range has a renewal window, whose end is %s.", formatTime(end))
	default:
		return text + fmt.Sprintf("\nThe end of the renewal window is %s.", formatTime(end))
	}
}

// checkGracePeriod returns an error if a site that follows its renewal window may still use a certificate of the range.
func (p renewalProgress) checkGracePeriod(now time.Time) error {
	graceEnd := p.schedule.LastWindowEnd.Add(sequenceradmin.RenewalGracePeriod)
	if !now.Before(graceEnd) || !p.schedule.HasWiderWindow && p.counts != nil && p.counts.Unreplaced+p.counts.Uncertain == 0 {
		return nil
	}
	return fmt.Errorf("nothing was changed: sites have until %s to renew, because clients act up to 24 hours after their window; "+
		"repeat the command then, or add --before-renewal", formatTime(graceEnd))
}

func formatTime(at time.Time) string { return at.UTC().Format(time.RFC3339) }
