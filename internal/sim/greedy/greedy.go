// Package greedy simulates clients that take as much of a server as they can. "mtca-sim chaos" runs them beside
// ordinary subscribers, to test that the server shares its resources. They connect only to loopback addresses.
package greedy

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const (
	// MaxAddressCount bounds Config.AddressCount.
	MaxAddressCount = 50_000
	// A client prints PreparedLine and waits for StartSignal before it opens its connections. Clients that run together
	// would otherwise keep each other from registering their accounts. It prints ConnectedLine after the first connection.
	PreparedLine, ConnectedLine = "prepared", "connected"
	StartSignal                 = syscall.SIGUSR1
	// maxConcurrentDials keeps a client from spending its CPU on handshakes that then time out.
	maxConcurrentDials = 256
	handshakeTimeout   = 15 * time.Second
	redialDelay        = 20 * time.Millisecond
)

// Config describes one client and the node that it uses.
type Config struct {
	// Kind is one of ListKinds.
	Kind string
	// Server is the public listener of the node. It must be a loopback address.
	Server netip.AddrPort
	// URL is the ACME directory of a frontend, or the log prefix of a reader or mirror.
	URL     string
	TLSRoot string
	// DNSControlURL and HTTP01Port let a client host sites.
	DNSControlURL string
	HTTP01Port    uint16
	// HistoryDirectory receives the orders that the client finalizes.
	HistoryDirectory string
	// AddressCount is the number of source addresses. Each kind has its own. With 0, the client shares
	// 127.0.0.1 with the nodes.
	AddressCount int
	// Divisor divides the kind's number of connections.
	Divisor int
}

// Counts is what a client did after its preparation.
type Counts struct {
	Connections int64 `json:"connections"`
	// Requests counts what was sent, whether or not it was complete or had a response.
	Requests int64 `json:"requests"`
	// Responses is keyed by HTTP status. Clients that discard their input have none.
	Responses map[string]int64 `json:"responses,omitempty"`
	// LastError is why the last connection ended before the run did.
	LastError string `json:"last_error,omitempty"`
}

// client is the state that the connections of one run share.
type client struct {
	Config
	kind      kind
	url       *url.URL
	tlsConfig *tls.Config // nil for plain HTTP
	keys      *testkey.Factory
	dialSlots chan struct{}

	// The kind's prepare function sets these.
	directory  *acme.Directory
	accounts   []*acmeclient.Account
	request    acmeclient.Request
	order      *acmeclient.Order
	csr        []byte
	checkpoint *mtc.SignedCheckpoint

	mutex  sync.Mutex
	counts Counts
}

// ListKinds returns the sorted values of Config.Kind.
func ListKinds() []string { return slices.Sorted(maps.Keys(listKinds())) }

// Run keeps the connections of a client busy until ctx ends. It replaces each one that the server closes.
func Run(ctx context.Context, config Config, output io.Writer) (Counts, error) {
	c, err := newClient(config)
	if err != nil {
		return Counts{}, err
	}
	if c.kind.prepare != nil {
		if err := c.prepare(ctx); err != nil {
			return Counts{LastError: "preparation: " + err.Error()}, nil
		}
	}
	started, stop := signal.NotifyContext(ctx, StartSignal)
	defer stop()
	fmt.Fprintln(output, PreparedLine)
	<-started.Done()
	reportConnection := sync.OnceFunc(func() { fmt.Fprintln(output, ConnectedLine) })
	use := func(ctx context.Context, opened *connection) error {
		reportConnection()
		return c.kind.run(ctx, opened)
	}
	c.counts = Counts{Responses: map[string]int64{}}
	var connections sync.WaitGroup
	for index := range max(c.kind.connectionCount/c.Divisor, 1) {
		connections.Go(func() {
			for ctx.Err() == nil {
				if err := c.useConnection(ctx, index, c.kind.protocol, use); err != nil && ctx.Err() == nil {
					c.updateCounts(func(counts *Counts) { counts.LastError = err.Error() })
					_ = timeutil.Sleep(ctx, redialDelay)
				}
			}
		})
	}
	connections.Wait()
	return c.counts, nil
}

func newClient(config Config) (_ *client, err error) {
	c := &client{Config: config, kind: listKinds()[config.Kind], keys: testkey.NewFactory(), dialSlots: make(chan struct{}, maxConcurrentDials)}
	c.counts.Responses = map[string]int64{}
	switch {
	case c.kind.run == nil:
		return nil, fmt.Errorf("kind is %q, expected one of %v", c.Kind, ListKinds())
	case !c.Server.Addr().IsLoopback():
		return nil, fmt.Errorf("server is %v, expected a loopback address", c.Server)
	case c.DNSControlURL != "" && !strings.HasPrefix(c.DNSControlURL, "http://127.0.0.1:"):
		return nil, fmt.Errorf("DNS control URL is %q, expected one on 127.0.0.1", c.DNSControlURL)
	case c.AddressCount < 0 || c.AddressCount > MaxAddressCount || c.Divisor < 1:
		return nil, fmt.Errorf("address count is %d and divisor is %d, expected 0 to %d and at least 1", c.AddressCount, c.Divisor, MaxAddressCount)
	}
	if c.url, err = url.Parse(c.URL); err != nil || c.url.Scheme != "https" {
		return c, err
	}
	c.tlsConfig = &tls.Config{ServerName: c.url.Hostname()}
	c.tlsConfig.RootCAs, err = acmeclient.ReadTLSRoots(c.TLSRoot)
	return c, err
}

// prepare repeats the kind's preparation, which other greedy clients may delay, until it succeeds or ctx ends.
func (c *client) prepare(ctx context.Context) error {
	for {
		err := c.useConnection(ctx, 0, protocolHTTP1, c.kind.prepare)
		if err == nil || timeutil.Sleep(ctx, redialDelay) != nil {
			return err
		}
	}
}

func (c *client) updateCounts(update func(*Counts)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.counts)
}

func (c *client) countRequests(count int) {
	c.updateCounts(func(counts *Counts) { counts.Requests += int64(count) })
}

func (c *client) countResponse(status int) {
	c.updateCounts(func(counts *Counts) { counts.Responses[strconv.Itoa(status)]++ })
}

// getSourceAddress returns the address of the connection at index.
func (c *client) getSourceAddress(index int) netip.Addr {
	if c.AddressCount == 0 {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return c.kind.getAddress(index % c.AddressCount)
}

// useConnection opens a connection, calls use, and closes it. The end of ctx interrupts use.
func (c *client) useConnection(ctx context.Context, index int, protocol protocol, use func(context.Context, *connection) error) error {
	socket, stream, err := c.dial(ctx, index, protocol)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	c.updateCounts(func(counts *Counts) { counts.Connections++ })
	return use(ctx, newConnection(c, index, stream))
}

// dial returns a TCP socket, and the stream on it that carries protocol.
func (c *client) dial(ctx context.Context, index int, protocol protocol) (socket, stream net.Conn, err error) {
	c.dialSlots <- struct{}{}
	defer func() { <-c.dialSlots }()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err = load.DialFrom(ctx, c.getSourceAddress(index), c.Server.String())
	if err != nil || c.tlsConfig == nil || protocol == protocolTCP {
		return socket, socket, err
	}
	config := c.tlsConfig.Clone()
	config.NextProtos = []string{string(protocol)}
	secured := tls.Client(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, nil, err
	}
	return socket, secured, nil
}
