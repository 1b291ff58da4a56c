package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	// Delays are log-normal: their logarithm has the standard deviation delaySpread.
	delaySpread      = 1
	maxResponseDelay = 1500 * time.Millisecond
	// hangDuration is when a hanging site closes the connection. It exceeds a validator's timeout.
	hangDuration = 30 * time.Second
	// hangResultTime is how long the server may retry such a site. Its order has that much more time.
	hangResultTime = 20 * time.Second
)

func sampleDelay(median time.Duration) time.Duration {
	return min(time.Duration(float64(median)*math.Exp(delaySpread*rand.NormFloat64())), maxResponseDelay)
}

// statelessSolver provisions nothing, because the responder computes each http-01 response from the host name.
type statelessSolver struct{}

func (statelessSolver) ChallengeType() acme.ChallengeType { return acme.ChallengeHTTP01 }

func (statelessSolver) Present(context.Context, acme.Identifier, string, string) (func(), error) {
	return func() {}, nil
}

// textRecords is the dns-01 solver. It contains the TXT value of each name whose validation is in progress.
type textRecords struct{ values sync.Map }

func (*textRecords) ChallengeType() acme.ChallengeType { return acme.ChallengeDNS01 }

func (t *textRecords) Present(_ context.Context, identifier acme.Identifier, _, keyAuthorization string) (func(), error) {
	if site, _ := parseSite(identifier.Value); site.mustFail() {
		keyAuthorization += "x"
	}
	name := acmeclient.DNS01NamePrefix + identifier.Value
	t.values.Store(name, acmeclient.FormatDNS01Value(keyAuthorization))
	return func() { t.values.Delete(name) }, nil
}

func (t *textRecords) resolveText(name []byte) string {
	value, _ := t.values.Load(string(name))
	text, _ := value.(string)
	return text
}

// responder is the subscribers' web server and, optionally, their DNS server.
type responder struct {
	config    *Config
	accounts  *accountSet
	records   textRecords
	isSlow    atomic.Bool // the setup runs without delays
	lifetime  context.Context
	cancel    context.CancelFunc
	listener  net.Listener
	accepting sync.WaitGroup
	workers   workerpool.Pool
	dns       *testdns.Server // nil without Target.DNSListen
}

func startResponder(config *Config, accounts *accountSet) (*responder, error) {
	target := &config.Target
	if config.NeedsOwnDNS() && !target.DNSListen.IsValid() {
		return nil, errors.New("--storm-mix, --dns01-fraction and --dns-delay need --dns-listen, and a server that uses it as its resolver")
	}
	if address := target.HTTP01Listen.Addr(); !address.Is4() || address.IsUnspecified() {
		return nil, fmt.Errorf("--http01-listen is %q, expected a specific IPv4 address and the port on which the server validates", target.HTTP01Listen)
	}
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", target.HTTP01Listen.String())
	if err == nil {
		listener, err = socketloop.NewListener(listener, socketloop.ListenerOptions{})
	}
	if err != nil {
		return nil, fmt.Errorf("--http01-listen: %w", err)
	}
	r := &responder{config: config, accounts: accounts, listener: listener}
	if target.DNSListen.IsValid() {
		if r.dns, err = testdns.Start(r.newDNSConfig()); err != nil {
			return nil, errors.Join(fmt.Errorf("--dns-listen: %w", err), listener.Close())
		}
	}
	r.lifetime, r.cancel = context.WithCancel(context.Background())
	r.accepting.Go(r.acceptConnections)
	return r, nil
}

func (r *responder) newDNSConfig() testdns.Config {
	var getDelay func() time.Duration
	if r.config.DNSDelay > 0 {
		getDelay = func() time.Duration {
			if !r.isSlow.Load() {
				return 0
			}
			return r.config.DNSDelay
		}
	}
	config := newDNSConfig(r.config.DNSListen, r.config.HTTP01Listen.Addr(), r.config.listGenerators(), getDelay)
	config.ResolveText = r.records.resolveText
	return config
}

// acceptConnections returns when the listener is closed.
func (r *responder) acceptConnections() {
	for listener := (connectionlimit.RetryingListener{Listener: r.listener, Logger: slog.Default()}); ; {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		r.workers.Go(func() { r.serveConnection(conn) })
	}
}

// serveConnection responds to one request.
func (r *responder) serveConnection(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(2 * hangDuration)) // After an error, the read fails too.
	defer context.AfterFunc(r.lifetime, func() { _ = conn.Close() })()
	buffer := messageBufferPool.Get().(*[]byte)
	request := readChallengeRequest(conn, (*buffer)[:cap(*buffer)])
	messageBufferPool.Put(buffer)
	connectionOption := "keep-alive"
	if request.closesConnection {
		connectionOption = "close"
	}
	status, body := r.respondToChallenge(conn, request.host, request.target)
	response := appendStrings(make([]byte, 0, 256), "HTTP/1.1 ", status, "\r\nServer: mtca-sim\r\nDate: ")
	response = appendStrings(time.Now().UTC().AppendFormat(response, http.TimeFormat), "\r\nContent-Type: text/plain; charset=utf-8",
		"\r\nContent-Length: ", strconv.Itoa(len(body)), "\r\nConnection: ", connectionOption, headEnd, body)
	_, _ = conn.Write(response) // The server reports a failed validation.
	if !request.closesConnection {
		waitForInput(conn) // as nginx does
	}
}

// waitForInput returns when the peer sends or closes, or after hangDuration.
func waitForInput(conn net.Conn) {
	_ = conn.SetReadDeadline(time.Now().Add(hangDuration)) // After an error, the read fails too.
	_, _ = conn.Read(make([]byte, 1))
}

func (r *responder) respondToChallenge(conn net.Conn, host, target string) (status, body string) {
	const notFound = "404 Not Found"
	site, isSite := parseSite(host)
	token, isChallenge := strings.CutPrefix(target, acmeclient.HTTP01PathPrefix)
	if !isSite || !isChallenge {
		return notFound, ""
	}
	if site.defect == defectHang {
		waitForInput(conn) // A server that gives up frees the descriptor.
		return notFound, ""
	}
	if r.config.SiteDelay > 0 && r.isSlow.Load() {
		time.Sleep(sampleDelay(r.config.SiteDelay))
	}
	if site.defect == defectWrongResponse {
		// The most similar wrong response is the key authorization of another account.
		site.account ^= 1
	}
	account, err := r.accounts.findAccount(site.account)
	if err != nil {
		return "500 Internal Server Error", err.Error()
	}
	return "200 OK", account.KeyAuthorization(token)
}

// Close stops both servers.
func (r *responder) Close() error {
	r.cancel()
	err := r.listener.Close()
	r.accepting.Wait()
	r.workers.Close()
	if r.dns != nil {
		err = errors.Join(err, r.dns.Close())
	}
	return err
}
