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

// incidentCommand lists the steps of a mass replacement.
type incidentCommand struct {
	Create    createIncidentCommand    `cmd:"" help:"Select certificates, and ask their sites to renew."`
	List      listIncidentsCommand     `cmd:"" help:"List the incidents."`
	Status    incidentStatusCommand    `cmd:"" help:"Count the replaced certificates, and show the accounts that lag."`
	SetWindow setIncidentWindowCommand `cmd:"" help:"Move the renewal window of an incident."`
	Revoke    revokeIncidentCommand    `cmd:"" help:"Revoke the replaced certificates of an incident, or all."`
}

func (incidentCommand) Help() string {
	return `An incident is a named set of certificates with a renewal window. The node is any sequencer replica.

Example:
  mtca admin incident list --config /etc/mtca/sequencer-1/node.toml`
}

// incidentFlags selects an incident.
type incidentFlags struct {
	nodeFlags
	Name string `required:"" help:"The name of the incident."`
}

// findIncident returns nil if no incident has the name.
func (f incidentFlags) findIncident(ctx context.Context) (*sequencerapi.Incident, error) {
	if err := sequencerapi.ValidateIncidentName(f.Name); err != nil {
		return nil, usageError{err}
	}
	list, err := callOperation(ctx, f.nodeFlags, sequenceradmin.ListIncidents, &admin.Empty{})
	if err != nil {
		return nil, err
	}
	for _, incident := range list.Incidents {
		if incident.Window.IncidentName == f.Name {
			return &incident, nil
		}
	}
	return nil, nil
}

func (f incidentFlags) fetchIncident(ctx context.Context) (*sequencerapi.Incident, error) {
	incident, err := f.findIncident(ctx)
	if err == nil && incident == nil {
		err = fmt.Errorf(`no incident has the name %q; see "mtca admin incident list"`, f.Name)
	}
	return incident, err
}

// incidentWindowFlags defines the renewal window of an incident.
type incidentWindowFlags struct {
	Start          time.Time     `placeholder:"RFC3339" help:"The start of the window (default: now)."`
	Duration       time.Duration `help:"The length of the window (default: 12 hours, or as long as --max-rate requires)."`
	MaxRate        int           `default:"1000" placeholder:"N" help:"The renewals per second that the cluster can carry besides its usual load (default: ${default})."`
	ExplanationURL string        `placeholder:"URL" help:"A page that tells subscribers why."`
	AllowShort     bool          `help:"Accept a window that ends within 12 hours, although many clients will learn of it only after its end."`
}

// planWindow returns the times and the explanation of a window for certificateCount certificates.
func (f *incidentWindowFlags) planWindow(certificateCount int, now time.Time) (*sequenceradmin.RenewalWindow, error) {
	if f.MaxRate < 1 || f.Duration != 0 && f.Duration < time.Second {
		return nil, usageError{fmt.Errorf("--max-rate is %d and --duration is %v, expected at least 1 and 1s", f.MaxRate, f.Duration)}
	}
	if err := sequencerapi.ValidateExplanationURL(f.ExplanationURL); err != nil {
		return nil, usageError{err}
	}
	// The certificates' own windows start within this share of the period.
	const startShare = float64(sequencerapi.WindowsPerPeriod-1) / sequencerapi.WindowsPerPeriod
	minDuration := time.Duration(float64(certificateCount)/startShare/float64(f.MaxRate)+1) * time.Second
	window, duration := &sequenceradmin.RenewalWindow{Start: f.Start, ExplanationURL: f.ExplanationURL}, f.Duration
	if window.Start.IsZero() {
		window.Start = now
	}
	elapsed := max(now.Sub(window.Start), 0)
	if duration == 0 {
		duration = elapsed + max(minDuration, sequenceradmin.MinRenewalNotice)
	}
	window.End = window.Start.Add(duration)
	if err := checkRenewalNotice(window.End, now, f.AllowShort); err != nil {
		return nil, err
	} else if duration-elapsed < minDuration {
		return nil, usageError{fmt.Errorf("%d certificates need a window of %v from now at --max-rate %d, but --duration leaves %v",
			certificateCount, minDuration, f.MaxRate, (duration - elapsed).Round(time.Second))}
	}
	return window, nil
}

// planWindowNow is planWindow at the time of the sequencer's leader.
func (f *incidentWindowFlags) planWindowNow(ctx context.Context, node nodeFlags, certificateCount int) (*sequenceradmin.RenewalWindow, error) {
	now, err := fetchLeaderTime(ctx, node)
	if err != nil {
		return nil, err
	}
	return f.planWindow(certificateCount, now)
}

func describeIncidentWindow(window *sequenceradmin.RenewalWindow) string {
	return fmt.Sprintf("Its %d certificates are to be renewed between %s and %s, at %.1f per second on average.\nClients that run once a day need until %s.",
		window.SetSize, formatTime(window.Start), formatTime(window.End), float64(window.SetSize)/window.End.Sub(window.Start).Seconds(),
		formatTime(window.End.Add(sequenceradmin.RenewalGracePeriod)))
}

