package frontend

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/accounts"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

func (n *testNode) setContact(owner *acmeclient.Account, name string) error {
	return n.post(owner, owner.URL, acme.AccountRequest{Contact: []string{"mailto:" + name + "@a.test"}}, nil)
}

func (n *testNode) checkContact(owner *acmeclient.Account, expected string) {
	n.t.Helper()
	var object acme.Account
	testutil.RequireNoError(n.t, n.post(owner, owner.URL, nil, &object))
	if !slices.Equal(object.Contact, []string{"mailto:" + expected + "@a.test"}) {
		n.t.Errorf("contacts are %q, expected that of %q", object.Contact, expected)
	}
}

// loseNextUpdateReply makes the next UpdateAccount call commit, and then be repeated after intervene.
func (n *testNode) loseNextUpdateReply(intervene func() error) {
	n.shards[0].interceptOnce(shardapi.UpdateAccount.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		if _, err := forward(); err != nil {
			return nil, err
		}
		if err := intervene(); err != nil {
			n.t.Error(err)
		}
		return forward()
	})
}

func TestRepeatedAccountUpdateDoesNotUndoALaterOne(t *testing.T) {
	first, second := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	first.loseNextUpdateReply(func() error { return second.setContact(owner, "second") })
	testutil.RequireNoError(t, first.setContact(owner, "first"))
	first.checkContact(owner, "second")

	// The account no longer shows whether the update committed.
	first.loseNextUpdateReply(func() (err error) {
		for i := 0; i <= accounts.MaxUpdateIDCount && err == nil; i++ {
			err = second.setContact(owner, fmt.Sprint(i))
		}
		return err
	})
	checkProblem(t, first.setContact(owner, "first"), acme.ServerInternal)
	first.checkContact(owner, fmt.Sprint(accounts.MaxUpdateIDCount))

	// An update that lost against another one is applied afterwards.
	first.shards[0].interceptOnce(shardapi.UpdateAccount.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		if err := second.setContact(owner, "second"); err != nil {
			return nil, err
		}
		return forward()
	})
	testutil.RequireNoError(t, first.setContact(owner, "first"))
	second.checkContact(owner, "first")
}

func TestRepeatedKeyChangeDoesNotUndoALaterOne(t *testing.T) {
	first, second := startNodes(t, 1)
	owner, next := first.registerAccount(generateKey()), testutil.Must(acmeclient.NewAccount(generateKey()))
	current, original := *next, *owner
	current.URL, original.URL = owner.URL, ""
	first.loseNextUpdateReply(func() error { return second.client.ChangeKey(t.Context(), &current, &original) })
	testutil.RequireNoError(t, first.client.ChangeKey(t.Context(), owner, next))
	testutil.RequireNoError(t, second.post(owner, owner.URL, nil, nil))
	checkProblem(t, second.post(next, owner.URL, nil, nil), acme.Malformed)
}

func TestCachedAccountYieldsToAnotherWithTheSameVersion(t *testing.T) {
	first, second := startNodes(t, 1)
	owner := first.registerAccount(generateKey())
	id, _ := first.urls.parseAccount(owner.URL)
	backup := testutil.Must(first.store.Fetch(id, call.ResponseTimeout)).Account
	testutil.RequireNoError(t, first.setContact(owner, "lost"))
	second.checkContact(owner, "lost")

	restored := startShard(t, 0, rpc.LocalCaller{Mux: newFakeSequencer(), Role: rpc.RoleShard})
	testutil.Must(shardapi.ClaimKey.Call(restored, &shardapi.ClaimRequest{
		Thumbprint: backup.Thumbprint, Claim: shardapi.KeyClaim{Account: id}, NewAccount: backup,
	}, call.ResponseTimeout))
	for _, node := range []*testNode{first, second} {
		node.changeSettings(func(settings *Settings) { settings.Shards = append(settings.Shards[:0:0], restored) })
	}
	testutil.RequireNoError(t, first.post(owner, owner.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil))
	checkProblem(t, second.setContact(owner, "second"), acme.Unauthorized)
}

func TestRequestsOfAnAccountShareOneRead(t *testing.T) {
	first, second := startNodes(t, 1)
	id, _ := first.urls.parseAccount(first.registerAccount(generateKey()).URL)
	isRead, mayReply := make(chan struct{}), make(chan struct{})
	second.shards[0].interceptOnce(shardapi.GetAccount.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		close(isRead)
		<-mayReply
		return forward()
	})
	var reader sync.WaitGroup
	defer reader.Wait()
	defer close(mayReply)
	reader.Go(func() {
		if found, _, err := second.store.GetWithLease(id, time.Hour, time.Minute); found == nil {
			t.Errorf("the first read failed with %v", err)
		}
	})
	<-isRead

	if _, _, err := second.store.GetWithLease(id, time.Hour, 100*time.Millisecond); !errors.Is(err, rpc.ErrUnavailable) {
		t.Errorf("a concurrent request ended with %v, expected it to wait for the first read until its timeout", err)
	}
	callTime := time.Now()
	if found, startTime, err := second.store.GetWithLease(id, 0, time.Minute); found == nil || startTime.Before(callTime) {
		t.Errorf("a request for a new lease got one from %v with the error %v, expected its own read", startTime, err)
	}
}
