// Package listeners binds a node's ports and runs the servers on them.
//
// All ports are bound before the node changes its data directory, and a client waits in the listen queue until the server
// of its port starts. The failure of any server stops the whole node, so no process runs with only some of its ports.
package listeners

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/connectionlimit"
	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/node/liveconfig"
)

// Set contains the bound ports of a node. A listener that the configuration omits is nil.
type Set struct {
	Status, Internal net.Listener
	// Public does no TLS: see NewPublicTLSConfig and ServePublic.
	Public  net.Listener
	uploads net.Listener

	live           *liveconfig.Store
	logger         *slog.Logger
	failures       chan error
	stopping       atomic.Bool
	shutDownPublic func(context.Context) error // set by ServePublic and ServeReadOnly
}

// Open binds all ports of the node, or none.
func Open(live *liveconfig.Store, logger *slog.Logger) (_ *Set, err error) {
	listen := func(key, address string) (listener net.Listener) {
		if address == "" || err != nil {
			return nil
		}
		if listener, err = exclusive.Listen(address); err != nil {
			err = fmt.Errorf("%s: %s = %q: %w", live.Path, key, address, err)
			return nil
		}
		return listener
	}
	addresses := live.Initial.Listen
	s := &Set{live: live, logger: logger, failures: make(chan error, 1)}
	s.Status = listen("listen.status", addresses.Status)
	s.Internal = listen("listen.internal", addresses.Internal)
	s.uploads = listen("listen.uploads", addresses.Uploads)
	s.Public = listen("listen.public", addresses.Public)
	if err != nil {
		s.Close()
		return nil, err
	}
	if s.Public != nil && len(addresses.TrustedProxies) > 0 {
		s.Public = connectionlimit.NewProxyListener(s.Public, addresses.TrustedProxies, logger)
	}
	return s, nil
}

// Close releases the ports.
func (s *Set) Close() {
	for _, listener := range []net.Listener{s.Status, s.Internal, s.uploads, s.Public} {
		if listener != nil {
			listener.Close()
		}
	}
}

// RunServer calls serve on a new goroutine. If it fails for a reason other than shutdown, Failures receives the error.
func (s *Set) RunServer(name string, serve func() error) {
	go func() {
		if err := serve(); err != nil && !s.stopping.Load() {
			select {
			case s.failures <- fmt.Errorf("%s server: %w", name, err):
			default:
			}
		}
	}()
}

// Failures delivers the first error of a server. The node must then stop.
func (s *Set) Failures() <-chan error { return s.failures }

// IgnoreFailures must precede the shutdown of the servers.
func (s *Set) IgnoreFailures() { s.stopping.Store(true) }

// NewHTTPServer returns a server with the limits that all HTTP ports share.
func (s *Set) NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
}
