package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const (
	// maxLaggingSamples is the expected number of issuance records that the list of lagging accounts reads. An account with
	// 1% of the lagging certificates has a standard error of 3%.
	maxLaggingSamples = 100_000
	maxListedAccounts = 10
	minStatusInterval = time.Minute
)

type incidentStatusCommand struct {
	incidentFlags
	Every time.Duration `placeholder:"DURATION" help:"Count again after each such pause, of at least 1m, until a signal. Each count adds a point to the status page's plot."`
}

func (incidentStatusCommand) Help() string {
	return `It reads the unexpired entries of all CAs. A certificate is replaced once each of its names is in as many new
certificates as were unexpired when the window was set.

Example:
  mtca admin incident status --config /etc/mtca/sequencer-1/node.toml --name caa-2027 --every 10m`
}

// Run continues after a failed repetition, because a change of leader must not end the plot.
func (c *incidentStatusCommand) Run(ctx context.Context) error {
	if c.Every != 0 && c.Every < minStatusInterval {
		return usageError{fmt.Errorf("--every is %v, expected at least %v", c.Every, minStatusInterval)}
	}
	if err := c.printStatus(ctx); err != nil || c.Every == 0 {
		return err
	}
	for timeutil.Sleep(ctx, c.Every) == nil {
		fmt.Println()
		if err := c.printStatus(ctx); err != nil && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "mtca: warning: %v\n", err)
		}
	}
	return nil
}

func (c *incidentStatusCommand) printStatus(ctx context.Context) error {
	incident, err := c.fetchIncident(ctx)
	if err != nil {
		return err
	}
	members, err := c.fetchMembers(ctx, incident)
	if err != nil {
		return err
	}
	counts := members.Count()
	c.recordCounts(ctx, incident, counts)
	fmt.Println(describeIncidentCounts(incident, counts))
	if err := c.printLaggingAccounts(ctx, members, counts); err != nil {
		return fmt.Errorf("finding the accounts that lag: %w", err)
	}
	return nil
}

func (f incidentFlags) fetchMembers(ctx context.Context, incident *sequencerapi.Incident) (*sequenceradmin.MemberList, error) {
	list, err := callOperation(ctx, f.nodeFlags, sequenceradmin.ListLogs, &admin.Empty{})
	if err != nil {
		return nil, err
	}
	return newReplacementCounter(f.nodeFlags, list.Logs, &incident.Schedule, newProgressReporter("Counting", "entries")).ListMembers(ctx, &incident.Window)
}

// recordCounts only warns, because nothing but the plot depends on the record.
func (f incidentFlags) recordCounts(ctx context.Context, incident *sequencerapi.Incident, counts sequencerapi.IncidentCounts) {
	sample := &sequencerapi.IncidentSample{IncidentName: f.Name, SetID: incident.Window.SetID, Counts: counts}
	if _, err := callOperation(ctx, f.nodeFlags, sequenceradmin.RecordIncidentSample, sample); err != nil {
		fmt.Fprintf(os.Stderr, "mtca: warning: the count is not on the status page: %v\n", err)
	}
}

func describeIncidentCounts(incident *sequencerapi.Incident, counts sequencerapi.IncidentCounts) string {
	text := describeIncident(&incident.Window)
	for _, row := range []struct {
		count       int
		description string
	}{
		{counts.Replaced, "valid and replaced"},
		{counts.Unreplaced, "valid and not replaced"},
		{counts.Uncertain, "valid, with a name that has fewer replacements than certificates"},
		{counts.RevokedReplaced, "revoked and replaced"},
		{counts.RevokedUnreplaced, "revoked and not replaced"},
		{counts.Expired, "expired"},
	} {
		text += fmt.Sprintf("\n  %10d %s", row.count, row.description)
	}
	return text
}

// printLaggingAccounts estimates from a random sample if more than maxLaggingSamples certificates lag.
func (c *incidentStatusCommand) printLaggingAccounts(ctx context.Context, members *sequenceradmin.MemberList, counts sequencerapi.IncidentCounts) error {
	laggingCount := counts.Unreplaced + counts.Uncertain + counts.RevokedUnreplaced
	if laggingCount == 0 {
		return nil
	}
	probability := min(1, maxLaggingSamples/float64(laggingCount))
	var sampled []mtc.Serial
	for member := range members.All() {
		if member.State != sequencerapi.StateExpired && member.Replacement != sequenceradmin.Replaced && rand.Float64() < probability {
			sampled = append(sampled, member.Serial)
		}
	}
	reply, err := callOperation(ctx, c.nodeFlags, sequenceradmin.CountByAccount, &sequenceradmin.SerialList{Serials: sampled})
	if err != nil {
		return err
	}
	accounts := slices.SortedFunc(maps.Keys(reply.Counts), func(a, b string) int { return cmp.Or(reply.Counts[b]-reply.Counts[a], cmp.Compare(a, b)) })
	if fmt.Print("The accounts with the most certificates that are not replaced"); probability < 1 {
		fmt.Printf(", estimated from a sample of %d", len(sampled))
	}
	fmt.Println(":")
	unknownCount := len(sampled)
	for index, account := range accounts {
		if unknownCount -= reply.Counts[account]; index < maxListedAccounts {
			fmt.Printf("  %10.0f %s\n", math.Round(float64(reply.Counts[account])/probability), account)
		}
	}
	if unknownCount > 0 {
		fmt.Printf("  %10.0f without an issuance record\n", math.Round(float64(unknownCount)/probability))
	}
	return nil
}
