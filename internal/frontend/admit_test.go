package frontend

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/httpsserver"
	"heliotrope.example/mtca/internal/frontend/jws"
)

func TestClientChoosesNeitherItsIdentityNorItsCost(t *testing.T) {
	subscriber := newTestAccount(t)
	f, known := subscriber.frontend, shardapi.NewAccountID(0)
	subscriber.account.URL = f.urls.formatAccount(pathAccount, known)
	subscriber.post(t, pathAccount+"/"+known.String(), "")
	describe := func(requestClass class, resource string, id shardapi.AccountID, payload string) admission.Work {
		c := &requestContext{Request: &httpsserver.Request{Address: subscriber.address}, resource: resource}
		header := jws.Header{Algorithm: "ES256", KeyID: f.urls.formatAccount(pathAccount, id)}
		f.describeWork(c, requestClass, &jws.Message{Header: header, Payload: []byte(payload)})
		return c.ctx.Work
	}

	anonymousClients := map[admission.Client]bool{}
	for range 2000 {
		work := describe(classNewOrder, "", shardapi.NewAccountID(0), "{}")
		if anonymousClients[work.Client] = true; work.Client.Network != admission.IdentifyAddress(subscriber.address).Network || work.IsOrder {
			t.Fatalf("an order of an unknown account is %+v, expected anonymous work", work)
		}
	}
	if len(anonymousClients) != 32 {
		t.Errorf("unknown accounts have %d shares of their network, expected 32", len(anonymousClients))
	}
	work := describe(classNewOrder, "", known, `{"identifiers":[{"v\u0061lue":"a.test"},{"value":"b.test"}]}`)
	if anonymousClients[work.Client] || !work.IsOrder || work.Cost != requestCost+2*nameCost {
		t.Errorf("an order of two names is %+v", work)
	}
	recent, old := shardapi.NewOrderID(0, time.Now()), shardapi.NewOrderID(0, time.Now().Add(-2*creditLifetime))
	for resource, expected := range map[string]admission.Step{
		recent.String() + "/1": {Order: recent, Number: 2}, recent.String() + "/1/dns-01": {Order: recent, Number: 2},
		recent.String() + "/01": {}, old.String() + "/1": {}, "": {},
	} {
		if step := describe(classAuthorizationStep, resource, known, "").Step; step != expected {
			t.Errorf("the step of %q is %v, expected %v", resource, step, expected)
		}
	}
}
