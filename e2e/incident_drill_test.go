package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caddyserver/certmagic"
	legoapi "github.com/go-acme/lego/v5/acme/api"
	"github.com/go-acme/lego/v5/certcrypto"
	"github.com/go-acme/lego/v5/certificate"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtctls"
	"heliotrope.example/mtca/verify"
)

// drillSite is a TLS server whose ACME client decides by itself when to renew.
type drillSite struct {
	name           string
	getCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	// checkRenewal is the client's periodic run, which the test starts instead of waiting for hours.
	checkRenewal func()
}

func startLegoSite(t *testing.T, cluster *testcluster.Cluster, name string) drillSite {
	client := registerLegoClient(t, cluster, acme.ChallengeDNS01)
	var current atomic.Pointer[tls.Certificate]
	obtain := func(replacedID string) {
		resource := testutil.Must(client.Certificate.Obtain(t.Context(), certificate.ObtainRequest{Domains: []string{name}, KeyType: certcrypto.EC256, ReplacesCertID: replacedID}))
		current.Store(new(testutil.Must(tls.X509KeyPair(resource.Certificate, resource.PrivateKey))))
	}
	obtain("")
	return drillSite{name, func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }, func() {
		leaf := current.Load().Leaf
		if testutil.Must(client.Certificate.GetRenewalInfo(t.Context(), leaf)).ShouldRenewAt(time.Now(), 0) != nil {
			obtain(testutil.Must(legoapi.MakeARICertID(leaf)))
		}
	}}
}

func startCertmagicSite(t *testing.T, cluster *testcluster.Cluster, name string) drillSite {
	manager, cache := startCertmagic(t, cluster)
	testutil.RequireNoError(t, manager.ManageSync(t.Context(), []string{name}))
	metadataKey := certmagic.StorageKeys.SiteMeta(manager.Issuers[0].IssuerKey(), name)
	return drillSite{name, manager.GetCertificate, func() {
		metadata := testutil.Must(manager.Storage.Load(t.Context(), metadataKey))
		metadata = regexp.MustCompile(`("_retryAfter": ?")[^"]*`).ReplaceAll(metadata, []byte("${1}2000-01-01T00:00:00Z"))
		testutil.RequireNoError(t, manager.Storage.Store(t.Context(), metadataKey, metadata))
		cache.RemoveManaged([]certmagic.SubjectIssuer{{Subject: name}})
		testutil.Must(manager.CacheManagedCertificate(t.Context(), name))
		testutil.RequireNoError(t, cache.RenewManagedCertificates(t.Context()))
	}}
}

// shakeHands returns the certificate of a verified connection to the site.
func (s drillSite) shakeHands(t *testing.T, verifier *verify.Verifier) *x509.Certificate {
	t.Helper()
	clientSide, serverSide := net.Pipe()
	defer clientSide.Close()
	go func() {
		defer serverSide.Close()
		_ = tls.Server(serverSide, &tls.Config{GetCertificate: s.getCertificate, SessionTicketsDisabled: true}).Handshake() // The client reports a failure.
	}()
	client := tls.Client(clientSide, mtctls.NewClientConfig(verifier, s.name))
	testutil.RequireNoError(t, clientSide.SetDeadline(time.Now().Add(testcluster.Timeout)))
	testutil.RequireNoError(t, client.HandshakeContext(t.Context()))
	return client.ConnectionState().PeerCertificates[0]
}

func TestStockSitesFailNoHandshakeInAnIncident(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t)
	checkCommand, verifier, logClient := newAdminCommandChecker(t, cluster), cluster.NewVerifier(t), testutil.Must(logclient.New(cluster.LogURL, nil))
	sites := []drillSite{startLegoSite(t, cluster, "lego.drill.test"), startCertmagicSite(t, cluster, "caddy.drill.test")}
	visitSites := func() (leaves []*x509.Certificate) {
		if snapshot, err := logClient.UpdateSnapshot(t.Context(), verifier.Policy(), nil, logclient.SnapshotOptions{}); err == nil {
			_ = verifier.SetSnapshot(snapshot) // A lagging reader's list is rejected.
		}
		for _, site := range sites {
			leaves = append(leaves, site.shakeHands(t, verifier))
		}
		return leaves
	}
	affected := visitSites()
	for _, site := range sites {
		site.checkRenewal()
	}
	checkCommand(nil, "incident create --name drill --domain drill.test --duration 1s --allow-short", 0, "Its 2 certificates")
	const revokeReplaced = "incident revoke --name drill --replaced --yes"
	checkCommand(nil, revokeReplaced, 0, "There is nothing to revoke.")

	for index, site := range sites {
		waitForCondition(t, site.name+" has renewed", func() bool {
			if !visitSites()[index].Equal(affected[index]) {
				return true
			}
			site.checkRenewal()
			time.Sleep(time.Second)
			return false
		})
		checkCommand(nil, revokeReplaced, 0, "Revoked 1 certificates")
		waitForCondition(t, "the client rejects the replaced certificate", func() bool {
			visitSites()
			_, err := verifier.Verify(affected[index].Raw, verify.Options{})
			return errors.Is(err, verify.ErrRevoked)
		})
	}
}
