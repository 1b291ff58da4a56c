package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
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

// hasOutdatedCAs reports whether the trust file of a sequencer replica has other CAs than p.trust, like a copy that was published earlier.
func (p *provisioner) hasOutdatedCAs(member config.Member) bool {
	trust, err := verify.LoadTrust(p.getPath(filepath.Join(member.Name, TrustFile)))
	return err == nil && (trust.CACertificate != p.trust.CACertificate || !slices.Equal(trust.FurtherCAs, p.trust.FurtherCAs))
}

// addSequencerTrust gives a sequencer replica the current CAs, and the mirrors of its own trust file or else of another replica's.
// Relying parties may still require those, although p.trust has a later policy.
func (p *provisioner) addSequencerTrust(member config.Member) error {
	sources := p.previousReplicas
	if slices.ContainsFunc(sources, func(source config.Member) bool { return source.Name == member.Name }) {
		sources = slices.Concat([]config.Member{member}, sources)
	}
	for _, source := range sources {
		trust, err := verify.LoadTrust(p.getPath(filepath.Join(source.Name, TrustFile)))
		if errors.Is(err, fs.ErrNotExist) { // The operator has moved the directory to its machine.
			continue
		} else if err != nil {
			return err
		}
		trust.CACertificate, trust.FurtherCAs = p.trust.CACertificate, p.trust.FurtherCAs
		text, err := trust.Marshal()
		p.addPublic(filepath.Join(member.Name, TrustFile), text)
		return err
	}
	for _, mirror := range p.cluster.Mirrors {
		if !mirror.Until.IsZero() && !mirror.IsTrustedBy(p.trust) {
			return fmt.Errorf("%s is missing, and relying parties may still require the replaced mirror %v; put the %s of a sequencer replica there, "+
				"or the one that was published 30 days ago", p.getPath(filepath.Join(sources[0].Name, TrustFile)), mirror.ID, TrustFile)
		}
	}
	return p.addTrust(member.Name)
}
