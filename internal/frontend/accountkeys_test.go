package frontend

import (
	"context"
	"encoding/json/jsontext"
	"errors"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/jws"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

// timeOutNextUpdate makes the next UpdateAccount call fail after its commit.
func (n *testNode) timeOutNextUpdate() {
	n.shards[0].interceptOnce(shardapi.UpdateAccount.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		_, _ = forward() // The reply is lost.
		return nil, rpc.ErrUnavailable
	})
}

// payloadRecorder keeps the JWS payload of the last POST request.
type payloadRecorder struct {
	directTransport
	payload jsontext.Value
}

func (r *payloadRecorder) RoundTrip(ctx context.Context, request acmeclient.Request) (*acmeclient.Response, error) {
	if message, err := jws.Parse(request.Body, nil); err == nil {
		r.payload = message.Payload
	}
	return r.directTransport.RoundTrip(ctx, request)
}

func TestRetryOfACommittedKeyChangeSucceeds(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, next := first.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	recorder := &payloadRecorder{directTransport: directTransport{first.Frontend}}
	first.client.Transport = recorder
	first.timeOutNextUpdate()
	checkProblem(t, first.client.ChangeKey(t.Context(), owner, next), acme.ServerInternal)

	// Both signatures are needed, and the replaced key can do nothing else.
	other := testutil.Must(acmeclient.NewAccount(generateKey()))
	checkProblem(t, second.client.ChangeKey(t.Context(), owner, other), acme.Malformed)
	other.URL = owner.URL
	checkProblem(t, second.client.ChangeKey(t.Context(), other, next), acme.Malformed)
	checkProblem(t, second.post(other, testBaseURL+pathKeyChange, recorder.payload, nil), acme.Malformed)
	checkProblem(t, second.post(owner, owner.URL, nil, nil), acme.Malformed)

	testutil.RequireNoError(t, second.post(owner, testBaseURL+pathKeyChange, recorder.payload, nil))
	testutil.RequireNoError(t, second.client.ChangeKey(t.Context(), owner, next))

	// The recorded inner JWS does not let the replaced key read a later update.
	testutil.RequireNoError(t, second.setContact(next, "later"))
	second.checkContact(next, "later")
	checkProblem(t, second.post(owner, testBaseURL+pathKeyChange, recorder.payload, nil), acme.Malformed)
}

func TestRetryOfAKeyChangeThatCommitsMeanwhileSucceeds(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, next := first.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	first.shards[0].interceptOnce(shardapi.GetKeyClaim.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		if err := second.client.ChangeKey(t.Context(), owner, new(*next)); err != nil {
			t.Error(err)
		}
		return forward()
	})
	testutil.RequireNoError(t, first.client.ChangeKey(t.Context(), owner, next))
}

func TestKeyChangeAfterASlowClaimTakesEffectOnlyWithItsRetry(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner, next := node.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	delayReply := func(forward func() ([]byte, error)) ([]byte, error) {
		time.Sleep(call.ResponseTimeout - shardapi.AccountLease)
		return forward()
	}
	node.shards[0].interceptOnce(shardapi.ClaimKey.ID(), delayReply)
	checkProblem(t, node.client.ChangeKey(t.Context(), owner, next), acme.ServerInternal)
	testutil.RequireNoError(t, node.post(owner, owner.URL, nil, nil))

	node.shards[0].interceptOnce(shardapi.ClaimKey.ID(), delayReply)
	testutil.RequireNoError(t, node.client.ChangeKey(t.Context(), owner, next))
	testutil.RequireNoError(t, node.post(next, owner.URL, nil, nil))
}

// RFC 8555, Section 7.3.6, requires 401 for every request of a deactivated account.
func TestRetryOfACommittedDeactivationLearnsTheOutcome(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, request := first.registerAccount(generateKey()), acme.AccountRequest{Status: acme.StatusDeactivated}
	first.timeOutNextUpdate()
	checkProblem(t, first.post(owner, owner.URL, request, nil), acme.ServerInternal)
	err := second.post(owner, owner.URL, request, nil)
	checkProblem(t, err, acme.Unauthorized)
	if !strings.Contains(err.Error(), "account is deactivated") {
		t.Errorf("error is %v, expected it to name the deactivation", err)
	}
}

func TestSlowKeyChangeSucceedsAfterALookUpOfItsNewKey(t *testing.T) {
	node, _ := startNodes(t, 1)
	owner, next := node.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	for _, expectsAccount := range []bool{false, true} {
		node.shards[0].interceptOnce(shardapi.ClaimKey.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
			time.Sleep(call.ResponseTimeout - shardapi.AccountLease)
			return forward()
		})
		if err := node.client.ChangeKey(t.Context(), owner, next); err != nil { // The second attempt may time out after its commit.
			checkProblem(t, err, acme.ServerInternal)
		}
		next.URL = "" // newAccount needs "jwk".
		if _, err := node.client.Register(t.Context(), next, acme.AccountRequest{OnlyReturnExisting: true}); (err == nil) != expectsAccount {
			t.Fatalf("the look-up of the new key ended with %v; an account is expected: %t", err, expectsAccount)
		}
	}
}

func TestDelayedKeyChangeDoesNotUndoTheReversalOfItsRetry(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, next := first.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	current, original := *next, *owner
	original.URL = ""
	first.shards[0].interceptOnce(shardapi.GetKeyClaim.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		// The contact update gives the retry another update ID than the delayed request.
		if err := errors.Join(second.setContact(owner, "other"), second.client.ChangeKey(t.Context(), owner, &current),
			second.client.ChangeKey(t.Context(), &current, &original)); err != nil {
			t.Error(err)
		}
		return forward()
	})
	err := first.client.ChangeKey(t.Context(), owner, next)
	testutil.RequireNoError(t, second.post(owner, owner.URL, nil, nil))
	checkProblem(t, err, acme.Unauthorized)
	testutil.RequireNoError(t, first.client.ChangeKey(t.Context(), owner, next))
}

func TestRetryOfAChangeToAnEarlierKeyThatCommitsMeanwhileSucceeds(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, current := first.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	testutil.RequireNoError(t, first.client.ChangeKey(t.Context(), owner, current))
	owner.URL = ""
	first.shards[0].interceptOnce(shardapi.GetKeyClaim.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		reply, err := forward()
		if err := second.client.ChangeKey(t.Context(), current, new(*owner)); err != nil {
			t.Error(err)
		}
		return reply, err
	})
	testutil.RequireNoError(t, first.client.ChangeKey(t.Context(), current, owner))
}
