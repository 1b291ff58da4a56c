package check

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/sim/history"
)

// Formats follow draft-ietf-plants-merkle-tree-certs-09, "the draft".
const (
	entryTypeNull = 0
	entryTypeTBS  = 1

	tagVersion    = asn1.Tag(0xa0)
	tagExtensions = asn1.Tag(0xa3)
	tagDNSName    = asn1.Tag(0x82)

	oidSubjectAltName = "\x55\x1d\x11"
)

// entry is a log entry (draft, Section 5.2.1). Its slices alias the encoded entry.
type entry struct {
	isNull     bool
	key        history.Digest
	validity   cryptobyte.String
	extensions cryptobyte.String
}

func parseEntry(encoded []byte) (parsed entry, err error) {
	input := cryptobyte.String(encoded)
	var entryExtensions, keyHash cryptobyte.String
	var entryType uint16
	isValid := input.ReadUint16LengthPrefixed(&entryExtensions) && input.ReadUint16(&entryType)
	if isValid && entryType == entryTypeNull && input.Empty() {
		return entry{isNull: true}, nil
	}
	if !isValid || entryType != entryTypeTBS || !input.SkipASN1(tagVersion) || !input.SkipASN1(asn1.SEQUENCE) || // issuer
		!input.ReadASN1(&parsed.validity, asn1.SEQUENCE) ||
		!input.SkipASN1(asn1.SEQUENCE) || !input.SkipASN1(asn1.SEQUENCE) || // subject, key algorithm
		!input.ReadASN1(&keyHash, asn1.OCTET_STRING) || len(keyHash) != sha256.Size ||
		!input.ReadASN1(&parsed.extensions, tagExtensions) || !parsed.extensions.ReadASN1(&parsed.extensions, asn1.SEQUENCE) || !input.Empty() {
		return entry{}, fmt.Errorf("entry 0x%.32x is neither a null entry nor a certificate entry", encoded)
	}
	parsed.key = history.Digest(binary.BigEndian.Uint64(keyHash))
	return parsed, nil
}

func (e entry) parseValidity() (notBefore, notAfter time.Time, err error) {
	validity := e.validity
	if !validity.ReadASN1UTCTime(&notBefore) || !validity.ReadASN1UTCTime(&notAfter) {
		err = fmt.Errorf("validity is %q, expected two UTCTime values", e.validity)
	}
	return notBefore, notAfter, err
}

// computeNamesDigest returns the value of history.Order.Names, or 0 if the entry has no names or one that is not a DNS name.
func (e entry) computeNamesDigest() history.Digest {
	var extension, oid, names cryptobyte.String
	for extensions := e.extensions; string(oid) != oidSubjectAltName; {
		if !extensions.ReadASN1(&extension, asn1.SEQUENCE) || !extension.ReadASN1(&oid, asn1.OBJECT_IDENTIFIER) {
			return 0
		}
	}
	if !extension.SkipOptionalASN1(asn1.BOOLEAN) || !extension.ReadASN1(&names, asn1.OCTET_STRING) || !names.ReadASN1(&names, asn1.SEQUENCE) {
		return 0
	}
	var dnsNames []string
	for !names.Empty() {
		var name cryptobyte.String
		if !names.ReadASN1(&name, tagDNSName) {
			return 0
		}
		dnsNames = append(dnsNames, string(name))
	}
	slices.Sort(dnsNames)
	return history.ComputeDigest(strings.Join(dnsNames, ","))
}

// serial is a certificate's serial number (draft, Section 6.2). No certificate has serial 0.
type serial uint64

const indexBits = 48

func newSerial(logNumber uint16, index int64) serial {
	return serial(logNumber)<<indexBits | serial(index)
}

func (s serial) logNumber() uint16 { return uint16(s >> indexBits) }
func (s serial) index() int64      { return int64(s & (1<<indexBits - 1)) }
func (s serial) String() string    { return fmt.Sprintf("%d/%d", s.logNumber(), s.index()) }
