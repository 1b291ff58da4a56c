package main

import (
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
)

// statusProgressInterval separates two reports of what --wait waits for.
const statusProgressInterval = 10 * time.Second

type statusCommand struct {
	Config        string        `required:"" xor:"cluster" placeholder:"FILE" help:"The node file of a node on this machine, which reports on all nodes but the mirrors. A mirror, perspective or WAL archive reports on itself."`
	DataDirectory string        `required:"" xor:"cluster" name:"data-dir" placeholder:"DIR" help:"The directory of a running mtca dev."`
	Wait          time.Duration `placeholder:"DURATION" help:"Wait up to this long for the cluster to become ready."`
	JSON          bool          `help:"Print JSON, with each role's details."`
}

func (statusCommand) Help() string {
	return `If the CA is degraded or not issuing, its problems follow the table on standard error, the worst first.
The exit code is 0 if the CA can issue, every node does its job and all frontends have the same policy, and 1 otherwise.

Examples:
  mtca status --data-dir dev-data
  mtca status --config /etc/mtca/frontend-1/node.toml --wait 1m --json`
}

func (c *statusCommand) Run(ctx context.Context) error {
	collect := c.collectDevelopmentStatuses
	if c.Config != "" {
		settings, err := config.LoadNode(c.Config)
		if err != nil {
			return err
		}
		collect = func(ctx context.Context) ([]nodeapi.Status, error) {
			return nodeapi.FetchClusterStatus(ctx, settings.GetStatusBaseURL())
		}
	}
	progressTime := time.Now()
	for deadline := time.Now().Add(c.Wait); ; time.Sleep(100 * time.Millisecond) {
		statuses, err := collect(ctx)
		finished := time.Now().After(deadline) || ctx.Err() != nil
		if err != nil && finished {
			return err
		}
		health := nodeapi.AssessHealth(statuses)
		var problem error
		if health.GetSeverity() > nodeapi.SeverityWarning {
			problem = errors.New(describeHealth(health))
		}
		if err == nil && (problem == nil || finished) {
			err = errors.Join(c.printStatuses(statuses), problem)
			if problem == nil && len(health.Problems) > 0 {
				fmt.Fprintln(os.Stderr, describeHealth(health))
			}
			return err
		}
		if time.Since(progressTime) >= statusProgressInterval {
			progressTime = time.Now()
			fmt.Fprintf(os.Stderr, "Waiting:\n%v\n", errors.Join(err, problem))
		}
	}
}

func describeHealth(health *nodeapi.Health) string {
	lines := []string{health.Summarize() + ":"}
	for _, problem := range health.Problems {
		lines = append(lines, problem.Text)
	}
	return strings.Join(lines, "\n  ")
}

func (c *statusCommand) collectDevelopmentStatuses(ctx context.Context) ([]nodeapi.Status, error) {
	endpoints, err := devcluster.ReadEndpoints(filepath.Join(c.DataDirectory, devcluster.EndpointsFile))
	if err != nil {
		return nil, fmt.Errorf("no running mtca dev in %s: %w", c.DataDirectory, err)
	}
	return devcluster.CollectStatuses(ctx, endpoints.Nodes), nil
}

func (c *statusCommand) printStatuses(statuses []nodeapi.Status) error {
	if c.JSON {
		return json.MarshalEncode(jsontext.NewEncoder(os.Stdout, jsontext.WithIndent("  ")), statuses, json.Deterministic(true))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tRAFT\tVERSION")
	for _, status := range statuses {
		state, raftRole := "ready", "-"
		switch {
		case !status.IsReachable():
			state = "unreachable"
		case !status.Ready:
			state = "not ready"
		case status.Outage != "":
			state = "cannot issue"
		}
		switch {
		case status.Leader:
			raftRole = "leader"
		case status.Group != "" && status.IsReachable():
			raftRole = "follower"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", status.Name, state, raftRole, status.Version)
	}
	return table.Flush()
}
