package verify

import (
	"errors"
	"fmt"
	"slices"

	"heliotrope.example/mtca/mtc"
)

// Policy requires the cosignatures of a CA and of a quorum of its mirrors
// (Section 7.3). It is safe for concurrent use.
type Policy struct {
	ca         *mtc.CA
	issuerName []byte
	quorum     int
	// cosigners contains the CA, then the mirrors. All IDs and keys are distinct.
	cosigners []*mtc.Verifier
	cache     *signatureCache

	certificate string
	isReserve   bool
	// further contains the policies of Trust.FurtherCAs, whose IDs and keys are distinct.
	further []*Policy
}

// NewPolicy checks a trust configuration and decodes its keys.
func NewPolicy(trust *Trust) (*Policy, error) {
	ca, err := DecodeCACertificate([]byte(trust.CACertificate))
	if err != nil {
		return nil, fmt.Errorf(`trust configuration: "ca_certificate": %w`, err)
	}
	if trust.Quorum < 0 || trust.Quorum > len(trust.Cosigners) {
		return nil, fmt.Errorf(`trust configuration: "quorum" is %d, but "cosigners" has %d elements`, trust.Quorum, len(trust.Cosigners))
	}
	if trust.Quorum == 0 && len(trust.Cosigners) > 0 && !trust.AllowZeroQuorum {
		return nil, fmt.Errorf(`trust configuration: "quorum" is 0, so none of the %d "cosigners" would be required; `+
			`set a positive "quorum", or "allow_zero_quorum" to trust the CA alone`, len(trust.Cosigners))
	}
	caVerifier, err := mtc.NewVerifier(ca.ID, ca.PublicKey)
	if err != nil {
		return nil, err
	}
	policy := &Policy{
		ca: ca, issuerName: mtc.MarshalIssuerName(ca.ID), quorum: trust.Quorum, cosigners: []*mtc.Verifier{caVerifier},
		cache: new(signatureCache), certificate: trust.CACertificate,
	}
	for i, cosigner := range trust.Cosigners {
		if err := policy.addMirror(cosigner); err != nil {
			return nil, fmt.Errorf("trust configuration: cosigner %d: %w", i+1, err)
		}
	}
	if err := policy.addFurtherCAs(trust); err != nil {
		return nil, err
	}
	return policy, nil
}

func (p *Policy) addMirror(cosigner Cosigner) error {
	mirror, err := cosigner.newVerifier()
	if err != nil {
		return err
	}
	for _, other := range p.cosigners {
		if other.ID() == mirror.ID() || haveSameKey(other, mirror) {
			return fmt.Errorf("%v repeats the ID or key of %v, so one party would count twice", mirror.ID(), other.ID())
		}
	}
	p.cosigners = append(p.cosigners, mirror)
	return nil
}

// CA returns the contents of the CA certificate. The caller must not modify them.
func (p *Policy) CA() *mtc.CA { return p.ca }

// CAVerifier returns the verifier of the CA's own cosignatures.
func (p *Policy) CAVerifier() *mtc.Verifier { return p.cosigners[0] }

// Mirrors returns the verifiers of the mirrors, in the order of Trust.Cosigners.
func (p *Policy) Mirrors() []*mtc.Verifier { return slices.Clone(p.cosigners[1:]) }

// VerifyCheckpoint checks that a checkpoint belongs to a trusted log of the CA
// and that the CA and a quorum of mirrors signed it. It returns the log number.
func (p *Policy) VerifyCheckpoint(checkpoint *mtc.SignedCheckpoint) (uint16, error) {
	logNumber, err := mtc.ParseLogNumber(p.ca.ID, checkpoint.Origin)
	if err != nil {
		return 0, err
	}
	if first, last := p.ca.MinSerial.LogNumber(), p.ca.MaxSerial.LogNumber(); logNumber < first || logNumber > last {
		return 0, fmt.Errorf("log number %d is outside the CA certificate's range %d to %d", logNumber, first, last)
	}
	_, err = p.verifyQuorum(func(cosignerIndex int) error {
		_, err := p.cosigners[cosignerIndex].VerifyCheckpoint(checkpoint)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("checkpoint of %s at size %d: %w", checkpoint.Origin, checkpoint.Size, err)
	}
	return logNumber, nil
}

// verifySubtree checks the cosignatures of a certificate (Section 7.2, step 12).
func (p *Policy) verifySubtree(logNumber uint16, proof *mtc.Proof, hash mtc.Hash) ([]mtc.TrustAnchorID, error) {
	return p.verifyQuorum(func(cosignerIndex int) error {
		cosigner := p.cosigners[cosignerIndex]
		signature, found := proof.FindSignature(cosigner.ID())
		if !found {
			return mtc.ErrMissingSignature
		}
		key := signatureKey{cosignerIndex, logNumber, proof.Subtree, hash}
		if p.cache.contains(key, signature) {
			return nil
		}
		if err := cosigner.VerifySubtree(mtc.LogOrigin(p.ca.ID, logNumber), proof.Subtree, hash, signature); err != nil {
			return err
		}
		p.cache.add(key, signature)
		return nil
	})
}

// verifyQuorum calls verifySignature for the CA, then for mirrors until a quorum
// has succeeded. It returns the IDs of those mirrors.
func (p *Policy) verifyQuorum(verifySignature func(cosignerIndex int) error) ([]mtc.TrustAnchorID, error) {
	if err := verifySignature(0); err != nil {
		return nil, fmt.Errorf("%w: CA %v: %w", ErrUntrusted, p.ca.ID, err)
	}
	validIDs := make([]mtc.TrustAnchorID, 0, p.quorum)
	var invalidIDs []mtc.TrustAnchorID
	for i := 1; i < len(p.cosigners) && len(validIDs) < p.quorum; i++ {
		if err := verifySignature(i); err == nil {
			validIDs = append(validIDs, p.cosigners[i].ID())
		} else if !errors.Is(err, mtc.ErrMissingSignature) {
			invalidIDs = append(invalidIDs, p.cosigners[i].ID())
		}
	}
	if len(validIDs) < p.quorum {
		return nil, fmt.Errorf("%w: %d valid mirror cosignatures, the quorum is %d (valid: %v, invalid: %v)",
			ErrUntrusted, len(validIDs), p.quorum, validIDs, invalidIDs)
	}
	return validIDs, nil
}
