package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func (s *acmeServer) reloadFrontends(t *testing.T, edit func(*config.Cluster)) {
	t.Helper()
	updateCluster(t, s.Cluster, edit)
	reloadNodes(t, s.Cluster, s.ListNames(config.RoleFrontend)...)
}

// checkLimited checks that each frontend rejects the request that post makes.
func (s *acmeServer) checkLimited(t *testing.T, kind quota.Kind, post func(*acmeServer) *acmeResponse) {
	t.Helper()
	for index := range s.transports {
		response := post(s.selectFrontend(index))
		response.checkProblem(t, http.StatusTooManyRequests, acme.RateLimited, string(kind))
		if delay := response.getRetryAfter(); delay < 10*time.Minute || delay > 2*time.Hour {
			t.Fatalf("Retry-After is %v, expected a share of the period of 1 hour", delay)
		}
	}
}

func (s *acmeServer) checkOrderIsLimited(t *testing.T, kind quota.Kind, owner *account, request acme.OrderRequest) {
	t.Helper()
	s.checkLimited(t, kind, func(view *acmeServer) *acmeResponse { return view.post(t, owner.signer, s.directory.NewOrder, request) })
}

func TestRateLimits(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t)
	// setLimit leaves only one limit low: 2 an hour, or 100 for the overridden subjects.
	setLimit := func(t *testing.T, selectLimit func(*quota.Limits) *quota.Limit, overridden ...string) {
		s.reloadFrontends(t, func(cluster *config.Cluster) {
			cluster.RateLimits = quota.NewLoadTestLimits()
			limit := selectLimit(&cluster.RateLimits)
			*limit = quota.Limit{Count: 2, PeriodHours: 1, Overrides: map[string]int64{}}
			for _, subject := range overridden {
				limit.Overrides[subject] = 100
			}
		})
	}
	t.Run("accounts per address", func(t *testing.T) {
		limit := func(l *quota.Limits) *quota.Limit { return &l.AccountsPerAddress }
		setLimit(t, limit)
		existing := s.newAccount(t)
		s.newAccount(t)
		s.checkLimited(t, quota.AccountsPerAddress, func(view *acmeServer) *acmeResponse {
			return view.post(t, signer{key: generateKey(t)}, s.directory.NewAccount, "{}")
		})
		checkEqual(t, "existing account", s.registerAccount(t, existing.key).url, existing.url)
		setLimit(t, limit, "127.0.0.1")
		s.newAccount(t)
	})
	t.Run("orders per account", func(t *testing.T) {
		limit := func(l *quota.Limits) *quota.Limit { return &l.OrdersPerAccount }
		setLimit(t, limit)
		owner := s.newAccount(t)
		owner.obtain(t, "a.orders.test")
		accepted := owner.createOrder(t, newOrderRequest("b.orders.test"))
		s.checkOrderIsLimited(t, quota.OrdersPerAccount, owner, newOrderRequest("c.orders.test"))
		owner.complete(t, accepted)
		owner.obtain(t, "a.orders.test")
		s.newAccount(t).obtain(t, "c.orders.test")
		setLimit(t, limit, owner.url)
		owner.obtain(t, "c.orders.test")
	})
	t.Run("certificates per domain", func(t *testing.T) {
		limit := func(l *quota.Limits) *quota.Limit { return &l.CertificatesPerDomain }
		setLimit(t, limit)
		owner := s.newAccount(t)
		owner.obtain(t, "a.domain.test", "b.domain.test")
		s.newAccount(t).obtain(t, "*.c.domain.test")
		s.checkOrderIsLimited(t, quota.CertificatesPerDomain, owner, newOrderRequest("a.other.test", "d.domain.test"))
		owner.obtain(t, "a.domain.test", "b.domain.test")
		owner.obtain(t, "a.other.test")
		setLimit(t, limit, "domain.test")
		owner.obtain(t, "d.domain.test")
	})
	t.Run("certificates per name set", func(t *testing.T) {
		limit := func(l *quota.Limits) *quota.Limit { return &l.CertificatesPerNameSet }
		setLimit(t, limit)
		owner, names := s.newAccount(t), []string{"a.set.test", "b.set.test"}
		first, early := owner.obtain(t, names...), owner.prepare(t, names...)
		second := owner.obtain(t, names...)
		s.checkOrderIsLimited(t, quota.CertificatesPerNameSet, s.newAccount(t), newOrderRequest("B.set.test", "a.set.test"))
		s.post(t, owner.signer, early.Finalize, newFinalizeRequest(generateKey(t), names...)).checkProblem(t, 429, acme.RateLimited, "name_set")
		s.checkOrderIsLimited(t, quota.CertificatesPerNameSet, owner, newReplacement(second, names...))
		s.revoke(t, owner.signer, first, reasonSuperseded).decode(t, http.StatusOK, nil)
		s.waitUntilDue(t, first)
		owner.complete(t, owner.createOrder(t, newReplacement(first, names...)))
		owner.obtain(t, "a.set.test")
		setLimit(t, limit, "a.set.test,b.set.test")
		owner.complete(t, early)
	})
	t.Run("failed validations", func(t *testing.T) {
		limit := func(l *quota.Limits) *quota.Limit { return &l.FailedValidations }
		setLimit(t, limit)
		owner, request := s.newAccount(t), newOrderRequest("failing.test")
		early := owner.createOrder(t, request)
		s.failValidation(t, owner, owner.createOrder(t, request))
		s.failValidation(t, owner, owner.createOrder(t, request))
		s.checkOrderIsLimited(t, quota.FailedValidations, owner, newOrderRequest("a.test", "failing.test"))
		s.post(t, owner.signer, s.fetchChallenge(t, owner, early, acme.ChallengeDNS01).URL, "{}").checkProblem(t, 429, acme.RateLimited, "failed_validations")
		owner.obtain(t, "a.test")
		s.newAccount(t).obtain(t, "failing.test")
		setLimit(t, limit, owner.url+" failing.test")
		owner.complete(t, early)
	})
	t.Run("blocked names", func(t *testing.T) {
		owner, path := s.newAccount(t), filepath.Join(t.TempDir(), "names.txt")
		ready := owner.prepare(t, "www.bank.test")
		testutil.RequireNoError(t, os.WriteFile(path, []byte("bank.test\n"), 0o600))
		s.reloadFrontends(t, func(cluster *config.Cluster) { cluster.Policy.BlockedNamesFile = path })
		s.post(t, owner.signer, s.directory.NewOrder, newOrderRequest("*.bank.test")).checkProblem(t, 400, acme.RejectedIdentifier, "bank.test")
		_, err := owner.CompleteOrder(t.Context(), ready)
		checkRejection(t, err, acme.RejectedIdentifier, "www.bank.test")
	})
}

