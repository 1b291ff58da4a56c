package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// The delay doubles with each retransmission, from firstRetransmitDelay to maxRetransmitDelay.
	firstRetransmitDelay = 500 * time.Millisecond
	maxRetransmitDelay   = 2 * time.Second
	// maxLatencyExcess is above the differences that ticks and scheduling cause between equal resolvers.
	maxLatencyExcess = 50 * time.Millisecond
	// truncatedFlag is the TC bit in the third byte of a message.
	truncatedFlag = 0x02
)

// batch is a set of lookups that are sent together. It has one socket, and so one random source port, for each
// resolver that it has asked. A late response to any transmission counts, so a slow resolver gets the whole timeout.
type batch struct {
	client  *Client
	servers []string
	timeout time.Duration
	lookups []*Lookup
	// isProbe is set if the lookups test the resolver itself, so that their failures start no further probe.
	isProbe bool
	// streamServer is the resolver that was asked on a stream before, or empty.
	streamServer string

	mutex         sync.Mutex // guards Lookup.failures
	finishedCount atomic.Int32
	// ctx ends when every lookup has finished, at the timeout, or when the client closes.
	ctx    context.Context
	cancel context.CancelFunc
}

// newBatch starts the timeout, and the caller must call run. ctx must end when the client closes.
func (c *Client) newBatch(ctx context.Context, servers []string, timeout time.Duration, lookups []*Lookup) *batch {
	b := &batch{client: c, servers: servers, timeout: timeout, lookups: lookups}
	b.ctx, b.cancel = context.WithTimeout(ctx, timeout)
	return b
}

// newBatches divides lookups into batches for all usable resolvers.
func (c *Client) newBatches(lookups []*Lookup) (batches []*batch) {
	for part := range slices.Chunk(lookups, maxBatchSize) {
		batches = append(batches, c.newBatch(c.ctx, *c.servers.Load(), c.timeout, part))
	}
	return batches
}

// newProbe returns a batch that tests server.
func (c *Client) newProbe(server string, timeout time.Duration, lookups []*Lookup) *batch {
	probe := c.newBatch(c.ctx, []string{server}, timeout, lookups)
	probe.isProbe = true
	return probe
}

// run sends the queries, and sees to it that every lookup gets a result.
func (b *batch) run() {
	defer b.cancel()
	if len(b.servers) > 0 {
		b.startExchanges()
		<-b.ctx.Done()
	}
	for _, lookup := range b.lookups {
		switch {
		case lookup.finished.Load() || lookup.isContinuing.Swap(true):
		case lookup.needsTCP.Load():
			lookup.finish(Answer{}, errNoTCPResponse)
		case errors.Is(b.ctx.Err(), context.DeadlineExceeded):
			b.mutex.Lock()
			lookup.finish(Answer{}, b.selectFailure(lookup))
			b.mutex.Unlock()
		default:
			lookup.finish(Answer{}, ErrUnavailable)
		}
	}
}

// orderServers returns servers in random order, except that these come last: askedServer, after it those that respond over
// maxLatencyExcess later than the quickest, and after them those that fail their probes.
func (c *Client) orderServers(servers []string, askedServer string) []string {
	if len(servers) == 1 {
		return servers
	}
	healths, minLatency := make(map[string]health, len(servers)), probeTimeout
	for _, server := range servers {
		if healths[server] = c.monitors[server].getHealth(); healths[server].state == Working {
			minLatency = min(minLatency, healths[server].latency)
		}
	}
	rankServer := func(server string) int {
		h := healths[server]
		return slices.Index([]bool{h.state != Working, h.latency > minLatency+maxLatencyExcess, server == askedServer, true}, true)
	}
	ordered := slices.Clone(servers)
	rand.Shuffle(len(ordered), func(i, j int) { ordered[i], ordered[j] = ordered[j], ordered[i] })
	slices.SortStableFunc(ordered, func(a, b string) int { return rankServer(b) - rankServer(a) })
	return ordered
}

// startExchanges asks the first of orderServers, and adds the next one whenever the last is unreachable or has left a lookup
// without an answer for firstRetransmitDelay.
func (b *batch) startExchanges() {
	for offset, server := range b.client.orderServers(b.servers, b.streamServer) {
		unreachable := make(chan struct{}, 1)
		go b.queryServer(server, unreachable)
		if offset == len(b.servers)-1 {
			return
		}
		select {
		case <-b.ctx.Done():
			return
		case <-unreachable:
		case <-time.After(firstRetransmitDelay):
		}
	}
}

