package testlog

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/reader/landmarkproof"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/tilehttp"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// Server serves logs on loopback as a CA does, at "/<log number>", and as a
// mirror does, at "/<origin hash>".
type Server struct {
	URL string

	revocationNumber atomic.Uint64 // of the last list

	mutex        sync.Mutex
	revocations  map[string][]byte       // by path; those of the last Publish apply to all logs
	landmarks    verify.SignedLandmarks  // of the last Publish of each log
	logs         map[string]http.Handler // by first path element
	filter       Filter
	requestCount int
}

// Filter may replace a successful response. path is relative to the log's prefix.
// A nil result gives status 404.
type Filter func(path string, body []byte) []byte

// View is what a server publishes of a log.
type View struct {
	Size    uint64        // default: the log's size at the time of Publish
	Signers []*mtc.Signer // default: the CA and the first three mirrors
	Time    time.Time     // selects the active landmarks; default: now
	// The contents of the revocation list, which has the next number and is dated Time.
	Revoked        []mtc.SerialRange
	RevokedSerials []mtc.Serial
	Expired        verify.ExpiredSizes
	ListNumber     uint64 // if not 0, it replaces the next number
	// CRL, if not nil, replaces the view from which the CRLs are made. They have that view's ListNumber, or else the list's.
	CRL *View
}

// NewServer starts a server without logs.
func (ca *CA) NewServer() *Server {
	server := &Server{logs: make(map[string]http.Handler)}
	listener := httptest.NewServer(server)
	ca.t.Cleanup(listener.Close)
	server.URL = listener.URL
	return server
}

// Publish serves a log in place of any other with its number, and returns its URL.
func (s *Server) Publish(log *Log, view View) string {
	size := cmp.Or(view.Size, log.Store.Size())
	if view.Signers == nil {
		view.Signers = log.ca.SelectSigners(0, 1, 2)
	}
	landmarks := append([]mtc.Landmark{{}}, log.ListLandmarks()...)
	documents := map[string][]byte{
		"/landmarks": mtc.MarshalLandmarks(landmarks, cmp.Or(view.Time, time.Now())),
	}
	if size > 0 {
		documents["/checkpoint"] = log.SignCheckpoint(size, view.Signers).Marshal()
	}
	mux := http.NewServeMux()
	for path, document := range documents {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(document) })
	}
	for _, path := range []string{"/revocations", "/revocations/header"} {
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			_, _ = w.Write(s.revocations[path])
		})
	}
	tileHandler := tilehttp.NewHandler(log.Store, func() uint64 { return size })
	mux.Handle("/tile/", tileHandler)
	mux.Handle(tilehttp.ConsistencyPathPrefix, tileHandler)
	mux.Handle(landmarkproof.PathPrefix, landmarkproof.NewHandler(log.Store, func(number uint64) (uint64, bool) {
		if number >= uint64(len(landmarks)) {
			return 0, false
		}
		return landmarks[number].Size, true
	}))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.landmarks) < int(log.Number) {
		s.landmarks = append(s.landmarks, []mtc.Landmark{{}})
	}
	s.landmarks[log.Number-1] = landmarks
	view.ListNumber = cmp.Or(view.ListNumber, s.revocationNumber.Add(1))
	header, serials := s.signRevocations(log.ca, view)
	s.logs["crl"] = log.ca.newCRLHandler(*cmp.Or(view.CRL, &view), view.ListNumber)
	s.revocations = map[string][]byte{"/revocations": slices.Concat(header, serials), "/revocations/header": header}
	s.logs[fmt.Sprint(log.Number)], s.logs[mtc.OriginHash(log.Origin())] = mux, mux
	return fmt.Sprintf("%s/%d", s.URL, log.Number)
}

func (s *Server) signRevocations(ca *CA, view View) (header, serials []byte) {
	list := verify.RevocationList{Ranges: view.Revoked, Landmarks: s.landmarks, Revocations: verify.Revocations{
		Number: view.ListNumber, Time: cmp.Or(view.Time, time.Now()), Expired: view.Expired, Serials: new(verify.SerialSet),
	}}
	for _, serial := range view.RevokedSerials {
		list.Serials.Add(serial)
	}
	header, serials, err := list.Sign(ca.Signer)
	testutil.RequireNoError(ca.t, err)
	return header, serials
}

// SetFilter sets or, with nil, removes the filter of all responses.
func (s *Server) SetFilter(filter Filter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter = filter
}

// ResetRequestCount returns the number of requests since the previous call.
func (s *Server) ResetRequestCount() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, s.requestCount = s.requestCount, 0
	return count
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, path, _ := strings.Cut(r.URL.Path[1:], "/")
	s.mutex.Lock()
	handler, filter := s.logs[name], s.filter
	s.requestCount++
	s.mutex.Unlock()
	if handler == nil {
		http.NotFound(w, r)
		return
	}
	handler = http.StripPrefix("/"+name, handler)
	if filter == nil {
		handler.ServeHTTP(w, r)
		return
	}
	r.Header.Del("Accept-Encoding")
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, r)
	if recorder.Code != http.StatusOK {
		w.WriteHeader(recorder.Code)
	} else if body := filter("/"+path, bytes.Clone(recorder.Body.Bytes())); body == nil {
		http.NotFound(w, r)
	} else {
		_, _ = w.Write(body)
	}
}
