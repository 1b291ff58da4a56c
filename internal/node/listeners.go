package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/rpc"
)

// publicShutdownTimeout is how long requests to a stopping reader or mirror may continue. Their clients retry.
const publicShutdownTimeout = time.Second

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
	n.publicListener = listen("listen.public", n.config.Listen.Public)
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
	server := rpc.NewServer(n.mux, n.newInternalServerTLSConfig())
	n.runServer("internal", func() error { return server.Serve(n.internalListener) })
	return server.Close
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

// servePublic serves handler on the public listener, with TLS if the node has a public certificate, until the role
// has drained. Deadlines for request and response bodies are the handler's job.
func (n *node) servePublic(handler http.Handler) {
	n.publicServer = n.newHTTPServer(handler)
	n.publicServer.TLSConfig = n.newPublicTLSConfig()
	n.runServer("public", func() error {
		if n.keys.publicCertificate == nil {
			return n.publicServer.Serve(n.publicListener)
		}
		return n.publicServer.ServeTLS(n.publicListener, "", "")
	})
}

func (n *node) stopPublic(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, publicShutdownTimeout)
	defer cancel()
	if n.publicServer.Shutdown(ctx) != nil {
		n.publicServer.Close()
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

func (n *node) newInternalServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return n.currentKeys.Load().newInternalTLSConfig(), nil
		},
	}
}
