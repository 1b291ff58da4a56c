// Package testacme runs Let's Encrypt's Pebble, an independent ACME server, inside a test. It checks
// this project's ACME clients against something other than this project's server.
package testacme

import (
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"

	"heliotrope.example/mtca/internal/testutil"
)

// Server is a running Pebble, which rejects 5% of good nonces.
type Server struct {
	*httptest.Server
	DirectoryURL string
	TLSRootPath  string
	// HTTP01Address is a free loopback address, on whose port the server validates http-01.
	HTTP01Address netip.AddrPort
}

// Start starts a server that resolves names through resolver. intercept, if not nil, receives every
// request in place of Pebble's handler next.
func Start(t *testing.T, resolver string, intercept func(writer http.ResponseWriter, request *http.Request, next http.Handler)) *Server {
	t.Setenv("PEBBLE_VA_NOSLEEP", "1")
	t.Setenv("PEBBLE_AUTHZREUSE", "100")
	server := &Server{HTTP01Address: testutil.ReserveAddress(t), TLSRootPath: filepath.Join(t.TempDir(), "root.pem")}
	logger, store := log.New(io.Discard, "", 0), db.NewMemoryStore()
	authority := ca.New(logger, store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {}})
	validator := va.New(logger, int(server.HTTP01Address.Port()), 0, true, resolver, store)
	frontend := wfe.New(logger, store, validator, authority, []string{"pebble.test"}, true, false, 0, 0)
	// Concurrent requests deadlock Pebble 2.10: newOrder locks the store and then an authorization,
	// and the authorization handler does the reverse.
	var mutex sync.Mutex
	pebble := frontend.Handler()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		pebble.ServeHTTP(writer, request)
	})
	if next := handler; intercept != nil {
		handler = func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, next) }
	}
	server.Server = httptest.NewUnstartedServer(handler)
	server.EnableHTTP2, server.Config.ErrorLog = true, logger
	server.StartTLS()
	t.Cleanup(server.Close)
	server.DirectoryURL = server.URL + wfe.DirectoryPath
	root := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	if err := os.WriteFile(server.TLSRootPath, root, 0o644); err != nil {
		t.Fatal(err)
	}
	return server
}
