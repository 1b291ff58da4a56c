package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

// slowSite responds to http-01 for owner, but only after release is closed.
type slowSite struct {
	requested, release chan struct{}
}

func startSlowSite(t *testing.T, cluster *testcluster.Cluster, owner *account) slowSite {
	site := slowSite{make(chan struct{}, 1), make(chan struct{})}
	serveHTTP01(t, cluster, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case site.requested <- struct{}{}:
		default:
		}
		select {
		case <-site.release:
			fmt.Fprint(writer, owner.Account.KeyAuthorization(path.Base(request.URL.Path)))
		case <-request.Context().Done():
		}
	}))
	return site
}

func TestSlowChecksAreSuspendedAndResumed(t *testing.T) {
	t.Parallel()
	resolver := testutil.Must(testdns.Start(testdns.Config{}))
	t.Cleanup(func() { _ = resolver.Close() })
	s := startACMEServer(t, "--resolver", resolver.Address())
	first, second := s.selectFrontend(0), s.selectFrontend(1)
	owner := second.newAccount(t)
	owner.Solver = acmeclient.DNSSolver{ChangeRecord: func(_ context.Context, _, name, value string) error { return resolver.AddRecord(name, "TXT", value) }}
	var certificates []*testcluster.Certificate

	t.Run("the client disconnects", func(t *testing.T) {
		site, order := startSlowSite(t, s.Cluster, owner), owner.createOrder(t, newOrderRequest("disconnect.test"))
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-site.requested
			cancel()
		}()
		_, err := first.postRequest(ctx, owner.signer, s.fetchChallenge(t, owner, order, acme.ChallengeHTTP01).URL, "{}")
		checkEqual(t, "the request was canceled", errors.Is(err, context.Canceled), true)
		time.Sleep(5 * time.Second) // A validation waits at least this long for the site.
		close(site.release)
		second.pollUntil(t, owner, order.URL, acme.StatusReady)
	})
	t.Run("the frontend dies during validation and CAA", func(t *testing.T) {
		site := startSlowSite(t, s.Cluster, owner)
		// Clients poll the challenge, the authorization or the order, and each poll must resume the validation.
		orders := []*acmeclient.Order{owner.createOrder(t, newOrderRequest("a.test")), owner.createOrder(t, newOrderRequest("b.test")), owner.createOrder(t, newOrderRequest("c.test"))}
		var urls []string
		for _, order := range orders {
			urls = append(urls, s.fetchChallenge(t, owner, order, acme.ChallengeHTTP01).URL)
		}
		slowCAA, key := owner.prepare(t, "caa.test"), generateKey(t)
		resolver.SetFailure("caa.test", dns.TypeCAA, testdns.Drop)
		urls = append(urls, slowCAA.Finalize)
		// The challenges ignore the member "csr".
		for _, response := range postConcurrently(t, len(urls), func(index int) (*acmeResponse, error) {
			return first.postRequest(t.Context(), owner.signer, urls[index], newFinalizeRequest(key, "caa.test"))
		}) {
			response.checkObjectStatus(t, acme.StatusProcessing)
		}
		s.KillNodes("frontend-1")
		close(site.release)
		resolver.SetFailure("caa.test", dns.TypeCAA, 0)
		second.pollUntil(t, owner, urls[0], acme.StatusValid)
		second.pollUntil(t, owner, orders[1].Authorizations[0], acme.StatusValid)
		second.pollUntil(t, owner, orders[2].URL, acme.StatusReady)
		second.post(t, owner.signer, slowCAA.Finalize, newFinalizeRequest(generateKey(t), "caa.test")).decode(t, http.StatusOK, nil)
		certificates = append(certificates, second.downloadCertificate(t, owner, slowCAA.URL, "caa.test"))
		checkEqual(t, "the certificate has the key of the first CSR", key.PublicKey.Equal(certificates[0].Certificate.PublicKey), true)
	})
	t.Run("the mirrors are slow", func(t *testing.T) {
		order, mirrors := owner.prepare(t, "mirrors.test"), s.ListNames(config.RoleMirror)
		s.SignalNodes(syscall.SIGSTOP, mirrors...)
		response := second.post(t, owner.signer, order.Finalize, newFinalizeRequest(generateKey(t), "mirrors.test"))
		poll := second.post(t, owner.signer, order.URL, nil)
		s.SignalNodes(syscall.SIGCONT, mirrors...)
		checkEqual(t, "Location", response.checkObjectStatus(t, acme.StatusProcessing).Header.Get("Location"), order.URL)
		poll.checkObjectStatus(t, acme.StatusProcessing)
		certificates = append(certificates, second.downloadCertificate(t, owner, order.URL, "mirrors.test"))
	})
	checkOneEntryPerCertificate(t, s.Cluster, certificates)
}
