package mtc

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/der"
)

// derAlgorithmMTCProof is the AlgorithmIdentifier of id-alg-mtcProof,
// 1.3.6.1.5.5.7.6.67, without parameters.
const derAlgorithmMTCProof = "\x30\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x06\x43"

// Certificate contains the inputs of a Merkle Tree Certificate (Section 6.1).
type Certificate struct {
	// Entry is the MTCLogEntry that the certificate claims to be in the log.
	Entry         []byte
	PublicKeyInfo []byte
	Serial        Serial
	Proof         Proof
}

// EvaluateProof returns the subtree hash that the inclusion proof implies.
func (c *Certificate) EvaluateProof() (Hash, error) {
	return EvaluateInclusionProof(c.Proof.Subtree, c.Serial.Index(), HashLeaf(c.Entry), c.Proof.InclusionProof)
}

// HasCACosignature reports whether the proof has a cosignature, valid or not, in the
// name of the issuer. A standalone certificate has one. A landmark-relative one needs
// none, but may have those of other cosigners (Section 6.4.4).
func (c *Certificate) HasCACosignature() bool {
	fields, entryErr := splitEntry(c.Entry)
	caID, issuerErr := ParseIssuerName(fields.issuer)
	_, found := c.Proof.FindSignature(caID)
	return entryErr == nil && issuerErr == nil && found
}

// AppendCertificate appends the DER certificate for a log entry (Section 6.2).
// It checks that the arguments fit each other, but evaluates no proof and
// verifies no signature. It does not allocate if dst has enough capacity.
func AppendCertificate(dst, entry, publicKeyInfo []byte, serial Serial, proof *Proof) ([]byte, error) {
	cosignaturesSize, err := measureCosignatures(proof.Cosignatures)
	if err != nil {
		return nil, err
	}
	if dst, err = appendCertificatePrefix(dst, entry, publicKeyInfo, serial, proof, cosignaturesSize); err != nil {
		return nil, err
	}
	return appendCosignatures(dst, proof.Cosignatures), nil
}

// appendCertificatePrefix appends all of a certificate except its final
// cosignaturesSize bytes. It ignores proof.Cosignatures.
func appendCertificatePrefix(dst, entry, publicKeyInfo []byte, serial Serial, proof *Proof, cosignaturesSize int) ([]byte, error) {
	fields, err := splitEntry(entry)
	if err != nil {
		return nil, err
	}
	if err := checkCertificateInputs(&fields, publicKeyInfo, serial, proof); err != nil {
		return nil, err
	}
	serialLength := bits.Len64(uint64(serial))/8 + 1 // includes the sign bit
	tbsLength := len(fields.version) + getElementSize(serialLength) + len(derAlgorithmMTCProof) +
		len(fields.issuer) + len(fields.validity) + len(fields.subject) + len(publicKeyInfo) + len(fields.trailer)
	signatureLength := 1 + proof.getPrefixSize() + cosignaturesSize

	dst = der.AppendHeader(dst, asn1.SEQUENCE, getElementSize(tbsLength)+len(derAlgorithmMTCProof)+getElementSize(signatureLength))
	dst = der.AppendHeader(dst, asn1.SEQUENCE, tbsLength)
	dst = append(dst, fields.version...)
	dst = appendUint(der.AppendHeader(dst, asn1.INTEGER, serialLength), uint64(serial), serialLength)
	dst = append(dst, derAlgorithmMTCProof...)
	dst = fields.appendNamesAndValidity(dst)
	dst = append(dst, publicKeyInfo...)
	dst = append(dst, fields.trailer...)
	dst = append(dst, derAlgorithmMTCProof...)
	dst = append(der.AppendHeader(dst, asn1.BIT_STRING, signatureLength), 0) // no unused bits
	return proof.appendPrefix(dst, cosignaturesSize), nil
}

func checkCertificateInputs(fields *entryFields, publicKeyInfo []byte, serial Serial, proof *Proof) error {
	switch {
	case sha256.Sum256(publicKeyInfo) != fields.publicKeyInfoHash:
		return fmt.Errorf("public key does not match the hash in the entry of %s", serial.Describe())
	case !bytes.Equal(proof.Extensions, fields.entryExtensions):
		return fmt.Errorf("proof extensions differ from those in the entry of %s", serial.Describe())
	case serial.LogNumber() == 0:
		return fmt.Errorf("serial number %d has log number 0", serial)
	case proof.Subtree.End > MaxTreeSize:
		return fmt.Errorf("subtree %v exceeds the maximum tree size %d", proof.Subtree, uint64(MaxTreeSize))
	}
	return checkInclusionProofShape(proof.Subtree, serial.Index(), len(proof.InclusionProof))
}

// ParseCertificate decodes a DER certificate and reconstructs its log entry
// (Section 7.2, steps 1-3, 5, 7 and 8). It verifies nothing, and leaves the
// contents of the X.509 fields to crypto/x509. The result aliases der.
func ParseCertificate(der []byte) (*Certificate, error) {
	input := cryptobyte.String(der)
	var body, tbs cryptobyte.String
	var algorithm, signature []byte
	if !input.ReadASN1(&body, asn1.SEQUENCE) || !input.Empty() || !body.ReadASN1(&tbs, asn1.SEQUENCE) ||
		!readSequenceElement(&body, &algorithm) || !body.ReadASN1BitStringAsBytes(&signature) || !body.Empty() {
		return nil, errors.New("malformed X.509 certificate")
	}
	if string(algorithm) != derAlgorithmMTCProof {
		return nil, errors.New("not a Merkle Tree Certificate: the signature algorithm is not id-alg-mtcProof")
	}
	proof, err := parseProof(signature)
	if err != nil {
		return nil, err
	}
	certificate := &Certificate{Proof: proof}
	if err := certificate.parseTBSCertificate(tbs); err != nil {
		return nil, err
	}
	return certificate, nil
}

// parseTBSCertificate sets every field except Proof, which it reads.
func (c *Certificate) parseTBSCertificate(tbs cryptobyte.String) (err error) {
	entrySizeLimit := len(c.Proof.Extensions) + len(tbs) + getElementSize(HashSize)
	var fields entryFields
	if !readOptionalElement(&tbs, &fields.version, tagVersion) ||
		!tbs.ReadASN1Integer((*uint64)(&c.Serial)) || c.Serial.LogNumber() == 0 {
		return errors.New("certificate serial number is not an integer from 2^48 to 2^64-1")
	}
	var algorithm []byte
	if !readSequenceElement(&tbs, &algorithm) || string(algorithm) != derAlgorithmMTCProof {
		return errors.New("signature field of the TBSCertificate is not id-alg-mtcProof")
	}
	if !fields.readNamesAndValidity(&tbs) || !readSequenceElement(&tbs, &c.PublicKeyInfo) {
		return errors.New("malformed TBSCertificate")
	}
	if fields.publicKeyAlgorithm, err = getPublicKeyAlgorithm(c.PublicKeyInfo); err != nil {
		return err
	}
	publicKeyInfoHash := sha256.Sum256(c.PublicKeyInfo)

	entry := appendEntryHeader(make([]byte, 0, entrySizeLimit), c.Proof.Extensions)
	entry = fields.appendNamesAndValidity(append(entry, fields.version...))
	entry = appendElement(append(entry, fields.publicKeyAlgorithm...), asn1.OCTET_STRING, publicKeyInfoHash[:])
	if c.Entry = append(entry, tbs...); len(c.Entry) > MaxEntrySize {
		return fmt.Errorf("certificate's log entry has %d bytes, the limit is %d", len(c.Entry), MaxEntrySize)
	}
	return nil
}