// queryServer runs until b.ctx ends, because a server that is unreachable may return before another one answers.
func (b *batch) queryServer(server string, unreachable chan<- struct{}) {
	for {
		b.exchangeUDP(server)
		if b.ctx.Err() != nil {
			return
		}
		for _, lookup := range b.lookups {
			b.recordFailure(server, lookup, ErrUnavailable)
		}
		select {
		case unreachable <- struct{}{}:
		default:
		}
		if timeutil.Sleep(b.ctx, firstRetransmitDelay) != nil {
			return
		}
	}
}

func (b *batch) finishLookup(lookup *Lookup, answer Answer, err error) {
	if lookup.finish(answer, err) && int(b.finishedCount.Add(1)) == len(b.lookups) {
		b.cancel()
	}
}

// dialServer returns a connection and the function that closes it. It also closes when b.ctx ends.
func (b *batch) dialServer(network, server string) (_ net.Conn, closeConn func(), _ error) {
	conn, err := b.client.dial(b.ctx, network, server)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(b.ctx, func() { _ = conn.Close() })
	return conn, func() { stop(); _ = conn.Close() }, nil
}

// exchangeUDP sends the unanswered questions to server, with consecutive IDs from a random one. It retransmits them
// and handles responses until b.ctx ends or the server proves unreachable.
func (b *batch) exchangeUDP(server string) {
	conn, closeConn, err := b.dialServer("udp", server)
	if err != nil {
		return
	}
	defer closeConn()
	firstID := uint16(rand.Uint32())
	hasResponse := make([]bool, len(b.lookups))
	var controls []*control // Their IDs follow those of the lookups.
	var sentControlCount int
	encodeQuery := func(buffer []byte, index int) []byte {
		if controlIndex := index - len(b.lookups); controlIndex >= sentControlCount {
			return appendQuery(buffer, firstID+uint16(index), controls[controlIndex].question)
		} else if controlIndex < 0 && b.lookups[index].needsQuery() {
			return appendQuery(buffer, firstID+uint16(index), b.lookups[index].question)
		}
		return nil
	}
	handleResponse := func(response []byte) { b.handleResponse(server, response, firstID, hasResponse, controls) }
	for delay := firstRetransmitDelay; ; delay = min(2*delay, maxRetransmitDelay) {
		if isRetransmission := delay > firstRetransmitDelay || b.streamServer != ""; isRetransmission {
			if created := b.createControl(server); created != nil {
				controls = append(controls, created)
			}
		}
		if socketloop.WriteDatagrams(conn, len(b.lookups)+len(controls), encodeQuery) != nil {
			return
		}
		sentControlCount = len(controls)
		clear(hasResponse)
		err := conn.SetReadDeadline(time.Now().Add(delay))
		for err == nil && b.ctx.Err() == nil {
			err = socketloop.ReadDatagrams(conn, handleResponse)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// handleResponse accepts one response for each transmission of a query, and marks it in hasResponse.
func (b *batch) handleResponse(server string, response []byte, firstID uint16, hasResponse []bool, controls []*control) {
	if len(response) < 2 {
		return
	}
	if len(response) > maxUDPSize { // The kernel may have discarded the rest of the datagram.
		response[2] |= truncatedFlag
	}
	id := binary.BigEndian.Uint16(response)
	index := int(id - firstID)
	if controlIndex := index - len(b.lookups); controlIndex >= 0 && controlIndex < len(controls) {
		controls[controlIndex].handleResponse(response, id)
	}
	if index >= len(b.lookups) || hasResponse[index] {
		return
	}
	lookup := b.lookups[index]
	answer, err := parseResponse(response, id, lookup.question)
	if errors.Is(err, errUnrelated) {
		return
	}
	hasResponse[index] = true
	if errors.Is(err, errTruncated) {
		lookup.setNeedsTCP(true)
		go b.continueLookup(server, lookup)
		return
	}
	b.handleResult(server, lookup, answer, err)
}

// handleResult acts on a complete response from server.
func (b *batch) handleResult(server string, lookup *Lookup, answer Answer, err error) {
	switch {
	case err != nil:
		b.recordFailure(server, lookup, err)
	case answer.alias == "":
		b.finishLookup(lookup, answer, nil)
	case !lookup.isContinuing.Swap(true):
		go func() {
			final, err := b.followAlias(lookup, answer)
			b.finishLookup(lookup, final, err)
		}()
	}
}