// A cert-manager regression repeated permanently rejected orders up to 1.6 million times a day.
func TestRepeatedInvalidOrdersDoNotDelayOthers(t *testing.T) {
	t.Parallel()
	const accountCount, floodConcurrency, maxLatency = 100, 8, 10 * time.Second
	s := startACMEServer(t)
	flooder := s.newAccount(t)
	var owners []*account
	for range accountCount {
		owners = append(owners, s.newAccount(t))
	}
	ctx, stopFlood := context.WithCancel(t.Context())
	var flood, orders errgroup.Group
	for range floodConcurrency {
		flood.Go(func() error {
			client := acmeclient.Client{Transport: flooder.Client.Transport, Directory: &s.directory}
			for first := true; first || ctx.Err() == nil; first = false {
				_, err := client.CreateOrder(t.Context(), flooder.Account, newOrderRequest("under_score.test"))
				if problem := findProblem(err); problem == nil || problem.Type != acme.RejectedIdentifier && problem.Status != http.StatusServiceUnavailable {
					return errors.Join(errors.New("the invalid order was not rejected"), err)
				}
			}
			return nil
		})
	}
	for index, owner := range owners {
		orders.Go(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), maxLatency)
			defer cancel()
			_, err := owner.ObtainCertificate(ctx, fmt.Sprint("site", index, ".test"))
			return err
		})
		time.Sleep(20 * time.Millisecond)
	}
	err := orders.Wait()
	stopFlood()
	testutil.RequireNoError(t, errors.Join(err, flood.Wait()))
	urls, _ := s.listOrders(t, flooder)
	checkEqual(t, "stored orders of the repeating account", len(urls), 0)
}

// While Let's Encrypt deployed a profile change in June 2023, serial numbers were used for two different contents.
func TestProfileChangeKeepsOneTBSCertificatePerSerial(t *testing.T) {
	t.Parallel()
	s := startACMEServer(t, "--landmark-interval=1s")
	load := s.StartLoad(t, true)
	updateCluster(t, s.Cluster, func(cluster *config.Cluster) { cluster.Policy.DefaultProfile = "short" })
	for _, name := range s.ListNames(config.RoleFrontend) {
		restartNodes(s.Cluster, load, []string{name}, func(string) {})
	}
	certificates := load.Stop()
	checkOneEntryPerCertificate(t, s.Cluster, certificates)

	getSigner := func(certificate *testcluster.Certificate) signer {
		return signer{certificate.Owner.Key, certificate.Owner.Account.URL}
	}
	last := s.newAccount(t).obtain(t, "last.test")
	verifier := s.newLandmarkVerifier(t, s.downloadLandmarkForm(t, getSigner(last), last).body)
	lifetimes := map[time.Duration]bool{}
	for _, certificate := range certificates {
		leaf, by := certificate.Certificate, getSigner(certificate)
		lifetimes[leaf.NotAfter.Sub(leaf.NotBefore)] = true
		for index := range s.transports {
			view := s.selectFrontend(index)
			var order acme.Order
			view.post(t, by, certificate.Order.URL, nil).decode(t, http.StatusOK, &order)
			checkEqual(t, "profile of the order", order.Profile, certificate.Order.Profile)
			for _, response := range []*acmeResponse{view.post(t, by, order.Certificate, nil), view.downloadLandmarkForm(t, by, certificate)} {
				result, err := testcluster.VerifyPEM(verifier, response.body, leaf.DNSNames...)
				testutil.RequireNoError(t, err)
				checkEqual(t, "TBSCertificate", string(result.Certificate.RawTBSCertificate), string(leaf.RawTBSCertificate))
			}
		}
	}
	checkEqual(t, "number of different lifetimes", len(lifetimes), 2)
}
