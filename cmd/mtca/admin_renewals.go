package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/mtc"
)

const countProgressInterval = 5 * time.Second

// renewalProgress describes how far the sites of a range of certificates have renewed.
type renewalProgress struct {
	schedule *sequenceradmin.RenewalSchedule
	counts   *sequenceradmin.ReplacementCounts // nil if unknown
}

func newReplacementCounter(node nodeFlags, logs []sequenceradmin.LogSummary, replacementStart mtc.Serial, report func(uint64, uint64)) *sequenceradmin.ReplacementCounter {
	return &sequenceradmin.ReplacementCounter{
		Logs: logs, ReplacementStart: replacementStart, ReportProgress: report,
		ListNames: func(ctx context.Context, query *sequencerapi.CertificateQuery) (*sequencerapi.CertificateNames, error) {
			return callOperation(ctx, node, sequenceradmin.ListCertificateNames, query)
		},
	}
}

// fetchRenewalProgress only warns if the count fails, so that unreadable entries cannot prevent a revocation.
func (c *revokeRangeCommand) fetchRenewalProgress(ctx context.Context, logs []sequenceradmin.LogSummary) (progress renewalProgress, err error) {
	progress.schedule, err = callOperation(ctx, c.nodeFlags, sequenceradmin.GetRenewalSchedule, new(c.getRange()))
	if err != nil || c.SkipCount {
		return progress, err
	}
	counter := newReplacementCounter(c.nodeFlags, logs, progress.schedule.ReplacementStart, newProgressReporter("Counting replacements, which --skip-count omits", "entries"))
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
	if !p.schedule.HasWiderWindow && p.counts != nil && p.counts.Unreplaced+p.counts.Uncertain == 0 {
		return nil
	}
	return checkGraceEnd(p.schedule.LastWindowEnd, now)
}

// checkGraceEnd returns an error until every site has had the time to follow a window that ends at windowEnd.
func checkGraceEnd(windowEnd, now time.Time) error {
	graceEnd := windowEnd.Add(sequenceradmin.RenewalGracePeriod)
	if !now.Before(graceEnd) {
		return nil
	}
	return fmt.Errorf("nothing was changed: sites have until %s to renew, because clients act up to 24 hours after their window; "+
		"repeat the command then, or add --before-renewal", formatTime(graceEnd))
}

// checkRenewalNotice returns an error if a window that ends at windowEnd has ended, or unless allowsShort, ends too soon for most clients.
func checkRenewalNotice(windowEnd, now time.Time, allowsShort bool) error {
	switch notice := windowEnd.Sub(now); {
	case notice <= 0:
		return usageError{fmt.Errorf("the window ends at %s, expected a time in the future", formatTime(windowEnd))}
	case notice < sequenceradmin.MinRenewalNotice && !allowsShort:
		return usageError{fmt.Errorf("the window ends in %v, but clients ask for renewal information only every 3 to 12 hours; "+
			"let it end in %v or later, or add --allow-short", notice.Round(time.Second), sequenceradmin.MinRenewalNotice)}
	}
	return nil
}

func formatTime(at time.Time) string { return at.UTC().Format(time.RFC3339) }
