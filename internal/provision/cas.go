package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const caLifetime = 10 * 365 * 24 * time.Hour

// getCertificateFile returns the name of the CA's certificate, at the top of the output directory and on each mirror.
func getCertificateFile(ca config.ListedCA) string {
	if ca.Index == 0 {
		return CACertificateFile
	}
	return fmt.Sprintf("ca-%d.pem", ca.Index+1)
}

// getReserveKeyPath returns where the key of a reserve CA waits for its activation.
func getReserveKeyPath(ca config.ListedCA) string {
	return filepath.Join(filepath.Dir(RecordFile), ca.FormatName("reserve"), signingKeyFile)
}

// addCAs creates the key and the certificate of each CA that is missing from previous, gives each new sequencer replica the key of its CA,
// and sets the CAs of p.trust. previous is nil for a new cluster.
func (p *provisioner) addCAs(previous *config.Cluster) error {
	var trusted []verify.FurtherCA
	p.caCertificates = make(map[int]string)
	for _, ca := range p.cluster.ListCAs() {
		var err error
		switch isNew := previous == nil || ca.Index > len(previous.FurtherCAs); {
		case isNew && ca.State == config.CARetired:
			err = fmt.Errorf(`CA %v is new, so its state cannot be "retired"`, ca.ID)
		case isNew:
			err = p.createCA(ca)
		default:
			err = p.updateCA(ca, previous.GetCA(ca.Index))
		}
		if err != nil {
			return err
		}
		if ca.State != config.CARetired {
			trusted = append(trusted, verify.FurtherCA{Certificate: p.caCertificates[ca.Index], IsReserve: ca.State == config.CAReserve})
		}
	}
	// The first CA of the trust file stays until it retires, because --log-url and a monitor's state belong to it.
	first := slices.IndexFunc(trusted, func(ca verify.FurtherCA) bool { return ca.Certificate == p.trust.CACertificate })
	if first < 0 {
		first = slices.IndexFunc(trusted, func(ca verify.FurtherCA) bool { return !ca.IsReserve })
	}
	p.trust.CACertificate = trusted[first].Certificate
	p.trust.FurtherCAs = slices.Delete(trusted, first, first+1)
	_, err := verify.NewPolicy(p.trust)
	return err
}

func (p *provisioner) createCA(ca config.ListedCA) error {
	content, publicKey, err := prepareSigningKey(p.cluster.CA.SignatureScheme, ca.ID.TrustAnchorID, ca.KeyFile)
	if err != nil {
		return err
	}
	if ca.State == config.CAReserve {
		p.addSecret(getReserveKeyPath(ca), content)
	}
	for _, member := range ca.ListReplicas() {
		p.addSecret(filepath.Join(member.Name, signingKeyFile), content)
	}
	now := time.Now().Truncate(time.Second)
	der, err := mtc.CreateCACertificate(mtc.CA{
		ID: ca.ID.TrustAnchorID, PublicKey: publicKey, PrefixURLs: []string{ca.Log.URL},
		NotBefore: now.Add(-24 * time.Hour), NotAfter: now.Add(caLifetime),
	})
	p.caCertificates[ca.Index] = string(encodeCertificate(der))
	p.addPublic(getCertificateFile(ca), encodeCertificate(der))
	return err
}

// updateCA takes the certificate of a CA that was not retired before from the trust file, and copies its key to its new replicas.
func (p *provisioner) updateCA(ca, before config.ListedCA) error {
	if before.State == config.CARetired {
		certificate, err := os.ReadFile(p.getPath(getCertificateFile(ca)))
		p.caCertificates[ca.Index] = string(certificate)
		return err
	}
	policy, err := verify.NewPolicy(p.trust)
	if err != nil {
		return err
	}
	if policy = policy.FindCA(ca.ID.TrustAnchorID); policy == nil {
		return fmt.Errorf("%s does not contain CA %v", p.getPath(TrustFile), ca.ID)
	}
	p.caCertificates[ca.Index] = policy.CACertificate()
	expectedKey, err := config.NewPublicKey(policy.CA().PublicKey)
	if ca.Index == 0 && ca.State == config.CARetired {
		p.cluster.CA.PublicKey = expectedKey
	}
	source := getReserveKeyPath(ca)
	if before.State == config.CAActive {
		source = filepath.Join(before.ListReplicas()[0].Name, signingKeyFile)
	}
	replicas := ca.ListReplicas()
	for _, member := range replicas[min(len(before.ListReplicas()), len(replicas)):] {
		publicKey, err := p.createSigningKey(ca.ID, p.getPath(source), member)
		if err != nil {
			return fmt.Errorf("%s needs a copy of the CA key: %w", member.Name, err)
		}
		if actualKey, _ := config.NewPublicKey(publicKey); actualKey != expectedKey { // An error gives an empty key.
			return fmt.Errorf("%s is not the key of CA %v", p.getPath(source), ca.ID)
		}
	}
	return err
}

// listMirroredCAs returns the CAs that the operator's mirrors accept. They keep serving the logs of a retired one.
func listMirroredCAs(cluster *config.Cluster) []config.ListedCA {
	return slices.DeleteFunc(cluster.ListCAs(), func(ca config.ListedCA) bool { return ca.State == config.CAReserve })
}

// addMirroredCertificates gives a mirror the certificates of the CAs that previous, which may be nil, does not mirror.
func (p *provisioner) addMirroredCertificates(member config.Member, previous *config.Cluster) error {
	for _, ca := range listMirroredCAs(p.cluster) {
		if previous != nil && ca.Index <= len(previous.FurtherCAs) && previous.GetCA(ca.Index).State != config.CAReserve {
			continue
		}
		name := getCertificateFile(ca)
		path := filepath.Join(member.Name, name)
		if isMatch, err := p.newCertificateMatcher(member)(name, name); previous != nil && !isMatch && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s exists, and is not the certificate of CA %v; rename it, and its certificate_file in %s", p.getPath(path), ca.ID, NodeFile)
		}
		p.addPublic(path, []byte(p.caCertificates[ca.Index]))
	}
	return nil
}

// newCertificateMatcher compares the IDs and keys of CAs, for the mirror member.
func (p *provisioner) newCertificateMatcher(member config.Member) config.CertificateMatcher {
	return func(editedPath, generatedName string) (bool, error) {
		if !filepath.IsAbs(editedPath) {
			editedPath = p.getPath(filepath.Join(member.Name, editedPath))
		}
		edited, err := inputfile.Load(editedPath, verify.DecodeCACertificate)
		if err != nil {
			return false, err
		}
		index := slices.IndexFunc(p.cluster.ListCAs(), func(ca config.ListedCA) bool { return getCertificateFile(ca) == generatedName })
		generated, err := verify.DecodeCACertificate([]byte(p.caCertificates[index]))
		if err != nil {
			return false, err
		}
		editedKey, editedErr := config.NewPublicKey(edited.PublicKey)
		generatedKey, generatedErr := config.NewPublicKey(generated.PublicKey)
		return edited.ID == generated.ID && editedKey == generatedKey, errors.Join(editedErr, generatedErr)
	}
}
