package mtc

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/der"
)

// MaxEntrySize is the limit on the size of a log entry (Section 5.2.1).
const MaxEntrySize = math.MaxUint16

// Values of MTCLogEntryType.
const (
	entryTypeNull = 0
	entryTypeTBS  = 1
)

// ErrNullEntry is returned for a well-formed entry of type null_entry.
var ErrNullEntry = errors.New("log entry is a null_entry")

// NullEntry returns an entry that certifies nothing.
func NullEntry() []byte {
	return []byte{0, 0, 0, entryTypeNull}
}

// TBSEntry is a log entry of type tbs_cert_entry (Section 5.2.1). Fields that
// contain DER include the element's header.
type TBSEntry struct {
	// EntryExtensions contains the MTCLogEntryExtension values, without the length
	// prefix of the list. It is usually empty.
	EntryExtensions []byte

	Issuer              []byte // DER Name, from MarshalIssuerName
	NotBefore, NotAfter time.Time
	Subject             []byte // DER Name; Marshal encodes nil as the empty name
	PublicKeyAlgorithm  []byte // DER AlgorithmIdentifier
	PublicKeyInfoHash   Hash
	Extensions          []byte // DER SEQUENCE OF Extension, or nil
}

// SetPublicKey sets PublicKeyAlgorithm and PublicKeyInfoHash from a DER
// SubjectPublicKeyInfo. PublicKeyAlgorithm then aliases publicKeyInfo.
func (e *TBSEntry) SetPublicKey(publicKeyInfo []byte) (err error) {
	e.PublicKeyAlgorithm, err = getPublicKeyAlgorithm(publicKeyInfo)
	e.PublicKeyInfoHash = sha256.Sum256(publicKeyInfo)
	return err
}

func getPublicKeyAlgorithm(publicKeyInfo []byte) (algorithm []byte, err error) {
	input, fields := cryptobyte.String(publicKeyInfo), cryptobyte.String(nil)
	if !input.ReadASN1(&fields, asn1.SEQUENCE) || !input.Empty() || !readSequenceElement(&fields, &algorithm) {
		return nil, errors.New("malformed SubjectPublicKeyInfo")
	}
	return algorithm, nil
}

// Marshal returns the MTCLogEntry, with X.509 version 3.
func (e *TBSEntry) Marshal() ([]byte, error) {
	const fixedSizeLimit = 96 // all fields whose size does not depend on e
	entry := make([]byte, 0, fixedSizeLimit+
		len(e.EntryExtensions)+len(e.Issuer)+len(e.Subject)+len(e.PublicKeyAlgorithm)+len(e.Extensions))
	entry = appendEntryHeader(entry, e.EntryExtensions)
	entry = append(entry, derVersion3...)
	entry = append(entry, e.Issuer...)
	entry = appendValidity(entry, e.NotBefore, e.NotAfter)
	if entry = append(entry, e.Subject...); len(e.Subject) == 0 {
		entry = der.AppendHeader(entry, asn1.SEQUENCE, 0)
	}
	entry = append(entry, e.PublicKeyAlgorithm...)
	entry = appendElement(entry, asn1.OCTET_STRING, e.PublicKeyInfoHash[:])
	if len(e.Extensions) > 0 {
		entry = appendElement(entry, tagExtensions, e.Extensions)
	}
	if _, err := splitEntry(entry); err != nil {
		return nil, err
	}
	return entry, nil
}

func appendEntryHeader(dst, entryExtensions []byte) []byte {
	dst = appendUint(dst, uint64(len(entryExtensions)), 2)
	return appendUint(append(dst, entryExtensions...), entryTypeTBS, 2)
}

// ParseEntry decodes an entry of type tbs_cert_entry. For a null_entry it returns
// ErrNullEntry. The result aliases entry and omits the version and unique IDs.
func ParseEntry(entry []byte) (*TBSEntry, error) {
	// This function can be inlined, so that the result can stay on the caller's stack.
	parsed := new(TBSEntry)
	if err := parsed.unmarshal(entry); err != nil {
		return nil, err
	}
	return parsed, nil
}

func (e *TBSEntry) unmarshal(entry []byte) error {
	fields, err := splitEntry(entry)
	if err != nil {
		return err
	}
	e.EntryExtensions, e.Issuer, e.Subject = fields.entryExtensions, fields.issuer, fields.subject
	e.PublicKeyAlgorithm, e.PublicKeyInfoHash = fields.publicKeyAlgorithm, fields.publicKeyInfoHash
	if e.NotBefore, e.NotAfter, err = parseValidity(fields.validity); err != nil {
		return err
	}
	trailer, extensions := cryptobyte.String(fields.trailer), cryptobyte.String(nil)
	var hasExtensions bool
	if !trailer.SkipOptionalASN1(tagIssuerUniqueID) || !trailer.SkipOptionalASN1(tagSubjectUniqueID) ||
		!trailer.ReadOptionalASN1(&extensions, &hasExtensions, tagExtensions) || !trailer.Empty() ||
		(hasExtensions && !readSequenceElement(&extensions, &e.Extensions)) || !extensions.Empty() {
		return errors.New("log entry has malformed fields after the public key hash")
	}
	return nil
}

