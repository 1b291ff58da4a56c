package frontend

import (
	"context"
	"net/http"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/frontend/admission"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
)

func TestLandmarkDownloadYieldsToWaitingOrders(t *testing.T) {
	// The gate does not run, so requests beyond its initial budget wait. The frontend has no shard or reader.
	f := &Frontend{gate: admission.NewGate()}
	if f.gate.IsOverloaded() {
		t.Fatal("an idle gate is overloaded")
	}
	stopped, cancel := context.WithCancel(t.Context())
	cancel()
	defer f.gate.Run(stopped, nil) // refuses the waiting request
	go func() {
		for f.gate.AdmitRequest("client") {
		}
	}()
	for !f.gate.IsOverloaded() {
		time.Sleep(time.Millisecond)
	}
	e := &exchange{response: new(httpsserver.Response)}
	if err := f.serveLandmarkCertificate(e); err != nil || e.response.Status != http.StatusAccepted || e.response.RetryAfterSeconds < overloadDelaySeconds {
		t.Errorf("response is %+v, error %v; expected status 202 with Retry-After", e.response, err)
	}
}
