package frontend

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/audit"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

// logChannel receives one line per write.
type logChannel chan string

func (c logChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func newLoggingRecorder(t *testing.T, log logChannel) *audit.Recorder {
	return testutil.Must(audit.NewRecorder(audit.RecorderConfig{SpoolDirectory: t.TempDir(), Now: time.Now, Logger: slog.New(slog.NewTextHandler(log, nil))}))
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
	log := make(logChannel, 10)
	frontend := newTestFrontend(t, newStatelessShard(encodeKey(key)), func(config *Config) { config.Recorder = newLoggingRecorder(t, log) })
	f := &auditFixture{
		T: t, frontend: frontend, log: log, client: &acmeclient.Client{Transport: directTransport{frontend}, Directory: &acme.Directory{NewNonce: testBaseURL + pathNewNonce}},
		owner: testutil.Must(acmeclient.NewAccount(key)), impostor: testutil.Must(acmeclient.NewAccount(generateKey())),
	}
	f.owner.URL = frontend.urls.formatAccount(pathAccount, shardapi.AccountID{})
	f.impostor.URL = f.owner.URL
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

func TestRejectionNamesOnlyAnAccountThatSignedIt(t *testing.T) {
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

// listRecords returns the records of kind on the first shard.
func (n *testNode) listRecords(kind audit.Kind) (entries []*audit.Entry) {
	n.t.Helper()
	for next := new(audit.Cursor); next != nil; {
		page := testutil.Must(audit.Find.Call(n.view.GetShard(0), &audit.FindRequest{Query: audit.Query{Kinds: []audit.Kind{kind}}, Start: *next}, time.Minute))
		testutil.RequireNoError(n.t, audit.VisitRecords(page.Records, func(record *audit.Record, _ []byte) { entries = append(entries, record.Describe(nil)) }))
		next = page.Next
	}
	return entries
}

// startAuditedNode returns a frontend that sends its records to its shard, and whose client has no budget left if isExhausted.
// Each account has a budget of two changes.
func startAuditedNode(t *testing.T, isExhausted bool) *testNode {
	node, _ := startConfiguredNodes(t, 1, func(config *Config, shards []rpc.Caller) {
		config.AccountChangeBudget = audit.NewBudget(time.Hour, 2)
		config.Recorder = testutil.Must(audit.NewRecorder(audit.RecorderConfig{
			SpoolDirectory: t.TempDir(), Now: time.Now, Logger: config.Logger, ListShards: func() []rpc.Caller { return shards },
		}))
	})
	var sender sync.WaitGroup // It delivers the records that a slow shard has left on the disk.
	sender.Go(func() { node.config.Recorder.Run(t.Context()) })
	t.Cleanup(sender.Wait)
	for isExhausted && node.config.Recorder.AdmitRecord(netip.IPv6Loopback(), 64) {
	}
	return node
}

func TestAccountChangesBeyondTheBudgetsSucceedWithoutRecords(t *testing.T) {
	const changeCount = 5
	for isExhausted, expectedCount := range map[bool]int{false: changeCount, true: 2} {
		t.Run(fmt.Sprint("exhausted=", isExhausted), func(t *testing.T) {
			node := startAuditedNode(t, isExhausted)
			owner, request := node.registerAccount(generateKey()), acme.AccountRequest{Contact: make([]string, accounts.MaxContactCount)}
			for i := range changeCount {
				for j := range request.Contact { // The budget of a network regains the size of these contacts in 40 s.
					request.Contact[j] = fmt.Sprintf("mailto:%d-%d@%stest", i, j, strings.Repeat("label.", 40))
				}
				testutil.RequireNoError(t, node.post(owner, owner.URL, request, nil))
			}
			testutil.RequireNoError(t, node.post(owner, owner.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil))
			updateCount, deactivations := len(node.listRecords(audit.KindAccountUpdated)), node.listRecords(audit.KindAccountDeactivated)
			if updateCount != expectedCount || len(deactivations) != 1 || !slices.Equal(deactivations[0].Contact, request.Contact) {
				t.Errorf("the trail has %d updates and the deactivations %v, expected %d and one with the last contacts", updateCount, deactivations, expectedCount)
			}
		})
	}
}

func TestOnlyTheRecordOfARepeatedRevocationRequestNeedsABudget(t *testing.T) {
	node := startAuditedNode(t, true)
	ctx := &call.Context{Address: netip.IPv6Loopback()}
	for i := range 100 {
		ctx.Subject.Identifiers = append(ctx.Subject.Identifiers, acme.Identifier{Type: acme.IdentifierDNS, Value: fmt.Sprint(strings.Repeat("label.", 40), i, ".test")})
	}
	for _, isRevoked := range []bool{false, true, true} {
		testutil.RequireNoError(t, node.certificateHandler.revoker.RecordRequest(ctx, isRevoked, 0, false))
	}
	testutil.WaitUntil(t, time.Minute, func() error {
		ids := map[string]bool{} // A retry repeats the ID.
		for _, entry := range node.listRecords(audit.KindRevocationRequested) {
			ids[entry.ID] = true
		}
		if len(ids) != 1 {
			return fmt.Errorf("the trail has %d requests, expected 1", len(ids))
		}
		return nil
	})
}

// undecidedValidator fails each check as if too few perspectives had responded.
type undecidedValidator struct{ acceptingValidator }

func (undecidedValidator) Validate(context.Context, validation.Request) ([]byte, *acme.Problem) {
	evidence := validation.Evidence{Version: 1, Perspectives: []string{"a"}, PerspectiveCount: 5}
	return rpc.Encode(&evidence), call.NewUnavailable("no quorum")
}

func TestUndecidedValidationIsRecorded(t *testing.T) {
	f := newAuditFixture(t)
	f.frontend.setValidator(undecidedValidator{})
	id := shardapi.AuthorizationID{Order: shardapi.NewOrderID(0, time.Now())}
	f.post(f.owner, f.frontend.urls.formatChallenge(id, acme.ChallengeHTTP01), "{}", http.StatusOK) // The challenge stays open.
	if text := <-f.log; !strings.Contains(text, "validation-undecided address=::1") || !strings.Contains(text, "quorum=1/5") {
		t.Errorf("the record is %q", text)
	}
}

// undecidedCAAValidator fails each CAA check as if too few perspectives had responded.
type undecidedCAAValidator struct{ acceptingValidator }

func (undecidedCAAValidator) CheckCAA(ctx context.Context, _ string, _ []validation.CAAName) ([]byte, *acme.Problem) {
	return undecidedValidator{}.Validate(ctx, validation.Request{})
}

func TestUndecidedCAACheckIsRecorded(t *testing.T) {
	log := make(logChannel, 100)
	node, _ := startConfiguredNodes(t, 1, func(config *Config, _ []rpc.Caller) {
		config.Validator = undecidedCAAValidator{}
		config.Recorder = newLoggingRecorder(t, log)
	})
	owner := node.registerAccount(generateKey())
	order := node.prepareOrder(owner, "a.test")
	_ = node.finalize(owner, order, generateKey()) // The order stays open, with or without an error.
	text := <-log
	for _, expected := range []string{"caa-undecided address=::1", "order=" + path.Base(order.URL), "a.test", "quorum=1/5", "no quorum"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the record is %q, expected it to contain %q", text, expected)
		}
	}
}
