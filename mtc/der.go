package mtc

import (
	"errors"
	"math/bits"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/der"
)

// The encoders of entries and certificates append DER directly, because
// cryptobyte.Builder allocates for each nested element.

const (
	tagRelativeOID = asn1.Tag(13)

	// Context-specific fields of a TBSCertificate.
	tagVersion         = asn1.Tag(0xa0)
	tagIssuerUniqueID  = asn1.Tag(0x81)
	tagSubjectUniqueID = asn1.Tag(0x82)
	tagExtensions      = asn1.Tag(0xa3)

	// derVersion3 is "version [0] EXPLICIT INTEGER 2".
	derVersion3 = "\xa0\x03\x02\x01\x02"
)

// getElementSize returns the size of a DER element with length contents octets.
func getElementSize(length int) int {
	if length < 0x80 {
		return 2 + length
	}
	return 2 + (bits.Len(uint(length))+7)/8 + length
}

func appendElement(dst []byte, tag asn1.Tag, contents []byte) []byte {
	return append(der.AppendHeader(dst, tag, len(contents)), contents...)
}

// appendUint appends value as a big-endian integer of octetCount bytes.
func appendUint(dst []byte, value uint64, octetCount int) []byte {
	for i := octetCount - 1; i >= 0; i-- {
		dst = append(dst, byte(value>>(8*i)))
	}
	return dst
}

// appendValidity appends a Validity, in whole seconds.
func appendValidity(dst []byte, notBefore, notAfter time.Time) []byte {
	var buffer [64]byte
	return appendElement(dst, asn1.SEQUENCE, appendTime(appendTime(buffer[:0], notBefore), notAfter))
}

// appendTime appends a Time in the form that RFC 5280, Section 4.1.2.5 requires.
func appendTime(dst []byte, t time.Time) []byte {
	t = t.UTC()
	tag, layout := asn1.UTCTime, "060102150405Z"
	if year := t.Year(); year < 1950 || year > 2049 {
		tag, layout = asn1.GeneralizedTime, "20060102150405Z"
	}
	return t.AppendFormat(der.AppendHeader(dst, tag, len(layout)), layout)
}

// parseValidity decodes a Validity element.
func parseValidity(input cryptobyte.String) (notBefore, notAfter time.Time, err error) {
	if !input.ReadASN1(&input, asn1.SEQUENCE) || !readTime(&input, &notBefore) || !readTime(&input, &notAfter) || !input.Empty() {
		return time.Time{}, time.Time{}, errors.New("malformed validity period")
	}
	return notBefore, notAfter, nil
}

// readTime reads a Time in the forms of RFC 5280. The sequencer and monitors read
// the times of every entry, and cryptobyte's time parsers allocate.
func readTime(input *cryptobyte.String, t *time.Time) bool {
	var text cryptobyte.String
	var tag asn1.Tag
	if !input.ReadAnyASN1(&text, &tag) {
		return false
	}
	var fields [7]int // century, year, month, day, hour, minute, second
	encodedFields := fields[:]
	if tag == asn1.UTCTime {
		encodedFields = fields[1:]
	} else if tag != asn1.GeneralizedTime {
		return false
	}
	if len(text) != 2*len(encodedFields)+1 || text[len(text)-1] != 'Z' {
		return false
	}
	for i := range encodedFields {
		tens, units := text[2*i]-'0', text[2*i+1]-'0'
		if tens > 9 || units > 9 {
			return false
		}
		encodedFields[i] = int(10*tens + units)
	}
	if tag == asn1.UTCTime {
		fields[0] = 20 - fields[1]/50
	}
	month, day, hour, minute, second := time.Month(fields[2]), fields[3], fields[4], fields[5], fields[6]
	*t = time.Date(100*fields[0]+fields[1], month, day, hour, minute, second, 0, time.UTC)
	// time.Date carries an out-of-range field into the next one.
	_, normalizedMonth, normalizedDay := t.Date()
	return normalizedMonth == month && normalizedDay == day && minute < 60 && second < 60
}

// readSequenceElement reads a SEQUENCE, including its header.
func readSequenceElement(input *cryptobyte.String, element *[]byte) bool {
	return input.ReadASN1Element((*cryptobyte.String)(element), asn1.SEQUENCE)
}

// readOptionalElement reads an element, including its header, if it has the tag.
func readOptionalElement(input *cryptobyte.String, element *[]byte, tag asn1.Tag) bool {
	return !input.PeekASN1Tag(tag) || input.ReadASN1Element((*cryptobyte.String)(element), tag)
}
