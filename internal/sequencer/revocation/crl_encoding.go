package revocation

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	cryptobyteasn1 "golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// maxCRLEntrySize is that of an entry with a 9-byte serial number, a GeneralizedTime and a reason.
const maxCRLEntrySize = 44

// reasonCodePrefix is the DER of a list of one extension, reasonCode (2.5.29.21), up to its value.
const reasonCodePrefix = "\x30\x0c\x30\x0a\x06\x03\x55\x1d\x15\x04\x03\x0a\x01"

var (
	oidCRLNumber              = asn1.ObjectIdentifier{2, 5, 29, 20}
	oidAuthorityKeyIdentifier = asn1.ObjectIdentifier{2, 5, 29, 35}
)

// crlEntry is the part of a sequencerapi.Revocation that a CRL needs.
type crlEntry struct {
	serial              mtc.Serial
	revokedAt, notAfter int64
	reason              int
}

// compactCRLEntries sorts entries by serial number, and removes the expired and the replaced ones. Only a key
// compromise, or an earlier revocation that was lost, replaces a revocation.
func compactCRLEntries(entries []crlEntry, expired verify.ExpiredSizes) []crlEntry {
	getRank := func(entry crlEntry) int {
		if entry.reason == sequencerapi.ReasonKeyCompromise {
			return 0
		}
		return 1
	}
	entries = slices.DeleteFunc(entries, func(entry crlEntry) bool { return expired.Contains(entry.serial) })
	slices.SortFunc(entries, func(a, b crlEntry) int {
		return cmp.Or(cmp.Compare(a.serial, b.serial), getRank(a)-getRank(b), cmp.Compare(a.revokedAt, b.revokedAt))
	})
	return slices.CompactFunc(entries, func(a, b crlEntry) bool { return a.serial == b.serial })
}

// createCRL returns a signed CRL (RFC 5280, Section 5.1) of the entries that are listed at the time of record.
// x509.CreateRevocationList gives the same bytes, but allocates over 1 KB for each entry.
func createCRL(issuer *x509.Certificate, key crypto.Signer, record state.CRLRecord, entries []crlEntry, extraExtensions []pkix.Extension) ([]byte, error) {
	algorithm, algorithmOID := x509.MLDSA44, asn1.ObjectIdentifier{2, 16, 840, 1, 101, 3, 4, 3, 17}
	if _, isEd25519 := key.Public().(ed25519.PublicKey); isEd25519 {
		algorithm, algorithmOID = x509.PureEd25519, asn1.ObjectIdentifier{1, 3, 101, 112}
	}
	addAlgorithm := func(b *cryptobyte.Builder) { b.AddASN1ObjectIdentifier(algorithmOID) }
	extensions, err := marshalCRLExtensions(issuer, record.Number, extraExtensions)
	if err != nil {
		return nil, err
	}
	isListed := func(entry crlEntry) bool { return entry.notAfter+crlRetentionSeconds >= record.ThisUpdate }
	// Both builders use output. The signed part starts beyond the outer header, which therefore does not overwrite it.
	const maxHeaderSize, overheadSize = 6, 1024
	output := make([]byte, maxHeaderSize, len(entries)*maxCRLEntrySize+len(extensions)+mtc.SignatureSize+overheadSize)
	builder := cryptobyte.NewBuilder(output[maxHeaderSize:])
	builder.AddASN1(cryptobyteasn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1Int64(1) // v2
		b.AddASN1(cryptobyteasn1.SEQUENCE, addAlgorithm)
		b.AddBytes(issuer.RawSubject)
		b.AddBytes(appendTime(appendTime(nil, record.ThisUpdate), record.ThisUpdate+int64(crlValidity/time.Second)))
		if slices.ContainsFunc(entries, isListed) {
			b.AddASN1(cryptobyteasn1.SEQUENCE, func(b *cryptobyte.Builder) {
				buffer := make([]byte, 0, maxCRLEntrySize)
				for _, entry := range entries {
					if isListed(entry) {
						entry.revokedAt = min(entry.revokedAt, record.ThisUpdate) // All clocks may have been ahead.
						b.AddBytes(entry.encode(buffer))
					}
				}
			})
		}
		b.AddASN1(cryptobyteasn1.Tag(0).ContextSpecific().Constructed(), func(b *cryptobyte.Builder) { b.AddBytes(extensions) })
	})
	signedPart, err := builder.Bytes()
	if err != nil {
		return nil, err
	}
	signature, err := key.Sign(rand.Reader, signedPart, crypto.Hash(0))
	if err == nil { // A faulty signature is never released.
		err = (&x509.Certificate{PublicKey: key.Public()}).CheckSignature(algorithm, signedPart, signature)
	}
	if err != nil {
		return nil, err
	}
	builder = cryptobyte.NewBuilder(output[:0])
	builder.AddASN1(cryptobyteasn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddBytes(signedPart)
		b.AddASN1(cryptobyteasn1.SEQUENCE, addAlgorithm)
		b.AddASN1BitString(signature)
	})
	return builder.Bytes()
}

func marshalCRLExtensions(issuer *x509.Certificate, number uint64, extraExtensions []pkix.Extension) ([]byte, error) {
	keyIdentifier, keyError := asn1.Marshal(struct {
		ID []byte `asn1:"tag:0"`
	}{issuer.SubjectKeyId})
	var builder cryptobyte.Builder
	builder.AddASN1Uint64(number)
	extensions, err := asn1.Marshal(append([]pkix.Extension{
		{Id: oidAuthorityKeyIdentifier, Value: keyIdentifier}, {Id: oidCRLNumber, Value: builder.BytesOrPanic()},
	}, extraExtensions...))
	return extensions, errors.Join(keyError, err)
}

// encode returns the entry's DER in buffer. It allocates nothing, unlike a cryptobyte.Builder. Every length fits in one byte.
func (e crlEntry) encode(buffer []byte) []byte {
	serialSize := bits.Len64(uint64(e.serial))/8 + 1 // with a sign bit of 0
	der := append(buffer[:0], byte(cryptobyteasn1.SEQUENCE), 0, byte(cryptobyteasn1.INTEGER), byte(serialSize))
	for i := serialSize - 1; i >= 0; i-- {
		der = append(der, byte(uint64(e.serial)>>(8*i)))
	}
	der = appendTime(der, e.revokedAt)
	if e.reason != 0 { // "unspecified" is omitted (RFC 5280, Section 5.3.1).
		der = append(append(der, reasonCodePrefix...), byte(e.reason))
	}
	der[1] = byte(len(der) - 2)
	return der
}

// appendTime appends a Unix time as RFC 5280, Section 5.1.2.4, requires.
func appendTime(der []byte, seconds int64) []byte {
	at, tag, layout := time.Unix(seconds, 0).UTC(), cryptobyteasn1.UTCTime, "060102150405Z"
	if at.Year() >= 2050 {
		tag, layout = cryptobyteasn1.GeneralizedTime, "20060102150405Z"
	}
	return at.AppendFormat(append(der, byte(tag), byte(len(layout))), layout)
}
