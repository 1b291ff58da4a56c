package verify

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/mtc"
)

// Every error of Verify wraps one of these.
var (
	ErrMalformed = errors.New("malformed certificate")
	ErrUntrusted = errors.New("not trusted")
	ErrRevoked   = errors.New("revoked")
	ErrValidity  = errors.New("outside the validity period")
	ErrUsage     = errors.New("not a TLS server certificate")
	ErrName      = errors.New("name mismatch")

	// ErrUnknownLandmark wraps ErrUntrusted. The certificate has no cosignature
	// of the CA and needs a newer snapshot; its standalone form does not.
	ErrUnknownLandmark = fmt.Errorf("%w: unknown landmark", ErrUntrusted)
	// ErrUnknownRevocations wraps ErrUntrusted. The certificate is older than the snapshot, which omits its CA.
	ErrUnknownRevocations = fmt.Errorf("%w: unknown revocations", ErrUntrusted)
)

// Verifier verifies the TLS server certificates of the CAs of one Trust. It is safe for concurrent use.
type Verifier struct {
	policy *Policy
	// cas is policy.ListCAs, and snapshots has an element for each.
	cas       []*Policy
	snapshots atomic.Pointer[[]*snapshotIndex] // never nil
}

// Options contains the parameters of one verification.
type Options struct {
	// Time is the time at which the certificate must be valid. Zero means now.
	Time time.Time
	// Name is a DNS name, in any case and in Unicode or ASCII form, or an IP
	// address. The certificate must be valid for it. Empty skips this check.
	Name string
	// CRLs come from Policy.DecodeCRLs. If there are any, a current one must cover
	// the certificate, and none may list it, whatever the time of the revocation.
	CRLs []*CRL
}

// Result describes a valid certificate.
type Result struct {
	// Certificate aliases the DER input.
	Certificate *x509.Certificate
	// Serial is unique among the certificates of the CA with the ID Issuer.
	Issuer      mtc.TrustAnchorID
	Serial      mtc.Serial
	LeafHash    mtc.Hash
	Subtree     mtc.Subtree
	SubtreeHash mtc.Hash
	// Standalone is true if the certificate has a cosignature of the CA, which gives its form.
	Standalone bool
	// LandmarkRelative is true if the snapshot contains the subtree, as part of
	// landmark number Landmark. Otherwise Mirrors lists the quorum whose
	// cosignatures were verified.
	LandmarkRelative bool
	Landmark         uint64
	Mirrors          []mtc.TrustAnchorID
}

// NewVerifier returns a verifier for a trust configuration. Without a snapshot
// it accepts only standalone certificates.
func NewVerifier(trust *Trust, snapshot *Snapshot) (*Verifier, error) {
	policy, err := NewPolicy(trust)
	if err != nil {
		return nil, err
	}
	return policy.NewVerifier(snapshot)
}

// NewVerifier returns a verifier for a snapshot, which may be nil. Verifiers of
// one Policy share its keys and its cache of verified cosignatures.
func (p *Policy) NewVerifier(snapshot *Snapshot) (*Verifier, error) {
	verifier := &Verifier{policy: p, cas: p.ListCAs()}
	if err := verifier.SetSnapshot(snapshot); err != nil {
		return nil, err
	}
	return verifier, nil
}

// SetSnapshot replaces the snapshot of all later verifications. It rejects one with an older
// revocation list than the current one's, or with none, and then changes nothing.
func (v *Verifier) SetSnapshot(snapshot *Snapshot) error {
	parts, err := snapshot.SplitByCA(v.policy)
	if err != nil {
		return err
	}
	indexes := make([]*snapshotIndex, len(parts))
	for i, part := range parts {
		if indexes[i], err = indexSnapshot(part); err != nil {
			return err
		}
		if part.CAID == "" {
			indexes[i].omissionTime = snapshot.findUpdateTime()
		}
	}
	for {
		current := v.snapshots.Load()
		for i, index := range indexes {
			if number := index.revocations.Number; current != nil && number < (*current)[i].revocations.Number {
				return fmt.Errorf("snapshot has revocation list %d, but the verifier has the later list %d", number, (*current)[i].revocations.Number)
			}
		}
		if v.snapshots.CompareAndSwap(current, &indexes) {
			return nil
		}
	}
}

// Policy returns the verifier's cosigner policy.
func (v *Verifier) Policy() *Policy { return v.policy }

