package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
)

// backUpShard returns a function that erases the only shard and restores this backup, as docs/runbook.md describes.
func (s *acmeServer) backUpShard(t *testing.T) (restore func()) {
	replicas, backup, restored := s.ListNames(config.RoleShard), filepath.Join(t.TempDir(), "backup.tar"), s.WaitForLeader("shard-1")
	directory := s.GetNode(restored).DataDirectory
	s.StopNodes(restored)
	runProgram(t, directory, "tar", "-cf", backup, ".")
	s.StartNodes(restored)
	s.WaitUntilReady(restored)
	return func() {
		s.KillNodes(replicas...)
		for _, name := range replicas {
			testutil.RequireNoError(t, os.RemoveAll(s.GetNode(name).DataDirectory))
		}
		testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
		runProgram(t, directory, "tar", "-xf", backup)
		s.StartNodes(restored)
		waitUntilAnswering(t, s.Cluster, restored)
		s.RunCommand("admin", "override-floor", "--config", s.GetNode(restored).ConfigFile, "--accept-data-loss")
		s.StartNodes(slices.DeleteFunc(replicas, func(name string) bool { return name == restored })...)
		s.WaitUntilReady()
	}
}

func TestKnownIssueRestoredShardAcceptsAReplacedAccountKey(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	owner := s.newAccount(t)
	replaced, restore := owner.signer, s.backUpShard(t)
	changeKey(t, owner, generateKey(t))
	restore()
	time.Sleep(shardapi.AccountLease)
	var violation error
	if s.post(t, replaced, s.directory.NewOrder, newOrderRequest("a.test")).StatusCode == http.StatusCreated {
		violation = errors.New("the replaced key created an order")
	}
	testutil.ExpectFailure(t, violation, "replaced key")
}

func TestCertificatesThatARestoredShardLacksAreRevocableAndRenewable(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	owner := s.newAccount(t)
	owner.obtain(t, "early.test")
	restore := s.backUpShard(t)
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
