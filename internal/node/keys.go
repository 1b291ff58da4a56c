package node

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/signingkey"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// keys is the checked content of the key and certificate files of a node. A field that the role does not use is zero.
type keys struct {
	// signer is the CA's on a sequencer, and the mirror's on a mirror.
	signer            *mtc.Signer
	signingKey        crypto.Signer // of signer
	publicCertificate *tls.Certificate
	// trust is what relying parties have; policy is its parsed form, with the CA certificate.
	trust  *verify.Trust
	policy *verify.Policy
	// ownCA is the part of policy for config.Node.GetCA. It is nil once that CA is retired.
	ownCA       *verify.Policy
	mirroredCAs []config.AcceptedCA

	// identity is the public key of config.Node.GetCA, or of a mirror.
	identity            config.PublicKey
	internalCertificate *tls.Certificate
	internalRoots       *x509.CertPool
	adminToken          string
	walArchiveKey       []byte
}

// loadKeys reads all files that settings names, and reports the problems of all of them together.
func loadKeys(settings *config.Node) (*keys, error) {
	loaded := &keys{}
	var problems []error
	load := func(key, path string, read func() error) {
		if path == "" {
			return
		}
		if err := read(); err != nil {
			problems = append(problems, fmt.Errorf("files.%s: %w", key, err))
		}
	}
	files := settings.Files
	if settings.Mirror != nil {
		var err error
		loaded.identity = settings.Mirror.PublicKey
		loaded.mirroredCAs, err = settings.LoadAcceptedCAs()
		problems = append(problems, err)
	}
	load("trust", files.Trust, func() error { return loaded.loadTrust(settings) })
	load("signing_key", files.SigningKey, func() error { return loaded.loadSigner(settings) })
	load("internal_certificate", files.InternalCertificate, func() error { return loaded.loadInternalTLS(settings) })
	load("public_certificate", files.PublicCertificate, func() (err error) {
		loaded.publicCertificate, err = secretfile.ReadKeyPair(files.PublicCertificate, files.PublicKey)
		return err
	})
	load("wal_archive_key", files.WALArchiveKey, func() (err error) {
		loaded.walArchiveKey, err = secretfile.ReadHexKey(files.WALArchiveKey, walarchive.KeySize)
		return err
	})
	load("admin_token", files.AdminToken, func() (err error) {
		loaded.adminToken, err = secretfile.ReadToken(files.AdminToken)
		return err
	})
	return loaded, errors.Join(problems...)
}

func (k *keys) loadTrust(settings *config.Node) (err error) {
	if k.trust, err = verify.LoadTrust(settings.Files.Trust); err != nil {
		return err
	}
	if err := settings.Cluster.CheckTrust(k.trust); err != nil {
		return fmt.Errorf("%s does not match %s: %w", settings.Files.Trust, settings.Files.Cluster, err)
	}
	if k.policy, err = verify.NewPolicy(k.trust); err != nil {
		return err
	}
	ca := settings.GetCA()
	if ca.State == config.CARetired {
		k.identity = settings.Cluster.CA.PublicKey
		return nil
	}
	k.ownCA = k.policy.FindCA(ca.ID.TrustAnchorID)
	k.identity, err = config.NewPublicKey(k.ownCA.CA().PublicKey)
	return err
}

func (k *keys) loadSigner(settings *config.Node) error {
	path := settings.Files.SigningKey
	key, err := signingkey.Load(path)
	if err != nil {
		return err
	}
	publicKey, err := config.NewPublicKey(key.Public())
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var id config.ID
	var source string
	if settings.Mirror != nil {
		id, source = settings.Mirror.ID, "mirror.public_key"
	} else {
		id, source = settings.GetCA().ID, "the CA certificate in "+settings.Files.Trust
	}
	if k.identity != "" && publicKey != k.identity {
		return fmt.Errorf("%s is not the key of cosigner %s: it does not match %s", path, id, source)
	}
	k.signingKey = key
	k.signer, err = mtc.NewSigner(id.TrustAnchorID, key)
	return err
}

func (k *keys) loadInternalTLS(settings *config.Node) (err error) {
	files := settings.Files
	if k.internalCertificate, err = secretfile.ReadKeyPair(files.InternalCertificate, files.InternalKey); err != nil {
		return err
	}
	roots, err := inputfile.ReadCertificatesPEM(files.InternalRoots)
	if err != nil {
		return err
	}
	k.internalRoots = x509.NewCertPool()
	if !k.internalRoots.AppendCertsFromPEM(roots) {
		return fmt.Errorf("%s holds no PEM certificate", files.InternalRoots)
	}
	leaf := k.internalCertificate.Leaf
	options := x509.VerifyOptions{Roots: k.internalRoots, DNSName: settings.Member.GetHost(), CurrentTime: selectValidationTime(time.Now(), leaf)}
	if _, err := leaf.Verify(options); err != nil {
		return fmt.Errorf("checking %s against %s: %w", files.InternalCertificate, files.InternalRoots, err)
	}
	if units := leaf.Subject.OrganizationalUnit; !slices.Equal(units, []string{string(settings.Role)}) {
		return fmt.Errorf("%s is a certificate for the role %q, expected %q", files.InternalCertificate, units, settings.Role)
	}
	if name := leaf.Subject.CommonName; name != settings.Name {
		return fmt.Errorf("%s is a certificate for the node %q, expected %q", files.InternalCertificate, name, settings.Name)
	}
	return nil
}

// getCACertificate returns the CA certificate in DER.
func (k *keys) getCACertificate() ([]byte, error) {
	certificates, err := inputfile.DecodeBlocks([]byte(k.ownCA.CACertificate()), mtc.PEMTypeCertificate)
	if err != nil {
		return nil, err
	}
	return certificates[0].Bytes, nil
}

// newInternalTLSConfig returns the configuration of both ends of a connection between nodes.
func (k *keys) newInternalTLSConfig() *tls.Config {
	if k.internalCertificate == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{*k.internalCertificate},
		RootCAs:                k.internalRoots,
		ClientCAs:              k.internalRoots,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
	}
}

// getEarliestExpiry requires at least one TLS certificate.
func (k *keys) getEarliestExpiry() time.Time {
	var expiries []time.Time
	for _, certificate := range []*tls.Certificate{k.internalCertificate, k.publicCertificate} {
		if certificate != nil {
			expiries = append(expiries, certificate.Leaf.NotAfter)
		}
	}
	return slices.MinFunc(expiries, time.Time.Compare)
}
