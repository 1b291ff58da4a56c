package frontend

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// logChannel receives one line per write.
type logChannel chan string

func (c logChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

// auditFixture is a frontend whose audit records go to log.
type auditFixture struct {
	*testing.T
	frontend        *Frontend
	client          *acmeclient.Client
	owner, impostor *acmeclient.Account // with the same URL
	log             logChannel
}

func newAuditFixture(t *testing.T) *auditFixture {
	generateKey := func() *ecdsa.PrivateKey { return testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }
	key := generateKey()
	frontend := newTestFrontend(t, newStatelessShard(testutil.Must(x509.MarshalPKIXPublicKey(key.Public()))))
	f := &auditFixture{
		T: t, frontend: frontend, log: make(logChannel, 10), client: &acmeclient.Client{Transport: directTransport{frontend}, Directory: &acme.Directory{NewNonce: testBaseURL + pathNewNonce}},
		owner: testutil.Must(acmeclient.NewAccount(key)), impostor: testutil.Must(acmeclient.NewAccount(generateKey())),
	}
	f.owner.URL = frontend.urls.formatAccount(pathAccount, shardapi.AccountID{})
	f.impostor.URL = f.owner.URL
	frontend.config.Recorder = testutil.Must(audit.NewRecorder(audit.RecorderConfig{
		SpoolDirectory: t.TempDir(), Now: time.Now, Logger: slog.New(slog.NewTextHandler(f.log, nil)),
	}))
	return f
}

func (f *auditFixture) post(account *acmeclient.Account, url, payload string, expectedStatus int) {
	f.Helper()
	request, _, err := f.client.SignRequest(f.Context(), account, url, []byte(payload))
	testutil.RequireNoError(f, err)
	if status := testutil.Must(f.client.Transport.RoundTrip(f.Context(), request)).StatusCode; status != expectedStatus {
		f.Fatalf("posting %.40s has the status %d, expected %d", payload, status, expectedStatus)
	}
}

func TestRefusalNamesOnlyAnAccountThatSignedIt(t *testing.T) {
	f := newAuditFixture(t)
	payload := `{"identifiers":[{"type":"dns","value":"a.invalid"}],"padding":"` + strings.Repeat("x", 50_000) + `"}`
	f.post(f.impostor, testBaseURL+pathNewOrder, payload, http.StatusBadRequest)
	if text := <-f.log; !strings.Contains(text, "request-refused address=::1") || strings.Contains(text, "account=") || strings.Contains(text, "a.invalid") {
		t.Errorf("the record of a bad signature is %q", text)
	}
	f.post(f.owner, testBaseURL+pathNewOrder, payload, http.StatusBadRequest)
	if text := <-f.log; !strings.Contains(text, `account=AAAAAAAAAAAAAAAA names=[\"a.invalid\"]`) || len(text) > 2*maxRecordedPayloadSize {
		t.Errorf("the record of a rejected name has %d bytes: %.500q", len(text), text)
	}
}

func TestAccountChangesAreLimitedButDeactivationIsNot(t *testing.T) {
	f := newAuditFixture(t)
	for i := range accountChangeBurst {
		f.post(f.owner, f.owner.URL, fmt.Sprintf(`{"contact":["mailto:%d@a.test"]}`, i), http.StatusOK)
	}
	f.post(f.owner, f.owner.URL, `{"contact":["mailto:last@a.test"]}`, http.StatusTooManyRequests)
	f.post(f.owner, f.owner.URL, `{"status":"deactivated"}`, http.StatusOK)
}

// undecidedValidator fails each check as if too few perspectives had responded.
type undecidedValidator struct{ acceptingValidator }

func (undecidedValidator) Validate(context.Context, validation.Request) ([]byte, *acme.Problem) {
	evidence := validation.Evidence{Version: 1, Perspectives: []string{"a"}, PerspectiveCount: 5}
	return rpc.Encode(&evidence), newUnavailable("no quorum")
}

func TestUndecidedValidationIsRecorded(t *testing.T) {
	f := newAuditFixture(t)
	f.frontend.config.Validator = undecidedValidator{}
	id := shardapi.AuthorizationID{Order: shardapi.NewOrderID(0, time.Now())}
	f.post(f.owner, f.frontend.urls.formatChallenge(id, acme.ChallengeHTTP01), "{}", http.StatusOK) // The challenge stays open.
	if text := <-f.log; !strings.Contains(text, "validation-undecided address=::1") || !strings.Contains(text, "quorum=1/5") {
		t.Errorf("the record is %q", text)
	}
}
