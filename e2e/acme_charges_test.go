package e2e

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

func TestOnlyTheNamesOfAnEarlierCertificateAreARenewal(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		cluster.RateLimits.CertificatesPerDomain = quota.Limit{Count: 2, PeriodHours: 1}
	})
	owner := s.newAccount(t)
	owner.prepare(t, "a.domain.test", "b.domain.test")
	owner.prepare(t, "c.domain.test")
	early := owner.prepare(t, "d.domain.test")
	owner.obtain(t, "a.domain.test", "b.domain.test")
	owner.obtain(t, "c.domain.test")

	for _, names := range [][]string{{"new.domain.test"}, {"d.domain.test"}, {"a.domain.test"}, {"a.domain.test", "c.domain.test"}} {
		s.checkOrderIsLimited(t, quota.CertificatesPerDomain, owner, newOrderRequest(names...))
	}
	s.post(t, owner.signer, early.Finalize, newFinalizeRequest(generateKey(t), "d.domain.test")).
		checkProblem(t, http.StatusTooManyRequests, acme.RateLimited, string(quota.CertificatesPerDomain))
	owner.obtain(t, "B.domain.test", "a.domain.test")
	owner.obtain(t, "c.domain.test")
}

func TestCheckThatTwoFrontendsRunIsChargedOnce(t *testing.T) {
	t.Parallel()
	resolver := testutil.Must(testdns.Start(testdns.Config{}))
	t.Cleanup(func() { _ = resolver.Close() })
	s := startACMEServer(t, "--resolver", resolver.Address())
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		limit := quota.Limit{Count: 2, PeriodHours: 1}
		cluster.RateLimits.CertificatesPerNameSet, cluster.RateLimits.FailedValidations = limit, limit
	})
	owner := s.newAccount(t)
	owner.Solver = acmeclient.DNSSolver{ChangeRecord: func(_ context.Context, _, name, value string) error { return resolver.AddRecord(name, "TXT", value) }}
	// postToBothFrontends withholds the DNS answer for name until both frontends wait for it.
	postToBothFrontends := func(name string, recordType uint16, url string, payload any) {
		resolver.SetFailure(name, recordType, testdns.Drop)
		time.AfterFunc(time.Second, func() { resolver.SetFailure(name, recordType, 0) })
		for _, response := range postConcurrently(t, 2, func(index int) (*acmeResponse, error) {
			return s.selectFrontend(index).postRequest(t.Context(), owner.signer, url, payload)
		}) {
			response.decode(t, http.StatusOK, nil)
		}
	}

	issued, failed := owner.prepare(t, "issued.test"), owner.createOrder(t, newOrderRequest("failed.test"))
	postToBothFrontends("_acme-challenge.failed.test", dns.TypeTXT, s.fetchChallenge(t, owner, failed, acme.ChallengeDNS01).URL, "{}")
	s.pollUntil(t, owner, failed.URL, acme.StatusInvalid)
	postToBothFrontends("issued.test", dns.TypeCAA, issued.Finalize, newFinalizeRequest(generateKey(t), "issued.test"))
	s.pollUntil(t, owner, issued.URL, acme.StatusValid)

	s.failValidation(t, owner, owner.createOrder(t, newOrderRequest("failed.test")))
	owner.obtain(t, "issued.test")
	s.checkOrderIsLimited(t, quota.FailedValidations, owner, newOrderRequest("failed.test"))
	s.checkOrderIsLimited(t, quota.CertificatesPerNameSet, owner, newOrderRequest("issued.test"))
}

func TestRateLimitsApplyWhileFrontendsRestartAndStop(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		cluster.RateLimits.OrdersPerAccount = quota.Limit{Count: 2, PeriodHours: 24}
	})
	second := s.selectFrontend(1)
	owners := make([]*account, 16) // Each shard counts some.
	for i := range owners {
		owners[i] = second.newAccount(t)
		owners[i].createOrder(t, newOrderRequest("a.test"))
	}
	for _, name := range []string{"frontend-1", "frontend-2"} {
		s.KillNodes(name)
		s.StartNodes(name)
		s.WaitUntilReady(name)
	}
	s.KillNodes("frontend-1")
	for _, owner := range owners {
		owner.createOrder(t, newOrderRequest("a.test"))
		second.post(t, owner.signer, s.directory.NewOrder, newOrderRequest("a.test")).
			checkProblem(t, http.StatusTooManyRequests, acme.RateLimited, string(quota.OrdersPerAccount))
	}
}

