package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

const (
	dialTimeout = 2 * time.Second
	// trialInterval separates the orders that try a frontend after it failed to respond.
	trialInterval = 500 * time.Millisecond
)

// traffic counts what all subscribers exchange with the server.
type traffic struct {
	sentBytes, receivedBytes atomic.Int64 // TCP payload
	requests, connections    atomic.Int64
	timeouts                 atomic.Int64 // requests that were unanswered after the request timeout
	missingRetryAfter        atomic.Int64
	longestRequest           atomic.Int64 // time.Duration, of answered requests
}

// takeCounts returns the counts and resets them.
func (t *traffic) takeCounts() Traffic {
	return Traffic{
		SentBytes: t.sentBytes.Swap(0), ReceivedBytes: t.receivedBytes.Swap(0),
		Requests: t.requests.Swap(0), Connections: t.connections.Swap(0),
		RequestTimeouts: t.timeouts.Swap(0), LongestRequestSeconds: time.Duration(t.longestRequest.Swap(0)).Seconds(),
		MissingRetryAfter: t.missingRetryAfter.Swap(0),
	}
}

// frontend is one address of the server.
type frontend struct {
	address        string
	tlsConfig      *tls.Config     // nil for plain HTTP
	handshakeSlots *handshakeSlots // shared by all frontends
	requestTimeout time.Duration
	sourcePrefix   netip.Prefix
	ports          portGuard
	traffic        *traffic
	http2          *http.Transport
	// nextTrial is 0 if the last request got a response, and otherwise in Unix nanoseconds.
	nextTrial atomic.Int64

	// The pool's mutex guards the subscribers that have this frontend as their primary.
	activeCount int
	idle        map[ClientType][]*subscriber // stacks, so that the busiest connections are reused
}

// claimUse reports whether the frontend is healthy, or the caller is the one to try it again.
func (f *frontend) claimUse(now time.Time) bool {
	trial := f.nextTrial.Load()
	return trial == 0 || trial < now.UnixNano() && f.nextTrial.CompareAndSwap(trial, now.Add(trialInterval).UnixNano())
}

func (f *frontend) dial(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := f.ports.guardDial(time.Now(), func() (net.Conn, error) { return DialFrom(ctx, drawAddress(f.sourcePrefix), f.address) })
	if err != nil {
		return nil, err
	}
	f.traffic.connections.Add(1)
	return countingConn{conn, f.traffic}, nil
}

type countingConn struct {
	net.Conn
	traffic *traffic
}

func (c countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.traffic.receivedBytes.Add(int64(count))
	return count, err
}

func (c countingConn) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.traffic.sentBytes.Add(int64(count))
	return count, err
}

// subscriber is an ACME client that serves one order at a time, for any account. It uses its primary
// frontend, moves to another when that fails, and returns at the start of a later order.
type subscriber struct {
	acmeclient.Client
	clientType   ClientType
	frontends    []*frontend
	primaryIndex int // index in frontends
	current      int // index in frontends
	http1        http1Connection
}

// RoundTrip implements acmeclient.Transport.
func (s *subscriber) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	frontend := s.frontends[s.current]
	var transport acmeclient.Transport = &s.http1
	if s.clientType == ClientHTTP2 {
		transport = acmeclient.HTTPTransport{RoundTripper: frontend.http2, Timeout: frontend.requestTimeout}
	}
	frontend.traffic.requests.Add(1)
	start := time.Now()
	response, err := transport.RoundTrip(ctx, request)
	elapsed := time.Since(start)
	if err == nil {
		raiseMaximum(&frontend.traffic.longestRequest, int64(elapsed))
		if isRefusal(response.StatusCode) && response.RetryAfter == "" {
			frontend.traffic.missingRetryAfter.Add(1)
		}
		if frontend.nextTrial.Load() != 0 {
			frontend.nextTrial.Store(0)
		}
		return response, nil
	}
	if elapsed >= frontend.requestTimeout {
		frontend.traffic.timeouts.Add(1)
	} else if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) <= 0 {
		// The order is out of time, whatever the state of the frontend.
		return nil, context.DeadlineExceeded
	}
	// A server may close an idle connection, so only a failed dial or a timeout marks the frontend.
	if operation, ok := errors.AsType[*net.OpError](err); ok && operation.Op == "dial" || elapsed >= frontend.requestTimeout {
		frontend.nextTrial.Store(time.Now().Add(trialInterval).UnixNano())
	}
	s.selectFrontend(s.current + 1)
	return nil, err
}

// selectFrontend moves to the first frontend from index first that it may use, or else to first.
func (s *subscriber) selectFrontend(first int) {
	selected, now := first%len(s.frontends), time.Now()
	for offset := range s.frontends {
		if index := (first + offset) % len(s.frontends); s.frontends[index].claimUse(now) {
			selected = index
			break
		}
	}
	if selected != s.current {
		s.http1.Close()
	}
	s.current, s.http1.frontend = selected, s.frontends[selected]
}

func raiseMaximum(maximum *atomic.Int64, value int64) {
	for old := maximum.Load(); value > old && !maximum.CompareAndSwap(old, value); {
		old = maximum.Load()
	}
}

// subscriberPool keeps idle subscribers with their connections and nonces. It never holds more for a
// frontend than were in use there at once.
type subscriberPool struct {
	frontends []*frontend
	traffic   traffic
	directory *acme.Directory // set before the first order
	// maxInFlight bounds the subscribers of all frontends together, unless none is idle.
	maxInFlight int

	mutex sync.Mutex
}

