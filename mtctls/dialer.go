package mtctls

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"time"

	"heliotrope.example/mtca/internal/tlsclient"
	"heliotrope.example/mtca/verify"
)

// Dialer connects to TLS servers with Merkle Tree Certificates, those that use OpenSSL included, and
// requests the landmark-relative form with the trust_anchors extension. Its DialContext method suits
// http.Transport.DialTLSContext. It neither resumes sessions nor sends a client certificate.
//
// It makes the handshake with uTLS. If the server rejects that, as one with an ML-DSA key does, it
// connects again with crypto/tls, and then requests trust anchors only through NextProtos.
type Dialer struct {
	// Verifier is required. Every connection uses its current snapshot.
	Verifier *verify.Verifier
	// ServerName is the DNS name or IP address to verify. It defaults to the host of the address.
	ServerName string
	// NextProtos lists the ALPN protocols.
	NextProtos []string
	// Time returns the time of verification. It defaults to time.Now.
	Time func() time.Time
	// NetDialer opens the connections. Its Timeout does not cover the handshake: use the context for that.
	NetDialer net.Dialer
}

// Conn is the type of the connections that a Dialer returns.
type Conn interface {
	net.Conn
	// ConnectionState sets at least Version, CipherSuite, NegotiatedProtocol, ServerName and PeerCertificates.
	ConnectionState() tls.ConnectionState
}

// DialContext connects to address and completes the handshake. The result implements Conn. A rejected
// certificate gives a *tls.CertificateVerificationError.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Verifier == nil {
		return nil, errors.New("mtctls: Dialer.Verifier is nil")
	}
	name := d.ServerName
	if name == "" {
		name, _, _ = net.SplitHostPort(address)
	}
	if name == "" {
		return nil, errors.New("mtctls: the address has no host to verify; set Dialer.ServerName")
	}
	serverName := name
	if _, isAddress := parseServerAddress(name); !isAddress {
		var err error
		if serverName, err = verify.NormalizeName(name); err != nil { // A server selects its certificate by the ASCII form.
			return nil, err
		}
	}
	trustAnchors, err := MarshalTrustAnchors(d.Verifier.TrustAnchorIDs())
	if err != nil {
		return nil, err
	}
	dial := func() (net.Conn, error) { return d.NetDialer.DialContext(ctx, network, address) }
	conn, err := dial()
	if err != nil {
		return nil, err
	}
	client, err := tlsclient.Connect(ctx, conn, dial, tlsclient.Options{
		ServerName: serverName, NextProtos: d.NextProtos, Extensions: map[uint16][]byte{ExtensionTrustAnchors: trustAnchors},
		VerifyChain: func(chain []*x509.Certificate) error {
			if address, isAddress := parseServerAddress(name); isAddress {
				return verifyChain(d.Verifier, chain, address, d.Time)
			}
			return verifyChain(d.Verifier, chain, name, d.Time)
		},
	})
	if err != nil {
		return nil, err
	}
	return client, nil
}
