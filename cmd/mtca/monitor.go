package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/brokenpipe"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/monitor"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

type monitorCommand struct {
	trustFlag
	logURLFlag
	StateDir    string            `required:"" placeholder:"DIR" help:"Directory for the position to resume from and for fork evidence. Created if missing."`
	Watch       []string          `sep:"none" placeholder:"DOMAIN" help:"Report certificates for these domains and their subdomains."`
	Mirror      map[string]string `placeholder:"ID=URL" help:"Monitoring prefix of a mirror, in place of its \"url\" in the trust configuration. An empty URL skips the mirror."`
	Once        bool              `help:"Audit up to the current checkpoints and exit, with 1 if there was a problem."`
	Interval    time.Duration     `default:"10s" help:"Pause between two passes over a source."`
	MaxLag      time.Duration     `default:"5m" help:"How long a source may lack entries that another has."`
	StartIndex  uint64            `placeholder:"N" help:"Skip the entries below this index."`
	Concurrency uint8             `default:"64" help:"Entry bundles to read from each source at once. A source yields at most 256 times this many entries per round trip."`
	JSON        bool              `help:"Print one JSON object per event."`
}

func (*monitorCommand) Help() string {
	return `Downloads the log from the CA and from every mirror, recomputes all hashes, and reports forks, corrupt or withheld data, lagging sources and certificates for watched domains. It follows every CA of the trust configuration, also after a change of that file, and a reserve CA from its activation. --log-url and --start-index concern the first CA, and stay with it when it retires.

Examples:

	mtca monitor --trust trust.json --state-dir monitor --watch example.test
	mtca monitor --trust trust.json --state-dir monitor --log-url http://127.0.0.1:14100/1 --once --json`
}

func (c *monitorCommand) Run(ctx context.Context) error {
	brokenpipe.Ignore() // An event that cannot be printed stops the monitor with an error, and is repeated in the next run.
	trust, err := verify.LoadTrust(c.Trust)
	if err != nil {
		return usageError{err}
	}
	config, err := c.buildConfig(trust)
	if err != nil {
		return usageError{err}
	}
	if err := os.MkdirAll(c.StateDir, 0o755); err != nil {
		return err
	}
	lock, err := exclusive.LockDirectory(c.StateDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		config.Flush = os.Stdout.Sync
		if hasPartialOutputLine(info.Size()) {
			if _, err := fmt.Println(); err != nil {
				return err
			}
		}
	}
	auditors, err := monitor.NewGroup(config)
	if err != nil {
		return usageError{err}
	}
	// The live heap is a few MiB, so the default setting would collect continuously (journal/monitor-audit.md).
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(1 << 30)
	if !c.Once {
		if err := c.followTrust(ctx, auditors, trust, config.Flush); ctx.Err() == nil {
			return err
		}
		return nil // stopped by a signal
	}
	problemCount, err := auditors.RunOnce(ctx)
	if err == nil && problemCount > 0 {
		return fmt.Errorf("the audit found %d problems", problemCount)
	}
	return err
}

// followTrust runs auditors, and replaces them whenever the trust configuration changes.
func (c *monitorCommand) followTrust(ctx context.Context, auditors monitor.Group, trust *verify.Trust, flush func() error) (err error) {
	for {
		if trust, err = auditors.RunUntilTrustChanges(ctx, c.Interval, c.Trust, trust, c.printEvent); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "mtca: following the changed trust configuration in %s\n", c.Trust)
		config, err := c.buildConfig(trust)
		if err != nil {
			return err
		}
		config.Flush = flush
		maps.DeleteFunc(config.MirrorURLs, func(id mtc.TrustAnchorID, _ string) bool { // --mirror may name a replaced mirror.
			return !slices.ContainsFunc(trust.Cosigners, func(cosigner verify.Cosigner) bool { return cosigner.ID == id })
		})
		if auditors, err = monitor.NewGroup(config); err != nil {
			return err
		}
	}
}

func (c *monitorCommand) buildConfig(trust *verify.Trust) (_ monitor.Config, err error) {
	config := monitor.Config{
		StateDirectory: c.StateDir, StartIndex: c.StartIndex, MaxLag: c.MaxLag,
		Concurrency: int(c.Concurrency), Report: c.printEvent,
	}
	for _, value := range c.Watch { // kong would drop an empty value, such as an unset variable.
		config.WatchedDomains = append(config.WatchedDomains, strings.Split(strings.TrimSuffix(value, ","), ",")...)
	}
	if c.Interval <= 0 {
		return config, fmt.Errorf("--interval is %v, expected a positive duration", c.Interval)
	}
	if config.Policy, err = verify.NewPolicy(trust); err != nil {
		return config, err
	}
	client, err := c.newLogClient(config.Policy.CA(), config.Policy.CA().MinSerial.LogNumber())
	if err != nil {
		return config, err
	}
	config.LogURL = client.URL()
	config.MirrorURLs, err = c.listMirrorURLs(trust)
	return config, err
}

func (c *monitorCommand) listMirrorURLs(trust *verify.Trust) (map[mtc.TrustAnchorID]string, error) {
	urls := make(map[mtc.TrustAnchorID]string)
	for _, cosigner := range trust.Cosigners {
		urls[cosigner.ID] = cosigner.URL
	}
	for text, url := range c.Mirror {
		id, err := mtc.ParseTrustAnchorID(text)
		if err != nil {
			return nil, fmt.Errorf("--mirror: %w", err)
		}
		urls[id] = url
	}
	for _, cosigner := range trust.Cosigners {
		if urls[cosigner.ID] == "" {
			delete(urls, cosigner.ID)
			fmt.Fprintf(os.Stderr, "mtca: warning: mirror %v is not followed; give its URL with --mirror %[1]v=URL\n", cosigner.ID)
		}
	}
	return urls, nil
}

func (c *monitorCommand) printEvent(event monitor.Event) error {
	if c.JSON {
		return printJSONLine(event)
	}
	label := string(event.Kind)
	if event.Kind.IsProblem() {
		label = "PROBLEM " + label
	}
	if event.CAID != "" {
		label += ": CA " + event.CAID.String()
	}
	_, err := fmt.Printf("%s %s: log %d at %s: %s\n", event.Time.Format(time.RFC3339), label, event.LogNumber, event.Source, escapeText(event.Message))
	return err
}

// hasPartialOutputLine reports whether standard output, a readable file of the given size, ends within a line, as it does after a full disk.
func hasPartialOutputLine(size int64) bool {
	file, err := os.Open("/dev/stdout") // os.Stdout is write-only.
	if err != nil {
		return false
	}
	defer file.Close()
	var lastByte [1]byte
	_, err = file.ReadAt(lastByte[:], size-1)
	return err == nil && lastByte[0] != '\n'
}
