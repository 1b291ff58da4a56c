package node

import (
	"cmp"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
)

// caExpiryNotice leaves time to have a new CA trusted.
const caExpiryNotice = 365 * 24 * time.Hour

// applyExpiryStatus reports expired certificates. The node stays ready, because a proxy may not verify its public one.
func (n *node) applyExpiryStatus(status *nodeapi.RoleStatus) {
	now, isFrontend := time.Now(), n.config.Role == config.RoleFrontend
	if certificate := n.live.CurrentKeys().PublicCertificate; certificate != nil && now.After(certificate.Leaf.NotAfter) {
		if text := "files.public_certificate expired at " + certificate.Leaf.NotAfter.Format(time.RFC3339); isFrontend {
			status.Outage = cmp.Or(status.Outage, text)
		} else {
			status.Fault = text
		}
	}
	if !isFrontend {
		return
	}
	var expiries []time.Time
	for _, ca := range n.live.Current().Cluster.ListActiveCAs() {
		if trusted := n.live.CurrentKeys().Policy.FindCA(ca.ID.TrustAnchorID); trusted != nil { // A reload stores the two in turn.
			expiries = append(expiries, trusted.CA().NotAfter)
		}
	}
	for _, expiry := range expiries {
		switch text := "the CA certificate expired at " + expiry.Format(time.RFC3339); {
		case !slices.ContainsFunc(expiries, now.Before):
			status.Outage = text
		case now.After(expiry):
			status.Fault = text
		case expiry.Sub(now) < caExpiryNotice:
			status.Warnings = append(status.Warnings, "no certificate verifies after the CA certificate expires at "+expiry.Format(time.RFC3339))
		}
	}
}
