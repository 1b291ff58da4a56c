package check

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"filippo.io/torchwood"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/sim/history"
)

// certificate is a decoded certificate of either form (draft, Section 6).
type certificate struct {
	issuerName   string
	serial       serial
	leafHash     tlog.Hash
	start, end   uint64
	proof        torchwood.RecordInSubtreeProof
	cosignatures map[string][]byte // by cosigner name
}

func parseCertificate(der []byte) (*certificate, error) {
	outer, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	parsed := &certificate{issuerName: parseCAName(outer.RawIssuer), serial: serial(outer.SerialNumber.Uint64()), cosignatures: map[string][]byte{}}
	input := cryptobyte.String(outer.Signature)
	var extensions, hashes, cosignatures cryptobyte.String
	if !outer.SerialNumber.IsUint64() || !input.ReadUint16LengthPrefixed(&extensions) ||
		!input.ReadUint48(&parsed.start) || !input.ReadUint48(&parsed.end) ||
		!input.ReadUint16LengthPrefixed(&hashes) || len(hashes)%tlog.HashSize != 0 ||
		!input.ReadUint24LengthPrefixed(&cosignatures) || !input.Empty() {
		return nil, fmt.Errorf("serial %v has a malformed MTCProof", outer.SerialNumber)
	}
	for hash := range slices.Chunk(hashes, tlog.HashSize) {
		parsed.proof = append(parsed.proof, tlog.Hash(hash))
	}
	for !cosignatures.Empty() {
		var id, signature cryptobyte.String
		if !cosignatures.ReadUint8LengthPrefixed(&id) || !cosignatures.ReadUint16LengthPrefixed(&signature) {
			return nil, fmt.Errorf("serial %v has a malformed cosignature", parsed.serial)
		}
		parsed.cosignatures[formatCosignerName(id)] = signature
	}
	encodedEntry, err := buildEntry(outer.RawTBSCertificate, extensions)
	parsed.leafHash = tlog.RecordHash(encodedEntry)
	return parsed, err
}

// buildEntry returns the log entry that a TBSCertificate implies (draft, Section 7.2).
func buildEntry(tbs cryptobyte.String, entryExtensions []byte) ([]byte, error) {
	var version, issuer, validity, subject, publicKeyInfo, algorithm cryptobyte.String
	isValid := tbs.ReadASN1(&tbs, asn1.SEQUENCE) && tbs.ReadASN1Element(&version, tagVersion) &&
		tbs.SkipASN1(asn1.INTEGER) && tbs.SkipASN1(asn1.SEQUENCE) && // serial number, signature algorithm
		tbs.ReadASN1Element(&issuer, asn1.SEQUENCE) && tbs.ReadASN1Element(&validity, asn1.SEQUENCE) &&
		tbs.ReadASN1Element(&subject, asn1.SEQUENCE) && tbs.ReadASN1Element(&publicKeyInfo, asn1.SEQUENCE)
	keyHash := sha256.Sum256(publicKeyInfo)
	if !isValid || !publicKeyInfo.ReadASN1(&publicKeyInfo, asn1.SEQUENCE) || !publicKeyInfo.ReadASN1Element(&algorithm, asn1.SEQUENCE) {
		return nil, errors.New("TBSCertificate is not of version 3")
	}
	var builder cryptobyte.Builder
	builder.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) { list.AddBytes(entryExtensions) })
	builder.AddUint16(entryTypeTBS)
	builder.AddBytes(slices.Concat(version, issuer, validity, subject, algorithm))
	builder.AddASN1OctetString(keyHash[:])
	builder.AddBytes(tbs)
	return builder.Bytes()
}

// checkCertificate verifies a complete certificate as a client of its form does, and against the final log.
func (c *checker) checkCertificate(record *history.Certificate) {
	err := c.verifyCertificate(record)
	if err == nil && record.Rejected {
		err = errors.New("a subscriber rejected a certificate whose proof is valid")
	}
	if err != nil {
		c.summary.addViolation(Certificates, "certificate received at %v: %v", record.Received, err)
	}
}

