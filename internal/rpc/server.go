package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
)

// Server answers the calls of other nodes.
type Server struct {
	mux   *Mux
	pacer pacer
	grpc  *grpc.Server
}

// NewServer returns a server for mux. tlsConfig must require and verify client certificates;
// a stream without a verified one is refused.
func NewServer(mux *Mux, tlsConfig *tls.Config) *Server {
	s := &Server{mux: mux, grpc: grpc.NewServer(
		grpc.Creds(credentials.NewTLS(tlsConfig)),
		grpc.ForceServerCodecV2(frameCodec{}),
		grpc.MaxRecvMsgSize(maxQueuedBytes),
		grpc.MaxConcurrentStreams(1),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ConnectionTimeout(10*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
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

func (s *Server) serveStream(_ any, stream grpc.ServerStream) error {
	role, err := readPeerRole(stream.Context())
	if err != nil {
		return err
	}
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	replies := newBatcher(&s.pacer)
	dispatch := func(request record) {
		if request.tag == methodProbe {
			replies.flush()
			return
		}
		done := discardReply
		if id := request.id; id != 0 {
			done = func(payload []byte, err error) {
				if !replies.add(encodeReply(id, payload, err)) {
					// The rest of the stream's calls are unaffected by one reply that does not fit.
					replies.add(encodeReply(id, nil, fmt.Errorf("%w: reply queue is full", ErrUnavailable)))
				}
			}
		}
		s.mux.Dispatch(role, request.tag, request.payload, done)
	}
	go func() { cancel(receiveRecords(stream.RecvMsg, dispatch)) }()
	return replies.run(ctx, stream.SendMsg)
}

func readPeerRole(ctx context.Context) (Role, error) {
	caller, _ := peer.FromContext(ctx)
	chains := caller.AuthInfo.(credentials.TLSInfo).State.VerifiedChains
	if len(chains) == 0 {
		return "", errors.New("client has no verified certificate")
	}
	units := chains[0][0].Subject.OrganizationalUnit
	if len(units) != 1 {
		return "", fmt.Errorf("client certificate has organizational units %q, expected one role", units)
	}
	return Role(units[0]), nil
}
