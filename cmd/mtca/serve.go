package main

import (
	"context"

	"heliotrope.example/mtca/internal/node"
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

func (c *serveCommand) Run(ctx context.Context) error { return node.Serve(ctx, c.Config) }
