package provision

import (
	"errors"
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

// addTrustFiles publishes the CAs, and the mirror policy once every unexpired certificate satisfies it. Relying parties
// get the CAs that are not retired, and nodes all, because they still verify the old logs.
func (p *provisioner) addTrustFiles() error {
	p.trust.Cosigners = listCosigners(p.cluster, time.Now())
	if _, err := verify.NewPolicy(p.trust); err != nil {
		return err
	}
	var online, reserve []string
	var errs []error
	addTrust := func(path string, certificates ...string) {
		text, err := p.trust.WithCertificates(certificates...).Marshal()
		p.addPublic(path, text)
		errs = append(errs, err)
	}
	for _, ca := range p.cluster.ListCAs() {
		certificate := p.caCertificates[ca.Index]
		switch ca.State {
		case config.CAOnline:
			online = append(online, certificate)
		case config.CAReserve:
			reserve = append(reserve, certificate)
		}
		if ca.Index > 0 {
			addTrust(ca.FormatFileName(TrustFile), certificate)
		}
		for _, mirror := range p.cluster.ListRole(config.RoleMirror) {
			if ca.State == config.CAOnline {
				p.addPublic(filepath.Join(mirror.Name, ca.FormatFileName(CACertificateFile)), []byte(certificate))
			}
		}
	}
	addTrust(TrustFile, append(online, reserve...)...) // A snapshot needs the revocation list of the first.
	for _, member := range p.cluster.ListMembers() {
		if member.Role != config.RoleMirror {
			addTrust(filepath.Join(member.Name, TrustFile), p.caCertificates...)
		}
	}
	return errors.Join(errs...)
}
