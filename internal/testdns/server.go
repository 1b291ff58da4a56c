// Package testdns is the DNS server of development clusters, tests and load tests. It acts as a
// recursive resolver for names under .test and rejects all others. Every name has a default address,
// and records can be changed through Go methods or over HTTP.
package testdns

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"
)

const (
	batchSize          = 64
	socketBufferSize   = 4 << 20
	maxTCPConnections  = 1024
	tcpIdleTimeout     = 10 * time.Second
	listenAttemptCount = 20
)

// Config contains the settings of a Server. The zero value serves on a free loopback port.
type Config struct {
	// Address is the HOST:PORT for UDP and TCP. The default is 127.0.0.1:0.
	Address string
	// DefaultAddress is the address of every name without an A or AAAA record. The default is 127.0.0.1.
	DefaultAddress netip.Addr
	// ResolveAddress, if set, replaces DefaultAddress; it returns the zero value for no address. It
	// is called concurrently, with a lower-case name without the final dot, which it must not keep.
	ResolveAddress func(name []byte) netip.Addr
	// ResolveText, if set, returns a further TXT value of a name, of at most 255 bytes, or "". It and the next two
	// functions are called like ResolveAddress.
	ResolveText func(name []byte) string
	// FindAuthority, if set, returns the server to which queries for a name are forwarded, or the zero value.
	FindAuthority func(name []byte) netip.AddrPort
	// SelectDelay, if set, returns the time for which one response for a name is delayed, up to MaxDelay.
	SelectDelay func(name []byte) time.Duration
	// SocketCount is the number of UDP sockets, each served by one goroutine. The default is 1.
	SocketCount int
}

// Server is a running DNS server. Its methods are safe for concurrent use.
type Server struct {
	zone
	config         Config
	resolveAddress func(name []byte) netip.Addr
	queryCount     atomic.Uint64

	listener net.Listener
	sockets  []*net.UDPConn
	cancel   context.CancelFunc
	workers  sync.WaitGroup
}

// Start starts a server.
func Start(config Config) (*Server, error) {
	s := &Server{config: config, resolveAddress: config.ResolveAddress}
	if s.resolveAddress == nil {
		address := cmp.Or(config.DefaultAddress, netip.AddrFrom4([4]byte{127, 0, 0, 1}))
		s.resolveAddress = func([]byte) netip.Addr { return address }
	}
	s.records, s.failures = make(map[string][]record), make(map[string]failure)

	// A TCP port that the kernel chose may be in use for UDP.
	var err error
	for range listenAttemptCount {
		if err = s.listen(cmp.Or(config.Address, "127.0.0.1:0"), max(config.SocketCount, 1)); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("starting the test DNS server: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.workers.Go(func() { s.acceptTCP(ctx) })
	for _, socket := range s.sockets {
		s.workers.Go(func() { s.serveUDP(ctx, socket) })
	}
	return s, nil
}

// listen binds TCP first and exclusively, so that two servers never share a UDP port.
func (s *Server) listen(address string, socketCount int) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	s.listener, s.sockets = netutil.LimitListener(listener, maxTCPConnections), nil
	config := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) error {
		var optionErr error
		err := conn.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
		return errors.Join(err, optionErr)
	}}
	for range socketCount {
		conn, err := config.ListenPacket(context.Background(), "udp", s.Address())
		if err != nil {
			return errors.Join(err, s.closeSockets())
		}
		socket := conn.(*net.UDPConn)
		s.sockets = append(s.sockets, socket)
		if err := socket.SetReadBuffer(socketBufferSize); err != nil {
			return errors.Join(err, s.closeSockets())
		}
	}
	return nil
}

// Address returns the HOST:PORT of the server.
func (s *Server) Address() string {
	return s.listener.Addr().String()
}

// QueryCount returns the number of queries received so far.
func (s *Server) QueryCount() uint64 {
	return s.queryCount.Load()
}

// Close stops the server and waits for its goroutines.
func (s *Server) Close() error {
	s.cancel()
	err := s.closeSockets()
	s.workers.Wait()
	return err
}

func (s *Server) closeSockets() error {
	err := s.listener.Close()
	for _, socket := range s.sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}

func (s *Server) serveUDP(ctx context.Context, socket *net.UDPConn) {
	conn := ipv4.NewPacketConn(socket)
	delayed := startDelayQueue(ctx, s, func(due []ipv4.Message) { sendResponses(conn, due) })
	nameBuffer := make([]byte, maxNameSize)
	queries, responses := make([]ipv4.Message, batchSize), make([]ipv4.Message, batchSize)
	for index := range batchSize {
		queries[index].Buffers = [][]byte{make([]byte, maxPlainUDPSize)}
		responses[index].Buffers = [][]byte{make([]byte, maxEDNSUDPSize)}
	}
	for {
		queryCount, err := conn.ReadBatch(queries, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		responseCount := 0
		for _, query := range queries[:queryCount] {
			message, client := query.Buffers[0][:query.N], query.Addr
			authority, delay := s.routeQuery(nameBuffer, message)
			if authority.IsValid() {
				forwarded := bytes.Clone(message)
				s.workers.Go(func() {
					if response := forwardQuery(ctx, authority, forwarded); response != nil {
						_, _ = socket.WriteTo(response, client) // The client retransmits its query.
					}
				})
				continue
			}
			response := &responses[responseCount]
			response.Addr, response.Buffers[0] = client, s.buildResponse(response.Buffers[0], nameBuffer, message, false)
			switch {
			case len(response.Buffers[0]) == 0:
			case delay > 0:
				delayed.addResponse(ipv4.Message{Buffers: [][]byte{bytes.Clone(response.Buffers[0])}, Addr: client}, delay)
			default:
				responseCount++
			}
		}
		sendResponses(conn, responses[:responseCount])
	}
}
