package validation

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

const (
	// roundTripTime is that of the name servers and the sites of a simulatedNetwork.
	roundTripTime = 100 * time.Millisecond
	// warmUpDuration precedes the time 0 of a simulatedNetwork, so that the resolver has passed a probe.
	warmUpDuration = 5 * time.Second
	forever        = 1000 * time.Hour
	siteIPv4       = "192.0.2.1"
	siteIPv6       = "2001:db8::1"
)

// fault describes what fails from start to end. Every packet in flight at its start is lost too.
type fault struct {
	start, end time.Duration
	// dialErr is the error of connections to matchesAddress, or to all sites if that is nil. A timeout means dropped packets.
	dialErr        error
	matchesAddress func(netip.AddrPort) bool
	// responseCode, or testdns.Drop, replaces the answers to matchesQuestion, or to all questions if that is nil.
	responseCode    int
	matchesQuestion func(dns.Question) bool
	// isResolverStopped refuses the queries with ICMP, and breaksTCP refuses the connections to the resolver.
	isResolverStopped, breaksTCP bool
}

func isRecursion(question dns.Question) bool { return question.Name != "localhost." }

func isSiteQuestion(question dns.Question) bool {
	return question.Name != "test." && dns.IsSubDomain("test.", question.Name)
}

func isProbe(question dns.Question) bool { return strings.Contains(question.Name, "mtca-probe-") }

// simulatedNetwork is a resolver and the healthy sites below test. in a synctest bubble. The first label of a name selects its variant:
// "redirect" redirects to HTTPS on another host, "alias" has aliases that the CA follows itself, "large" needs TCP, and "dual" has IPv6 too.
type simulatedNetwork struct {
	faults []fault
	// dnsDelay and siteDelay add to roundTripTime for a site's responses.
	dnsDelay, siteDelay time.Duration
	// getResponse, if set, replaces the HTTP responses. Its empty result is never sent.
	getResponse func(address netip.AddrPort, request *http.Request) string
	omitsADBit  bool
	// maxBurstSize, if set, is how many recursions the resolver accepts from one UDP socket at one instant. It drops the others.
	maxBurstSize int
	// pipelineDepth, if set, is how many queries of one TCP connection the resolver has in progress. Otherwise it closes after the first.
	pipelineDepth int
	// resolverDelay adds to all responses of the resolver.
	resolverDelay time.Duration
	// addedDelay is a further resolverDelay, in nanoseconds, that may change.
	addedDelay atomic.Int64
	// serviceTime, if set, is the time that the resolver needs for each query, one after the other. It drops those that would wait over 3 s.
	serviceTime time.Duration
	queueMutex  sync.Mutex
	queueEnd    time.Time
	// furtherAddressCount is the number of further addresses of this resolver in the configuration.
	furtherAddressCount int
	// hasNoDescriptor makes every new socket for the resolver fail.
	hasNoDescriptor atomic.Bool
	// secondResolver, if set, has the faults of another resolver.
	secondResolver *simulatedNetwork

	origin                time.Time
	dialCount, queryCount atomic.Int64 // without the probes
	// datagramCount is the part of queryCount that came over UDP, and streamCount the number of open pipelined connections.
	datagramCount, streamCount atomic.Int64
}

// simulate runs test in a bubble, and lets the goroutines of the simulated networks end.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

// start returns a validator in the network. The time 0 is warmUpDuration later.
func (n *simulatedNetwork) start(t *testing.T, config Config) *fixture {
	n.origin = time.Now().Add(warmUpDuration)
	config.Dial, config.DialResolver, config.CAAIdentities = n.dialSite, n.dialResolver, []string{"ca.test"}
	config.AllowedRanges = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")}
	config.Resolvers = []string{"resolver.test:53"}
	for index := range n.furtherAddressCount {
		config.Resolvers = append(config.Resolvers, fmt.Sprintf("resolver%d.test:53", index))
	}
	if n.secondResolver != nil {
		n.secondResolver.origin = n.origin
		config.Resolvers = append(config.Resolvers, "second.test:53")
	}
	validator := testutil.Must(New(config))
	t.Cleanup(validator.Close)
	return &fixture{Validator: validator, t: t}
}

// runCheck waits for the time 0, and returns the result and the duration of one validation, or of a CAA check for MethodCAA.
func (f *fixture) runCheck(n *simulatedNetwork, method, name string) (*acme.Problem, time.Duration) {
	time.Sleep(time.Until(n.origin))
	startTime := time.Now()
	var problem *acme.Problem
	if method == MethodCAA {
		_, problem = f.checkCAA(strings.Fields(name)...)
	} else {
		_, problem = f.validate(acme.ChallengeType(method), name)
	}
	return problem, time.Since(startTime)
}

