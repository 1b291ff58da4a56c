package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/publichttp"
)

const (
	// publicShutdownTimeout is how long requests to a stopping reader or mirror may continue. Their clients retry.
	publicShutdownTimeout = time.Second
	// publicReadTimeout also bounds a body that no handler reads, for which net/http waits before it responds.
	publicReadTimeout = 30 * time.Second
	// maxUploadConnectionCount bounds listen.uploads. A sequencer replica needs about 5 connections.
	maxUploadConnectionCount = 256
)

// countFileDescriptors returns how many files and connections the process may have open.
func countFileDescriptors() int {
	const maxFileCount = 150_000
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, maxFileCount))
}

// openListeners binds all ports of the node. The caller must call closeAll, after an error too.
func (n *node) openListeners() (closeAll func(), err error) {
	var opened []net.Listener
	listen := func(key, address string) (listener net.Listener) {
		if address == "" || err != nil {
			return nil
		}
		if listener, err = exclusive.Listen(address); err != nil {
			err = fmt.Errorf("%s: %s = %q: %w", n.configPath, key, address, err)
			return nil
		}
		opened = append(opened, listener)
		return listener
	}
	n.statusListener = listen("listen.status", n.config.Listen.Status)
	n.internalListener = listen("listen.internal", n.config.Listen.Internal)
	n.uploadListener = listen("listen.uploads", n.config.Listen.Uploads)
	n.publicListener = listen("listen.public", n.config.Listen.Public)
	if proxies := n.config.Listen.TrustedProxies; n.publicListener != nil && len(proxies) > 0 {
		n.publicListener = connectionlimit.NewProxyListener(n.publicListener, proxies, n.logger)
		opened[len(opened)-1] = n.publicListener
	}
	return func() {
		for _, listener := range opened {
			listener.Close()
		}
	}, err
}

// serveInternal answers the calls of peers until stop is called.
func (n *node) serveInternal() (stop func()) {
	if n.internalListener == nil {
		return func() {}
	}
	n.registerStatusMethod()
	n.runServer("internal", func() error { return n.internalServer.Serve(n.internalListener) })
	ctx, cancel := context.WithCancel(context.Background())
	if n.config.Member.Group != "" {
		go n.loop.WatchStalls(ctx, n.reportStall)
	}
	return func() {
		cancel()
		n.internalServer.Close()
	}
}

// reportStall sends the callers of a replica to the others, which elect a leader in the same time.
func (n *node) reportStall(stalled bool) {
	n.stalled.Store(stalled)
	if stalled {
		n.logger.Warn("refusing calls", "error", eventloop.ErrStalled)
		n.internalServer.SetSuspension(eventloop.ErrStalled)
	} else {
		n.logger.Info("the event loop has resumed")
		n.internalServer.SetSuspension(nil)
	}
}

func (n *node) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
	}
}

// servePublic serves handler on the public listener, and on a mirror's upload listener, until the role has drained.
// Deadlines for responses and long uploads are the handler's job.
func (n *node) servePublic(handler http.Handler) {
	server := n.newHTTPServer(handler)
	listener, stopAdmissionController := n.limitPublicListener()
	server.TLSConfig, server.ReadTimeout = n.newPublicTLSConfig(), publicReadTimeout
	connectionlimit.TrackRequests(server)
	n.shutDownPublic = func(ctx context.Context) error {
		stopAdmissionController()
		return errors.Join(server.Shutdown(ctx), server.Close())
	}
	serve := func(name string, listener net.Listener) {
		n.runServer(name, func() error {
			if n.keys.publicCertificate == nil {
				return server.Serve(listener)
			}
			return server.ServeTLS(listener, "", "")
		})
	}
	serve("public", listener)
	if n.uploadListener != nil {
		// It has connections and memory of its own and no gate, so the CA's address need not differ from the public's.
		serve("uploads", connectionlimit.NewPreemptiveListener(n.uploadListener, maxUploadConnectionCount, nil))
	}
}

// serveReadOnly is servePublic with a faster server, unless clients can negotiate HTTP/2.
func (n *node) serveReadOnly(handler publichttp.Handler) {
	if n.keys.publicCertificate != nil {
		n.servePublic(handler)
		return
	}
	listener, stopAdmissionController := n.limitPublicListener()
	server := publichttp.NewServer(listener, handler, n.logger)
	n.shutDownPublic = func(ctx context.Context) error {
		stopAdmissionController()
		return server.Shutdown(ctx)
	}
	n.runServer("public", server.Serve)
}

// limitPublicListener gives connections half of the file descriptors, because the log cannot be written or read
// without the rest.
func (n *node) limitPublicListener() (_ *connectionlimit.Listener, stopAdmissionController func()) {
	gate := admission.NewController(runtime.GOMAXPROCS(0))
	ctx, cancel := context.WithCancel(context.Background())
	go gate.Run(ctx, n.probe.WaitForCPU)
	return connectionlimit.NewPreemptiveListener(n.publicListener, countFileDescriptors()/2, gate), cancel
}

func (n *node) stopPublic(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, publicShutdownTimeout)
	defer cancel()
	if err := n.shutDownPublic(ctx); err != nil {
		n.logger.Debug("public requests were interrupted", "error", err)
	}
}

// newPublicTLSConfig returns a server configuration that presents the public certificate as of the last reload.
func (n *node) newPublicTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return n.currentKeys.Load().publicCertificate, nil
		},
	}
}

// newInternalTLSConfig checks the certificates of peers at the confirmed time.
func (n *node) newInternalTLSConfig() *tls.Config {
	current := n.currentKeys.Load()
	settings := current.newInternalTLSConfig()
	settings.Time = func() time.Time {
		return selectValidationTime(n.membership.getTime(), current.internalCertificate.Leaf)
	}
	return settings
}

func (n *node) newInternalServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return n.newInternalTLSConfig(), nil
		},
	}
}
