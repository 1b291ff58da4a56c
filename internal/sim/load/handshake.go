package load

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"heliotrope.example/mtca/internal/workerpool"
)

// newTLSConfigs returns the configuration of each client. There is no session cache: no recorded client resumed a session.
func newTLSConfigs(roots *x509.CertPool, serverName string) map[*clientProfile]*tls.Config {
	// A chain is verified once, which saves a quarter of a handshake. crypto/tls still checks the server's signature.
	var verifiedLeaves sync.Map
	verifyChain := func(state tls.ConnectionState) error {
		leaf, intermediates := state.PeerCertificates[0], x509.NewCertPool()
		if _, found := verifiedLeaves.Load(string(leaf.Raw)); found {
			return nil
		}
		for _, certificate := range state.PeerCertificates[1:] {
			intermediates.AddCert(certificate)
		}
		if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, DNSName: serverName}); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		verifiedLeaves.Store(string(leaf.Raw), true)
		return nil
	}
	configs := map[*clientProfile]*tls.Config{}
	for _, profile := range clientProfiles {
		config := &tls.Config{ServerName: serverName, CurvePreferences: profile.keyExchanges, InsecureSkipVerify: true, VerifyConnection: verifyChain}
		if profile.usesHTTP2 {
			config.NextProtos = []string{http2.NextProtoTLS}
		}
		configs[profile] = config
	}
	return configs
}

// handshakeSlots bounds the TLS handshakes that compute at the same time. When the server stalls,
// every arrival opens a connection; unbounded, those handshakes fill the run queues, and DNS answers,
// challenge responses and the proxies of "mtca-sim chaos" wait seconds for the CPU. A handshake occupies
// no slot while it waits for the server, so a slow server does not slow the arrivals.
type handshakeSlots struct {
	computing chan struct{}
	// starting lets one new handshake at a time wait for a slot. Otherwise a handshake that the server
	// has responded would wait behind all of them.
	starting sync.Mutex
	// workers have the stacks that ML-KEM needs.
	workers workerpool.Pool
}

func newHandshakeSlots() *handshakeSlots {
	return &handshakeSlots{computing: make(chan struct{}, max(runtime.GOMAXPROCS(0)*3/4, 1))}
}

func (h *handshakeSlots) performHandshake(conn net.Conn, config *tls.Config, deadline time.Time) (net.Conn, error) {
	inner := &handshakingConn{Conn: conn, slots: h.computing}
	client := tls.Client(inner, config)
	h.starting.Lock()
	h.computing <- struct{}{}
	h.starting.Unlock()
	err := os.ErrDeadlineExceeded // Key shares for a request that has timed out would only delay the next one.
	if time.Now().Before(deadline) {
		h.workers.Run(func() { err = client.Handshake() })
	}
	<-h.computing
	inner.slots = nil
	return client, err
}

type handshakingConn struct {
	net.Conn
	slots chan struct{} // nil after the handshake
}

func (c *handshakingConn) Read(buffer []byte) (int, error) {
	if c.slots != nil {
		<-c.slots
		defer func() { c.slots <- struct{}{} }()
	}
	return c.Conn.Read(buffer)
}
