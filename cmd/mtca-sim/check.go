package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/sim/check"
)

type checkCommand struct {
	Summaries []string `arg:"" optional:"" name:"summary" help:"Merge these files of \"mtca-sim check --json\" instead of checking."`

	Endpoints string `placeholder:"FILE" help:"endpoints.json of a running \"mtca dev\". It replaces --trust, --reader and --mirror."`
	check.Config
	Complete bool   `help:"The history, or the summaries, include every client of the CA, so any other leaf is a violation."`
	JSON     string `placeholder:"FILE" help:"Also write the verdicts and a summary for merging, as JSON."`
}

func (checkCommand) Help() string {
	return `Run it after the load, while the readers and mirrors are up. A promise for which the input has no case is
reported as "not tested". The exit code is 1 if a promise is violated. docs/concepts/guarantees.md describes the checks.

Examples:
  mtca-sim check --endpoints dev-data/endpoints.json --history history --complete
  mtca-sim check --history history --copy 7 --json check-7.json --trust trust.json --reader http://10.0.2.1:8000 \
    --mirror mirror-1=http://10.0.3.1:8000 --mirror mirror-2=http://10.0.3.2:8000 --mirror mirror-3=http://10.0.3.3:8000
  mtca-sim check --complete check-*.json`
}

func (c *checkCommand) Run(ctx context.Context) error {
	summary, err := c.computeSummary(ctx)
	if err != nil {
		return err
	}
	checkResults := summary.Evaluate(c.Complete)
	report := struct {
		*check.Summary
		Results []check.Result `json:"verdicts"`
	}{summary, checkResults}
	return errors.Join(check.WriteResults(os.Stdout, checkResults), (&reportFlags{JSON: c.JSON}).writeJSON(report), check.JoinFailures(checkResults))
}

func (c *checkCommand) computeSummary(ctx context.Context) (*check.Summary, error) {
	if len(c.Summaries) > 0 {
		if c.History != "" {
			return nil, errors.New("--history and summary files exclude each other")
		}
		return mergeSummaries(c.Summaries)
	}
	if c.Endpoints != "" {
		endpoints, err := devcluster.ReadEndpoints(c.Endpoints)
		if err != nil {
			return nil, err
		}
		c.Trust = endpoints.TrustConfig
		c.Readers, c.Mirrors = endpoints.ListLogServers()
	}
	return check.Run(ctx, c.Config)
}

func mergeSummaries(paths []string) (merged *check.Summary, _ error) {
	for _, path := range paths {
		summary, err := inputfile.Load(path, check.ParseSummary)
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = summary
		} else if err := merged.Merge(summary); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return merged, nil
}