func newSubscriberPool(config *Config) (*subscriberPool, error) {
	directory, err := url.Parse(config.Directory)
	if err != nil || directory.Host == "" || directory.Scheme != "https" && directory.Scheme != "http" {
		return nil, fmt.Errorf("--directory is %q, expected an http or https URL", config.Directory)
	}
	var tlsConfig *tls.Config
	if directory.Scheme == "https" {
		roots, err := acmeclient.ReadTLSRoots(config.TLSRoot)
		if err != nil {
			return nil, fmt.Errorf("--tls-root: %w", err)
		}
		// There is no session cache: command-line ACME clients do not resume sessions either.
		tlsConfig = &tls.Config{RootCAs: roots, ServerName: directory.Hostname()}
	}
	addresses := config.Frontends
	if len(addresses) == 0 {
		addresses = []string{fasthttp.AddMissingPort(directory.Host, tlsConfig != nil)}
	}
	pool := &subscriberPool{maxInFlight: config.MaxInFlight}
	slots := newHandshakeSlots()
	for _, address := range addresses {
		frontend := &frontend{address: address, tlsConfig: tlsConfig, handshakeSlots: slots, requestTimeout: config.RequestTimeout, traffic: &pool.traffic}
		frontend.sourcePrefix = config.SourcePrefix
		frontend.http2 = &http.Transport{
			DialContext:        func(ctx context.Context, _, _ string) (net.Conn, error) { return frontend.dial(ctx) },
			TLSClientConfig:    tlsConfig.Clone(),
			ForceAttemptHTTP2:  true,
			DisableCompression: true,
			HTTP2:              &http.HTTP2Config{SendPingTimeout: config.RequestTimeout},
		}
		frontend.idle = map[ClientType][]*subscriber{}
		pool.frontends = append(pool.frontends, frontend)
	}
	return pool, nil
}

// acquireSubscriber returns a subscriber, which the caller passes to releaseSubscriber.
func (p *subscriberPool) acquireSubscriber(clientType ClientType, retry bool) *subscriber {
	var s, evicted *subscriber
	p.mutex.Lock()
	primaryIndex := p.selectPrimary()
	primary := p.frontends[primaryIndex]
	primary.activeCount++
	if idle := primary.idle[clientType]; len(idle) > 0 {
		s, primary.idle[clientType] = idle[len(idle)-1], idle[:len(idle)-1]
	} else {
		evicted = p.evictSubscriber()
	}
	p.mutex.Unlock()
	if evicted != nil {
		evicted.http1.Close()
	}
	if s == nil {
		s = p.newSubscriber(clientType, primaryIndex)
	} else {
		s.selectFrontend(s.primaryIndex)
	}
	s.Retry, s.Directory = retry, p.directory
	return s
}

// evictSubscriber removes and returns an idle HTTP/1.1 subscriber if the pool exceeds maxInFlight.
// Frontends peak at different times, so their idle connections could otherwise take the file
// descriptors that the responder needs. The caller holds the mutex.
func (p *subscriberPool) evictSubscriber() *subscriber {
	subscriberCount, mostIdle := 0, p.frontends[0]
	for _, frontend := range p.frontends {
		subscriberCount += frontend.activeCount + len(frontend.idle[ClientHTTP1])
		if len(frontend.idle[ClientHTTP1]) > len(mostIdle.idle[ClientHTTP1]) {
			mostIdle = frontend
		}
	}
	idle := mostIdle.idle[ClientHTTP1]
	if subscriberCount <= p.maxInFlight || len(idle) == 0 {
		return nil
	}
	mostIdle.idle[ClientHTTP1] = idle[1:]
	return idle[0]
}

// selectPrimary returns the index of the less busy of two random frontends, as a load balancer's
// least-request policy does (journal/storm.md). The caller holds the mutex.
func (p *subscriberPool) selectPrimary() int {
	first, second := rand.IntN(len(p.frontends)), rand.IntN(len(p.frontends))
	if p.frontends[second].activeCount < p.frontends[first].activeCount {
		return second
	}
	return first
}

// newSubscriber returns a subscriber whose primary frontend has the number primaryIndex, modulo their count.
func (p *subscriberPool) newSubscriber(clientType ClientType, primaryIndex int) *subscriber {
	s := &subscriber{clientType: clientType, frontends: p.frontends, primaryIndex: primaryIndex % len(p.frontends)}
	s.Client = acmeclient.Client{Transport: s, Directory: p.directory}
	s.selectFrontend(s.primaryIndex)
	return s
}

func (p *subscriberPool) releaseSubscriber(s *subscriber) {
	s.http1.releaseResponse()
	if s.clientType == ClientNewConnection {
		s.http1.Close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	primary := p.frontends[s.primaryIndex]
	primary.activeCount--
	// A subscriber without a connection would make the next order dial while open ones are idle.
	if s.clientType == ClientHTTP2 || s.http1.conn != nil {
		primary.idle[s.clientType] = append(primary.idle[s.clientType], s)
	}
}

// Close closes all idle connections.
func (p *subscriberPool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, frontend := range p.frontends {
		for _, idle := range frontend.idle {
			for _, s := range idle {
				s.http1.Close()
			}
		}
		frontend.http2.CloseIdleConnections()
	}
}
