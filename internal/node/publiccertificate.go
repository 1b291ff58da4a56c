package node

import (
	"net/url"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/nodeapi"
)

// keepServedCertificate gives reloaded the loaded public certificate if its own lacks the host that a frontend serves.
func (n *node) keepServedCertificate(reloaded *keys) {
	if n.config.Role != config.RoleFrontend || reloaded.publicCertificate == nil {
		return
	}
	servedURL, _ := url.Parse(n.config.Cluster.ACME.URL) // The cluster is checked.
	if reloaded.publicCertificate.Leaf.VerifyHostname(servedURL.Hostname()) != nil {
		reloaded.publicCertificate = n.currentKeys.Load().publicCertificate
	}
}

// applyCertificateStatus reports an expired public certificate. The node stays ready, because a proxy may not verify it.
func (k *keys) applyCertificateStatus(status *nodeapi.RoleStatus) {
	if certificate := k.publicCertificate; certificate != nil && status.Outage == "" && time.Now().After(certificate.Leaf.NotAfter) {
		status.Outage = "files.public_certificate expired at " + certificate.Leaf.NotAfter.Format(time.RFC3339)
	}
}
