package node

import (
	"net/url"

	"heliotrope.example/mtca/internal/config"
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
