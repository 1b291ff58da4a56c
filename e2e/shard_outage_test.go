package e2e

import (
	"crypto/ecdsa"
	"fmt"
	"net/http"
	"path"
	"slices"
	"testing"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// newAccountOnShard returns an account that the shard with shardIndex stores, like the claim of its key.
func (s *acmeServer) newAccountOnShard(t *testing.T, shardIndex uint16) *account {
	for {
		owner := s.newAccount(t)
		if id, _ := shardapi.ParseAccountID(path.Base(owner.url)); id.Shard() == shardIndex {
			return owner
		}
	}
}

func TestShardThatIsDownStopsOnlyTheRequestsThatNeedIt(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--shards=2")
	reachable, unreachable, released := s.newAccountOnShard(t, 0), s.newAccountOnShard(t, 1), s.newAccountOnShard(t, 0)
	key := released.key.(*ecdsa.PrivateKey) // No account has it anymore, and the first shard can tell.
	changeKey(t, released, generateKey(t))
	var certificates []*testcluster.Certificate
	for index := range 12 {
		certificates = append(certificates, reachable.obtain(t, fmt.Sprint("before", index, ".test")))
	}
	replicas := []string{"shard-2-1", "shard-2-2", "shard-2-3"}
	s.KillNodes(replicas...)
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		for _, name := range s.ListNames(config.RoleFrontend) {
			if status := s.GetStatus(name); !status.Ready || !slices.Contains(status.Warnings, "no answer from shard-2") {
				return fmt.Errorf("the status of %s is %+v", name, status.RoleStatus)
			}
		}
		return nil
	})
	for index, certificate := range certificates {
		name := fmt.Sprint("during", index, ".test")
		order := reachable.prepare(t, name)
		s.post(t, reachable.signer, order.Finalize, newFinalizeRequest(key, name)).decode(t, http.StatusOK, nil)
		s.pollUntil(t, reachable, order.URL, acme.StatusValid)
		s.fetchRenewalInfo(t, certificate)
	}
	request := newSignedRequest(unreachable.signer, s.directory.NewOrder, newOrderRequest("refused.test")) // post would repeat it.
	request.protected["nonce"] = s.get(t, s.directory.NewNonce).Header.Get("Replay-Nonce")
	s.send(t, http.MethodPost, s.directory.NewOrder, request.httpHeader, request.encode()).
		checkProblem(t, http.StatusServiceUnavailable, acme.ServerInternal, "unavailable")

	s.StartNodes(replicas...)
	s.WaitUntilReady()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		_, err := unreachable.ObtainCertificate(t.Context(), "after.test")
		return err
	})
}
