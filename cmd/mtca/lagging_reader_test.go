package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

func TestCommandsRequestATileAgainAfterALaggingReader(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log, reader := ca.NewLog(1), ca.NewServer()
	log.Grow(10, "example", time.Now())
	log.AllocateLandmark(time.Now())
	reader.Publish(log, testlog.View{})
	var tileRequestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/tile/") && tileRequestCount.Add(1) <= 3 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			reader.ServeHTTP(writer, request)
		}
	}))
	defer proxy.Close()
	client := testutil.Must(logURLFlag{LogURL: proxy.URL + "/1"}.newLogClient(ca.Policy.CA(), 1))
	landmarks := testutil.Must(client.FetchSignedLandmarks(t.Context(), ca.Policy, 1, time.Now()))
	_, _, err := client.BuildLandmarkCertificate(t.Context(), ca.Policy, log.BuildStandalone(5), landmarks)
	testutil.RequireNoError(t, err)
}

func TestBuildLandmarkSucceedsBesideALaggingReader(t *testing.T) {
	ca := testlog.NewCA(t, mtc.SchemeEd25519Padded)
	log, readers := ca.NewLog(1), []*testlog.Server{ca.NewServer(), ca.NewServer()}
	for _, reader := range readers {
		log.Grow(10, "example", time.Now())
		log.AllocateLandmark(time.Now())
		reader.Publish(log, testlog.View{})
	}
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		readers[(requestCount.Add(1)-1)%2].ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	log.Grow(10, "example", time.Now())
	directory := t.TempDir()
	command := buildLandmarkCommand{Out: filepath.Join(directory, "landmark.pem"), Certificate: filepath.Join(directory, "standalone.der")}
	command.Trust, command.LogURL = filepath.Join(directory, "trust.json"), proxy.URL+"/1"
	testutil.RequireNoError(t, os.WriteFile(command.Trust, testutil.Must(ca.Trust.Marshal()), 0o600))
	for index, expected := range map[uint64]error{15: nil, 25: logclient.ErrNoLandmark} {
		requestCount.Store(0)
		testutil.RequireNoError(t, os.WriteFile(command.Certificate, log.BuildStandalone(index), 0o600))
		if err := command.Run(t.Context()); !errors.Is(err, expected) {
			t.Errorf("index %d: error is %v, expected %v", index, err, expected)
		}
	}
}
