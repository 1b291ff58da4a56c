package mtctls

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/netip"
	"strings"
	"time"

	"heliotrope.example/mtca/verify"
)

// NewClientConfig returns a new configuration for serverName, a DNS name or IP address, on which it
// has called ConfigureClient. If serverName is empty, each connection is checked against the DNS name
// that it sent, which suits http.Transport; connections to an IP address then fail.
//
// A server that uses OpenSSL responds to crypto/tls with "remote error: tls: handshake failure", because the
// signature_algorithms_cert extension, which no configuration removes, lists no proof. Use a Dialer for those.
func NewClientConfig(verifier *verify.Verifier, serverName string) *tls.Config {
	config := &tls.Config{ServerName: serverName}
	ConfigureClient(config, verifier)
	return config
}

// ConfigureClient makes config accept only the server certificates that verifier accepts, in either
// form, at config.Time. Every handshake uses the verifier's current snapshot, also on a resumed session.
//
// A clone of config is verified for its own DNS name. crypto/tls passes nothing else of a clone to a
// callback, so call ConfigureClient on a clone after you set its Time, or its ServerName to an IP address.
func ConfigureClient(config *tls.Config, verifier *verify.Verifier) {
	// This disables only the check of crypto/x509, which cannot verify a proof.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		// state.ServerName is that of the connection's own configuration, unless that is an IP address.
		if state.ServerName != "" {
			return verifyChain(verifier, state.PeerCertificates, state.ServerName, config.Time)
		}
		address, isAddress := parseServerAddress(config.ServerName)
		if !isAddress {
			return errors.New("mtctls: the connection has no server name to verify; set ServerName to the IP address, and call ConfigureClient")
		}
		return verifyChain(verifier, state.PeerCertificates, address, config.Time)
	}
}

// parseServerAddress returns the IP address in serverName, without brackets and zone.
func parseServerAddress(serverName string) (_ string, isAddress bool) {
	address, err := netip.ParseAddr(strings.Trim(serverName, "[]"))
	return address.WithZone("").String(), err == nil
}

// verifyChain verifies the first certificate for name. getTime may be nil.
func verifyChain(verifier *verify.Verifier, chain []*x509.Certificate, name string, getTime func() time.Time) error {
	if len(chain) == 0 {
		return errors.New("mtctls: the server sent no certificate")
	}
	options := verify.Options{Name: name}
	if getTime != nil {
		options.Time = getTime()
	}
	if _, err := verifier.Verify(chain[0].Raw, options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}