// findFault returns a fault for which matches is true and that was active at some time from since until now.
func (n *simulatedNetwork) findFault(since time.Time, matches func(*fault) bool) *fault {
	for index := range n.faults {
		if f := &n.faults[index]; time.Since(n.origin) >= f.start && since.Sub(n.origin) < f.end && matches(f) {
			return f
		}
	}
	return nil
}

func (n *simulatedNetwork) findSiteFault(since time.Time, address netip.AddrPort) *fault {
	return n.findFault(since, func(f *fault) bool { return f.dialErr != nil && (f.matchesAddress == nil || f.matchesAddress(address)) })
}

// dialSite retransmits a lost SYN after 1, 3 and 7 s.
func (n *simulatedNetwork) dialSite(_ context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error) {
	n.dialCount.Add(1)
	deadline := time.Now().Add(timeout)
	for delay := time.Second; time.Until(deadline) > roundTripTime; delay *= 2 {
		switch f := n.findSiteFault(time.Now(), address); {
		case f == nil:
			time.Sleep(roundTripTime)
			client, server := net.Pipe()
			go n.serveSite(&siteConn{Conn: server, network: n, address: address, openTime: time.Now()})
			return client, nil
		case !errors.Is(f.dialErr, os.ErrDeadlineExceeded):
			return nil, f.dialErr
		}
		time.Sleep(min(delay, time.Until(deadline)))
	}
	time.Sleep(time.Until(deadline))
	return nil, os.ErrDeadlineExceeded
}

// siteConn is the site's end of a connection, which never recovers from a fault.
type siteConn struct {
	net.Conn
	network  *simulatedNetwork
	address  netip.AddrPort
	openTime time.Time
	delay    sync.Once
}

func (c *siteConn) Write(data []byte) (int, error) {
	c.delay.Do(func() { time.Sleep(roundTripTime + c.network.siteDelay) })
	if c.network.findSiteFault(c.openTime, c.address) != nil {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (n *simulatedNetwork) serveSite(conn *siteConn) {
	defer conn.Close()
	var stream io.ReadWriter = conn
	if conn.address.Port() == DefaultTLSPort {
		stream = tls.Server(conn, getSiteTLSConfig())
	}
	if request, err := http.ReadRequest(bufio.NewReader(stream)); err == nil {
		response := formatResponse(http.StatusOK, testKeyAuthorization)
		if n.getResponse != nil {
			response = n.getResponse(conn.address, request)
		} else if strings.HasPrefix(request.Host, "redirect.") {
			response = "HTTP/1.1 301 Moved\r\nLocation: https://a.test/\r\n\r\n"
		}
		_, _ = io.WriteString(stream, response)
	}
	_, _ = io.Copy(io.Discard, conn)
}

var getSiteTLSConfig = sync.OnceValue(func() *tls.Config {
	config := newALPNResponder().createConfig()
	config.SessionTicketsDisabled = true // A pipe has no buffer for them.
	return config
})

// waitInQueue reports whether the resolver has accepted a query, after its serviceTime.
func (n *simulatedNetwork) waitInQueue() bool {
	n.queueMutex.Lock()
	delay := max(time.Until(n.queueEnd), 0) + n.serviceTime
	isAccepted := delay <= 3*time.Second
	if isAccepted {
		n.queueEnd = time.Now().Add(delay)
	}
	n.queueMutex.Unlock()
	if isAccepted {
		time.Sleep(delay)
	}
	return isAccepted
}

// respondToQuery returns nil for no response.
func (n *simulatedNetwork) respondToQuery(packed []byte, isTCP bool) []byte {
	var query dns.Msg
	if !n.waitInQueue() || query.Unpack(packed) != nil {
		return nil
	}
	question, arrivalTime := query.Question[0], time.Now()
	if isSiteQuestion(question) {
		n.queryCount.Add(1)
		if !isTCP {
			n.datagramCount.Add(1)
		}
		time.Sleep(n.dnsDelay)
	}
	time.Sleep(n.resolverDelay + time.Duration(n.addedDelay.Load()))
	if isRecursion(question) {
		time.Sleep(roundTripTime)
	}
	reply := (&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true, AuthenticatedData: !n.omitsADBit}}).SetReply(&query)
	switch f := n.findFault(arrivalTime, func(f *fault) bool {
		return f.isResolverStopped || f.responseCode != 0 && (f.matchesQuestion == nil || f.matchesQuestion(question))
	}); {
	case f != nil && (f.isResolverStopped || f.responseCode == testdns.Drop):
		return nil
	case f != nil:
		reply.Rcode = f.responseCode
	case isProbe(question):
		reply.Rcode = dns.RcodeNameError
	case strings.Contains(question.Name, "large.") && !isTCP:
		reply.Truncated = true
	default:
		if text := describeSiteRecord(question); text != "" {
			reply.Answer = []dns.RR{testutil.Must(dns.NewRR(question.Name + " 0 " + text))}
		}
	}
	return testutil.Must(reply.Pack())
}

