package rpc

import (
	"crypto/x509"
	"errors"
)

// Authorizer returns an error unless the holder of a chain, which TLS has verified, may be a peer now. TLS checks a
// certificate only in the handshake, and a connection can last for years.
type Authorizer func(chain []*x509.Certificate) error

func authorizeAll([]*x509.Certificate) error { return nil }

// NotMemberError is an Authorizer's statement that a node has been replaced or removed. Unlike other errors, it
// reaches PeerHooks.ReportMembership of that node.
type NotMemberError string

func (e NotMemberError) Error() string { return string(e) }

// encodeClosure returns the last record of a connection that the server ends for cause.
func encodeClosure(cause error) record {
	if errors.As(cause, new(NotMemberError)) {
		return record{id: allCallsID, tag: tagNotMember, payload: []byte(cause.Error())}
	}
	return record{id: allCallsID, tag: tagClosed, payload: []byte(cause.Error())}
}

// decodeClosure reverses encodeClosure. It returns nil for any other reply.
func decodeClosure(reply record) error {
	switch reply.tag {
	case tagNotMember:
		return NotMemberError(reply.payload)
	case tagClosed:
		return errors.New(string(reply.payload))
	}
	return nil
}

// PeerHooks connects a Client to the membership of the cluster.
type PeerHooks struct {
	// Authorize checks the server before any request is sent to it.
	Authorize Authorizer
	// ReportMembership, if set, receives nil when an authorized server accepts a stream, and the NotMemberError when
	// one rejects or ends it.
	ReportMembership func(error)
}

func (h PeerHooks) reportMembership(err error) {
	if h.ReportMembership != nil && (err == nil || errors.As(err, new(NotMemberError))) {
		h.ReportMembership(err)
	}
}

// SetAuthorizer must precede Serve. Without it, every verified client is authorized.
func (s *Server) SetAuthorizer(authorize Authorizer) { s.authorize = authorize }

// CloseUnauthorized ends the streams of the clients that the Authorizer now rejects.
func (s *Server) CloseUnauthorized() {
	s.visitStreams(func(stream *serverStream) {
		if err := s.authorize(stream.chain); err != nil {
			stream.cancel(err)
		}
	})
}

// CloseUnauthorized ends the connection if the Authorizer now rejects its server.
func (c *Client) CloseUnauthorized() {
	c.mutex.Lock()
	current := c.session
	c.mutex.Unlock()
	if chain := current.serverChain.Load(); chain != nil && current.ctx.Err() == nil { // A rejection counts as the sight of a running node.
		if err := c.hooks.Authorize(*chain); err != nil {
			current.cancel(err)
		}
	}
}
