// Package tlsclient makes the TLS handshake with a server that may present a Merkle Tree Certificate.
//
// crypto/tls always sends signature_algorithms_cert (RFC 8446, Section 4.2.3), which has no code point for
// a proof, and OpenSSL then does not send such a certificate. uTLS can omit the extension, but supports
// no ML-DSA key. Connect therefore uses uTLS first, and crypto/tls with a server that rejects it.
package tlsclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	utls "github.com/refraction-networking/utls"
)

// Options describes the ClientHello, which offers TLS 1.2 and 1.3, and the check of the certificate.
type Options struct {
	// ServerName is sent unless it is an IP address.
	ServerName string
	NextProtos []string
	// Extensions maps further extension types to their data. Only uTLS sends them.
	Extensions map[uint16][]byte
	// VerifyChain receives at least one certificate. If it is nil, the server is not authenticated.
	VerifyChain func([]*x509.Certificate) error
}

// Conn is a connection whose handshake is complete.
type Conn struct {
	net.Conn
	state tls.ConnectionState
}

// ConnectionState returns the version, the cipher suite, the protocol, the server name and the certificates.
func (c *Conn) ConnectionState() tls.ConnectionState { return c.state }

// Connect makes a handshake on conn. If that fails before the server's certificate is read, and not by a
// timeout, it makes one more on a connection from redial. It closes each connection that it does not return.
func Connect(ctx context.Context, conn net.Conn, redial func() (net.Conn, error), options Options) (*Conn, error) {
	hasChain := false
	verifyChain := func(chain []*x509.Certificate) error {
		hasChain = true
		if options.VerifyChain == nil {
			return nil
		}
		return options.VerifyChain(chain)
	}
	client, firstErr := connectUTLS(ctx, conn, &options, verifyChain)
	if firstErr == nil {
		return client, nil
	}
	_ = conn.Close()
	if hasChain || ctx.Err() != nil || errors.Is(firstErr, os.ErrDeadlineExceeded) {
		return nil, firstErr
	}
	conn, err := redial()
	if err != nil {
		return nil, fmt.Errorf("%w; connecting again: %w", firstErr, err)
	}
	client, err = connectStandard(ctx, conn, &options, verifyChain)
	if err == nil {
		return client, nil
	}
	_ = conn.Close()
	if ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) { // Only the first attempt got a response.
		return nil, firstErr
	}
	// Neither library exports the type of an alert that it received.
	if strings.HasSuffix(err.Error(), "tls: handshake failure") {
		return nil, fmt.Errorf("%w: %w", err, errNoCommonParameters)
	}
	return nil, err
}

// errNoCommonParameters explains a handshake_failure alert in response to both libraries.
var errNoCommonParameters = errors.New("the server has no usable certificate, cipher suite or group; " +
	"with OpenSSL, a Merkle Tree Certificate needs an ECDSA or RSA key")

func connectUTLS(ctx context.Context, conn net.Conn, options *Options, verifyChain func([]*x509.Certificate) error) (*Conn, error) {
	client := utls.UClient(conn, &utls.Config{
		ServerName: options.ServerName, InsecureSkipVerify: true, SessionTicketsDisabled: true,
		VerifyConnection: func(state utls.ConnectionState) error { return verifyChain(state.PeerCertificates) },
	}, utls.HelloCustom)
	if err := client.ApplyPreset(newClientHello(options)); err != nil {
		return nil, err
	}
	if err := client.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state := client.ConnectionState()
	return &Conn{Conn: client, state: tls.ConnectionState{
		HandshakeComplete: true, Version: state.Version, CipherSuite: state.CipherSuite,
		NegotiatedProtocol: state.NegotiatedProtocol, ServerName: state.ServerName, PeerCertificates: state.PeerCertificates,
	}}, nil
}

func connectStandard(ctx context.Context, conn net.Conn, options *Options, verifyChain func([]*x509.Certificate) error) (*Conn, error) {
	client := tls.Client(conn, &tls.Config{
		ServerName: options.ServerName, NextProtos: options.NextProtos, MinVersion: tls.VersionTLS12, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error { return verifyChain(state.PeerCertificates) },
	})
	if err := client.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	return &Conn{Conn: client, state: client.ConnectionState()}, nil
}

// newClientHello offers the default cipher suites of crypto/tls, and those of its groups and signature
// algorithms that uTLS supports.
func newClientHello(options *Options) *utls.ClientHelloSpec {
	hello := &utls.ClientHelloSpec{
		CipherSuites: []uint16{
			tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
			tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA, tls.TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA,
			tls.TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA, tls.TLS_ECDHE_RSA_WITH_AES_256_CBC_SHA,
		},
		Extensions: []utls.TLSExtension{
			&utls.SNIExtension{},
			&utls.ExtendedMasterSecretExtension{},
			&utls.RenegotiationInfoExtension{Renegotiation: utls.RenegotiateNever},
			&utls.SupportedPointsExtension{SupportedPoints: []uint8{0}}, // uncompressed
			&utls.SupportedCurvesExtension{Curves: []utls.CurveID{utls.X25519MLKEM768, utls.X25519, utls.CurveP256, utls.CurveP384, utls.CurveP521}},
			&utls.SignatureAlgorithmsExtension{SupportedSignatureAlgorithms: []utls.SignatureScheme{
				utls.ECDSAWithP256AndSHA256, utls.ECDSAWithP384AndSHA384, utls.ECDSAWithP521AndSHA512, utls.Ed25519,
				utls.PSSWithSHA256, utls.PSSWithSHA384, utls.PSSWithSHA512, utls.PKCS1WithSHA256, utls.PKCS1WithSHA384, utls.PKCS1WithSHA512,
			}},
			&utls.SupportedVersionsExtension{Versions: []uint16{tls.VersionTLS13, tls.VersionTLS12}},
		},
	}
	if len(options.NextProtos) > 0 {
		hello.Extensions = append(hello.Extensions, &utls.ALPNExtension{AlpnProtocols: options.NextProtos})
	}
	for extensionType, data := range options.Extensions {
		hello.Extensions = append(hello.Extensions, &utls.GenericExtension{Id: extensionType, Data: data})
	}
	hello.Extensions = append(hello.Extensions, &utls.KeyShareExtension{KeyShares: []utls.KeyShare{{Group: utls.X25519MLKEM768}, {Group: utls.X25519}}})
	return hello
}