func describeSiteRecord(question dns.Question) string {
	switch {
	case strings.Contains(question.Name, "alias."):
		return "CNAME " + strings.Replace(question.Name, "alias.", "", 1)
	case question.Qtype == dns.TypeA:
		return "A " + siteIPv4
	case question.Qtype == dns.TypeAAAA && strings.HasPrefix(question.Name, "dual."):
		return "AAAA " + siteIPv6
	case question.Qtype == dns.TypeTXT:
		return "TXT " + computeTXTValue()
	case question.Qtype == dns.TypeCAA && strings.HasPrefix(question.Name, "forbidden."):
		return `CAA 0 issue ";"`
	default:
		return ""
	}
}

func (n *simulatedNetwork) dialResolver(ctx context.Context, network, address string) (net.Conn, error) {
	if address == "second.test:53" && n.secondResolver != nil {
		return n.secondResolver.dialResolver(ctx, network, address)
	}
	if n.hasNoDescriptor.Load() {
		return nil, syscall.EMFILE
	}
	if network == "udp" {
		return &datagramConn{network: n, responses: make(chan []byte, 1024), closed: make(chan struct{})}, nil
	}
	if n.findFault(time.Now(), func(f *fault) bool { return f.isResolverStopped || f.breaksTCP }) != nil {
		return nil, syscall.ECONNREFUSED
	}
	client, server := net.Pipe()
	if n.pipelineDepth > 0 {
		go n.servePipelinedQueries(&dns.Conn{Conn: server})
		return client, nil
	}
	go func() {
		defer server.Close()
		conn := dns.Conn{Conn: server}
		if query, err := conn.ReadMsgHeader(nil); err == nil {
			if response := n.respondToQuery(query, true); response != nil {
				_, _ = conn.Write(response)
			}
		}
	}()
	return client, nil
}

func (n *simulatedNetwork) servePipelinedQueries(conn *dns.Conn) {
	n.streamCount.Add(1)
	defer n.streamCount.Add(-1)
	defer conn.Close()
	queries, slots := make(chan []byte, 1<<16), make(chan struct{}, n.pipelineDepth)
	defer close(queries)
	go func() {
		for query := range queries {
			slots <- struct{}{}
			go func() {
				if response := n.respondToQuery(query, true); response != nil {
					_, _ = conn.Write(response)
				}
				<-slots
			}()
		}
	}()
	for {
		query, err := conn.ReadMsgHeader(nil)
		if err != nil || n.findFault(time.Now(), func(f *fault) bool { return f.isResolverStopped || f.breaksTCP }) != nil {
			return
		}
		queries <- query
	}
}

// datagramConn is a UDP socket that is connected to the resolver.
type datagramConn struct {
	net.Conn  // nil
	network   *simulatedNetwork
	responses chan []byte
	deadline  time.Time
	closed    chan struct{}
	closeOnce sync.Once
	burstTime time.Time
	burstSize int
}

func (c *datagramConn) Write(query []byte) (int, error) {
	if c.network.findFault(time.Now(), func(f *fault) bool { return f.isResolverStopped }) != nil {
		return 0, syscall.ECONNREFUSED
	}
	if c.dropsQuery(query) {
		return len(query), nil
	}
	query = slices.Clone(query)
	go func() {
		if response := c.network.respondToQuery(query, false); response != nil {
			c.responses <- response
		}
	}()
	return len(query), nil
}

func (c *datagramConn) dropsQuery(packed []byte) bool {
	var query dns.Msg
	if c.network.maxBurstSize == 0 || query.Unpack(packed) != nil || !isRecursion(query.Question[0]) {
		return false
	}
	if now := time.Now(); now.After(c.burstTime) {
		c.burstTime, c.burstSize = now, 0
	}
	c.burstSize++
	return c.burstSize > c.network.maxBurstSize
}

func (c *datagramConn) Read(buffer []byte) (int, error) {
	select {
	case response := <-c.responses:
		return copy(buffer, response), nil
	case <-time.After(time.Until(c.deadline)):
		return 0, fmt.Errorf("reading: %w", os.ErrDeadlineExceeded)
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *datagramConn) SetReadDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *datagramConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return nil
}
