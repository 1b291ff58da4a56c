package resolver

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// minStreamFlushSize is the number of lookups in one flush from which the client counts as busy.
	minStreamFlushSize = 8
	// After streamLifetime a busy client opens another stream, which spreads its load over the resolvers and their threads.
	streamLifetime = 5 * time.Second
	// The delay before a further stream doubles with each one that fails, from minStreamBackoff to maxStreamBackoff.
	minStreamBackoff, maxStreamBackoff = 250 * time.Millisecond, time.Minute

	// The age of a write is counted in sweeps, so that a pause of this process is not taken for one of the resolver.
	sweepInterval = 100 * time.Millisecond
	// maxMarkerAge is the age at which a marker without a response ends its stream.
	maxMarkerAge = 3
	// fallbackAge is the age at which the lookups without an answer are asked again over UDP.
	fallbackAge = int(firstRetransmitDelay / sweepInterval)
	// drainAge is the age of its last write at which a stream that gets no more queries closes.
	drainAge = 20

	// maxPendingCount keeps the search for an unused query ID short.
	maxPendingCount = 1 << 15
	lengthSize      = 2
)

// stream is a TCP connection with pipelined queries (RFC 7766, Section 6.2.1.1), on which a busy client sends the first query of
// each lookup. Queries and responses share packets and system calls there, and need no new descriptor (journal/dns-stream.md).
//
// A stream delivers only complete answers. Every other lookup falls back to a batch over UDP, which alone retransmits, follows
// aliases, and decides whose fault a failure is. A late answer on the stream still counts.
//
// Each write ends with a marker, a query that needs no recursion. Its response is late if the resolver has stopped, is overloaded, or
// limits the queries in progress on one connection, as BIND does.
type stream struct {
	client *Client
	server string
	conn   net.Conn

	writeMutex sync.Mutex // acquired before mutex
	output     []byte

	mutex sync.Mutex
	// pending contains the queries without a response, by ID. An ID is not reused before its response, which could
	// otherwise pass for the answer to a later lookup.
	pending map[uint16]*Lookup
	lastID  uint16
	writes  []streamWrite // those younger than fallbackAge, oldest first
	// incomplete contains the lookups whose response was no complete answer. They fall back at the next sweep.
	incomplete            []*Lookup
	sweepCount, lastWrite int // lastWrite is a value of sweepCount
	isClosed              bool
}

type streamWrite struct {
	sweepCount int
	lookups    []*Lookup
	marker     *Lookup
}

// streamState is the part of a Client that decides when it has a stream. Client.mutex guards it.
type streamState struct {
	current   *stream // nil if lookups start over UDP
	isOpening bool
	// lastBusy is the time of the latest flush of at least minStreamFlushSize lookups.
	lastBusy, nextOpening time.Time
	backoff               time.Duration
}

// selectStream returns the stream for a flush of lookupCount lookups, or nil. The caller holds the mutex.
func (c *Client) selectStream(lookupCount int) *stream {
	state, servers := &c.streams, *c.servers.Load()
	if lookupCount >= minStreamFlushSize && len(servers) > 0 {
		state.lastBusy = c.lastFlush
		if !state.isOpening && !c.lastFlush.Before(state.nextOpening) {
			state.isOpening = true
			go c.runStream(c.orderServers(servers, "")[0])
		}
	}
	if state.current != nil && !slices.Contains(servers, state.current.server) {
		state.current = nil
	}
	return state.current
}

// runStream opens a stream to server, and returns when that has closed. It replaces the current one once its first marker has
// a response, so a client that cannot open a connection keeps the one that it has.
func (c *Client) runStream(server string) {
	ctx, cancel := context.WithTimeout(c.ctx, maxMarkerAge*sweepInterval)
	defer cancel()
	s, err := c.openStream(ctx, server)
	c.mutex.Lock()
	if c.streams.isOpening = false; err != nil {
		c.streams.delayOpening()
		c.mutex.Unlock()
		return
	}
	c.streams.current, c.streams.nextOpening = s, time.Now().Add(streamLifetime)
	c.mutex.Unlock()

	isDrained := false
	for !isDrained && timeutil.Sleep(c.ctx, sweepInterval) == nil && s.sweep() {
		isDrained = !c.retainStream(s) && s.closeIfDrained()
	}
	c.mutex.Lock()
	if isDrained {
		c.streams.backoff = 0
	} else if c.streams.current == s {
		c.streams.current = nil
		c.streams.delayOpening()
	}
	c.mutex.Unlock()
	s.close()
	s.sweep()
}

func (s *streamState) delayOpening() {
	s.backoff = min(max(2*s.backoff, minStreamBackoff), maxStreamBackoff)
	s.nextOpening = time.Now().Add(s.backoff)
}

// retainStream reports whether s gets further queries. An idle client occupies none of a resolver's few connections.
func (c *Client) retainStream(s *stream) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams.current == s && time.Since(c.streams.lastBusy) > streamLifetime {
		c.streams.current = nil
	}
	return c.streams.current == s
}

