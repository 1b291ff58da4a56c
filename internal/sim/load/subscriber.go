package load

import (
	"cmp"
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
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/tuning"
)

const (
	dialTimeout = 2 * time.Second
	// sharedHTTP2Count is the number of connections to a frontend that carry the orders of ClientHTTP2.
	sharedHTTP2Count = 32
	// trialInterval separates the orders that try a frontend after it failed to respond.
	trialInterval = 500 * time.Millisecond
)

// noFrontend is in place of the index of a frontend.
const noFrontend = -1

// traffic counts what all subscribers exchange with the server.
type traffic struct {
	sentBytes, receivedBytes atomic.Int64 // TCP payload
	requests, connections    atomic.Int64
	timeouts                 atomic.Int64 // requests that were unanswered after the request timeout
	rejections, resets       atomic.Int64
	firstRejection           atomic.Pointer[string]
	rejectionReasons         rejectionReasons
	missingRetryAfter        atomic.Int64
	longestRequest           atomic.Int64 // time.Duration, of requests with a response
}

// takeCounts returns the counts and resets them.
func (t *traffic) takeCounts() Traffic {
	return Traffic{
		SentBytes: t.sentBytes.Swap(0), ReceivedBytes: t.receivedBytes.Swap(0),
		Requests: t.requests.Swap(0), Connections: t.connections.Swap(0),
		RequestTimeouts: t.timeouts.Swap(0), LongestRequestSeconds: time.Duration(t.longestRequest.Swap(0)).Seconds(),
		MissingRetryAfter: t.missingRetryAfter.Swap(0), Rejections: t.rejections.Swap(0), Resets: t.resets.Swap(0),
		FirstRejection: *cmp.Or(t.firstRejection.Swap(nil), new(string)), RejectionReasons: t.rejectionReasons.takeCounts(),
	}
}

// frontend is one address of the server.
type frontend struct {
	address        string
	sourcePrefix   netip.Prefix
	tlsConfigs     map[*clientProfile]*tls.Config // empty for plain HTTP
	handshakeSlots *handshakeSlots                // shared by all frontends
	requestTimeout time.Duration
	traffic        *traffic
	budget         *connectionBudget // shared by all frontends
	ports          portGuard
	sharedHTTP2    [sharedHTTP2Count]http2Dialer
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

// computeDeadline returns the deadline of a request that starts now.
func (f *frontend) computeDeadline(ctx context.Context) time.Time {
	deadline := time.Now().Add(f.requestTimeout)
	if orderDeadline, ok := ctx.Deadline(); ok && orderDeadline.Before(deadline) {
		return orderDeadline
	}
	return deadline
}

// connect returns a connection after its handshake, with deadline set.
func (f *frontend) connect(ctx context.Context, profile *clientProfile, deadline time.Time) (_ net.Conn, err error) {
	if err := f.budget.acquireConnection(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	defer func() {
		if isReset(err) {
			f.traffic.resets.Add(1)
		}
	}()
	plain, err := f.ports.guardDial(time.Now(), func() (net.Conn, error) { return DialFrom(ctx, sampleAddress(f.sourcePrefix), f.address) })
	if err == nil {
		plain, err = socketloop.Adopt(plain)
	}
	if err != nil {
		f.budget.releaseConnection()
		return nil, err
	}
	f.traffic.connections.Add(1)
	counted := &countingConn{Conn: plain, traffic: f.traffic, budget: f.budget}
	var conn net.Conn = counted
	if err = conn.SetDeadline(deadline); err == nil && len(f.tlsConfigs) > 0 {
		conn, err = f.handshakeSlots.performHandshake(conn, f.tlsConfigs[profile], deadline)
	}
	if err != nil {
		counted.Close()
		return nil, err
	}
	return conn, nil
}

type countingConn struct {
	net.Conn
	traffic  *traffic
	budget   *connectionBudget
	isClosed atomic.Bool
}

func (c *countingConn) Close() error {
	if !c.isClosed.Swap(true) {
		defer c.budget.releaseConnection()
	}
	return c.Conn.Close()
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.traffic.receivedBytes.Add(int64(count))
	return count, err
}

func (c *countingConn) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.traffic.sentBytes.Add(int64(count))
	return count, err
}

// subscriber is an ACME client that serves one order at a time, for any account. It uses its primary
// frontend, moves to another when that fails, and returns at the start of a later order.
type subscriber struct {
	acmeclient.Client
	clientType   ClientType
	profile      *clientProfile
	frontends    []*frontend
	primaryIndex int // index in frontends
	current      int // index in frontends
	http1        http1Connection
	http2        http2Transport
	// mayHaveRepeated means that the server may have processed a request of this order whose success was not seen.
	mayHaveRepeated bool
	// resetTime is when the server first reset a connection of this order, or zero.
	resetTime time.Time
	// isProbe means that the requests are those of probes.go, and no steps of an order.
	isProbe bool
}

// RoundTrip implements acmeclient.Transport.
func (s *subscriber) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	frontend := s.frontends[s.current]
	var transport acmeclient.Transport = &s.http1
	if s.profile.usesHTTP2 && len(frontend.tlsConfigs) > 0 {
		transport = &s.http2
	}
	frontend.traffic.requests.Add(1)
	start := time.Now()
	response, err := transport.RoundTrip(ctx, request)
	elapsed := time.Since(start)
	if s.profile.connectsPerRequest {
		s.closeConnection()
	}
	s.mayHaveRepeated = s.mayHaveRepeated || err != nil || response.StatusCode >= http.StatusInternalServerError
	if err == nil {
		if request.Method == http.MethodGet {
			response.Nonce = "" // Most clients call newNonce even if the directory came with one.
		}
		raiseMaximum(&frontend.traffic.longestRequest, int64(elapsed))
		if isRejection(response.StatusCode) && request.Method != http.MethodGet && !s.isProbe {
			frontend.traffic.rejectionReasons.addReason(describeRejection(request.URL, response.StatusCode, response.Body))
			if frontend.traffic.rejections.Add(1) == 1 {
				frontend.traffic.firstRejection.Store(new(fmt.Sprintf("%s after %v: %s", request.URL, elapsed.Round(time.Millisecond), response.Body)))
			}
		}
		if isRejection(response.StatusCode) && response.RetryAfter == "" {
			frontend.traffic.missingRetryAfter.Add(1)
		}
		if frontend.nextTrial.Load() != 0 {
			frontend.nextTrial.Store(0)
		}
		return response, nil
	}
	if s.resetTime.IsZero() && isReset(err) {
		s.resetTime = time.Now()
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
		s.closeConnection()
	}
	s.current, s.http1.frontend, s.http2.frontend = selected, s.frontends[selected], s.frontends[selected]
}

