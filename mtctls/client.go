package mtctls

import (
	"cmp"
	"crypto/tls"
	"errors"

	"heliotrope.example/mtca/verify"
)

// NewClientConfig returns a configuration that accepts only the server
// certificates that verifier accepts, in either form, also on resumed sessions.
//
// serverName is the expected DNS name or IP address. If it is empty, each
// connection is checked against the DNS name that it sent, which suits
// http.Transport; connections to an IP address then fail.
func NewClientConfig(verifier *verify.Verifier, serverName string) *tls.Config {
	config := &tls.Config{
		ServerName: serverName,
		// This disables only the check of crypto/x509, which cannot verify a proof.
		InsecureSkipVerify: true,
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		options := verify.Options{Name: cmp.Or(serverName, state.ServerName)}
		if options.Name == "" {
			return errors.New("mtctls: the connection has no server name to verify; pass the IP address to NewClientConfig")
		}
		if len(state.PeerCertificates) == 0 {
			return errors.New("mtctls: the server sent no certificate")
		}
		if config.Time != nil {
			options.Time = config.Time()
		}
		if _, err := verifier.Verify(state.PeerCertificates[0].Raw, options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	return config
}
