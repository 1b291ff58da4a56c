package main

import (
	"cmp"
	"context"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/brokenpipe"
	"heliotrope.example/mtca/internal/certrequest"
)

type requestCommand struct {
	subscriberFlags

	HTTP01Listen string `name:"http01-listen" xor:"solver" placeholder:"ADDRESS" help:"Answer http-01 on this address. Default: :80."`
	Webroot      string `xor:"solver" type:"existingdir" placeholder:"DIR" help:"Answer http-01 with a file below the root of a running web server."`
	Wait         bool   `xor:"mode" help:"Wait for the landmark-relative certificate."`
	Daemon       bool   `xor:"mode" help:"Keep running, and keep both forms fresh."`
}

func (requestCommand) Help() string {
	return `Writes key.pem, standalone.pem and, once a landmark covers the certificate, landmark.pem. Add --daemon, or run the
same command every hour or so: it fetches a missing landmark.pem, and renews when the server suggests it.

Examples:
  mtca request --endpoints dev-data/endpoints.json --wait example.test www.example.test
  mtca request --directory https://ca.example/directory --webroot /var/www --daemon --deploy-hook 'systemctl reload nginx' example.com
  mtca request --directory https://ca.example/directory --dns-hook ./update-dns '*.example.com'`
}

func (c *requestCommand) Run(ctx context.Context) error {
	brokenpipe.Ignore()
	config, err := c.buildConfig()
	if err != nil {
		return usageError{err}
	}
	if config.Solver == nil && c.Webroot != "" {
		config.Solver = acmeclient.WebrootSolver{Directory: c.Webroot}
	} else if config.Solver == nil {
		config.Solver = acmeclient.ListenerSolver{Address: cmp.Or(c.HTTP01Listen, c.getHTTP01Address())}
	}
	config.Wait = c.Wait
	if c.Daemon {
		return explainUntrustedServer(certrequest.RunDaemon(ctx, config))
	}
	return explainUntrustedServer(certrequest.Run(ctx, config))
}
