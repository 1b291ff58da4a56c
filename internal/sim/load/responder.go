package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/testdns"
)

// statelessSolver provisions nothing, because the responder computes each answer from the host name.
type statelessSolver struct{}

func (statelessSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeHTTP01 }

func (statelessSolver) Present(context.Context, acme.Identifier, string, string) (func(), error) {
	return func() {}, nil
}

// responder is the subscribers' web server and, optionally, their DNS server.
type responder struct {
	listener net.Listener
	served   chan error
	dns      *testdns.Server // nil without Target.DNSListen
}

func startResponder(target *Target, accounts *accountSet) (*responder, error) {
	if address := target.HTTP01Listen.Addr(); !address.Is4() || address.IsUnspecified() {
		return nil, fmt.Errorf("--http01-listen is %q, expected a specific IPv4 address and the port on which the server validates", target.HTTP01Listen)
	}
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", target.HTTP01Listen.String())
	if err != nil {
		return nil, fmt.Errorf("--http01-listen: %w", err)
	}
	r := &responder{listener: listener, served: make(chan error, 1)}
	if target.DNSListen.IsValid() {
		r.dns, err = testdns.Start(testdns.Config{
			Address:     target.DNSListen.String(),
			SocketCount: (runtime.GOMAXPROCS(0) + 7) / 8,
			ResolveAddress: func(name []byte) netip.Addr {
				site, _ := parseSite(string(name))
				return site.responder
			},
		})
		if err != nil {
			return nil, errors.Join(fmt.Errorf("--dns-listen: %w", err), listener.Close())
		}
	}
	server := &fasthttp.Server{
		Handler:          func(request *fasthttp.RequestCtx) { answerChallenge(request, accounts) },
		ReadTimeout:      10 * time.Second,
		GetOnly:          true,
		DisableKeepalive: true,
	}
	go func() {
		r.served <- server.Serve(connectionlimit.RetryingListener{Listener: listener, Logger: slog.Default()})
	}()
	return r, nil
}

func answerChallenge(request *fasthttp.RequestCtx, accounts *accountSet) {
	host, _, _ := strings.Cut(string(request.Request.Header.Host()), ":")
	site, isSite := parseSite(host)
	token, isChallenge := strings.CutPrefix(string(request.RequestURI()), acmeclient.HTTP01PathPrefix)
	if !isSite || !isChallenge {
		request.NotFound()
		return
	}
	if site.mustFail {
		// The most similar wrong answer is the key authorization of another account.
		site.account ^= 1
	}
	account, err := accounts.findAccount(site.account)
	if err != nil {
		request.Error(err.Error(), fasthttp.StatusInternalServerError)
		return
	}
	request.SetBodyString(account.KeyAuthorization(token))
}

// Close stops both servers.
func (r *responder) Close() error {
	err := errors.Join(r.listener.Close(), <-r.served)
	if r.dns != nil {
		err = errors.Join(err, r.dns.Close())
	}
	return err
}
