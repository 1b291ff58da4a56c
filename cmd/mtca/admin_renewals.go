package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
)

const countProgressInterval = 5 * time.Second

// renewalProgress describes how far the sites of a range of certificates have renewed.
type renewalProgress struct {
	schedule *sequencerapi.RenewalSchedule
	counts   *sequenceradmin.ReplacementCounts // nil if unknown
}

// fetchLeaderTime returns the time by which the commands decide.
func fetchLeaderTime(ctx context.Context, node nodeFlags) (time.Time, error) {
	list, err := callOperation(ctx, node, sequenceradmin.ListLogs, &admin.Empty{})
	if err != nil {
		return time.Time{}, err
	}
	return sequenceradmin.GetLeaderTime(list)
}

// bindOperation returns callOperation for one node and operation.
func bindOperation[Request, Reply any](node nodeFlags, operation admin.Operation[Request, Reply]) func(context.Context, *Request) (*Reply, error) {
	return func(ctx context.Context, request *Request) (*Reply, error) {
		return callOperation(ctx, node, operation, request)
	}
}

func newReplacementCounter(node nodeFlags, logs []sequenceradmin.LogSummary, schedule *sequencerapi.RenewalSchedule, report func(uint64, uint64)) *sequenceradmin.ReplacementCounter {
	return &sequenceradmin.ReplacementCounter{
		Logs: logs, Schedule: *schedule, ReportProgress: report, ListNames: bindOperation(node, sequenceradmin.ListCertificateNames),
		ListOtherCAs: bindOperation(node, sequenceradmin.ListOtherCAs), ListOtherNames: bindOperation(node, sequenceradmin.ListOtherCertificateNames),
		ReportUncertainty: func(reason error) { fmt.Fprintf(os.Stderr, "mtca: warning: %v\n", reason) },
	}
}

// fetchRenewalProgress only warns if the count fails, so that unreadable entries cannot prevent a revocation.
func (c *revokeRangeCommand) fetchRenewalProgress(ctx context.Context, logs []sequenceradmin.LogSummary) (progress renewalProgress, err error) {
	progress.schedule, err = callOperation(ctx, c.nodeFlags, sequenceradmin.GetRenewalSchedule, new(c.getRange()))
	if err != nil || c.SkipCount {
		return progress, err
	}
	counter := newReplacementCounter(c.nodeFlags, logs, progress.schedule, newProgressReporter("Counting replacements, which --skip-count omits", "entries"))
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
	switch end := time.Unix(p.schedule.LastWindowEnd, 0); {
	case p.schedule.LastWindowEnd == 0:
		return text + "\nNo renewal window has asked their sites to renew."
	case !p.schedule.IsComplete:
		return text + fmt.Sprintf("\nOnly a part of the range has a renewal window, whose end is %s.", formatTime(end))
	default:
		return text + fmt.Sprintf("\nThe end of the renewal window is %s.", formatTime(end))
	}
}

// checkGracePeriod returns an error if a site that follows its renewal window may still use a certificate of the range.
func (p renewalProgress) checkGracePeriod(ctx context.Context, node nodeFlags) error {
	if p.counts != nil && p.counts.Unreplaced+p.counts.Uncertain == 0 {
		return nil
	}
	return checkGraceEnd(ctx, node, p.schedule)
}

// checkGraceEnd returns an error until every site has had the time to follow the windows of schedule.
func checkGraceEnd(ctx context.Context, node nodeFlags, schedule *sequencerapi.RenewalSchedule) error {
	now, err := fetchLeaderTime(ctx, node)
	if err != nil {
		return err
	}
	graceEnd := time.Unix(schedule.LastWindowEnd, 0).Add(sequenceradmin.RenewalGracePeriod)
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
