package resolver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/dns/dnsmessage"
)

// The record types that validation looks up.
const (
	TypeA    = dnsmessage.TypeA
	TypeAAAA = dnsmessage.TypeAAAA
	TypeTXT  = dnsmessage.TypeTXT
	TypeCAA  = dnsmessage.Type(257)
)

const (
	// maxUDPSize is the advertised EDNS payload size. It avoids IP fragmentation.
	maxUDPSize        = 1232
	maxNameSize       = 253
	maxPackedNameSize = 255
	maxLabelSize      = 63
)

var (
	// ErrRefused reports the response code REFUSED.
	ErrRefused = errors.New("the resolver refused the query (REFUSED)")

	errServerFailure  = errors.New("the resolver reported SERVFAIL; check the domain's name servers and DNSSEC signatures")
	errResponseCode   = errors.New("the resolver reported response code")
	errTruncated      = errors.New("the response is truncated")
	errReferral       = fmt.Errorf("%w: the server does not recurse, and answered with a referral", ErrUnavailable)
	errUnrelatedOwner = fmt.Errorf("%w: the resolver answered with records of an unrelated name", ErrUnavailable)
	errUnrelated      = errors.New("the response does not match the query")
)

// Question is a name, without the final dot, and a record type.
type Question struct {
	Name string
	Type dnsmessage.Type
}

// Answer contains the records of the question's type, at the end of any chain of aliases.
type Answer struct {
	Addresses []netip.Addr
	// Texts contains one element per TXT record, the concatenation of its strings.
	Texts []string
	CAA   []CAA
	// NameError is true for NXDOMAIN.
	NameError bool
	// Authenticated is the AD bit: the resolver validated the answer with DNSSEC.
	Authenticated bool
	// TTL is the longest time for which the resolver may still cache one of the records or aliases.
	TTL time.Duration

	// alias is the name at which a chain of aliases ends with neither records nor a denial. It has the
	// escapes of a zone file, and is empty in the result of a lookup.
	alias string
}

// CAA is a CAA record (RFC 8659, Section 4.1).
type CAA struct {
	Flags      uint8
	Tag, Value string
}

// appendQuery appends a recursive query. CD is clear, so that the resolver validates, and AD is set,
// so that it reports the result (RFC 6840, Section 5.7).
// The name must be the root, an alias from a response, or within the limits of checkName.
func appendQuery(buffer []byte, id uint16, question Question) []byte {
	const (
		flagsAndCounts = "\x01\x20" + "\x00\x01\x00\x00\x00\x00\x00\x01"          // RD and AD; a question and an additional record
		optRecord      = "\x00\x00\x29" + "\x04\xd0" + "\x00\x00\x00\x00\x00\x00" // RFC 6891, Section 6.1.2, with maxUDPSize
	)
	buffer = append(binary.BigEndian.AppendUint16(buffer, id), flagsAndCounts...)
	buffer = binary.BigEndian.AppendUint16(appendName(buffer, question.Name), uint16(question.Type))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(dnsmessage.ClassINET))
	return append(buffer, optRecord...)
}

// appendName appends the wire form of name. Only an alias from a response has escapes, and so is valid.
func appendName(buffer []byte, name string) []byte {
	if strings.Contains(name, `\`) {
		packed := make([]byte, maxPackedNameSize)
		size, _ := dns.PackDomainName(name+".", packed, 0, nil, false)
		return append(buffer, packed[:size]...)
	}
	for label := range strings.SplitSeq(name, ".") {
		if label != "" { // The root has none.
			buffer = append(append(buffer, byte(len(label))), label...)
		}
	}
	return append(buffer, 0)
}

// checkName applies the size limits of RFC 1035, Section 2.3.4. It rejects the characters that package dns escapes,
// because parseResponse would match no response.
func checkName(name string) error {
	if len(name) > maxNameSize {
		return fmt.Errorf("the name has %d bytes, more than %d", len(name), maxNameSize)
	}
	for _, character := range name {
		if character <= ' ' || character > '~' || strings.ContainsRune(`\"'();@`, character) {
			return fmt.Errorf("the name contains the character %q", character)
		}
	}
	for label := range strings.SplitSeq(name, ".") {
		if len(label) == 0 || len(label) > maxLabelSize {
			return fmt.Errorf("a label has %d bytes, expected 1 to %d", len(label), maxLabelSize)
		}
	}
	return nil
}
