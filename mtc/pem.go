package mtc

import (
	"encoding/base64"
	"slices"
)

// Labels of PEM blocks.
const (
	PEMTypeCertificate = "CERTIFICATE"
	PEMTypeProperties  = "CERTIFICATE PROPERTIES"
)

const (
	pemHeader = "-----BEGIN " + PEMTypeCertificate + "-----\n"
	pemFooter = "-----END " + PEMTypeCertificate + "-----\n"

	pemLineLength = 64                    // characters in a full line
	pemLineBytes  = pemLineLength / 4 * 3 // bytes that a full line encodes
)

// PEMEncoder writes the certificates of one subtree as PEM. The cosignatures
// are the last 90% of each certificate, so it encodes them once and afterwards
// only copies the text. It is immutable, and occupies five times their size.
type PEMEncoder struct {
	subtree      Subtree
	cosignatures []byte
	// encoded[i] is cosignatures[i:] in base64, without line breaks. The length
	// of the preceding fields determines which alignment a certificate needs.
	encoded [3][]byte
}

// NewPEMEncoder returns the encoder for a subtree and its sorted cosignatures.
// Landmark-relative certificates have none.
func NewPEMEncoder(subtree Subtree, cosignatures []Cosignature) (*PEMEncoder, error) {
	size, err := measureCosignatures(cosignatures)
	if err != nil {
		return nil, err
	}
	encoder := &PEMEncoder{subtree: subtree, cosignatures: appendCosignatures(make([]byte, 0, size), cosignatures)}
	for i := range encoder.encoded {
		encoder.encoded[i] = base64.StdEncoding.AppendEncode(nil, encoder.cosignatures[min(i, size):])
	}
	return encoder, nil
}

// AppendCertificate appends the PEM form of what the function AppendCertificate
// encodes, for an entry without entry extensions. It does not allocate if dst
// has enough capacity and the certificate without cosignatures is below 4 KiB.
func (e *PEMEncoder) AppendCertificate(dst, entry, publicKeyInfo []byte, serial Serial, inclusionProof []Hash) ([]byte, error) {
	var buffer [4096]byte
	proof := Proof{Subtree: e.subtree, InclusionProof: inclusionProof}
	prefix, err := appendCertificatePrefix(buffer[:0], entry, publicKeyInfo, serial, &proof, len(e.cosignatures))
	if err != nil {
		return nil, err
	}
	lineCount := (len(prefix)+len(e.cosignatures))/pemLineBytes + 1
	dst = slices.Grow(dst, len(pemHeader)+lineCount*(pemLineLength+1)+len(pemFooter))

	// Complete the prefix's last line, so that the cached text starts a line.
	offset := min(pemLineBytes-len(prefix)%pemLineBytes, len(e.cosignatures))
	prefix = append(prefix, e.cosignatures[:offset]...)
	dst = append(dst, pemHeader...)
	for start := 0; start < len(prefix); start += pemLineBytes { // slices.Chunk would move buffer to the heap
		dst = append(base64.StdEncoding.AppendEncode(dst, prefix[start:min(start+pemLineBytes, len(prefix))]), '\n')
	}
	for line := range slices.Chunk(e.encoded[offset%3][offset/3*4:], pemLineLength) {
		dst = append(append(dst, line...), '\n')
	}
	return append(dst, pemFooter...), nil
}
