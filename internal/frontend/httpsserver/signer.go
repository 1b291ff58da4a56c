package httpsserver

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/tls"
	"io"
)

// deterministicSigner derives its nonces by RFC 6979, which takes a quarter less time than the hedged signature of
// crypto/ecdsa. Hedging protects against faults in two signatures of one message, and no two handshakes sign the same:
// in TLS 1.2 and 1.3 the message covers the server's random value.
type deterministicSigner struct{ *ecdsa.PrivateKey }

// Sign implements crypto.Signer.
func (s deterministicSigner) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.PrivateKey.Sign(nil, digest, options)
}

// useDeterministicSignatures applies deterministicSigner to the ECDSA keys that config.GetCertificate returns.
func useDeterministicSignatures(config *tls.Config) {
	getCertificate := config.GetCertificate
	if getCertificate == nil {
		return
	}
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := getCertificate(hello)
		if certificate == nil {
			return nil, err
		}
		if key, isECDSA := certificate.PrivateKey.(*ecdsa.PrivateKey); isECDSA {
			certificate = new(*certificate)
			certificate.PrivateKey = deterministicSigner{key}
		}
		return certificate, err
	}
}
