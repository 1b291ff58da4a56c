package main

import (
	"context"
	"errors"
	"net"
	"net/url"

	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/mirrorproxy"
)

type recordMirrorCommand struct {
	Listen  string   `required:"" placeholder:"HOST:PORT" help:"The address that the cluster file gives as the mirror's URL."`
	Mirror  *url.URL `required:"" placeholder:"URL" help:"The mirror's real URL."`
	Name    string   `required:"" help:"The mirror's node name, such as mirror-1. The file is NAME.history."`
	History string   `required:"" placeholder:"DIR" help:"Directory of the history."`
}

func (recordMirrorCommand) Help() string {
	return `Runs until SIGINT or SIGTERM. Put it on a machine that the test neither kills nor cuts off from the sequencer.

Example:
  mtca-sim record-mirror --listen 10.0.0.9:8001 --mirror http://10.0.1.1:8000 --name mirror-1 --history history`
}

func (c *recordMirrorCommand) Run(ctx context.Context) error {
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	writer, err := history.Create(c.History, c.Name)
	if err != nil {
		return err
	}
	proxy := mirrorproxy.Start(listener, c.Name, c.Mirror, writer)
	<-ctx.Done()
	return errors.Join(proxy.Close(), writer.Close())
}
