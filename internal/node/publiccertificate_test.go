package node

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/provision"
	"heliotrope.example/mtca/internal/testutil"
)

func createReadyFrontend(t *testing.T) (n *node, cluster *config.Cluster, directory string) {
	cluster, directory = testutil.Must(config.LoadCluster("../../deploy/cluster.toml")), t.TempDir()
	testutil.Must(provision.Create(cluster, directory))
	n = testutil.Must(newNode(filepath.Join(directory, "frontend-1", provision.NodeFile)))
	n.loop = eventloop.New()
	t.Cleanup(n.loop.Stop)
	n.role.Store(&role{getStatus: func() nodeapi.RoleStatus { return nodeapi.RoleStatus{Ready: true} }})
	return n, cluster, directory
}

func TestReloadKeepsTheCertificateOfTheServedHost(t *testing.T) {
	n, cluster, directory := createReadyFrontend(t)
	cluster.ACME.URL = "https://renamed.example.com"
	testutil.Must(provision.Update(cluster, directory))
	testutil.Must(n.reload())
	testutil.RequireNoError(t, n.currentKeys.Load().publicCertificate.Leaf.VerifyHostname("acme.example.com"))
}

func TestExpiredPublicCertificateIsAnOutage(t *testing.T) {
	n, _, _ := createReadyFrontend(t)
	if outage := n.getStatus().Outage; outage != "" {
		t.Errorf("a valid certificate gives the outage %q", outage)
	}
	n.currentKeys.Load().publicCertificate.Leaf.NotAfter = time.Now().Add(-time.Second)
	if outage := n.getStatus().Outage; !strings.Contains(outage, "files.public_certificate expired") {
		t.Errorf("an expired certificate gives the outage %q", outage)
	}
}

func TestOnlyAFrontendNeedsItsPublicCertificateToIssue(t *testing.T) {
	n, _, _ := createReadyFrontend(t)
	n.config.Role = config.RoleReader
	n.currentKeys.Load().publicCertificate.Leaf.NotAfter = time.Now().Add(-time.Second)
	if health := nodeapi.AssessHealth([]nodeapi.Status{n.getStatus()}); health.GetSeverity() != nodeapi.SeverityFault {
		t.Errorf("the problems are %v, expected a fault", health.Problems)
	}
}

func TestStatusShowsTheEndOfTheCACertificate(t *testing.T) {
	n, _, _ := createReadyFrontend(t)
	for days, expected := range map[int]nodeapi.Severity{400: nodeapi.SeverityNone, 300: nodeapi.SeverityWarning, -1: nodeapi.SeverityOutage} {
		n.keys.policy.CA().NotAfter = time.Now().AddDate(0, 0, days)
		if health := nodeapi.AssessHealth([]nodeapi.Status{n.getStatus()}); health.GetSeverity() != expected {
			t.Errorf("%d days before the expiry, the problems are %v, expected the severity %d", days, health.Problems, expected)
		}
	}
}