// closeConnection closes the connection unless it is shared. The last response stays valid.
func (s *subscriber) closeConnection() {
	s.http1.Close()
	s.http2.own.Close()
}

func raiseMaximum(maximum *atomic.Int64, value int64) {
	for old := maximum.Load(); value > old && !maximum.CompareAndSwap(old, value); {
		old = maximum.Load()
	}
}

// subscriberPool keeps idle subscribers with their connections and nonces. It never keeps more for a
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
	var tlsConfigs map[*clientProfile]*tls.Config
	if directory.Scheme == "https" {
		roots, err := acmeclient.ReadTLSRoots(config.TLSRoot)
		if err != nil {
			return nil, fmt.Errorf("--tls-root: %w", err)
		}
		tlsConfigs = newTLSConfigs(roots, directory.Hostname())
	}
	addresses := config.Frontends
	if len(addresses) == 0 {
		addresses = []string{fasthttp.AddMissingPort(directory.Host, tlsConfigs != nil)}
	}
	pool := &subscriberPool{maxInFlight: config.MaxInFlight}
	slots := newHandshakeSlots()
	budget := &connectionBudget{limit: int64(cmp.Or(config.MaxConnections, tuning.CountFileDescriptors()/5*4)), closeIdle: pool.closeIdleConnection}
	for _, address := range addresses {
		frontend := &frontend{address: address, sourcePrefix: config.SourcePrefix, tlsConfigs: tlsConfigs, handshakeSlots: slots, requestTimeout: config.RequestTimeout, traffic: &pool.traffic}
		frontend.budget = budget
		frontend.idle = map[ClientType][]*subscriber{}
		pool.frontends = append(pool.frontends, frontend)
	}
	return pool, nil
}

// acquireSubscriber returns a subscriber, which the caller passes to releaseSubscriber.
func (p *subscriberPool) acquireSubscriber(clientType ClientType, retry bool) *subscriber {
	return p.acquireSubscriberAvoiding(clientType, retry, noFrontend)
}

