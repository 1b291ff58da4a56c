// Package tlsproxy implements "mtca proxy": it terminates TLS in front of an HTTP server, with certificates that it
// obtains and renews.
package tlsproxy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/certrequest"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/mtctls"
)

// docs/use/tls-servers.md lists these limits.
const (
	maxHeaderSize   = 64 << 10
	maxStreamCount  = 250 // of one HTTP/2 connection
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 10 * time.Second
)

// streamWindowSize lets maxStreamCount uploads, with their overhead, fit into connectionlimit.MaxMemorySize.
const streamWindowSize = 480 << 10

// clientLimits are the limits that tests lower.
type clientLimits struct {
	maxConnectionCount int           // for each listener
	headerTimeout      time.Duration // also for the TLS handshake
	idleTimeout        time.Duration
	// stallTimeout bounds one read of a request body and one write to a client. Whole bodies have no time limit.
	stallTimeout time.Duration
}

func getDefaultLimits() clientLimits {
	return clientLimits{maxConnectionCount: 10_000, headerTimeout: 10 * time.Second, idleTimeout: idleTimeout, stallTimeout: time.Minute}
}

// Config is the input of Run.
type Config struct {
	// Request configures the certificate daemon. Without a Solver, HTTPListener solves http-01.
	Request certrequest.Config
	// Run closes both TCP listeners. HTTPListener may be nil.
	HTTPSListener, HTTPListener net.Listener
	// Upstream is a result of ParseUpstream.
	Upstream        *url.URL
	UpstreamTimeout time.Duration
}

// Run serves until ctx ends, from the start if the output directory has a certificate. It then lets requests finish.
func Run(ctx context.Context, config Config) error {
	return runWithLimits(ctx, config, getDefaultLimits())
}

func runWithLimits(ctx context.Context, config Config, limits clientLimits) error {
	logger := log.New(config.Request.Output, "", 0)
	findPath := func(file string) string { return filepath.Join(config.Request.OutputDirectory, file) }
	selector := &mtctls.FileSelector{
		KeyPath:          findPath(certrequest.KeyFile),
		CertificatePaths: []string{findPath(certrequest.StandaloneFile), findPath(certrequest.LandmarkFile), findPath(certrequest.PreviousLandmarkFile)},
		OnError:          func(err error) { logger.Print(err) },
	}
	config.Request.OnChange = func() {
		if err := selector.Reload(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			logger.Printf("Cannot load a certificate: %v", err)
		}
	}
	config.Request.OnChange()

	group, ctx := errgroup.WithContext(ctx)
	hosts := newHostSet(config.Request.Names)
	secure := limits.newServer(hosts.restrictHandler(newForwarder(config.Upstream, config.UpstreamTimeout, logger)), logger)
	secure.TLSConfig = newTLSConfig(selector)
	runServer(ctx, group, secure, func() error {
		return secure.Serve(connectionlimit.TLSListener{Listener: mtctls.NewListener(limits.limitListener(config.HTTPSListener)), Config: secure.TLSConfig})
	})
	if config.HTTPListener != nil {
		challenges := &challengeServer{next: hosts.restrictHandler(newRedirector(config.HTTPSListener.Addr().(*net.TCPAddr).Port))}
		if config.Request.Solver == nil {
			config.Request.Solver = challenges
		}
		plain := limits.newServer(challenges, logger)
		runServer(ctx, group, plain, func() error { return plain.Serve(limits.limitListener(config.HTTPListener)) })
	}
	group.Go(func() error { return certrequest.RunDaemon(ctx, config.Request) })
	return group.Wait()
}

func (l clientLimits) limitListener(inner net.Listener) net.Listener {
	return connectionlimit.NewListener(stallListener{inner, l.stallTimeout}, l.maxConnectionCount)
}

func (l clientLimits) newServer(handler http.Handler, logger *log.Logger) *http.Server {
	server := &http.Server{
		Handler: limitStalls(handler, l.stallTimeout), ErrorLog: logger,
		ReadHeaderTimeout: l.headerTimeout, IdleTimeout: l.idleTimeout, MaxHeaderBytes: maxHeaderSize,
	}
	connectionlimit.TrackRequests(server)
	// With a smaller window, the uploads that wait for the upstream would block the one that it reads. Each stream is charged for its own.
	server.HTTP2.MaxConcurrentStreams = maxStreamCount
	server.HTTP2.MaxReceiveBufferPerStream = streamWindowSize
	server.HTTP2.MaxReceiveBufferPerConnection = maxStreamCount * streamWindowSize
	return server
}

// runServer calls serve, and shuts server down when ctx ends.
func runServer(ctx context.Context, group *errgroup.Group, server *http.Server, serve func() error) {
	group.Go(func() error {
		if err := serve(); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		<-ctx.Done()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		_ = server.Shutdown(ctx) // Close ends what outlasts the timeout.
		_ = server.Close()
		return nil
	})
}

// newTLSConfig resumes a session only while the same certificates are loaded. A client checks a resumed
// session against the certificate of its first handshake, and would fail after that was revoked and removed.
func newTLSConfig(selector *mtctls.FileSelector) *tls.Config {
	config := &tls.Config{GetCertificate: selector.GetCertificate, NextProtos: []string{"h2", "http/1.1", "http/1.0"}, MinVersion: tls.VersionTLS12}
	// Serial numbers repeat among CAs. Both forms of a certificate have the same TBSCertificate.
	hashCertificates := func() (hashes [][]byte) {
		_, _ = selector.GetCertificate(&tls.ClientHelloInfo{}) // It loads changed files.
		for _, credential := range selector.ListCredentials() {
			hash := sha256.Sum256(credential.Certificate.Leaf.RawTBSCertificate)
			hashes = append(hashes, hash[:])
		}
		slices.SortFunc(hashes, bytes.Compare)
		return slices.CompactFunc(hashes, bytes.Equal)
	}
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		// The files may be reloaded between the selection of the certificate and the creation of the ticket.
		connectionConfig, initialHashes := config.Clone(), hashCertificates()
		connectionConfig.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
			if slices.EqualFunc(initialHashes, hashCertificates(), bytes.Equal) {
				session.Extra = initialHashes
			}
			return config.EncryptTicket(state, session)
		}
		return connectionConfig, nil
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		session, err := config.DecryptTicket(ticket, state)
		if session == nil || !slices.EqualFunc(session.Extra, hashCertificates(), bytes.Equal) {
			return nil, err
		}
		return session, nil
	}
	return config
}
