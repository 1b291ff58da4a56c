package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// firstRetransmitDelay doubles with each retransmission.
	firstRetransmitDelay = 500 * time.Millisecond
	receiveBufferCount   = 16
	typicalQuerySize     = 64
	// truncatedFlag is the TC bit in the third byte of a message.
	truncatedFlag = 0x02
)

// batch is a set of lookups that are sent together. Each attempt has a socket of its own, and so a
// random source port. Earlier attempts keep listening, so a slow resolver still gets the whole timeout.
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
	queriedServers := b.startAttempts()
	for _, lookup := range b.lookups {
		switch {
		case lookup.finished.Load() || lookup.isContinuing.Swap(true):
		case lookup.needsTCP.Load(): // The resolver has the answer, so the domain is not at fault.
			lookup.finish(Answer{}, errNoTCPResponse)
		case errors.Is(b.ctx.Err(), context.DeadlineExceeded):
			go b.failLookup(lookup, queriedServers)
		default:
			lookup.finish(Answer{}, ErrUnavailable)
		}
	}
}

// startAttempts asks the servers in turn, from a random one, until b.ctx ends. It returns those that it asked.
func (b *batch) startAttempts() (queriedServers []string) {
	servers := b.servers
	if len(servers) == 0 {
		return nil
	}
	next := rand.IntN(len(servers))
	unreachable := make(chan string)
	startAttempt := func() {
		server := servers[next%len(servers)]
		next++
		if len(queriedServers) < len(servers) {
			queriedServers = append(queriedServers, server)
		}
		go func() {
			b.exchangeUDP(server)
			select {
			case unreachable <- server:
			case <-b.ctx.Done():
			}
		}()
	}

	startAttempt()
	delay := firstRetransmitDelay
	timer, probeTimer := time.NewTimer(delay), time.NewTimer(delay)
	defer timer.Stop()
	defer probeTimer.Stop()
	for b.ctx.Err() == nil {
		select {
		case <-b.ctx.Done():
		case <-timer.C:
			startAttempt()
			if !b.isProbe {
				for _, server := range queriedServers {
					b.client.monitors[server].startProbe()
				}
			}
			delay *= 2
			timer.Reset(delay)
		case <-probeTimer.C: // A resolver can lose the queries in a restart between two retransmissions.
			if !b.isProbe {
				for _, server := range queriedServers {
					b.client.monitors[server].startLivenessProbe()
				}
				probeTimer.Reset(recursionProbeInterval)
			}
		case server := <-unreachable:
			if b.ctx.Err() != nil {
				continue
			}
			for _, lookup := range b.lookups {
				b.recordFailure(server, lookup, ErrUnavailable)
			}
			if len(queriedServers) < len(servers) {
				startAttempt()
			}
		}
	}
	return queriedServers
}

func (b *batch) finishLookup(lookup *Lookup, answer Answer, err error) {
	if lookup.finish(answer, err) && int(b.finishedCount.Add(1)) == len(b.lookups) {
		b.cancel()
	}
}

// dialServer returns a connection and the function that closes it. It also closes when b.ctx ends.
func (b *batch) dialServer(network, server string) (_ net.Conn, closeConn func(), _ error) {
	var dialer net.Dialer
	conn, err := dialer.DialContext(b.ctx, network, server)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(b.ctx, func() { _ = conn.Close() })
	return conn, func() { stop(); _ = conn.Close() }, nil
}

type receiveBuffers [receiveBufferCount]ipv4.Message

func newReceiveBuffers() *receiveBuffers {
	var buffers receiveBuffers
	for index := range buffers {
		buffers[index].Buffers = [][]byte{make([]byte, maxUDPSize+1)} // The last byte reveals a larger datagram.
	}
	return &buffers
}

// exchangeUDP sends the unanswered questions to server, with consecutive IDs from a random one, and
// handles responses until b.ctx ends or the server proves unreachable.
func (b *batch) exchangeUDP(server string) {
	conn, closeConn, err := b.dialServer("udp", server)
	if err != nil {
		return
	}
	defer closeConn()
	packetConn := ipv4.NewPacketConn(conn.(*net.UDPConn))
	firstID := uint16(rand.Uint32())
	unsent := b.encodeQueries(firstID)
	for len(unsent) > 0 {
		sentCount, err := packetConn.WriteBatch(unsent, 0)
		if err != nil {
			return
		}
		unsent = unsent[sentCount:]
	}
	buffers := b.client.buffers.Get().(*receiveBuffers)
	defer b.client.buffers.Put(buffers)
	hasResponse := make([]bool, len(b.lookups))
	for b.ctx.Err() == nil {
		receivedCount, err := packetConn.ReadBatch(buffers[:], 0)
		if err != nil {
			return
		}
		for _, message := range buffers[:receivedCount] {
			b.handleResponse(server, message.Buffers[0][:message.N], firstID, hasResponse)
		}
	}
}

func (b *batch) encodeQueries(firstID uint16) []ipv4.Message {
	messages := make([]ipv4.Message, 0, len(b.lookups))
	queries := make([][]byte, len(b.lookups))
	buffer := make([]byte, 0, typicalQuerySize*len(b.lookups))
	for index, lookup := range b.lookups {
		if lookup.finished.Load() || lookup.isContinuing.Load() {
			continue
		}
		start := len(buffer)
		buffer = appendQuery(buffer, firstID+uint16(index), lookup.question)
		queries[index] = buffer[start:]
		messages = append(messages, ipv4.Message{Buffers: queries[index : index+1]})
	}
	return messages
}

// handleResponse accepts one response for each query of an attempt, and marks it in hasResponse.
func (b *batch) handleResponse(server string, response []byte, firstID uint16, hasResponse []bool) {
	if len(response) < 2 {
		return
	}
	if len(response) > maxUDPSize { // The kernel has discarded the rest of the datagram.
		response[2] |= truncatedFlag
	}
	id := binary.BigEndian.Uint16(response)
	index := int(id - firstID)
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
		lookup.needsTCP.Store(true)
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
