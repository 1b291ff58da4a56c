package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/workerpool"
)

const (
	// firstRetransmitDelay doubles with each retransmission.
	firstRetransmitDelay = 500 * time.Millisecond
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
	// probesRecursion is set if the names are those of subscribers, who get the blame for a timeout or SERVFAIL.
	probesRecursion bool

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
		switch {
		case lookup.needsTCP.Load(): // The resolver has the answer, so the domain is not at fault.
			lookup.finish(Answer{}, errNoTCPResponse)
		case lookup.sawFailure.Load() && errors.Is(err, errTimeout):
			lookup.finish(Answer{}, errServerFailure)
		default:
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
	var probes map[string]<-chan struct{} // the latest one of each server that got a retransmission
	startAttempt := func() {
		server, isRetransmission := servers[next%len(servers)], activeCount > 0
		if isRetransmission && b.probesRecursion {
			if probes == nil {
				probes = make(map[string]<-chan struct{})
			}
			probes[server] = b.client.monitors[server].startProbe()
		}
		next++
		activeCount++
		go func() {
			b.failOnPanic(func() { b.exchangeUDP(server, isRetransmission) })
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
	if int(b.finishedCount.Load()) == len(b.lookups) {
		return errTimeout // No lookup gets this error, so no probe is waited for.
	}
	state := recursionUnknown
	for server, probeDone := range probes {
		state = max(state, b.client.monitors[server].waitForState(probeDone))
	}
	if state == recursionFailing {
		return errNoRecursion
	}
	return errTimeout
}

// failOnPanic calls work, which parses responses. After a panic in it the open lookups fail, without blaming their domains.
func (b *batch) failOnPanic(work func()) {
	if workerpool.LogPanic(slog.Default(), work) {
		for _, lookup := range b.lookups {
			b.finishLookup(lookup, Answer{}, ErrUnavailable)
		}
	}
}

func (b *batch) finishLookup(lookup *Lookup, answer Answer, err error) {
	if lookup.finish(answer, err) && int(b.finishedCount.Add(1)) == len(b.lookups) {
		b.cancel()
	}
}

// datagramBuffer has one byte more than a response may have, which reveals a larger datagram.
type datagramBuffer [maxUDPSize + 1]byte

var datagramPool = sync.Pool{New: func() any { return new(datagramBuffer) }}

func dialUDP(ctx context.Context, server string) (net.Conn, error) {
	if address, err := netip.ParseAddrPort(server); err == nil {
		return socketloop.DialUDP(address)
	}
	return new(net.Dialer).DialContext(ctx, "udp", server) // The server has a name.
}

// exchangeUDP sends the unanswered questions to server, with consecutive IDs from a random one, and
// handles responses until b.ctx ends or the server proves unreachable.
func (b *batch) exchangeUDP(server string, isRetransmission bool) {
	withProbe := isRetransmission && !b.hasResponse.Load()
	conn, err := dialUDP(b.ctx, server)
	if err != nil {
		return
	}
	defer conn.Close()
	defer socketloop.CloseAtEnd(b.ctx, conn)()
	buffer := datagramPool.Get().(*datagramBuffer)
	defer datagramPool.Put(buffer)
	firstID := uint16(rand.Uint32())
	err = b.sendQueries(conn, buffer, firstID, isRetransmission)
	if err == nil && withProbe {
		_, err = conn.Write(appendQuery(buffer[:0], firstID+uint16(len(b.lookups)), newRootQuestion()))
	}
	for err == nil && b.ctx.Err() == nil {
		var size int
		size, err = conn.Read(buffer[:])
		b.handleResponse(server, buffer[:size], firstID)
	}
}

// sendQueries passes each run of queries with the same size to the kernel at once. A retransmission sends them one by one,
// because some network devices drop what they should segment.
func (b *batch) sendQueries(conn net.Conn, buffer *datagramBuffer, firstID uint16, isRetransmission bool) error {
	run, size := buffer[:0], 1
	for index, lookup := range b.lookups {
		if lookup.finished.Load() || lookup.isContinuing.Load() {
			continue
		}
		end := len(run)
		if run = appendQuery(run, firstID+uint16(index), lookup.question); len(run)-end != size || isRetransmission {
			if err := socketloop.WriteDatagrams(conn, run[:end], size); err != nil {
				return err
			}
			run, size = append(run[:0], run[end:]...), len(run)-end
		}
	}
	return socketloop.WriteDatagrams(conn, run, size)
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
	case errors.Is(err, errServerFailure) && b.probesRecursion:
		b.confirmFailure(server, b.lookups[index])
	case !errors.Is(err, errTruncated) && answer.alias == "":
		b.finishLookup(b.lookups[index], answer, err)
	case !b.lookups[index].isContinuing.Swap(true):
		go b.failOnPanic(func() { b.continueLookup(server, b.lookups[index], answer, err) })
	}
}
