package e2e

import (
	"fmt"
	"net/http"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// countAllowedOrders obtains certificates for name until the CA refuses, or up to maxCount.
func countAllowedOrders(t *testing.T, owner *account, name string, maxCount int) (count int) {
	t.Helper()
	for ; count < maxCount; count++ {
		if _, err := owner.ObtainCertificate(t.Context(), name); err != nil {
			checkRefusal(t, err, acme.RateLimited, string(quota.CertificatesPerNameSet))
			break
		}
	}
	return count
}

func TestRateLimitsHoldWhileFrontendsAreDownOrRetired(t *testing.T) {
	t.Parallel()
	const nameCount, limit, earlyCount, maxCount = 9, 5, 2, 12
	s := startACMEServer(t, "--frontends=3")
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		cluster.RateLimits.CertificatesPerNameSet = quota.Limit{Count: limit, PeriodHours: 24}
	})
	orderAll := func(suffix string, maxCount, expected int) {
		checks := map[string]func(*testing.T, *acmeServer){}
		for index := range nameCount {
			name := fmt.Sprint("site", index, suffix)
			checks[name] = func(t *testing.T, view *acmeServer) {
				checkEqual(t, "allowed orders", countAllowedOrders(t, view.newAccount(t), name, maxCount), expected)
			}
		}
		s.selectFrontend(0).runInParallel(t, checks)
	}
	orderAll(".early.test", earlyCount, earlyCount)
	for _, name := range s.ListNames(config.RoleFrontend) {
		s.KillNodes(name)
		s.StartNodes(name)
		s.WaitUntilReady(name)
	}
	s.KillNodes("frontend-2")
	orderAll(".early.test", maxCount, limit-earlyCount)
	orderAll(".late.test", maxCount, limit)

	orderAll(".retired.test", earlyCount, earlyCount)
	s.KillNodes("reader-1")
	updateCluster(t, s.Cluster, func(cluster *config.Cluster) { cluster.Frontends[1].Retired, cluster.Readers[0].Retired = true, true })
	reloadNodes(t, s.Cluster, s.ListNames(config.RoleFrontend, config.RoleReader, config.RoleShard, config.RoleSequencer)...)
	orderAll(".retired.test", maxCount, limit-earlyCount)
	s.selectFrontend(2).newAccount(t).obtain(t, "last.test")
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		output, err := exec.Command(s.Program, "status", "--config", filepath.Join(s.Directory, "frontend-3", provision.NodeFile)).CombinedOutput()
		if err != nil {
			return fmt.Errorf("mtca status: %w\n%s", err, output)
		}
		return nil
	})
}

// newAccountOnShard returns an account that the shard with shardIndex stores.
func (s *acmeServer) newAccountOnShard(t *testing.T, shardIndex uint16) *account {
	for {
		owner := s.newAccount(t)
		if id, _ := shardapi.ParseAccountID(path.Base(owner.url)); id.Shard() == shardIndex {
			return owner
		}
	}
}

func TestDeadShardStopsOnlyTheRequestsThatNeedIt(t *testing.T) {
	t.Parallel()
	const orderCount = 12
	s := startACMEServer(t, "--shards=2")
	reachable, unreachable := s.newAccountOnShard(t, 0), s.newAccountOnShard(t, 1)
	var certificates []*testcluster.Certificate
	for index := range orderCount {
		certificates = append(certificates, reachable.obtain(t, fmt.Sprint("before", index, ".test")))
	}
	replicas := []string{"shard-2-1", "shard-2-2", "shard-2-3"}
	s.KillNodes(replicas...)
	for index, certificate := range certificates {
		reachable.obtain(t, fmt.Sprint("during", index, ".test"))
		s.fetchRenewalInfo(t, certificate)
	}
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		for _, name := range s.ListNames(config.RoleFrontend) {
			if status := s.GetStatus(name); !status.Ready || !slices.Contains(status.Warnings, "no answer from shard-2") {
				return fmt.Errorf("the status of %s is %+v", name, status.RoleStatus)
			}
		}
		return nil
	})
	startTime := time.Now()
	for range orderCount {
		request := newSignedRequest(unreachable.signer, s.directory.NewOrder, newOrderRequest("refused.test"))
		request.protected["nonce"] = s.get(t, s.directory.NewNonce).Header.Get("Replay-Nonce")
		s.send(t, http.MethodPost, s.directory.NewOrder, request.httpHeader, request.encode()).
			checkProblem(t, http.StatusServiceUnavailable, acme.ServerInternal, "unavailable")
	}
	if mean := time.Since(startTime) / orderCount; mean > 4*time.Second {
		t.Errorf("a refusal took %v, so it waited for the shard", mean)
	}

	s.StartNodes(replicas...)
	s.WaitUntilReady()
	testutil.WaitUntil(t, testcluster.Timeout, func() error {
		_, err := unreachable.ObtainCertificate(t.Context(), "after.test")
		return err
	})
}

func TestRenewalInformationNeedsNoSequencer(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	certificate := s.newAccount(t).obtain(t, "site.test")
	expected, sequencers := s.fetchRenewalInfo(t, certificate), s.ListNames(config.RoleSequencer)
	s.SignalNodes(syscall.SIGSTOP, sequencers...)
	defer s.SignalNodes(syscall.SIGCONT, sequencers...)
	for index := range s.transports {
		checkEqual(t, "renewal information", s.selectFrontend(index).fetchRenewalInfo(t, certificate), expected)
	}
}
