// Package resolver is a DNS stub resolver: it sends queries to configured recursive resolvers, over
// UDP with retransmission, and over TCP when a response is truncated.
package resolver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"time"
)

const retransmitInterval = time.Second

var (
	// ErrUnavailable reports that no resolver could be asked. It says nothing about the name.
	ErrUnavailable = errors.New("no DNS resolver is available")

	errTimeout = errors.New("the query timed out; check the domain's name servers")
)

// Client looks up records. It is safe for concurrent use.
type Client struct {
	servers []string
	timeout time.Duration
	ctx     context.Context
	cancel  context.CancelFunc
}

// New returns a client of the resolvers at servers (HOST:PORT). A lookup fails after timeout.
func New(servers []string, timeout time.Duration) (*Client, error) {
	if len(servers) == 0 {
		return nil, errors.New("the list of resolvers is empty")
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{servers: servers, timeout: timeout, ctx: ctx, cancel: cancel}, nil
}

// Close makes all present and future lookups fail with ErrUnavailable.
func (c *Client) Close() {
	c.cancel()
}

// Lookups is a set of concurrent lookups, used by one goroutine.
type Lookups struct {
	results []result
	cancel  func()
}

type result struct {
	done   chan struct{} // closed when answer and err are set
	answer Answer
	err    error
}

// Start begins one lookup for each question. The caller must call Close.
func (c *Client) Start(ctx context.Context, questions ...Question) *Lookups {
	ctx, cancel := context.WithTimeoutCause(ctx, c.timeout, errTimeout)
	stop := context.AfterFunc(c.ctx, cancel)
	lookups := &Lookups{results: make([]result, len(questions)), cancel: func() { stop(); cancel() }}
	for index, question := range questions {
		result := &lookups.results[index]
		result.done = make(chan struct{})
		go func() {
			defer close(result.done)
			result.answer, result.err = c.lookUp(ctx, question)
		}()
	}
	return lookups
}

// Wait returns the result of the question at index.
func (l *Lookups) Wait(index int) (Answer, error) {
	result := &l.results[index]
	<-result.done
	return result.answer, result.err
}

// Close abandons the lookups that have not finished.
func (l *Lookups) Close() {
	l.cancel()
}

// lookUp tries each server in turn, from a random one, until one is reachable.
func (c *Client) lookUp(ctx context.Context, question Question) (Answer, error) {
	id := uint16(rand.Uint32())
	query, err := packQuery(id, question)
	if err != nil {
		return Answer{}, err
	}
	first := rand.IntN(len(c.servers))
	for offset := range c.servers {
		server := c.servers[(first+offset)%len(c.servers)]
		answer, err := exchange(ctx, "udp", server, query, question)
		if errors.Is(err, errTruncated) {
			answer, err = exchange(ctx, "tcp", server, query, question)
		}
		if c.ctx.Err() != nil {
			break
		}
		if err != nil && ctx.Err() != nil {
			return Answer{}, context.Cause(ctx)
		}
		if _, unreachable := errors.AsType[*net.OpError](err); !unreachable {
			return answer, err
		}
	}
	return Answer{}, ErrUnavailable
}

func exchange(ctx context.Context, network, server string, query []byte, question Question) (Answer, error) {
	var dialer net.Dialer
	conn, err := dialer.DialContext(ctx, network, server)
	if err != nil {
		return Answer{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if network == "tcp" {
		return exchangeTCP(conn, query, question)
	}
	return exchangeUDP(conn, query, question)
}

func exchangeUDP(conn net.Conn, query []byte, question Question) (Answer, error) {
	buffer := make([]byte, maxUDPSize)
	for {
		if _, err := conn.Write(query); err != nil {
			return Answer{}, err
		}
		if err := conn.SetReadDeadline(time.Now().Add(retransmitInterval)); err != nil {
			return Answer{}, err
		}
		for {
			size, err := conn.Read(buffer)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				break
			}
			if err != nil {
				return Answer{}, err
			}
			if answer, err := parseResponse(buffer[:size], binary.BigEndian.Uint16(query), question); !errors.Is(err, errUnrelated) {
				return answer, err
			}
		}
	}
}

func exchangeTCP(conn net.Conn, query []byte, question Question) (Answer, error) {
	if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(query))), query...)); err != nil {
		return Answer{}, err
	}
	var length [2]byte
	if _, err := io.ReadFull(conn, length[:]); err != nil {
		return Answer{}, fmt.Errorf("reading the response over TCP: %w", err)
	}
	response := make([]byte, binary.BigEndian.Uint16(length[:]))
	if _, err := io.ReadFull(conn, response); err != nil {
		return Answer{}, fmt.Errorf("reading the response over TCP: %w", err)
	}
	return parseResponse(response, binary.BigEndian.Uint16(query), question)
}
