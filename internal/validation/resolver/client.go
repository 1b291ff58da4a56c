// Package resolver is a DNS stub resolver. It sends queries to configured recursive resolvers in
// batches over UDP, with retransmission, and over TCP when a response is truncated. Under load, a lookup's
// first query is pipelined on a TCP connection. It caches nothing: every answer is to a query that was sent after the lookup started.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// batchInterval is the least time between two batches that are not full. An idle client sends at once.
	batchInterval = 10 * time.Millisecond
	// maxBatchSize keeps a burst well within the default socket buffer of a resolver.
	maxBatchSize = 64
)

var (
	// ErrUnavailable reports that no resolver could be asked, or that none responds. It says nothing about the name.
	ErrUnavailable = errors.New("no DNS resolver is available")
	// ErrTimeout reports that no answer arrived in time.
	ErrTimeout = errors.New("the query timed out; check the domain's name servers")

	errNoTCPResponse = fmt.Errorf("%w over TCP", ErrUnavailable)
)

// DialFunc opens a connection to a resolver. On the network "udp", each Read and Write transfers one datagram.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// dialSocket is the DialFunc for the operating system's sockets.
func dialSocket(ctx context.Context, network, server string) (net.Conn, error) {
	address, err := netip.ParseAddrPort(server)
	switch {
	case err != nil:
		return new(net.Dialer).DialContext(ctx, network, server)
	case network == "udp":
		return socketloop.DialUDP(address)
	default:
		return socketloop.Dial(ctx, address, time.Hour) // ctx has the deadline.
	}
}

// Client looks up records. It is safe for concurrent use. Callers bound the lookups in progress.
type Client struct {
	servers         atomic.Pointer[[]string] // the resolvers that lookups may use
	monitors        map[string]*monitor      // by resolver; not changed after New
	isMissingDNSSEC atomic.Bool              // see Err
	timeout         time.Duration
	ctx             context.Context // ends at Close
	cancel          context.CancelFunc
	dial            DialFunc
	limit           lookupLimit

	mutex     sync.Mutex
	queued    map[Question]*Lookup // not sent yet
	timer     *time.Timer          // calls flushQueue; pending whenever queued is not empty
	lastFlush time.Time
	streams   streamState
}

