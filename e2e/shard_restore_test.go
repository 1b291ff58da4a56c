package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
)

// backUpShard returns a function that erases the only shard and restores this backup. If losesArchive, it also erases the WAL archive.
// The nodes in restarted are down meanwhile.
func (s *acmeServer) backUpShard(t *testing.T, losesArchive bool) (restore func(restarted ...string)) {
	replicas, backup, restored := s.ListNames(config.RoleShard), filepath.Join(t.TempDir(), "backup.tar"), s.WaitForLeader("shard-1")
	directory := s.GetNode(restored).DataDirectory
	s.StopNodes(restored)
	runProgram(t, directory, "tar", "-cf", backup, ".")
	s.StartNodes(restored)
	s.WaitUntilReady(restored)
	return func(restarted ...string) {
		for _, name := range restarted {
			s.StopNodes(name)
		}
		lost := replicas
		if losesArchive {
			lost = append(s.ListNames(config.RoleWALArchive), replicas...)
		}
		eraseDisks(t, s.Cluster, lost...)
		testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
		runProgram(t, directory, "tar", "-xf", backup)
		if s.StartNodes(append(restarted, lost...)...); losesArchive {
			acceptDataLoss(t, s.Cluster, restored)
		}
		s.WaitUntilReady()
	}
}

func TestRestoredShardKeepsLaterAccountChanges(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	changed, deactivated := s.newAccount(t), s.newAccount(t)
	replaced, restore := changed.signer, s.backUpShard(t, false)
	changeKey(t, changed, generateKey(t))
	s.post(t, deactivated.signer, deactivated.url, acme.AccountRequest{Status: acme.StatusDeactivated}).decode(t, http.StatusOK, nil)
	registered := s.newAccount(t)
	restore()
	time.Sleep(shardapi.AccountLease)

	request := newOrderRequest("a.test")
	s.post(t, replaced, s.directory.NewOrder, request).checkProblem(t, http.StatusBadRequest, acme.Malformed, "signature")
	s.post(t, deactivated.signer, s.directory.NewOrder, request).checkProblem(t, http.StatusUnauthorized, acme.Unauthorized, "deactivated")
	for _, owner := range []signer{changed.signer, registered.signer} {
		s.post(t, owner, s.directory.NewOrder, request).decode(t, http.StatusCreated, nil)
		s.post(t, signer{key: owner.key}, s.directory.NewAccount, acme.AccountRequest{OnlyReturnExisting: true}).decode(t, http.StatusOK, nil)
	}
}

func TestCertificatesThatARestoredShardIsMissingAreRevocableAndRenewable(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	owner := s.newAccount(t)
	owner.obtain(t, "early.test")
	restore := s.backUpShard(t, true)
	byKey, byControl, renewed := owner.obtain(t, "key.test"), owner.obtain(t, "control.test"), owner.obtain(t, "renewed.test")
	restore()

	s.revoke(t, signer{key: generateKey(t)}, byKey, reasonKeyCompromise).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "jwk")
	s.revoke(t, signer{key: byKey.Key}, byKey, reasonKeyCompromise).decode(t, http.StatusOK, nil)
	s.waitUntilRevoked(t, byKey, reasonKeyCompromise)
	s.revoke(t, owner.signer, byControl, reasonSuperseded).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "no valid authorization")
	owner.prepare(t, "control.test")
	s.revoke(t, owner.signer, byControl, reasonSuperseded).decode(t, http.StatusOK, nil)
	s.fetchRenewalInfo(t, renewed)
	owner.complete(t, owner.createOrder(t, newReplacement(renewed, "renewed.test")))
}

func TestAuthorizationFromBeforeAShardRestorePermitsNoRevocation(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	formerOwner := s.newAccount(t)
	pending := formerOwner.createOrder(t, newOrderRequest("other.test", "sold.test"))
	authorizationURL := formerOwner.obtain(t, "sold.test").Order.Authorizations[0]
	certificate := s.newAccount(t).obtain(t, "sold.test")
	restore := s.backUpShard(t, true)
	s.post(t, formerOwner.signer, authorizationURL, acme.AccountRequest{Status: acme.StatusDeactivated}).decode(t, http.StatusOK, nil)
	restore()

	s.revoke(t, formerOwner.signer, certificate, reasonSuperseded).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "no valid authorization")
	formerOwner.prepare(t, "sold.test")
	testutil.RequireNoError(t, formerOwner.Client.Authorize(t.Context(), formerOwner.Account, pending, formerOwner.Solver)) // It must not hide the new one.
	s.revoke(t, formerOwner.signer, certificate, reasonSuperseded).decode(t, http.StatusOK, nil)
}

func TestShardThatLosesItsArchiveKeepsRestrictions(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	changed, deactivated, suspended, resumed := s.newAccount(t), s.newAccount(t), s.newAccount(t), s.newAccount(t)
	operator := auditor{t, s.GetNode("frontend-1").ConfigFile}
	operator.run("suspend-account", "--account", resumed.url)
	replaced, restore := changed.signer, s.backUpShard(t, true)
	registered := s.newAccount(t)
	changeKey(t, changed, generateKey(t))
	for _, account := range []signer{deactivated.signer, registered.signer} {
		s.post(t, account, account.url, acme.AccountRequest{Status: acme.StatusDeactivated}).decode(t, http.StatusOK, nil)
	}
	operator.run("suspend-account", "--account", suspended.url)
	operator.run("resume-account", "--account", resumed.url)
	operator.run("block", "--name", "blocked.test")

	for range 2 { // The second restore meets the epoch of the first.
		restore(s.ListNames(config.RoleFrontend)...) // They have the rules in memory.
		request := newOrderRequest("a.test")
		s.post(t, replaced, s.directory.NewOrder, request).checkProblem(t, http.StatusBadRequest, acme.Malformed, "signature")
		for _, account := range []signer{deactivated.signer, registered.signer} {
			s.post(t, account, s.directory.NewOrder, request).checkProblem(t, http.StatusUnauthorized, acme.Unauthorized, "deactivated")
			s.post(t, signer{key: account.key}, s.directory.NewAccount, acme.AccountRequest{}).checkProblem(t, http.StatusUnauthorized, acme.Unauthorized, "deactivated")
		}
		s.post(t, suspended.signer, s.directory.NewOrder, request).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "suspended")
		s.post(t, resumed.signer, s.directory.NewOrder, newOrderRequest("blocked.test")).checkProblem(t, http.StatusBadRequest, acme.RejectedIdentifier, "")
		s.post(t, signer{key: changed.key}, s.directory.NewAccount, acme.AccountRequest{OnlyReturnExisting: true}).decode(t, http.StatusOK, nil)
		changed.obtain(t, "a.test")
	}
}
