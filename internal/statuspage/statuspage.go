// Package statuspage serves the read-only status page of a cluster. It keeps no history and runs nothing in the
// background: each request asks the other nodes. docs/operation/status-page.md describes the page.
package statuspage

import (
	"bytes"
	"embed"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	// contentSecurityPolicy allows only the page's own files. Trusted Types make the browser reject every assignment
	// of a string to an HTML sink, so text from a certificate or a node cannot become markup.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

	maxQueryBytes        = 256 << 10
	maxConcurrentLookups = 8
	// lookupTimeout bounds the upload of a query, and then the call to the readers.
	lookupTimeout = 5 * time.Second
)

//go:embed assets
var assets embed.FS

// Config connects the page to a cluster. Its functions follow a reload of the cluster file.
type Config struct {
	NodeName          string
	Loop              eventloop.Loop
	CollectStatuses   func() []nodeapi.Status
	ListShardReplicas func() []rpc.Caller
	// ListCAs returns the active CAs, the default first.
	ListCAs func() []CA
}

// CA is one of the cluster's CAs. The page shows one at a time.
type CA struct {
	Policy    *verify.Policy // of this CA alone
	Readers   []rpc.Caller
	Sequencer rpc.Caller // for the leader
	// HasOtherCAs means that the cluster file lists further CAs, so that a serial number alone may be another's.
	HasOtherCAs bool
}

// findCA returns the CA with the ID in text, or the default one for an empty text.
func (s *server) findCA(text string) (*CA, error) {
	for _, ca := range s.ListCAs() {
		if text == "" || ca.Policy.CA().ID.String() == text {
			return &ca, nil
		}
	}
	return nil, fmt.Errorf("CA %.64q is not active", text)
}

// selectIssuer returns the CA that q belongs to, or nil for a certificate whose issuer is no active CA. selectedID is that of the page's URL.
func (s *server) selectIssuer(q *query, selectedID string) (*CA, error) {
	cas := s.ListCAs()
	if q.certificate == nil {
		if selectedID == "" && len(cas) > 1 {
			return nil, errors.New("each CA of this cluster has its own serial numbers; select the issuer in the heading, or paste the certificate")
		}
		return s.findCA(selectedID)
	}
	entry, err := mtc.ParseEntry(q.certificate.Entry)
	if err != nil {
		return nil, fmt.Errorf("not a Merkle Tree Certificate: %w", err)
	}
	for _, ca := range cas {
		if bytes.Equal(entry.Issuer, mtc.MarshalIssuerName(ca.Policy.CA().ID)) {
			return &ca, nil
		}
	}
	return nil, nil
}

type server struct {
	Config
	overviews singleflight.Group // Concurrent viewers share one round of calls.
	lookups   *semaphore.Weighted
}

// Register serves the page at /, and what it loads under /assets/ and /api/.
func Register(mux *http.ServeMux, settings Config) {
	s := &server{Config: settings, lookups: semaphore.NewWeighted(maxConcurrentLookups)}
	handle := func(pattern string, handler http.HandlerFunc) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			writer.Header().Set("Cache-Control", "no-store")
			handler(writer, request)
		})
	}
	handle("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, assets, "assets/index.html")
	})
	handle("GET /assets/{name}", http.FileServerFS(assets).ServeHTTP)
	handle("GET /api/overview", s.serveOverview)
	handle("POST /api/lookup", s.serveLookup)
}

func (s *server) serveOverview(writer http.ResponseWriter, request *http.Request) {
	ca, err := s.findCA(request.URL.Query().Get("ca"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	collected, _, _ := s.overviews.Do(string(ca.Policy.CA().ID), func() (any, error) { return s.collectOverview(ca), nil })
	writeJSON(writer, collected)
}

func (s *server) serveLookup(writer http.ResponseWriter, request *http.Request) {
	if !s.lookups.TryAcquire(1) {
		http.Error(writer, fmt.Sprintf("%d look-ups are in progress; try again", maxConcurrentLookups), http.StatusServiceUnavailable)
		return
	}
	defer s.lookups.Release(1)
	// A ResponseWriter without a connection has no deadline.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(lookupTimeout))
	text, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxQueryBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		http.Error(writer, fmt.Sprintf("the input is larger than the limit of %d bytes", maxQueryBytes), http.StatusRequestEntityTooLarge)
		return
	}
	var parsed *query
	if err == nil {
		parsed, err = parseQuery(text)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if err := s.Loop.CheckClock(); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	ca, err := s.selectIssuer(parsed, request.URL.Query().Get("ca"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if ca == nil {
		writeJSON(writer, describeForeignCertificate(parsed, s.Loop.Now()))
		return
	}
	result, err := ca.lookUp(parsed, s.Loop.Now())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(writer, result)
}

func writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	// Every value can be encoded, and a client that left needs no reply.
	_ = json.MarshalWrite(writer, value, jsontext.AllowInvalidUTF8(true))
}
