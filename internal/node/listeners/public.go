package listeners

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/tuning"
)

const (
	// publicShutdownTimeout is how long requests to a stopping reader or mirror may continue. Their clients retry.
	publicShutdownTimeout = time.Second
	// publicReadTimeout also bounds a body that no handler reads, for which net/http waits before it responds.
	publicReadTimeout = 30 * time.Second
	// maxUploadConnectionCount bounds listen.uploads. A sequencer replica needs about 5 connections.
	maxUploadConnectionCount = 256
)

// ServePublic serves handler on the public listener, and on a mirror's upload listener, until the role has drained.
// Deadlines for responses and long uploads are the handler's job.
func (s *Set) ServePublic(handler http.Handler, waitForCPU func()) {
	server := s.NewHTTPServer(handler)
	listener, stopAdmissionController := s.limitPublicListener(waitForCPU)
	server.TLSConfig, server.ReadTimeout = s.NewPublicTLSConfig(), publicReadTimeout
	server.TLSConfig.NextProtos = []string{"h2", "http/1.1"}
	tlsConfig := server.TLSConfig.Clone()
	connectionlimit.TrackRequests(server)
	s.shutDownPublic = func(ctx context.Context) error {
		stopAdmissionController()
		return errors.Join(server.Shutdown(ctx), server.Close())
	}
	serve := func(name string, listener net.Listener) {
		s.RunServer(name, func() error {
			if s.live.InitialKeys.PublicCertificate == nil {
				return server.Serve(listener)
			}
			return server.Serve(connectionlimit.TLSListener{Listener: listener, Config: tlsConfig})
		})
	}
	serve("public", listener)
	if s.uploads != nil {
		// It has connections and memory of its own and no admission controller, so the CA's address need not differ from the public's.
		serve("uploads", connectionlimit.NewPreemptiveListener(s.uploads, maxUploadConnectionCount, nil))
	}
}

// ServeReadOnly is ServePublic with a faster server, unless clients can negotiate HTTP/2.
func (s *Set) ServeReadOnly(handler publichttp.Handler, waitForCPU func()) {
	if s.live.InitialKeys.PublicCertificate != nil {
		s.ServePublic(handler, waitForCPU)
		return
	}
	listener, stopAdmissionController := s.limitPublicListener(waitForCPU)
	server := publichttp.NewServer(listener, handler, s.logger)
	s.shutDownPublic = func(ctx context.Context) error {
		stopAdmissionController()
		return server.Shutdown(ctx)
	}
	s.RunServer("public", server.Serve)
}

// limitPublicListener gives connections half of the file descriptors, because the log cannot be written or read
// without the rest.
func (s *Set) limitPublicListener(waitForCPU func()) (_ *connectionlimit.Listener, stopAdmissionController func()) {
	controller := admission.NewController(runtime.GOMAXPROCS(0))
	ctx, cancel := context.WithCancel(context.Background())
	go controller.Run(ctx, waitForCPU)
	return connectionlimit.NewPreemptiveListener(s.Public, tuning.CountFileDescriptors()/2, controller), cancel
}

// StopPublic shuts down the server of ServePublic or ServeReadOnly, if there is one.
func (s *Set) StopPublic(ctx context.Context) {
	if s.shutDownPublic == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, publicShutdownTimeout)
	defer cancel()
	if err := s.shutDownPublic(ctx); err != nil {
		s.logger.Debug("public requests were interrupted", "error", err)
	}
}

// NewPublicTLSConfig returns a server configuration that presents the public certificate as of the last reload.
func (s *Set) NewPublicTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return s.live.CurrentKeys().PublicCertificate, nil
		},
	}
}