func (c *Client) openStream(ctx context.Context, server string) (*stream, error) {
	conn, err := c.dial(ctx, "tcp", server)
	if err != nil {
		return nil, err
	}
	s := &stream{client: c, server: server, conn: conn, pending: make(map[uint16]*Lookup)}
	go s.readResponses()
	if s.sendMarker(ctx, newLocalQuestion()) == nil {
		s.close()
		return nil, ctx.Err()
	}
	return s, nil
}

// sendMarker returns the finished marker, which may have any response code, or nil if ctx ends first.
func (s *stream) sendMarker(ctx context.Context, question Question) *Lookup {
	marker := newMarker(question)
	go s.send(nil, marker)
	select {
	case <-marker.done:
		return marker
	case <-ctx.Done():
		return nil
	}
}

// askStream returns a finished lookup of question on the current stream, or nil if that is not to server or gets no response within timeout.
func (c *Client) askStream(server string, question Question, timeout time.Duration) *Lookup {
	c.mutex.Lock()
	current := c.streams.current
	c.mutex.Unlock()
	if current == nil || current.server != server {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	return current.sendMarker(ctx, question)
}

func newMarker(question Question) *Lookup {
	marker := newLookup(question)
	marker.isMarker = true
	return marker
}

// send reports whether the stream has taken over lookups. A write that blocks ends when its marker is late.
func (s *stream) send(lookups []*Lookup, marker *Lookup) bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	if s.isClosed || len(s.pending)+len(lookups) >= maxPendingCount {
		s.mutex.Unlock()
		return false
	}
	s.output = s.output[:0]
	for _, lookup := range lookups {
		s.addQuery(lookup)
	}
	s.addQuery(marker)
	s.writes, s.lastWrite = append(s.writes, streamWrite{s.sweepCount, lookups, marker}), s.sweepCount
	s.mutex.Unlock()
	if _, err := s.conn.Write(s.output); err != nil {
		s.close()
	}
	return true
}

func (s *stream) addQuery(lookup *Lookup) {
	for s.lastID++; s.pending[s.lastID] != nil; {
		s.lastID++
	}
	s.pending[s.lastID] = lookup
	start := len(s.output)
	s.output = appendQuery(append(s.output, 0, 0), s.lastID, lookup.question)
	binary.BigEndian.PutUint16(s.output[start:], uint16(len(s.output)-start-lengthSize))
}

// readResponses returns when the connection has ended.
func (s *stream) readResponses() {
	defer s.close()
	reader := bufio.NewReaderSize(s.conn, lengthSize+math.MaxUint16)
	for {
		length, err := reader.Peek(lengthSize)
		if err != nil {
			return
		}
		message, err := reader.Peek(lengthSize + int(binary.BigEndian.Uint16(length)))
		if err != nil || len(message) < lengthSize+headerSize {
			return
		}
		s.handleResponse(message[lengthSize:])
		_, _ = reader.Discard(len(message)) // It cannot fail for buffered bytes.
	}
}

func (s *stream) handleResponse(response []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := binary.BigEndian.Uint16(response)
	lookup := s.pending[id]
	if lookup == nil {
		return
	}
	answer, err := parseResponse(response, id, lookup.question)
	if errors.Is(err, errUnrelated) {
		return
	}
	delete(s.pending, id)
	switch {
	case lookup.isMarker:
		lookup.finish(answer, err)
	case err != nil || answer.alias != "":
		s.incomplete = append(s.incomplete, lookup)
	case lookup.fallback != nil:
		lookup.fallback.finishLookup(lookup, answer, nil)
	default:
		lookup.finish(answer, nil)
	}
}

// sweep starts the fallback of the lookups that are due, which are all once the stream is closed. It reports whether that is open.
func (s *stream) sweep() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sweepCount++
	isLate := func(w streamWrite) bool {
		return s.sweepCount-w.sweepCount >= maxMarkerAge && !w.marker.finished.Load()
	}
	if !s.isClosed && slices.ContainsFunc(s.writes, isLate) {
		s.isClosed = true
		s.client.monitors[s.server].recordLatency(maxMarkerAge * sweepInterval)
	}
	s.startFallback(s.incomplete)
	s.incomplete = nil
	var due []*Lookup
	for ; len(s.writes) > 0 && (s.isClosed || s.sweepCount-s.writes[0].sweepCount >= fallbackAge); s.writes = s.writes[1:] {
		due, s.writes[0] = append(due, s.writes[0].lookups...), streamWrite{}
	}
	s.startFallback(due)
	return !s.isClosed
}

// startFallback needs the mutex, so that an answer on the stream either precedes a lookup's batch or counts for it.
func (s *stream) startFallback(lookups []*Lookup) {
	lookups = slices.DeleteFunc(lookups, func(lookup *Lookup) bool { return lookup.finished.Load() || lookup.fallback != nil })
	for _, started := range s.client.newBatches(lookups) {
		started.streamServer = s.server
		for _, lookup := range started.lookups {
			lookup.fallback = started
		}
		go started.run()
	}
}

func (s *stream) closeIfDrained() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = s.isClosed || s.sweepCount-s.lastWrite >= drainAge
	return s.isClosed
}

// close leaves the lookups to the next sweep.
func (s *stream) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	_ = s.conn.Close()
}
