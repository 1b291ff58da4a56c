// Package resolver is a DNS stub resolver. It sends queries to configured recursive resolvers in
// batches over UDP, with retransmission, and over TCP when a response is truncated. It caches
// nothing: every answer is to a query that was sent after the lookup started.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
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

	errTimeout       = errors.New("the query timed out; check the domain's name servers")
	errNoRecursion   = fmt.Errorf("%w: the resolver is down, overloaded or cannot reach the root or top-level name servers", ErrUnavailable)
	errNoTCPResponse = fmt.Errorf("%w over TCP", ErrUnavailable)
)

// Client looks up records. It is safe for concurrent use. Callers bound the lookups in progress.
type Client struct {
	servers     atomic.Pointer[[]string]     // the resolvers that lookups may use
	monitors    map[string]*recursionMonitor // by resolver; not changed after New
	lacksDNSSEC atomic.Bool                  // see Err
	timeout     time.Duration
	ctx         context.Context // ends at Close
	cancel      context.CancelFunc
	buffers     sync.Pool // of *receiveBuffers
	// uplinkMonitors are separate from monitors, so that the probes for slow connections excuse no failed lookup.
	uplinkMonitors map[string]*recursionMonitor

	mutex     sync.Mutex
	queued    map[Question]*Lookup // not sent yet; fewer than maxBatchSize
	timer     *time.Timer          // calls flushQueue; pending whenever queued is not empty
	lastFlush time.Time
}

// New returns a client of the resolvers at servers (HOST:PORT). A lookup fails after timeout.
func New(servers []string, timeout time.Duration) (*Client, error) {
	if len(servers) == 0 {
		return nil, errors.New("the list of resolvers is empty")
	}
	c := &Client{timeout: timeout, queued: make(map[Question]*Lookup, maxBatchSize)}
	c.servers.Store(&servers)
	c.monitors, c.uplinkMonitors = make(map[string]*recursionMonitor), make(map[string]*recursionMonitor)
	for _, server := range servers {
		c.monitors[server] = &recursionMonitor{client: c, server: server, livenessProbes: rate.Sometimes{Interval: recursionProbeInterval}}
		c.uplinkMonitors[server] = &recursionMonitor{client: c, server: server}
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.buffers.New = func() any { return newReceiveBuffers() }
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
	aliasCount   int              // the aliases that followAlias followed to reach question
	isContinuing atomic.Bool      // followAlias or failLookup is running, so no query is retransmitted
	failures     map[string]error // the latest of each resolver; guarded by the mutex of the batch
	needsTCP     atomic.Bool      // a response was truncated, and none has arrived over TCP
	finished     atomic.Bool      // set by the one goroutine that then writes the result
	done         chan struct{}    // closed once answer and err are written
	answer       Answer
	err          error
}

// Start begins a lookup.
func (c *Client) Start(question Question) *Lookup {
	if err := checkName(question.Name); err != nil {
		lookup := newLookup(question)
		lookup.finish(Answer{}, err)
		return lookup
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lookup := c.queued[question]; lookup != nil {
		return lookup
	}
	lookup := newLookup(question)
	c.queued[question] = lookup
	switch len(c.queued) {
	case 1:
		c.timer.Reset(batchInterval - time.Since(c.lastFlush))
	case maxBatchSize:
		go c.takeBatch().run(c.ctx)
	}
	return lookup
}

func (c *Client) flushQueue() {
	c.mutex.Lock()
	queued := c.takeBatch()
	c.mutex.Unlock()
	if len(queued.lookups) > 0 {
		queued.run(c.ctx)
	}
}

// takeBatch empties the queue. The caller holds the mutex.
func (c *Client) takeBatch() *batch {
	lookups := make([]*Lookup, 0, len(c.queued))
	for _, lookup := range c.queued {
		lookups = append(lookups, lookup)
	}
	clear(c.queued)
	c.lastFlush = time.Now()
	return &batch{client: c, servers: *c.servers.Load(), timeout: c.timeout, lookups: lookups}
}

func newLookup(question Question) *Lookup {
	return &Lookup{question: question, done: make(chan struct{})}
}

// finish sets the result, and reports whether it was the first one.
func (l *Lookup) finish(answer Answer, err error) bool {
	if l.finished.Swap(true) {
		return false
	}
	l.answer, l.err = answer, err
	close(l.done)
	return true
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
