package mirrorclient_test

import (
	"net/http"
	"net/http/httputil"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/testutil"
)

func TestProbeFillsAPacket(t *testing.T) {
	const ethernetMTU = 1500
	transport := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		if dump, err := httputil.DumpRequest(request, true); err != nil || len(dump) < ethernetMTU {
			t.Errorf("the request has %d bytes and the error %v, expected at least %d bytes", len(dump), err, ethernetMTU)
		}
	})
	loop := eventloop.New()
	defer loop.Stop()
	probe, result := mirrorclient.NewProbe(loop, transport), make(chan error)
	loop.Post(func() { probe.Send("/log", func() { result <- probe.Err() }) })
	testutil.RequireNoError(t, <-result)
}
