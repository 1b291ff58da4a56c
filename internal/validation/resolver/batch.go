package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"os"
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

	mutex         sync.Mutex // guards Lookup.failures
	finishedCount atomic.Int32
	// ctx ends when every lookup has finished, at the timeout, or when the client closes.
	ctx    context.Context
	cancel context.CancelFunc
}

// run sends the queries, and sees to it that every lookup gets a result. ctx must end when the client closes.
func (b *batch) run(ctx context.Context) {
	b.ctx, b.cancel = context.WithTimeout(ctx, b.timeout)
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

// orderServers returns the servers in random order, but those that pass their probes first.
func (b *batch) orderServers() []string {
	var working, others []string
	for _, server := range b.servers {
		if b.client.monitors[server].getState() == Working {
			working = append(working, server)
		} else {
			others = append(others, server)
		}
	}
	for _, servers := range [...][]string{working, others} {
		rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	}
	return append(working, others...)
}

// startExchanges asks the first of orderServers, and adds the next one whenever the last is unreachable or has left a lookup
// without an answer for firstRetransmitDelay.
func (b *batch) startExchanges() {
	for offset, server := range b.orderServers() {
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
		if created := b.createControl(server); created != nil {
			controls = append(controls, created)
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
