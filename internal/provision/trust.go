package provision

import (
	"crypto"
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const caLifetime = 10 * 365 * 24 * time.Hour

// createTrust returns the CA certificate for caKey with the mirror policy of cluster.
func createTrust(cluster *config.Cluster, caKey crypto.PublicKey) (*verify.Trust, error) {
	now := time.Now().Truncate(time.Second)
	certificate, err := mtc.CreateCACertificate(mtc.CA{
		ID: cluster.CA.ID.TrustAnchorID, PublicKey: caKey, PrefixURLs: []string{cluster.Log.URL},
		NotBefore: now.Add(-24 * time.Hour), NotAfter: now.Add(caLifetime),
	})
	if err != nil {
		return nil, err
	}
	trust := &verify.Trust{CACertificate: string(encodeCertificate(certificate)), Quorum: cluster.CA.MirrorQuorum}
	trust.Cosigners = listCosigners(cluster, now)
	_, err = verify.NewPolicy(trust)
	return trust, err
}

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
