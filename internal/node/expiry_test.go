package node

import (
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
)

func TestExpiredPublicCertificateIsAnOutage(t *testing.T) {
	n, _, _ := createReadyFrontend(t)
	if outage := n.getStatus().Outage; outage != "" {
		t.Errorf("a valid certificate gives the outage %q", outage)
	}
	n.live.CurrentKeys().PublicCertificate.Leaf.NotAfter = time.Now().Add(-time.Second)
	if outage := n.getStatus().Outage; !strings.Contains(outage, "files.public_certificate expired") {
		t.Errorf("an expired certificate gives the outage %q", outage)
	}
}

func TestOnlyAFrontendNeedsItsPublicCertificateToIssue(t *testing.T) {
	n, _, _ := createReadyFrontend(t)
	n.config.Role = config.RoleReader
	n.live.CurrentKeys().PublicCertificate.Leaf.NotAfter = time.Now().Add(-time.Second)
	if health := nodeapi.AssessHealth([]nodeapi.Status{n.getStatus()}); health.GetSeverity() != nodeapi.SeverityFault {
		t.Errorf("the problems are %v, expected a fault", health.Problems)
	}
}

func TestStatusShowsTheEndOfTheCACertificate(t *testing.T) {
	n, _, _ := createReadyFrontend(t)
	for days, expected := range map[int]nodeapi.Severity{400: nodeapi.SeverityNone, 300: nodeapi.SeverityWarning, -1: nodeapi.SeverityOutage} {
		n.keys.Policy.CA().NotAfter = time.Now().AddDate(0, 0, days)
		if health := nodeapi.AssessHealth([]nodeapi.Status{n.getStatus()}); health.GetSeverity() != expected {
			t.Errorf("%d days before the expiry, the problems are %v, expected the severity %d", days, health.Problems, expected)
		}
	}
}