func TestRateLimitsApplyAfterARestartOfAllFrontends(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		cluster.RateLimits.OrdersPerAccount = quota.Limit{Count: 2, PeriodHours: 24}
	})
	owner, frontends := s.newAccount(t), s.ListNames(config.RoleFrontend)
	owner.createOrder(t, newOrderRequest("a.test"))
	s.StopNodes(frontends...)
	s.StartNodes(frontends...)
	s.WaitUntilReady(frontends...)
	owner.createOrder(t, newOrderRequest("a.test"))
	s.post(t, owner.signer, s.directory.NewOrder, newOrderRequest("a.test")).
		checkProblem(t, http.StatusTooManyRequests, acme.RateLimited, string(quota.OrdersPerAccount))
}

func TestRateLimitsApplyAfterACrashOfAllFrontendsAndTheShards(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		cluster.RateLimits.OrdersPerAccount = quota.Limit{Count: 2, PeriodHours: 24}
	})
	owner, names := s.newAccount(t), slices.Concat(s.ListNames(config.RoleFrontend), s.ListNames(config.RoleShard))
	owner.createOrder(t, newOrderRequest("a.test"))
	s.KillNodes(names...)
	s.StartNodes(names...)
	s.WaitUntilReady(names...)
	owner.createOrder(t, newOrderRequest("a.test"))
	s.post(t, owner.signer, s.directory.NewOrder, newOrderRequest("a.test")).
		checkProblem(t, http.StatusTooManyRequests, acme.RateLimited, string(quota.OrdersPerAccount))
}

// Each replacement needs its exemption, after which only the subscriber's own revocation gives no further one.
func TestReplacementsThatTheOperatorForcesPassEveryLimit(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		limit, limits := quota.Limit{Count: 1, PeriodHours: 1}, &cluster.RateLimits
		limits.OrdersPerAccount, limits.CertificatesPerDomain, limits.CertificatesPerNameSet = limit, limit, limit
	})
	owner, names := s.newAccount(t), []string{"a.site.test", "b.site.test"}
	certificate := owner.obtain(t, names...)
	replace := func(names ...string) {
		s.waitUntilDue(t, certificate)
		certificate = owner.complete(t, owner.createOrder(t, newReplacement(certificate, names...)))
	}
	s.revoke(t, owner.signer, certificate, reasonSuperseded).decode(t, http.StatusOK, nil)
	replace(names...)
	runSequencerCommand(s.Cluster, "revoke", "--serial", formatSerial(certificate))
	replace("a.site.test", "c.site.test")
	s.revoke(t, owner.signer, certificate, reasonSuperseded).decode(t, http.StatusOK, nil)
	replace(names...)
	serial := formatSerial(certificate)
	runSequencerCommand(s.Cluster, "revoke-range", "--yes", "--before-renewal", "--first", serial, "--last", serial)
	replace(names...)
	s.revoke(t, owner.signer, certificate, reasonSuperseded).decode(t, http.StatusOK, nil)
	replace(names...)
	s.revoke(t, owner.signer, certificate, reasonSuperseded).decode(t, http.StatusOK, nil)
	s.waitUntilDue(t, certificate)
	s.post(t, owner.signer, s.directory.NewOrder, newReplacement(certificate, names...)).
		checkProblem(t, http.StatusTooManyRequests, acme.RateLimited, string(quota.CertificatesPerNameSet))
}

func TestReplacementPassesEveryLimitAfterTheOperatorBlocksItsKey(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	s.reloadFrontends(t, func(cluster *config.Cluster) {
		cluster.RateLimits.CertificatesPerNameSet = quota.Limit{Count: 1, PeriodHours: 1}
	})
	const name = "a.site.test"
	owner := s.newAccount(t)
	reported, first := owner.obtain(t, "reported.test"), owner.obtain(t, name)
	s.revoke(t, owner.signer, first, reasonSuperseded).decode(t, http.StatusOK, nil)
	s.waitUntilDue(t, first)
	order := owner.createOrder(t, newReplacement(first, name))
	testutil.RequireNoError(t, owner.Client.Finalize(t.Context(), owner.Account, order, createCSR(reported.Key, name)))
	sameKey := s.downloadCertificate(t, owner, order.URL, name)

	runSequencerCommand(s.Cluster, "revoke", "--serial", formatSerial(reported), "--reason", "keyCompromise")
	s.waitUntilDue(t, sameKey)
	owner.complete(t, owner.createOrder(t, newReplacement(sameKey, name)))
}