type createIncidentCommand struct {
	incidentFlags
	selectionFlags      `group:"Selection"`
	incidentWindowFlags `group:"Renewal window"`
	DryRun              bool `help:"Print the selected serial numbers, as a file for --serials-file, and change nothing."`
}

func (createIncidentCommand) Help() string {
	return `Give --serials-file, or any of the other selection flags. A certificate must then be valid and match each of them.
ACME Renewal Information spreads the renewals evenly over the window. Nothing is revoked.

Example:
  mtca admin incident create --config /etc/mtca/sequencer-1/node.toml --name caa-2027 --method dns-01 --issued-from 2027-01-08T14:00:00Z`
}

func (c *createIncidentCommand) Run(ctx context.Context) error {
	if err := c.checkSelection(); err != nil {
		return usageError{err}
	}
	if existing, err := c.findIncident(ctx); err != nil {
		return err
	} else if existing != nil {
		return fmt.Errorf(`nothing was changed: incident %q exists; choose another name, or use "mtca admin incident set-window"`, c.Name)
	}
	if _, err := c.planWindowNow(ctx, c.nodeFlags, 0); err != nil { // The selection may take minutes.
		return err
	}
	serials, err := c.selectCertificates(ctx, c.nodeFlags)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	window, err := c.planWindowNow(ctx, c.nodeFlags, int(serials.Len()))
	if err != nil {
		return err
	}
	blocks := sequencerapi.SplitIntoBlocks(serials.All())
	window.Serials.End = blocks[len(blocks)-1].GetEnd()
	for window.Serials.Start = range serials.All() {
		break
	}
	window.IncidentName, window.SetID, window.SetSize = c.Name, sequencerapi.ComputeSetID(blocks), int(serials.Len())
	if c.DryRun {
		fmt.Fprintf(os.Stderr, "Nothing was changed. Without --dry-run, this creates incident %s.\n%s\n", c.Name, describeIncidentWindow(window))
		return printSerials(serials.All())
	}
	progress := newProgressReporter("Storing the set", "blocks")
	for index, block := range blocks {
		if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.AddSetBlock, &sequenceradmin.SetBlockRequest{SetID: window.SetID, Serials: block}); err != nil {
			return fmt.Errorf("the incident was not created: %w", err)
		}
		progress(uint64(index+1), uint64(len(blocks)))
	}
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.SetRenewalWindow, window); err != nil {
		return err
	}
	fmt.Printf("Created incident %s.\n%s\n", c.Name, describeIncidentWindow(window))
	return nil
}

type setIncidentWindowCommand struct {
	incidentFlags
	incidentWindowFlags
}

func (setIncidentWindowCommand) Help() string {
	return `Only certificates that are issued after this command count as replacements, so first revoke the replaced ones.
Without --explanation-url, the previous one stays.

Example:
  mtca admin incident set-window --config /etc/mtca/sequencer-1/node.toml --name caa-2027 --duration 24h`
}

func (c *setIncidentWindowCommand) Run(ctx context.Context) error {
	incident, err := c.fetchIncident(ctx)
	if err != nil {
		return err
	}
	previous := &incident.Window
	if c.ExplanationURL == "" {
		c.ExplanationURL = previous.ExplanationURL
	}
	window, err := c.planWindowNow(ctx, c.nodeFlags, previous.SetSize)
	if err != nil {
		return err
	}
	window.Serials.Start, window.Serials.End = previous.Start, previous.End
	window.IncidentName, window.SetID, window.SetSize = c.Name, previous.SetID, previous.SetSize
	if _, err := callOperation(ctx, c.nodeFlags, sequenceradmin.SetRenewalWindow, window); err != nil {
		return err
	}
	fmt.Printf("Moved the window of incident %s.\n%s\n", c.Name, describeIncidentWindow(window))
	return nil
}

type listIncidentsCommand struct{ nodeFlags }

func (listIncidentsCommand) Help() string {
	return `An incident is listed until 3 days after its last certificate's landmark has expired.

Example:
  mtca admin incident list --config /etc/mtca/sequencer-1/node.toml`
}

func (c *listIncidentsCommand) Run(ctx context.Context) error {
	list, err := callOperation(ctx, c.nodeFlags, sequenceradmin.ListIncidents, &admin.Empty{})
	if err != nil {
		return err
	}
	if len(list.Incidents) == 0 {
		fmt.Println("There is no incident.")
	}
	for _, incident := range list.Incidents {
		fmt.Println(describeIncident(&incident.Window))
	}
	return nil
}

func describeIncident(window *sequencerapi.RenewalWindow) string {
	return fmt.Sprintf("Incident %s: %d certificates, to be renewed between %s and %s.",
		window.IncidentName, window.SetSize, formatTime(time.Unix(window.WindowStart, 0)), formatTime(time.Unix(window.WindowEnd, 0)))
}

// newProgressReporter returns a function that prints at most one line in each countProgressInterval.
func newProgressReporter(activity, unit string) func(doneCount, totalCount uint64) {
	lastReportTime := time.Now()
	return func(doneCount, totalCount uint64) {
		if time.Since(lastReportTime) >= countProgressInterval {
			lastReportTime = time.Now()
			fmt.Fprintf(os.Stderr, "%s: %d of %d %s.\n", activity, doneCount, totalCount, unit)
		}
	}
}
