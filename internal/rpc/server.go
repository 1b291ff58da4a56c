package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
)

// Server answers the calls of other nodes.
type Server struct {
	mux       *Mux
	pacer     pacer
	grpc      *grpc.Server
	authorize Authorizer
	// suspension is the cause for which calls are refused, or nil.
	suspension atomic.Pointer[error]

	mutex   sync.Mutex
	streams map[*serverStream]struct{}
}

// serverStream is the stream of one client.
type serverStream struct {
	chain   []*x509.Certificate // verified, from the leaf to the root
	role    Role
	replies *batcher
	cancel  context.CancelCauseFunc
}

// NewServer returns a server for mux. tlsConfig must require and verify client certificates;
// a stream without a verified one is refused.
func NewServer(mux *Mux, tlsConfig *tls.Config) *Server {
	s := &Server{mux: mux, authorize: authorizeAll, streams: make(map[*serverStream]struct{}), grpc: grpc.NewServer(
		grpc.Creds(observingCredentials{credentials.NewTLS(tlsConfig)}),
		grpc.ForceServerCodecV2(frameCodec{}),
		grpc.MaxRecvMsgSize(maxQueuedBytes),
		grpc.MaxConcurrentStreams(1),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ConnectionTimeout(10*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
		grpc.UnknownServiceHandler(rejectOtherVersion),
	)}
	s.grpc.RegisterService(&grpc.ServiceDesc{
		ServiceName: serviceName,
		Streams:     []grpc.StreamDesc{describeStream(s.serveStream)},
	}, nil)
	return s
}

// Serve accepts connections until Close, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.grpc.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Close closes the listener and all connections.
func (s *Server) Close() { s.grpc.Stop() }

// SetSuspension fails all unanswered calls with ErrUnavailable and refuses later ones, until it is
// called with nil. Callers of a stalled node then go elsewhere, and keep their connections.
func (s *Server) SetSuspension(cause error) {
	if cause == nil {
		s.suspension.Store(nil)
		return
	}
	s.suspension.Store(new(fmt.Errorf("%w: %w", ErrUnavailable, cause)))
	s.visitStreams(func(stream *serverStream) {
		stream.replies.add(record{allCallsID, tagUnavailable, []byte(cause.Error())})
	})
}

func (s *Server) visitStreams(visit func(*serverStream)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for stream := range s.streams {
		visit(stream)
	}
}

func (s *Server) addStream(stream *serverStream) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streams[stream] = struct{}{}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.streams, stream)
	}
}

func (s *Server) serveStream(_ any, transport grpc.ServerStream) error {
	caller, _ := peer.FromContext(transport.Context())
	connection := caller.AuthInfo.(*serverConnection)
	role, err := readPeerRole(connection.State.VerifiedChains)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(transport.Context())
	defer cancel(nil)
	stream := &serverStream{chain: connection.State.VerifiedChains[0], role: role, replies: newBatcher(&s.pacer), cancel: cancel}
	defer s.addStream(stream)()
	if err := s.authorize(stream.chain); err != nil { // It follows addStream, so that no change is missed.
		return err
	}
	if err := transport.SendHeader(nil); err != nil {
		return err
	}
	connection.replies.Store(stream.replies)
	go func() {
		cancel(receiveRecords(transport.RecvMsg, func(request record) {
			if ctx.Err() == nil { // A client that does not read can block SendMsg after CloseUnauthorized.
				s.dispatch(stream, request)
			}
		}))
	}()
	return stream.replies.run(ctx, func(frame any) error {
		connection.unansweredSince.Store(0)
		return transport.SendMsg(frame)
	})
}

func (s *Server) dispatch(stream *serverStream, request record) {
	if request.tag == methodProbe {
		stream.replies.flush()
		return
	}
	done := discardReply
	if id := request.id; id != 0 {
		done = func(payload []byte, err error) {
			if !stream.replies.add(encodeReply(id, payload, err)) {
				// The rest of the stream's calls are unaffected by one reply that does not fit.
				stream.replies.add(encodeReply(id, nil, fmt.Errorf("%w: reply queue is full", ErrUnavailable)))
			}
		}
	}
	if cause := s.suspension.Load(); cause != nil {
		done(nil, *cause)
		return
	}
	s.mux.DispatchFrom(stream.role, stream.chain[0].Subject.CommonName, request.tag, request.payload, done)
}

func readPeerRole(verifiedChains [][]*x509.Certificate) (Role, error) {
	if len(verifiedChains) == 0 {
		return "", errors.New("client has no verified certificate")
	}
	units := verifiedChains[0][0].Subject.OrganizationalUnit
	if len(units) != 1 {
		return "", fmt.Errorf("client certificate has organizational units %q, expected one role", units)
	}
	return Role(units[0]), nil
}
