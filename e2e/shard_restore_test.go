package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testutil"
)

func TestCertificatesThatARestoredShardLacksAreRevocableAndRenewable(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards", "1")
	owner, replicas := s.newAccount(t), s.ListNames(config.RoleShard)
	owner.obtain(t, "early.test")
	backup, restored := filepath.Join(t.TempDir(), "backup.tar"), s.WaitForLeader("shard-1")
	directory := s.GetNode(restored).DataDirectory
	s.StopNodes(restored)
	runProgram(t, directory, "tar", "-cf", backup, ".")
	s.StartNodes(restored)
	s.WaitUntilReady(restored)
	byKey, byControl, renewed := owner.obtain(t, "key.test"), owner.obtain(t, "control.test"), owner.obtain(t, "renewed.test")

	s.KillNodes(replicas...)
	for _, name := range replicas {
		testutil.RequireNoError(t, os.RemoveAll(s.GetNode(name).DataDirectory))
	}
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	runProgram(t, directory, "tar", "-xf", backup)
	s.StartNodes(restored)
	waitUntilAnswering(t, s.Cluster, restored)
	s.RunCommand("admin", "override-floor", "--config", s.GetNode(restored).ConfigFile, "--accept-data-loss")
	for _, name := range replicas {
		if name != restored {
			s.StartNodes(name)
		}
	}
	s.WaitUntilReady()

	s.revoke(t, signer{key: generateKey(t)}, byKey, reasonKeyCompromise).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "jwk")
	s.revoke(t, signer{key: byKey.Key}, byKey, reasonKeyCompromise).decode(t, http.StatusOK, nil)
	s.waitUntilRevoked(t, byKey, reasonKeyCompromise)
	s.revoke(t, owner.signer, byControl, reasonSuperseded).checkProblem(t, http.StatusForbidden, acme.Unauthorized, "no valid authorization")
	owner.prepare(t, "control.test")
	s.revoke(t, owner.signer, byControl, reasonSuperseded).decode(t, http.StatusOK, nil)
	s.fetchRenewalInfo(t, renewed)
	owner.complete(t, owner.createOrder(t, newReplacement(renewed, "renewed.test")))
}
