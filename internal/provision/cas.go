package provision

import (
	"crypto"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/signingkey"
	"heliotrope.example/mtca/mtc"
)

const caLifetime = 10 * 365 * 24 * time.Hour

// successorKeyFile, under the name of each successor, holds its key until the sequencer gets it.
const successorKeyFile = "provisioning/" + signingKeyFile

// prepareSigningKey returns the content of a key file and its public key: those of keyFile if that is set, or else new ones.
func prepareSigningKey(scheme mtc.Scheme, id config.ID, keyFile string) ([]byte, crypto.PublicKey, error) {
	if keyFile == "" {
		key, err := mtc.GenerateKey(scheme)
		if err != nil {
			return nil, nil, err
		}
		content, err := secretfile.MarshalPrivateKey(key)
		return content, key.Public(), err
	}
	key, err := signingkey.Load(keyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("the key of %v: %w", id, err)
	}
	verifier, err := mtc.NewVerifier(id.TrustAnchorID, key.Public())
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", keyFile, err)
	}
	if verifier.Scheme() != scheme {
		return nil, nil, fmt.Errorf("%s has a key for %s, expected the CA's signature scheme %s", keyFile, verifier.Scheme(), scheme)
	}
	content, err := secretfile.Read(keyFile)
	return content, key.Public(), err
}

// addCAs creates the key and the certificate of each CA that has none, and gives the keys of the online CAs to the
// sequencer replicas that lack them.
func (p *provisioner) addCAs(previous *config.Cluster) error {
	for _, ca := range p.cluster.ListCAs() {
		var key []byte
		var err error
		isNew := int(ca.Index) == len(p.caCertificates)
		if isNew {
			if key, err = p.createCA(ca); err != nil {
				return err
			}
		}
		source := ca.FormatFileName(successorKeyFile)
		if ca.Index == 0 {
			source = filepath.Join(previous.ListRole(config.RoleSequencer)[0].Name, signingKeyFile)
		}
		for _, member := range p.cluster.ListRole(config.RoleSequencer) {
			_, wasMember := previous.FindMember(member.Name)
			if ca.State != config.CAOnline || !isNew && wasMember && previous.ListCAs()[ca.Index].State == config.CAOnline {
				continue
			}
			path := filepath.Join(member.Name, ca.FormatFileName(signingKeyFile))
			if _, err := os.Lstat(p.getPath(path)); err == nil && !isNew {
				continue
			}
			if key == nil {
				if key, err = os.ReadFile(p.getPath(source)); err != nil {
					return fmt.Errorf("%s needs the key of CA %v: %w", member.Name, ca.ID, err)
				}
			}
			p.addSecret(path, key)
		}
	}
	p.trust = p.trust.WithCertificates(p.caCertificates...)
	return nil
}

// createCA returns the content of the key file of a new CA.
func (p *provisioner) createCA(ca config.ListedCA) ([]byte, error) {
	key, publicKey, err := prepareSigningKey(p.cluster.CA.SignatureScheme, ca.ID, ca.KeyFile)
	if err != nil {
		return nil, err
	}
	now := time.Now().Truncate(time.Second)
	der, err := mtc.CreateCACertificate(mtc.CA{
		ID: ca.ID.TrustAnchorID, PublicKey: publicKey, PrefixURLs: []string{ca.FormatPrefixURL(p.cluster.Log.URL)},
		NotBefore: now.Add(-24 * time.Hour), NotAfter: now.Add(caLifetime),
	})
	if err != nil {
		return nil, err
	}
	p.caCertificates = append(p.caCertificates, string(encodeCertificate(der)))
	p.addPublic(ca.FormatFileName(CACertificateFile), encodeCertificate(der))
	if ca.Index > 0 {
		p.addSecret(ca.FormatFileName(successorKeyFile), key)
	}
	return key, nil
}

// readCACertificates reads the certificates that createCA wrote.
func (p *provisioner) readCACertificates() error {
	for _, ca := range p.cluster.ListCAs() {
		certificate, err := os.ReadFile(p.getPath(ca.FormatFileName(CACertificateFile)))
		if err != nil {
			return err
		}
		p.caCertificates = append(p.caCertificates, string(certificate))
	}
	p.trust = p.trust.WithCertificates(p.caCertificates...)
	return nil
}