// TrustAnchorIDs returns the IDs that a TLS client requests in its trust_anchors
// extension, for each CA: the newest landmark group of each log, or the CA ID if the snapshot
// has no unexpired landmark, whose number would only identify the client (Section 8.2.1).
func (v *Verifier) TrustAnchorIDs() []mtc.TrustAnchorID {
	var ids []mtc.TrustAnchorID
	for i, snapshot := range *v.snapshots.Load() {
		caID, earlierCount := v.cas[i].ca.ID, len(ids)
		for _, logNumber := range slices.Sorted(maps.Keys(snapshot.latestLandmarks)) {
			if latest := snapshot.latestLandmarks[logNumber]; latest.IsActive(time.Now()) {
				ids = append(ids, mtc.LandmarkGroupID(caID, logNumber, latest.Number))
			}
		}
		if len(ids) == earlierCount {
			ids = append(ids, caID)
		}
	}
	return ids
}

// Verify checks a DER certificate: its proof and cosignatures (Section 7.2),
// revocation, validity period, key usage, critical extensions and name.
func (v *Verifier) Verify(der []byte, options Options) (*Result, error) {
	certificate, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	result := &Result{Serial: certificate.Serial, LeafHash: mtc.HashLeaf(certificate.Entry), Subtree: certificate.Proof.Subtree}
	if result.Certificate, err = x509.ParseCertificate(der); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	caIndex := v.policy.findIssuerIndex(result.Certificate.RawIssuer)
	issuer, snapshot := v.cas[caIndex], (*v.snapshots.Load())[caIndex]
	if !bytes.Equal(result.Certificate.RawIssuer, issuer.issuerName) {
		return nil, fmt.Errorf("%w: the issuer is %s, not %s", ErrUntrusted, describeIssuer(result.Certificate), v.policy.describeCAs())
	}
	result.Issuer = issuer.ca.ID
	if err := issuer.checkSerial(snapshot, result.Serial); err != nil {
		return nil, err
	}
	if err := issuer.verifyProof(snapshot, &certificate.Proof, result); err != nil {
		return nil, err
	}
	if options.Time.IsZero() {
		options.Time = time.Now()
	}
	if err := checkProfile(result.Certificate, issuer.ca, options); err != nil {
		return nil, err
	}
	if len(options.CRLs) > 0 {
		err = checkCRLs(options.CRLs, result, options.Time)
	} else {
		err = snapshot.checkCoverage(result)
	}
	if err != nil {
		return nil, err
	}
	return result, nil
}

func describeIssuer(certificate *x509.Certificate) string {
	if id, err := mtc.ParseIssuerName(certificate.RawIssuer); err == nil {
		return id.String()
	}
	return fmt.Sprintf("%q", certificate.Issuer)
}

func (p *Policy) checkSerial(snapshot *snapshotIndex, serial mtc.Serial) error {
	if ca := p.ca; serial < ca.MinSerial || serial > ca.MaxSerial {
		return fmt.Errorf("%w: %s is outside the CA certificate's range, %s to %s",
			ErrRevoked, serial.Describe(), ca.MinSerial.Describe(), ca.MaxSerial.Describe())
	}
	return snapshot.checkRevocation(serial)
}

// verifyProof performs steps 10 to 12 of Section 7.2 and completes result.
func (p *Policy) verifyProof(snapshot *snapshotIndex, proof *mtc.Proof, result *Result) (err error) {
	result.SubtreeHash, err = mtc.EvaluateInclusionProof(proof.Subtree, result.Serial.Index(), result.LeafHash, proof.InclusionProof)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	logNumber := result.Serial.LogNumber()
	_, result.Standalone = proof.FindSignature(p.ca.ID)
	if trusted, found := snapshot.subtrees[subtreeKey{logNumber, proof.Subtree}]; found {
		if result.SubtreeHash != trusted.Hash {
			return fmt.Errorf("%w: the proof gives hash %v for subtree %v, but landmark %d has %v",
				ErrUntrusted, result.SubtreeHash, proof.Subtree, trusted.Landmark, trusted.Hash)
		}
		result.LandmarkRelative, result.Landmark = true, trusted.Landmark
		return nil
	}
	if !result.Standalone {
		return fmt.Errorf("%w: the certificate has no cosignature of the CA, and subtree %v of log %d is not in the snapshot; "+
			"update the snapshot or use the standalone certificate", ErrUnknownLandmark, proof.Subtree, logNumber)
	}
	result.Mirrors, err = p.verifySubtree(logNumber, proof, result.SubtreeHash)
	return err
}
