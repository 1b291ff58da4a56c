package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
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

	finishedCount atomic.Int32
	// hasResponse tells a silent domain from a silent resolver. Until it is set, each retransmission
	// also asks for the root zone.
	hasResponse atomic.Bool
	// ctx ends when every lookup has finished, at the timeout, or when the client closes.
	ctx    context.Context
	cancel context.CancelFunc
}

// run returns when every lookup has a result. ctx must end when the client closes.
func (b *batch) run(ctx context.Context) {
	b.ctx, b.cancel = context.WithTimeout(ctx, b.timeout)
	defer b.cancel()
	err := b.startAttempts()
	for _, lookup := range b.lookups {
		if lookup.needsTCP.Load() { // The resolver has the answer, so the domain is not at fault.
			lookup.finish(Answer{}, errNoTCPResponse)
		} else {
			lookup.finish(Answer{}, err)
		}
	}
}

// startAttempts asks the servers in turn, from a random one. It returns the error of the lookups
// that are then still unanswered.
func (b *batch) startAttempts() error {
	servers := b.servers
	if len(servers) == 0 {
		return ErrUnavailable
	}
	next := rand.IntN(len(servers))
	unreachable := make(chan struct{})
	activeCount, unreachableCount := 0, 0
	startAttempt := func() {
		server, withProbe := servers[next%len(servers)], activeCount > 0 && !b.hasResponse.Load()
		next++
		activeCount++
		go func() {
			b.exchangeUDP(server, withProbe)
			select {
			case unreachable <- struct{}{}:
			case <-b.ctx.Done():
			}
		}()
	}

	startAttempt()
	delay := firstRetransmitDelay
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for b.ctx.Err() == nil {
		select {
		case <-b.ctx.Done():
		case <-timer.C:
			startAttempt()
			delay *= 2
			timer.Reset(delay)
		case <-unreachable:
			unreachableCount++
			if activeCount--; activeCount > 0 || b.ctx.Err() != nil {
				continue
			}
			if unreachableCount >= len(servers) {
				return ErrUnavailable
			}
			startAttempt()
		}
	}
	if b.client.ctx.Err() != nil || !b.hasResponse.Load() {
		return ErrUnavailable
	}
	return errTimeout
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
func (b *batch) exchangeUDP(server string, withProbe bool) {
	conn, closeConn, err := b.dialServer("udp", server)
	if err != nil {
		return
	}
	defer closeConn()
	packetConn := ipv4.NewPacketConn(conn.(*net.UDPConn))
	firstID := uint16(rand.Uint32())
	unsent := b.encodeQueries(firstID)
	if withProbe {
		unsent = append(unsent, ipv4.Message{Buffers: [][]byte{appendQuery(nil, firstID+uint16(len(b.lookups)), newRootQuestion())}})
	}
	for len(unsent) > 0 {
		sentCount, err := packetConn.WriteBatch(unsent, 0)
		if err != nil {
			return
		}
		unsent = unsent[sentCount:]
	}
	buffers := b.client.buffers.Get().(*receiveBuffers)
	defer b.client.buffers.Put(buffers)
	for b.ctx.Err() == nil {
		receivedCount, err := packetConn.ReadBatch(buffers[:], 0)
		if err != nil {
			return
		}
		for _, message := range buffers[:receivedCount] {
			b.handleResponse(server, message.Buffers[0][:message.N], firstID)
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

func (b *batch) handleResponse(server string, response []byte, firstID uint16) {
	if len(response) < 2 {
		return
	}
	if len(response) > maxUDPSize { // The kernel has discarded the rest of the datagram.
		response[2] |= truncatedFlag
	}
	id := binary.BigEndian.Uint16(response)
	index, question := int(id-firstID), newRootQuestion()
	if index < len(b.lookups) {
		question = b.lookups[index].question
	}
	answer, err := parseResponse(response, id, question)
	if errors.Is(err, errUnrelated) {
		return
	}
	b.hasResponse.Store(true)
	switch {
	case index >= len(b.lookups): // the probe
	case !errors.Is(err, errTruncated) && answer.alias == "":
		b.finishLookup(b.lookups[index], answer, err)
	case !b.lookups[index].isContinuing.Swap(true):
		go b.continueLookup(server, b.lookups[index], answer, err)
	}
}
