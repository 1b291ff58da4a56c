package provision

import (
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/verify"
)

// listCosigners returns the mirrors that relying parties may require at a time.
func listCosigners(cluster *config.Cluster, now time.Time) (cosigners []verify.Cosigner) {
	for _, mirror := range cluster.ListPolicyMirrors(now.Add(-config.PolicyPublicationDelay)) {
		cosigners = append(cosigners, verify.Cosigner{ID: mirror.ID.TrustAnchorID, PublicKey: mirror.PublicKey.DER(), URL: mirror.GetMonitoringURL()})
	}
	return cosigners
}

// addTrust adds the trust configuration to the directory at path.
func (p *provisioner) addTrust(path string) error {
	text, err := p.trust.Marshal()
	p.addPublic(filepath.Join(path, TrustFile), text)
	return err
}
