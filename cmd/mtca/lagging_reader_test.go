package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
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
