package main

import (
	"context"
	"os"

	"heliotrope.example/mtca/internal/brokenpipe"
	"heliotrope.example/mtca/internal/node"
	"heliotrope.example/mtca/internal/tuning"
)

type serveCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The node file that mtca init wrote."`
}

func (serveCommand) Help() string {
	return `SIGHUP reloads the configuration and the TLS certificates. SIGINT and SIGTERM hand over leadership, finish
accepted requests and stop the node.

Example:
  mtca serve --config /etc/mtca/sequencer-1/node.toml`
}

func (c *serveCommand) Run(ctx context.Context) error {
	brokenpipe.Ignore()
	return node.Serve(ctx, c.Config)
}

// Only an init function is certain to run on the first thread, whose parent-death signal must survive.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		tuning.RaiseTimerSlack()
	}
}
