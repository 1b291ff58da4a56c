package liveconfig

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

// Keys is the checked content of the key and certificate files of a node. A field that the role does not use is zero.
// It is immutable once a Store has published it.
type Keys struct {
	// Signer is the CA's on a sequencer, and the mirror's on a mirror.
	Signer            *mtc.Signer
	SigningKey        crypto.Signer // of Signer
	PublicCertificate *tls.Certificate
	// Trust is what relying parties have; Policy is its parsed form, with the CA certificate.
	Trust  *verify.Trust
	Policy *verify.Policy
	// OwnCA is the part of Policy for config.Node.GetCA. It is nil once that CA is retired.
	OwnCA       *verify.Policy
	MirroredCAs []config.AcceptedCA

	// Identity is the public key of config.Node.GetCA, or of a mirror.
	Identity            config.PublicKey
	InternalCertificate *tls.Certificate
	InternalRoots       *x509.CertPool
	AdminToken          string
	WALArchiveKey       []byte
}

// loadKeys reads all files that settings names, and reports the problems of all of them together.
func loadKeys(settings *config.Node) (*Keys, error) {
	loaded := &Keys{}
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
		loaded.Identity = settings.Mirror.PublicKey
		loaded.MirroredCAs, err = settings.LoadAcceptedCAs()
		problems = append(problems, err)
	}
	load("trust", files.Trust, func() error { return loaded.loadTrust(settings) })
	load("signing_key", files.SigningKey, func() error { return loaded.loadSigner(settings) })
	load("internal_certificate", files.InternalCertificate, func() error { return loaded.loadInternalTLS(settings) })
	load("public_certificate", files.PublicCertificate, func() (err error) {
		loaded.PublicCertificate, err = secretfile.ReadKeyPair(files.PublicCertificate, files.PublicKey)
		return err
	})
	load("wal_archive_key", files.WALArchiveKey, func() (err error) {
		loaded.WALArchiveKey, err = secretfile.ReadHexKey(files.WALArchiveKey, walarchive.KeySize)
		return err
	})
	load("admin_token", files.AdminToken, func() (err error) {
		loaded.AdminToken, err = secretfile.ReadToken(files.AdminToken)
		return err
	})
	return loaded, errors.Join(problems...)
}

func (k *Keys) loadTrust(settings *config.Node) (err error) {
	if k.Trust, err = verify.LoadTrust(settings.Files.Trust); err != nil {
		return err
	}
	if err := settings.Cluster.CheckTrust(k.Trust); err != nil {
		return fmt.Errorf("%s does not match %s: %w", settings.Files.Trust, settings.Files.Cluster, err)
	}
	if k.Policy, err = verify.NewPolicy(k.Trust); err != nil {
		return err
	}
	ca := settings.GetCA()
	if ca.State == config.CARetired {
		k.Identity = settings.Cluster.CA.PublicKey
		return nil
	}
	k.OwnCA = k.Policy.FindCA(ca.ID.TrustAnchorID)
	k.Identity, err = config.NewPublicKey(k.OwnCA.CA().PublicKey)
	return err
}

// checkCAKeys rejects another key for a CA that previous has too. Relying parties have the earlier one.
func (k *Keys) checkCAKeys(previous *Keys) error {
	if k.Policy == nil || previous.Policy == nil {
		return nil
	}
	for _, policy := range k.Policy.ListCAs() {
		before := previous.Policy.FindCA(policy.CA().ID)
		if before == nil {
			continue
		}
		key, err := config.NewPublicKey(policy.CA().PublicKey)
		previousKey, previousErr := config.NewPublicKey(before.CA().PublicKey)
		if err := errors.Join(err, previousErr); err != nil {
			return err
		} else if key != previousKey {
			return fmt.Errorf("files.trust has another key for CA %v than the running node; a new key needs a new ID", policy.CA().ID)
		}
	}
	return nil
}

func (k *Keys) loadSigner(settings *config.Node) error {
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
	if k.Identity != "" && publicKey != k.Identity {
		return fmt.Errorf("%s is not the key of cosigner %s: it does not match %s", path, id, source)
	}
	k.SigningKey = key
	k.Signer, err = mtc.NewSigner(id.TrustAnchorID, key)
	return err
}

func (k *Keys) loadInternalTLS(settings *config.Node) (err error) {
	files := settings.Files
	if k.InternalCertificate, err = secretfile.ReadKeyPair(files.InternalCertificate, files.InternalKey); err != nil {
		return err
	}
	roots, err := inputfile.ReadCertificatesPEM(files.InternalRoots)
	if err != nil {
		return err
	}
	k.InternalRoots = x509.NewCertPool()
	if !k.InternalRoots.AppendCertsFromPEM(roots) {
		return fmt.Errorf("%s contains no PEM certificate", files.InternalRoots)
	}
	leaf := k.InternalCertificate.Leaf
	options := x509.VerifyOptions{Roots: k.InternalRoots, DNSName: settings.Member.GetHost(), CurrentTime: SelectValidationTime(time.Now(), leaf)}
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

// SelectValidationTime returns the time at which a node with the certificate own checks certificates. A time before own
// was issued is wrong, and would keep the node from the peers that can tell it so.
func SelectValidationTime(now time.Time, own *x509.Certificate) time.Time {
	if now.Before(own.NotBefore) {
		return own.NotBefore.Add(own.NotAfter.Sub(own.NotBefore) / 2)
	}
	return now
}

// GetCACertificate returns the CA certificate in DER.
func (k *Keys) GetCACertificate() ([]byte, error) {
	certificates, err := inputfile.DecodeBlocks([]byte(k.OwnCA.CACertificate()), mtc.PEMTypeCertificate)
	if err != nil {
		return nil, err
	}
	return certificates[0].Bytes, nil
}

// NewInternalTLSConfig returns the configuration of both ends of a connection between nodes.
func (k *Keys) NewInternalTLSConfig() *tls.Config {
	if k.InternalCertificate == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{*k.InternalCertificate},
		RootCAs:                k.InternalRoots,
		ClientCAs:              k.InternalRoots,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
	}
}

// GetEarliestExpiry requires at least one TLS certificate.
func (k *Keys) GetEarliestExpiry() time.Time {
	var expiries []time.Time
	for _, certificate := range []*tls.Certificate{k.InternalCertificate, k.PublicCertificate} {
		if certificate != nil {
			expiries = append(expiries, certificate.Leaf.NotAfter)
		}
	}
	return slices.MinFunc(expiries, time.Time.Compare)
}

// GetTokenKey returns nil unless the node's signing key is in a PKCS #11 token.
func (k *Keys) GetTokenKey() *signingkey.TokenKey {
	key, _ := k.SigningKey.(*signingkey.TokenKey)
	return key
}

// DescribeTokenFailure returns why the node cannot sign, or "".
func (k *Keys) DescribeTokenFailure() string {
	if key := k.GetTokenKey(); key != nil {
		if err := key.Err(); err != nil {
			return "the node cannot sign: " + err.Error()
		}
	}
	return ""
}
