// Package resolver is a DNS stub resolver. It sends queries to configured recursive resolvers in
// batches over UDP, with retransmission, and over TCP when a response is truncated. It caches
// nothing: every answer is to a query that was sent after the lookup started.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	// batchInterval is the least time between two batches that are not full, under a light load. An idle client sends at once.
	batchInterval = 10 * time.Millisecond
	// maxBatchSize keeps a burst well within the default socket buffer of a resolver.
	maxBatchSize = 64
)

var (
	// ErrUnavailable reports that no resolver could be asked, or that none responds. It says nothing about the name.
	ErrUnavailable = errors.New("no DNS resolver is available")

	errTimeout       = errors.New("the query timed out; check the domain's name servers")
	errNoRecursion   = fmt.Errorf("%w: the resolver is overloaded or cannot reach the root name servers", ErrUnavailable)
	errNoTCPResponse = fmt.Errorf("%w over TCP", ErrUnavailable)
)

// Client looks up records. It is safe for concurrent use. Callers bound the lookups in progress.
type Client struct {
	servers  atomic.Pointer[[]string]     // the resolvers that lookups may use
	monitors map[string]*recursionMonitor // by resolver; not changed after New
	timeout  time.Duration
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc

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
	c.monitors = make(map[string]*recursionMonitor)
	for _, server := range servers {
		c.monitors[server] = &recursionMonitor{client: c, server: server}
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
	aliasCount   int              // the aliases that followAlias followed to reach question
	isContinuing atomic.Bool      // continueLookup is running, so no query is retransmitted
	needsTCP     atomic.Bool      // a response was truncated, and none has arrived over TCP
	sawFailure   atomic.Bool      // a resolver has answered with SERVFAIL
	finished     atomic.Bool      // set by the one goroutine that then writes the result
	done         workerpool.Event // set once answer and err are written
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
		c.timer.Reset(c.getFlushDelay())
	case maxBatchSize:
		go c.takeBatch().run(c.ctx)
	}
	return lookup
}

// getFlushDelay puts the batches of a busy process on every second tick of the socket loop, when a thread wakes anyway.
func (c *Client) getFlushDelay() time.Duration {
	if tick := socketloop.GetTickInterval(); tick > 0 {
		return timeutil.UntilMultiple(time.Duration(time.Now().UnixNano()), 2*tick)
	}
	return batchInterval - time.Since(c.lastFlush)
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
	slices.SortFunc(lookups, func(a, b *Lookup) int { return len(a.question.Name) - len(b.question.Name) }) // See sendQueries.
	clear(c.queued)
	c.lastFlush = time.Now()
	return &batch{client: c, servers: *c.servers.Load(), timeout: c.timeout, lookups: lookups, probesRecursion: true}
}

func newLookup(question Question) *Lookup {
	return &Lookup{question: question}
}

// finish sets the result, and reports whether it was the first one.
func (l *Lookup) finish(answer Answer, err error) bool {
	if l.finished.Swap(true) {
		return false
	}
	l.answer, l.err = answer, err
	l.done.Set()
	return true
}

// Wait returns the result. The answer is shared, so the caller must not modify it.
func (l *Lookup) Wait(ctx context.Context) (Answer, error) {
	if !l.done.WaitContext(ctx) {
		return Answer{}, ctx.Err()
	}
	return l.answer, l.err
}