// New returns a client of the resolvers at servers (HOST:PORT). A lookup fails after timeout.
// A nil dial selects the operating system's sockets.
func New(servers []string, timeout time.Duration, dial DialFunc) (*Client, error) {
	if len(servers) == 0 {
		return nil, errors.New("the list of resolvers is empty")
	}
	if dial == nil {
		dial = dialSocket
	}
	c := &Client{timeout: timeout, dial: dial, queued: make(map[Question]*Lookup, maxBatchSize)}
	c.servers.Store(&servers)
	c.monitors = make(map[string]*monitor)
	for _, server := range servers {
		c.monitors[server] = &monitor{client: c, server: server, requests: make(chan struct{}, 1)}
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.timer = time.AfterFunc(time.Hour, c.flushQueue)
	c.timer.Stop()
	return c, nil
}

// Close makes all present and future lookups fail with ErrUnavailable.
func (c *Client) Close() {
	c.cancel()
}

// Lookup is a question in progress. Callers that ask it before it is sent share one Lookup.
type Lookup struct {
	question     Question
	parent       *Lookup          // the lookup whose alias this one follows, or nil
	aliasCount   int              // the aliases that followAlias followed to reach question
	isContinuing atomic.Bool      // followAlias is running or the lookup has failed, so no query is retransmitted
	failures     map[string]error // the latest of each resolver; guarded by the mutex of the batch
	needsTCP     atomic.Bool      // a response was truncated, and none has arrived over TCP
	finished     atomic.Bool      // set by the one goroutine that then writes the result
	done         chan struct{}    // closed once answer and err are written
	answer       Answer
	err          error

	limit    *lookupLimit // counts the lookup, unless it is nil
	isMarker bool         // see stream
	fallback *batch       // the batch that took over from a stream; guarded by the mutex of that stream

	controlStart time.Time // see StartWithControls; not changed once the lookup is sent
	controlMutex sync.Mutex
	controls     []*control
}

// Start begins a lookup.
func (c *Client) Start(question Question) *Lookup { return c.StartWithControls(question, time.Time{}) }

// StartWithControls begins a lookup whose retransmissions after controlStart, unless that is zero, are each followed by
// a control for HasDroppedQuery.
func (c *Client) StartWithControls(question Question, controlStart time.Time) *Lookup {
	if err := checkName(question.Name); err != nil {
		lookup := newLookup(question)
		lookup.finish(Answer{}, err)
		return lookup
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lookup := c.queued[question]; lookup != nil {
		if lookup.controlStart.IsZero() || !controlStart.IsZero() && controlStart.Before(lookup.controlStart) {
			lookup.controlStart = controlStart
		}
		return lookup
	}
	lookup := newLookup(question)
	lookup.controlStart, lookup.limit = controlStart, &c.limit
	c.limit.pendingCount.Add(1)
	c.queued[question] = lookup
	switch {
	case len(c.queued) == 1:
		c.timer.Reset(c.getFlushDelay())
	case len(c.queued) >= maxBatchSize && c.streams.current == nil:
		go c.sendLookups(c.takeQueue())
	}
	return lookup
}

// Repeat asks the question of an unfinished lookup again, and gives it the answer if that arrives first. It blocks until either has finished.
func (c *Client) Repeat(lookup *Lookup) {
	if lookup.finished.Load() {
		return
	}
	repeated := c.Start(lookup.question)
	select {
	case <-lookup.done:
	case <-repeated.done:
		if repeated.err == nil {
			lookup.finish(repeated.answer, nil)
		}
	}
}

// getFlushDelay puts the batches of a busy process on ticks of the socket loop, when a thread wakes anyway.
func (c *Client) getFlushDelay() time.Duration {
	if socketloop.GetTickInterval() > 0 {
		return timeutil.UntilMultiple(time.Duration(time.Now().UnixNano()), batchInterval)
	}
	return batchInterval - time.Since(c.lastFlush)
}

func (c *Client) flushQueue() {
	c.mutex.Lock()
	lookups, selected := c.takeQueue()
	c.mutex.Unlock()
	c.sendLookups(lookups, selected)
}

// takeQueue empties the queue, and returns its lookups with their stream, which may be nil. The caller holds the mutex.
func (c *Client) takeQueue() ([]*Lookup, *stream) {
	lookups := make([]*Lookup, 0, len(c.queued))
	for _, lookup := range c.queued {
		lookups = append(lookups, lookup)
	}
	clear(c.queued)
	c.lastFlush = time.Now()
	return lookups, c.selectStream(len(lookups))
}

func (c *Client) sendLookups(lookups []*Lookup, selected *stream) {
	if len(lookups) == 0 || selected != nil && selected.send(lookups, newMarker(newLocalQuestion())) {
		return
	}
	for _, started := range c.newBatches(lookups) {
		go started.run()
	}
}

func newLookup(question Question) *Lookup {
	return &Lookup{question: question, done: make(chan struct{})}
}

func (l *Lookup) needsQuery() bool { return !l.finished.Load() && !l.isContinuing.Load() }

func (l *Lookup) setNeedsTCP(needsTCP bool) {
	for ; l != nil; l = l.parent {
		l.needsTCP.Store(needsTCP)
	}
}

// finish sets the result, and reports whether it was the first one.
func (l *Lookup) finish(answer Answer, err error) bool {
	if l.finished.Swap(true) {
		return false
	}
	l.answer, l.err = answer, err
	if l.limit != nil {
		l.limit.recordResult(err)
	}
	close(l.done)
	return true
}

// Done returns a channel that is closed once the lookup has finished.
func (l *Lookup) Done() <-chan struct{} { return l.done }

// GetResult is Wait without blocking. A lookup that has not finished counts as timed out.
func (l *Lookup) GetResult() (Answer, error) {
	select {
	case <-l.done:
		return l.answer, l.err
	default:
	}
	if l.needsTCP.Load() { // The resolver has the answer, so the domain is not at fault.
		return Answer{}, errNoTCPResponse
	}
	return Answer{}, ErrTimeout
}

// Wait returns the result. The answer is shared, so the caller must not modify it.
func (l *Lookup) Wait(ctx context.Context) (Answer, error) {
	select {
	case <-l.done:
		return l.answer, l.err
	case <-ctx.Done():
		return Answer{}, ctx.Err()
	}
}
