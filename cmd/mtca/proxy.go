package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/brokenpipe"
	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/tlsproxy"
)

type proxyCommand struct {
	Upstream        string        `required:"" placeholder:"URL" help:"The server to forward requests to, such as http://127.0.0.1:8080."`
	UpstreamTimeout time.Duration `default:"2m" help:"Time limit for the header of the upstream's response."`
	Listen          string        `placeholder:"ADDRESS" help:"Serve HTTPS on this address. Default: :443, or 127.0.0.1:8443 with --endpoints."`
	HTTPListen      string        `name:"http-listen" placeholder:"ADDRESS" help:"Answer http-01, and redirect to HTTPS, on this address, or \"off\". Default: :80."`

	subscriberFlags
}

func (proxyCommand) Help() string {
	return `Obtains and renews certificates as "mtca request --daemon" does, and sends each client the smallest form that it can
verify. It forwards HTTP/1.1, HTTP/2 and WebSocket requests.

Examples:
  mtca proxy --endpoints dev-data/endpoints.json --upstream http://127.0.0.1:8080 example.test
  mtca proxy --directory https://ca.example/directory --upstream http://127.0.0.1:8080 example.com www.example.com`
}

func (c *proxyCommand) Run(ctx context.Context) (err error) {
	brokenpipe.Ignore()
	config := tlsproxy.Config{UpstreamTimeout: c.UpstreamTimeout}
	if config.Request, err = c.parseFlags(); err != nil {
		return usageError{err}
	}
	// Only a renewal needs these files, and the daemon reports them until they are usable.
	if err := config.Request.LoadInputs(&config.Request); err != nil && !certrequest.HasCertificate(config.Request) {
		return usageError{err}
	}
	if config.Upstream, err = tlsproxy.ParseUpstream(c.Upstream); err != nil {
		return usageError{err}
	}
	switch {
	case c.UpstreamTimeout <= 0:
		return usageError{fmt.Errorf("--upstream-timeout is %v, expected more than 0s", c.UpstreamTimeout)}
	case c.HTTPListen == "off" && config.Request.Solver == nil:
		return usageError{errors.New("--http-listen is off, so http-01 is impossible; pass --dns-hook")}
	case c.endpoints != nil:
		c.Listen = cmp.Or(c.Listen, "127.0.0.1:8443")
	}
	if config.HTTPSListener, err = exclusive.Listen(cmp.Or(c.Listen, ":443")); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if c.HTTPListen != "off" {
		if config.HTTPListener, err = exclusive.Listen(cmp.Or(c.HTTPListen, c.getHTTP01Address())); err != nil {
			return fmt.Errorf("--http-listen: %w", err)
		}
	}
	fmt.Printf("Forwarding HTTPS on %v to %v.\n", config.HTTPSListener.Addr(), config.Upstream)
	return explainUntrustedServer(tlsproxy.Run(ctx, config))
}
