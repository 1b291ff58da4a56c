package frontend

import (
	"net/http"
	"net/netip"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
)

type ignoringWaiter struct{}

func (ignoringWaiter) Resume(bool) {}

func TestLandmarkDownloadYieldsToWaitingOrders(t *testing.T) {
	subscriber := newTestAccount(t)
	f, busy := subscriber.frontend, admission.IdentifyAddress(subscriber.address)
	for range 2 { // The first uses up the budget for the rest of the test, and the second waits.
		f.controller.Submit(&admission.Work{Client: busy, Cost: 24 * time.Hour}, ignoringWaiter{}, time.Now().Add(time.Hour))
	}
	download := func(client admission.Client) (*httpsserver.Response, error) {
		c := &requestContext{response: new(httpsserver.Response), ctx: call.Context{Work: admission.Work{Client: client}}}
		return c.response, f.certificateHandler.serveLandmarkCertificate(c)
	}
	if response, err := download(busy); err != nil || response.Status != http.StatusAccepted || response.RetryAfterSeconds < overloadDelaySeconds {
		t.Errorf("response is %+v, error %v; expected status 202 with Retry-After", response, err)
	}
	if _, err := download(admission.IdentifyAddress(netip.MustParseAddr("192.0.2.1"))); err == nil {
		t.Error("the download of another address was postponed, expected the error for its missing order")
	}
}

func TestLandmarkDownloadThatIsNotAdmittedIsPostponed(t *testing.T) {
	subscriber := newTestAccount(t)
	subscriber.frontend.controller.Wait(&admission.Work{Cost: 24 * time.Hour})
	response := subscriber.post(t, pathLandmark+"/"+shardapi.NewOrderID(0, time.Now()).String(), "")
	if response.Status != http.StatusAccepted || response.RetryAfterSeconds < overloadDelaySeconds {
		t.Errorf("response is %+v, expected status 202 with Retry-After", response)
	}
}