func (c *checker) verifyCertificate(record *history.Certificate) error {
	block, _ := pem.Decode(record.PEM)
	if block == nil {
		return fmt.Errorf("body %.40q is not PEM", record.PEM)
	}
	parsed, err := parseCertificate(block.Bytes)
	if err != nil {
		return err
	}
	parsed.serial = c.keys.renumberSerial(parsed.issuerName, parsed.serial)
	ca, _ := c.keys.getCA(parsed.serial.logNumber())
	signed := subtree{c.keys.formatOrigin(parsed.serial.logNumber()), int64(parsed.start), int64(parsed.end)}
	hash, err := c.hashFinalSubtree(signed)
	if err == nil {
		err = torchwood.CheckRecordInSubtree(parsed.proof, signed.start, signed.end, hash, parsed.serial.index(), parsed.leafHash)
	}
	// A proof that leads to another hash than the final log's is either malformed or evidence of a fork.
	if err != nil {
		err = fmt.Errorf("serial %v is not proven in %v of the final log: %w", parsed.serial, signed, err)
	}
	if c.summary.addCase(NoFork, err); err != nil {
		return err
	}
	if record.LandmarkRelative {
		return c.verifyLandmarkSubtree(parsed, signed)
	}
	mirrorCount, hasCASignature := 0, false
	for name, signature := range parsed.cosignatures {
		switch signer := c.keys.cosigners[name]; {
		case signer == nil: // Clients ignore unknown cosigners.
		case !signer.verifySubtree(0, signed, hash, signature):
			return fmt.Errorf("serial %v has an invalid cosignature of %s", parsed.serial, name)
		case signer == ca:
			hasCASignature = true
		case !slices.Contains(c.keys.cas, signer):
			mirrorCount++
		}
	}
	if !hasCASignature || mirrorCount < c.keys.quorum {
		return fmt.Errorf("serial %v is cosigned by %d mirrors, expected %d, and by the CA: %v", parsed.serial, mirrorCount, c.keys.quorum, hasCASignature)
	}
	c.cosignedSubtrees[signed] = true
	return nil
}

// verifyLandmarkSubtree checks that proven, a subtree of a final log, belongs to the first landmark that covers parsed.
func (c *checker) verifyLandmarkSubtree(parsed *certificate, proven subtree) error {
	if len(parsed.cosignatures) > 0 {
		return fmt.Errorf("the landmark-relative form of serial %v has %d cosignatures, expected 0", parsed.serial, len(parsed.cosignatures))
	}
	log := c.findFinalLog(proven.origin)
	index := log.findLandmark(parsed.serial.index())
	// The oldest listed landmark only bounds its successor.
	if index == 0 || index == len(log.landmarks) {
		return fmt.Errorf("no active landmark covers serial %v", parsed.serial)
	}
	covering := log.landmarks[index]
	start, middle, err := torchwood.CoverInterval(log.landmarks[index-1].size, covering.size)
	if err != nil || proven != (subtree{log.origin, start, middle}) && proven != (subtree{log.origin, middle, covering.size}) {
		return errors.Join(fmt.Errorf("serial %v is proven in %v, which is not a subtree of the landmark %+v", parsed.serial, proven, covering), err)
	}
	c.summary.addCase(Certificates, nil)
	return nil
}

// checkUsedSubtrees extends the result of the recorded certificates to the others of their subtrees.
func (c *checker) checkUsedSubtrees() {
	finding := c.summary.getFinding(Certificates)
	for used, certificateCount := range c.usedSubtrees {
		finding.Checked += certificateCount
		if !c.cosignedSubtrees[used] {
			finding.addViolation(certificateCount, "no recorded certificate has a quorum for %v, in which %d certificates are", used, certificateCount)
		}
	}
}
