package check

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/mldsa"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/x509"
	"encoding/binary"
	"encoding/json/v2"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"filippo.io/torchwood"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const (
	// Trust anchor IDs are relative to this OID, and a cosigner's name is the whole OID (draft, Section 5.3.1).
	enterpriseName = "oid/1.3.6.1.4.1."
	enterpriseOID  = "\x2b\x06\x01\x04\x01"
	timestampSize  = 8
)

// keySet is the content of trust.json.
type keySet struct {
	cas       []*cosigner          // in the order of the file
	cosigners map[string]*cosigner // by name; includes cas
	quorum    int
}

// cosigner is a note.Verifier for both signature schemes. torchwood's own has ML-DSA-44 only.
type cosigner struct {
	name          string
	keyHash       uint32
	verifyMessage func(message, signature []byte) bool
	// verified has the hashes of the messages and signatures that verifySubtree has accepted. Every generator records each round.
	verified sync.Map
}

func loadKeySet(path string) (*keySet, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--trust: %w", err)
	}
	keys, err := parseKeySet(data)
	if err != nil {
		return nil, fmt.Errorf("--trust: %s: %w", path, err)
	}
	return keys, nil
}

func parseKeySet(data []byte) (*keySet, error) {
	var file struct {
		CACertificate string `json:"ca_certificate"`
		Quorum        int    `json:"quorum"`
		FurtherCAs    []struct {
			Certificate string `json:"ca_certificate"`
		} `json:"further_cas"`
		Cosigners []struct {
			ID        string `json:"id"`
			PublicKey []byte `json:"public_key"`
		} `json:"cosigners"`
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	if file.Quorum < 1 || file.Quorum > len(file.Cosigners) {
		return nil, fmt.Errorf("quorum is %d, expected 1 to %d", file.Quorum, len(file.Cosigners))
	}
	ca, err := parseCACertificate(file.CACertificate)
	if err != nil {
		return nil, fmt.Errorf("ca_certificate: %w", err)
	}
	keys := &keySet{cas: []*cosigner{ca}, cosigners: map[string]*cosigner{ca.name: ca}, quorum: file.Quorum}
	for _, further := range file.FurtherCAs {
		if ca, err = parseCACertificate(further.Certificate); err != nil {
			return nil, fmt.Errorf("further_cas: %w", err)
		}
		keys.cas, keys.cosigners[ca.name] = append(keys.cas, ca), ca
	}
	for _, mirror := range file.Cosigners {
		name := enterpriseName + mirror.ID
		if keys.cosigners[name], err = newCosigner(name, mirror.PublicKey); err != nil {
			return nil, fmt.Errorf("cosigner %s: %w", mirror.ID, err)
		}
	}
	return keys, nil
}

func parseCACertificate(text string) (*cosigner, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errors.New("no PEM block")
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	name := parseCAName(certificate.RawSubject)
	if name == "" {
		return nil, fmt.Errorf("subject %q is not a trust anchor ID", certificate.Subject)
	}
	return newCosigner(name, certificate.RawSubjectPublicKeyInfo)
}

// parseCAName returns the cosigner's name for a DER name with a trust anchor ID as its only attribute (draft, Section 7.1), or "".
func parseCAName(id cryptobyte.String) string {
	const tagRelativeOID = 13
	if !id.ReadASN1(&id, asn1.SEQUENCE) || !id.ReadASN1(&id, asn1.SET) || !id.ReadASN1(&id, asn1.SEQUENCE) ||
		!id.SkipASN1(asn1.OBJECT_IDENTIFIER) || !id.ReadASN1(&id, tagRelativeOID) {
		return ""
	}
	return formatCosignerName(id)
}

// formatCosignerName returns "" if the binary trust anchor ID is malformed.
func formatCosignerName(id []byte) string {
	var oid x509.OID
	if oid.UnmarshalBinary(append([]byte(enterpriseOID), id...)) != nil {
		return ""
	}
	return "oid/" + oid.String()
}

func newCosigner(name string, publicKeyInfo []byte) (*cosigner, error) {
	key, err := x509.ParsePKIXPublicKey(publicKeyInfo)
	if err != nil {
		return nil, err
	}
	c := &cosigner{name: name}
	var noteKey []byte // the signature type and the key (signed-note, Signatures)
	switch key := key.(type) {
	case *mldsa.PublicKey:
		noteKey = append([]byte{0x06}, key.Bytes()...)
		c.verifyMessage = func(message, signature []byte) bool { return mldsa.Verify(key, message, signature, nil) == nil }
	case ed25519.PublicKey:
		noteKey = append([]byte("\xffheliotrope.example/mtca/ed25519-padded/v1\n"), key...)
		c.verifyMessage = func(message, padded []byte) bool {
			if len(padded) != mldsa.MLDSA44SignatureSize {
				return false
			}
			signature, padding := padded[:ed25519.SignatureSize], padded[ed25519.SignatureSize:]
			return ed25519.Verify(key, message, signature) && bytes.Equal(padding, sha3.SumSHAKE256(signature, len(padding)))
		}
	default:
		return nil, fmt.Errorf("key has type %T, expected ML-DSA-44 or Ed25519", key)
	}
	hash := sha256.Sum256(append([]byte(name+"\n"), noteKey...))
	c.keyHash = binary.BigEndian.Uint32(hash[:])
	return c, nil
}

func (c *cosigner) Name() string    { return c.name }
func (c *cosigner) KeyHash() uint32 { return c.keyHash }

// Verify checks a checkpoint cosignature: a timestamp, then a signature of the subtree from 0 (tlog-cosignature).
func (c *cosigner) Verify(text, signature []byte) bool {
	checkpoint, err := torchwood.ParseCheckpoint(string(text))
	return err == nil && checkpoint.Extension == "" && len(signature) > timestampSize &&
		c.verifySubtree(binary.BigEndian.Uint64(signature), subtree{checkpoint.Origin, 0, checkpoint.N}, checkpoint.Hash, signature[timestampSize:])
}

// verifySubtree checks a signature of the CosignedMessage structure (draft, Section 5.3.1).
func (c *cosigner) verifySubtree(timestamp uint64, signed subtree, hash tlog.Hash, signature []byte) bool {
	var builder cryptobyte.Builder
	builder.AddBytes([]byte("subtree/v1\n\x00"))
	builder.AddUint8LengthPrefixed(func(name *cryptobyte.Builder) { name.AddBytes([]byte(c.name)) })
	builder.AddUint64(timestamp)
	builder.AddUint8LengthPrefixed(func(origin *cryptobyte.Builder) { origin.AddBytes([]byte(signed.origin)) })
	builder.AddUint64(uint64(signed.start))
	builder.AddUint64(uint64(signed.end))
	builder.AddBytes(hash[:])
	message, err := builder.Bytes()
	if err != nil {
		return false
	}
	digest := sha256.Sum256(append(message, signature...))
	_, isValid := c.verified.Load(digest)
	if !isValid && c.verifyMessage(message, signature) {
		c.verified.Store(digest, nil)
		return true
	}
	return isValid
}

// Verifier implements note.Verifiers.
func (k *keySet) Verifier(name string, keyHash uint32) (note.Verifier, error) {
	if verifier := k.cosigners[name]; verifier != nil && verifier.keyHash == keyHash {
		return verifier, nil
	}
	return nil, &note.UnknownVerifierError{Name: name, KeyHash: keyHash}
}

// logNumberStride gives the logs of all CAs distinct numbers within the checker: log 1 of the second CA is 1001.
const logNumberStride = 1000

// findCA returns the index of the CA with a cosigner's name, or else of the first.
func (k *keySet) findCA(name string) int {
	return max(slices.IndexFunc(k.cas, func(ca *cosigner) bool { return ca.name == name }), 0)
}

// renumberSerial returns the checker's serial number for one of the CA with caName.
func (k *keySet) renumberSerial(caName string, issued serial) serial {
	if issued == 0 {
		return 0
	}
	return issued + newSerial(uint16(k.findCA(caName)*logNumberStride), 0)
}

// getCA returns the CA of a log with the checker's number. A number beyond all CAs belongs to the first.
func (k *keySet) getCA(logNumber uint16) (ca *cosigner, ownNumber uint16) {
	if index := int(logNumber / logNumberStride); index < len(k.cas) {
		return k.cas[index], logNumber % logNumberStride
	}
	return k.cas[0], logNumber
}

// formatOrigin returns the origin of a log with the checker's number (mtc-tlog, Serving Issuance Logs).
func (k *keySet) formatOrigin(logNumber uint16) string {
	ca, ownNumber := k.getCA(logNumber)
	return fmt.Sprintf("%s.0.%d", ca.name, ownNumber)
}

// signedCheckpoint is a checkpoint with at least one valid signature.
type signedCheckpoint struct {
	torchwood.Checkpoint
	hasCASignature  bool
	caTimestamp     int64
	latestTimestamp int64       // of all signatures
	mirrors         []*cosigner // that signed it
}

func (k *keySet) openCheckpoint(text []byte) (*signedCheckpoint, error) {
	opened, err := note.Open(text, k)
	if err != nil {
		return nil, fmt.Errorf("checkpoint %.100q: %w", text, err)
	}
	signed := new(signedCheckpoint)
	signed.Checkpoint, err = torchwood.ParseCheckpoint(opened.Text)
	for _, signature := range opened.Sigs {
		timestamp, timestampError := torchwood.CosignatureTimestamp(signature)
		signed.latestTimestamp, err = max(signed.latestTimestamp, timestamp), cmp.Or(err, timestampError)
		if signer := k.cosigners[signature.Name]; !slices.Contains(k.cas, signer) {
			signed.mirrors = append(signed.mirrors, signer)
		} else if strings.HasPrefix(signed.Origin, signer.name+".0.") {
			signed.hasCASignature, signed.caTimestamp = true, timestamp
		}
	}
	return signed, err
}
