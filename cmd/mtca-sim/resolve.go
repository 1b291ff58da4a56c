package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"heliotrope.example/mtca/internal/sim/load"
)

type resolveCommand struct {
	Listen     netip.AddrPort `required:"" placeholder:"IP:PORT" help:"Where to serve DNS. The port is that of the generators' --dns-listen."`
	Generators []netip.Addr   `required:"" placeholder:"IP" help:"As in \"mtca-sim load\"."`
	DNSDelay   time.Duration  `default:"30ms" help:"As in \"mtca-sim load\". The default is that of --storm-mix."`
}

func (resolveCommand) Help() string {
	return `Runs until SIGINT or SIGTERM. A generator that is short of CPU time then delays only the validations of its own sites.

Example:
  mtca-sim resolve --listen 10.0.4.1:53 --generators 10.0.1.1,10.0.1.2`
}

func (c *resolveCommand) Run(ctx context.Context) error {
	if len(c.Generators) == 0 {
		return fmt.Errorf("--generators is %q, expected at least one address", c.Generators)
	}
	server, err := load.StartResolver(c.Listen, c.Generators, c.DNSDelay)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	<-ctx.Done()
	return server.Close()
}
