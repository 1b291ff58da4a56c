package testdns

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	// delayTick is the resolution of Config.SelectDelay. The responses of one tick share their system calls.
	delayTick = 2 * time.Millisecond
	// MaxDelay bounds the result of Config.SelectDelay.
	MaxDelay       = 4 * time.Second
	forwardTimeout = MaxDelay + time.Second
)

// delayQueue is a timing wheel of delayed responses.
type delayQueue[Response any] struct {
	start time.Time

	mutex    sync.Mutex
	slots    [MaxDelay/delayTick + 1][]Response // indexed by tick, modulo their count
	nextTick int                                // the first that was not sent
}

// startDelayQueue passes the responses of each tick to send, until ctx ends. It returns nil if s delays no response.
func startDelayQueue[Response any](ctx context.Context, s *Server, send func(due []Response)) *delayQueue[Response] {
	if s.config.SelectDelay == nil {
		return nil
	}
	q := &delayQueue[Response]{start: time.Now()}
	s.workers.Go(func() { q.sendDueResponses(ctx, send) })
	return q
}

func (q *delayQueue[Response]) addResponse(response Response, delay time.Duration) {
	dueTick := int((time.Since(q.start) + delay) / delayTick)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slot := &q.slots[min(max(dueTick, q.nextTick), q.nextTick+len(q.slots)-1)%len(q.slots)]
	*slot = append(*slot, response)
}

func (q *delayQueue[Response]) sendDueResponses(ctx context.Context, send func(due []Response)) {
	ticker := time.NewTicker(delayTick)
	defer ticker.Stop()
	var due []Response
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		q.mutex.Lock()
		for due = due[:0]; q.nextTick <= int(time.Since(q.start)/delayTick); q.nextTick++ {
			slot := &q.slots[q.nextTick%len(q.slots)]
			due, *slot = append(due, *slot...), nil
		}
		q.mutex.Unlock()
		send(due)
	}
}

// sendResponses skips a response that cannot be sent; the client retransmits its query.
func sendResponses(conn *ipv4.PacketConn, responses []ipv4.Message) {
	for len(responses) > 0 {
		sentCount, _ := conn.WriteBatch(responses, 0)
		responses = responses[max(sentCount, 1):]
	}
}

// routeQuery returns the server that responds to query, or else the zero value and the delay of this server's response.
func (s *Server) routeQuery(nameBuffer, query []byte) (netip.AddrPort, time.Duration) {
	if s.config.FindAuthority == nil && s.config.SelectDelay == nil {
		return netip.AddrPort{}, 0
	}
	name, end := parseQuestion(nameBuffer[:0], query)
	if end == 0 {
		return netip.AddrPort{}, 0
	}
	if s.config.FindAuthority != nil {
		if authority := s.config.FindAuthority(name); authority.IsValid() {
			return authority, 0
		}
	}
	if s.config.SelectDelay == nil {
		return netip.AddrPort{}, 0
	}
	return netip.AddrPort{}, min(s.config.SelectDelay(name), MaxDelay)
}

// forwardQuery returns the response of authority over UDP, or nil.
func forwardQuery(ctx context.Context, authority netip.AddrPort, query []byte) []byte {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(authority))
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := conn.Write(query); err != nil || conn.SetDeadline(time.Now().Add(forwardTimeout)) != nil {
		return nil
	}
	response := make([]byte, maxEDNSUDPSize)
	size, err := conn.Read(response)
	if err != nil {
		return nil
	}
	return response[:size]
}