// SummarizeEntry returns the notAfter time, in seconds since the epoch, and the
// public key hash of an entry. For a null_entry it returns ErrNullEntry. Unlike
// ParseEntry, it does not allocate.
func SummarizeEntry(entry []byte) (notAfter int64, publicKeyInfoHash Hash, err error) {
	fields, err := splitEntry(entry)
	if err != nil {
		return 0, Hash{}, err
	}
	_, expiry, err := parseValidity(fields.validity)
	if err != nil {
		return 0, Hash{}, err
	}
	return expiry.Unix(), fields.publicKeyInfoHash, nil
}

// ReadEntryValidity returns the validity period of a log entry in Unix seconds, without allocating.
func ReadEntryValidity(entry []byte) (notBefore, notAfter int64, err error) {
	fields, err := splitEntry(entry)
	if err != nil {
		return 0, 0, err
	}
	start, expiry, err := parseValidity(fields.validity)
	return start.Unix(), expiry.Unix(), err
}

// entryFields contains the encoded fields of a tbs_cert_entry. They alias the input.
type entryFields struct {
	entryExtensions           []byte
	version                   []byte // empty for X.509 version 1
	issuer, validity, subject []byte
	publicKeyAlgorithm        []byte
	publicKeyInfoHash         Hash
	trailer                   []byte // unique IDs and X.509 extensions
}

func splitEntry(entry []byte) (fields entryFields, err error) {
	if len(entry) > MaxEntrySize {
		return fields, fmt.Errorf("log entry has %d bytes, the limit is %d", len(entry), MaxEntrySize)
	}
	input := cryptobyte.String(entry)
	var entryType uint16
	if !readEntryExtensions(&input, &fields.entryExtensions) || !input.ReadUint16(&entryType) {
		return fields, errors.New("log entry is truncated or has malformed entry extensions")
	}
	if entryType == entryTypeNull && input.Empty() {
		return fields, ErrNullEntry
	}
	if entryType != entryTypeTBS {
		return fields, fmt.Errorf("log entry has unsupported type %d with %d bytes of data", entryType, len(input))
	}
	var hash cryptobyte.String
	if !readOptionalElement(&input, &fields.version, tagVersion) || !fields.readNamesAndValidity(&input) ||
		!readSequenceElement(&input, &fields.publicKeyAlgorithm) ||
		!input.ReadASN1(&hash, asn1.OCTET_STRING) || len(hash) != HashSize {
		return fields, errors.New("log entry has a malformed TBSCertificateLogEntry")
	}
	fields.publicKeyInfoHash, fields.trailer = Hash(hash), input
	return fields, nil
}

func (f *entryFields) readNamesAndValidity(input *cryptobyte.String) bool {
	return readSequenceElement(input, &f.issuer) && readSequenceElement(input, &f.validity) &&
		readSequenceElement(input, &f.subject)
}

func (f *entryFields) appendNamesAndValidity(dst []byte) []byte {
	return append(append(append(dst, f.issuer...), f.validity...), f.subject...)
}

// readEntryExtensions reads a list of MTCLogEntryExtension.
func readEntryExtensions(input *cryptobyte.String, extensions *[]byte) bool {
	return input.ReadUint16LengthPrefixed((*cryptobyte.String)(extensions)) &&
		visitTypedValues(*extensions, func(uint16, cryptobyte.String) bool { return true })
}

// visitTypedValues calls visit for each element of a list of 16-bit types with
// 16-bit-prefixed values. It reports whether the list is well-formed, its types
// are strictly increasing, and every call returned true.
func visitTypedValues(list cryptobyte.String, visit func(valueType uint16, value cryptobyte.String) bool) bool {
	for previousType := -1; !list.Empty(); {
		var valueType uint16
		var value cryptobyte.String
		if !list.ReadUint16(&valueType) || int(valueType) <= previousType ||
			!list.ReadUint16LengthPrefixed(&value) || !visit(valueType, value) {
			return false
		}
		previousType = int(valueType)
	}
	return true
}

// SubjectAltNames returns the DNS names and IP addresses that the entry
// certifies, as text.
func (e *TBSEntry) SubjectAltNames() ([]string, error) {
	const oidSubjectAltName = "\x55\x1d\x11"
	var names []string
	extensions := cryptobyte.String(e.Extensions)
	ok := extensions.Empty() || extensions.ReadASN1(&extensions, asn1.SEQUENCE)
	for ok && !extensions.Empty() {
		var extension, oid, value cryptobyte.String
		ok = extensions.ReadASN1(&extension, asn1.SEQUENCE) && extension.ReadASN1(&oid, asn1.OBJECT_IDENTIFIER) &&
			extension.SkipOptionalASN1(asn1.BOOLEAN) && extension.ReadASN1(&value, asn1.OCTET_STRING)
		if ok && string(oid) == oidSubjectAltName {
			names, ok = appendGeneralNames(names, value)
		}
	}
	if !ok {
		return nil, errors.New("log entry has malformed X.509 extensions")
	}
	return names, nil
}

func appendGeneralNames(names []string, generalNames cryptobyte.String) ([]string, bool) {
	const tagDNSName, tagIPAddress = asn1.Tag(0x82), asn1.Tag(0x87)
	ok := generalNames.ReadASN1(&generalNames, asn1.SEQUENCE)
	for ok && !generalNames.Empty() {
		var name cryptobyte.String
		var tag asn1.Tag
		if ok = generalNames.ReadAnyASN1(&name, &tag); ok && tag == tagDNSName {
			names = append(names, string(name))
		} else if ok && tag == tagIPAddress {
			var address netip.Addr
			address, ok = netip.AddrFromSlice(name)
			names = append(names, address.String())
		}
	}
	return names, ok
}