// acquireSubscriberAvoiding is acquireSubscriber with a primary frontend other than the one at avoidedIndex, if there is one.
func (p *subscriberPool) acquireSubscriberAvoiding(clientType ClientType, retry bool, avoidedIndex int) *subscriber {
	p.mutex.Lock()
	primaryIndex := p.selectPrimary(avoidedIndex)
	var evicted *subscriber
	if len(p.frontends[primaryIndex].idle[clientType]) == 0 && clientType != ClientHTTP2 {
		if index, isFull := p.findIdleConnection(); isFull && clientType == ClientHTTP1 {
			// Replacing the idle connection would cost a handshake when the generator is at its busiest.
			primaryIndex = index
		} else if isFull {
			evicted = p.frontends[index].takeIdle(ClientHTTP1)
		}
	}
	p.frontends[primaryIndex].activeCount++
	s := p.frontends[primaryIndex].takeIdle(clientType)
	p.mutex.Unlock()
	if evicted != nil {
		evicted.closeConnection()
	}
	if s == nil {
		s = p.newSubscriber(clientType, primaryIndex)
	} else {
		s.selectFrontend(s.primaryIndex)
	}
	s.Retry, s.Directory, s.mayHaveRepeated = retry, p.directory, false
	s.isProbe, s.resetTime = false, time.Time{}
	return s
}

// takeIdle returns nil if no subscriber of clientType is idle. The caller holds the pool's mutex.
func (f *frontend) takeIdle(clientType ClientType) (s *subscriber) {
	if idle := f.idle[clientType]; len(idle) > 0 {
		s, f.idle[clientType] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	return s
}

// findIdleConnection returns the index of the frontend with the most idle HTTP/1.1 connections, and whether there are
// any and the pool has reached maxInFlight. Frontends peak at different times, so their idle connections could
// otherwise exceed it. The caller holds the mutex.
func (p *subscriberPool) findIdleConnection() (mostIdleIndex int, isFull bool) {
	subscriberCount, mostIdleCount := 0, 0
	for index, frontend := range p.frontends {
		idleCount := len(frontend.idle[ClientHTTP1])
		if subscriberCount += frontend.activeCount + idleCount; idleCount > mostIdleCount {
			mostIdleIndex, mostIdleCount = index, idleCount
		}
	}
	return mostIdleIndex, subscriberCount >= p.maxInFlight && mostIdleCount > 0
}

// closeIdleConnection reports whether there was an idle HTTP/1.1 connection to close.
func (p *subscriberPool) closeIdleConnection() bool {
	p.mutex.Lock()
	index, _ := p.findIdleConnection()
	s := p.frontends[index].takeIdle(ClientHTTP1)
	p.mutex.Unlock()
	if s != nil {
		s.closeConnection()
	}
	return s != nil
}

// selectPrimary returns the index of the less busy of two random frontends, as a load balancer's
// least-request policy does (journal/storm.md). The caller holds the mutex.
func (p *subscriberPool) selectPrimary(avoidedIndex int) int {
	sampleIndex := func() int {
		if avoidedIndex == noFrontend || len(p.frontends) == 1 {
			return rand.IntN(len(p.frontends))
		}
		return (avoidedIndex + 1 + rand.IntN(len(p.frontends)-1)) % len(p.frontends)
	}
	first, second := sampleIndex(), sampleIndex()
	if p.frontends[second].activeCount < p.frontends[first].activeCount {
		return second
	}
	return first
}

// newSubscriber returns a subscriber whose primary frontend has the number primaryIndex, modulo their count.
func (p *subscriberPool) newSubscriber(clientType ClientType, primaryIndex int) *subscriber {
	s := &subscriber{clientType: clientType, profile: clientProfiles[clientType], frontends: p.frontends, primaryIndex: primaryIndex % len(p.frontends)}
	s.http1.profile, s.http2.profile, s.http2.sharedIndex = s.profile, s.profile, rand.IntN(sharedHTTP2Count)
	s.Client = acmeclient.Client{Transport: s, Directory: p.directory}
	s.selectFrontend(s.primaryIndex)
	return s
}

func (p *subscriberPool) releaseSubscriber(s *subscriber) {
	s.http1.releaseResponse()
	s.http2.releaseResponse()
	if !s.profile.isPooled {
		s.closeConnection()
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

// Close closes all idle and shared connections.
func (p *subscriberPool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, frontend := range p.frontends {
		frontend.handshakeSlots.workers.Close()
		for _, idle := range frontend.idle {
			for _, s := range idle {
				s.http1.Close()
			}
		}
		for index := range frontend.sharedHTTP2 {
			frontend.sharedHTTP2[index].Close()
		}
	}
}

// isFull reports whether maxInFlight subscribers are in use.
func (p *subscriberPool) isFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	activeCount := 0
	for _, frontend := range p.frontends {
		activeCount += frontend.activeCount
	}
	return activeCount >= p.maxInFlight
}
