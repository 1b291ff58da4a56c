package resolver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/net/dns/dnsmessage"
)

// The header ends with the number of entries in each of the four sections (RFC 1035, Section 4.1.1).
const (
	questionCountOffset = 4
	answerCountOffset   = 6
	headerSize          = 12
)

var errIncomplete = errors.New("a record is incomplete")

// record is a resource record with its RDATA in wire format, because package dns escapes text.
type record struct {
	dns.RR
	data cryptobyte.String
}

// parseResponse returns errUnrelated for a message that is not the response to this query, and
// errTruncated if the query must be repeated over TCP.
func parseResponse(message []byte, id uint16, question Question) (Answer, error) {
	header, err := new(dnsmessage.Parser).Start(message)
	if err != nil || !header.Response || header.ID != id || binary.BigEndian.Uint16(message[questionCountOffset:]) != 1 {
		return Answer{}, errUnrelated
	}
	// dnsmessage rejects valid names: a label with a dot (RFC 2181, Section 11), or over 10 compression pointers.
	name, nameEnd, err := dns.UnpackDomainName(message, headerSize)
	questionEnd := nameEnd + 4 // QTYPE and QCLASS
	if err != nil || questionEnd > len(message) || !strings.EqualFold(name, question.Name+".") ||
		binary.BigEndian.Uint16(message[nameEnd:]) != uint16(question.Type) {
		return Answer{}, errUnrelated
	}
	switch {
	case header.Truncated:
		return Answer{}, errTruncated
	case header.RCode == dnsmessage.RCodeServerFailure:
		return Answer{}, errServerFailure
	case header.RCode == dnsmessage.RCodeRefused:
		return Answer{}, ErrRefused
	}
	return parseSections(message, questionEnd, header, question)
}

// parseSections interprets the records that start at offset.
func parseSections(message []byte, offset int, header dnsmessage.Header, question Question) (Answer, error) {
	sections, err := unpackSections(message, offset)
	if err != nil {
		return Answer{}, fmt.Errorf("malformed response: %w", err)
	}
	answers, authorities, additionals := sections[0], sections[1], sections[2]
	code := int(header.RCode)
	for _, additional := range additionals {
		if options, ok := additional.RR.(*dns.OPT); ok { // RFC 6891, Section 6.1.3
			code |= options.ExtendedRcode()
		}
	}
	if code != dns.RcodeSuccess && code != dns.RcodeNameError {
		return Answer{}, fmt.Errorf("%w %d", errResponseCode, code)
	}

	answer := Answer{NameError: code == dns.RcodeNameError, Authenticated: header.AuthenticData}
	for _, entry := range answers {
		answer.TTL = max(answer.TTL, time.Duration(entry.Header().Ttl)*time.Second)
	}
	owner, records, err := selectRecords(answers, question)
	if err != nil {
		return Answer{}, err
	}
	for _, entry := range records {
		if err := answer.addRecord(question.Type, entry.data); err != nil {
			return Answer{}, fmt.Errorf("malformed response: %w", err)
		}
	}
	var hasZoneStart, hasNameServer bool
	for _, authority := range authorities {
		hasZoneStart = hasZoneStart || authority.Header().Rrtype == dns.TypeSOA && dns.IsSubDomain(authority.Header().Name, owner)
		hasNameServer = hasNameServer || authority.Header().Rrtype == dns.TypeNS
	}
	switch {
	case len(records) > 0 || hasZoneStart: // The response has the records, or denies that they exist (RFC 2308, Section 2.2).
	case owner != question.Name+".":
		answer.alias = strings.TrimSuffix(owner, ".")
	case !answer.NameError && (hasNameServer || !header.RecursionAvailable && !header.Authoritative):
		return Answer{}, errReferral
	}
	return answer, nil
}

// unpackSections returns the answer, authority and additional sections. Unlike dns.Msg.Unpack, it requires
// every record that the header counts, so that a partial message is never an empty answer.
func unpackSections(message []byte, offset int) (sections [3][]record, _ error) {
	for index := range sections {
		for range binary.BigEndian.Uint16(message[answerCountOffset+2*index:]) {
			if offset == len(message) {
				return sections, errIncomplete
			}
			unpacked, end, err := dns.UnpackRR(message, offset)
			if err != nil {
				return sections, err
			}
			sections[index] = append(sections[index], record{unpacked, message[end-int(unpacked.Header().Rdlength) : end]})
			offset = end
		}
	}
	return sections, nil
}

// selectRecords follows the CNAME records in answers from the name of question, and returns the final name with
// its records. A DNAME record comes with a CNAME record (RFC 6672, Section 3.1). A record outside that chain is
// an error, because ignoring it could leave an empty answer, which permits issuance.
func selectRecords(answers []record, question Question) (owner string, records []record, _ error) {
	targets := make(map[string]string)
	for _, entry := range answers {
		if alias, ok := entry.RR.(*dns.CNAME); ok {
			name := dns.CanonicalName(alias.Hdr.Name)
			if previous, exists := targets[name]; alias.Target == "" || exists && !strings.EqualFold(previous, alias.Target) {
				return "", nil, errors.New("malformed response: an alias must have exactly one target")
			}
			targets[name] = alias.Target
		} else if entry.Header().Rrtype == uint16(question.Type) && entry.Header().Class == dns.ClassINET {
			records = append(records, entry)
		}
	}
	visited := map[string]bool{}
	for owner = question.Name + "."; targets[dns.CanonicalName(owner)] != ""; {
		name := dns.CanonicalName(owner)
		if visited[name] {
			return "", nil, errors.New("the name leads to a loop of aliases")
		}
		visited[name], owner = true, targets[name]
	}
	if len(visited) < len(targets) || slices.ContainsFunc(records, func(entry record) bool { return !strings.EqualFold(entry.Header().Name, owner) }) {
		return "", nil, errUnrelatedOwner
	}
	return owner, records, nil
}

func (a *Answer) addRecord(recordType dnsmessage.Type, data cryptobyte.String) error {
	switch {
	case recordType == TypeTXT:
		var text []byte
		for !data.Empty() {
			var part cryptobyte.String
			if !data.ReadUint8LengthPrefixed(&part) {
				return errIncomplete
			}
			text = append(text, part...)
		}
		a.Texts = append(a.Texts, string(text))
	case recordType == TypeA && len(data) == 4, recordType == TypeAAAA && len(data) == 16:
		address, _ := netip.AddrFromSlice(data)
		a.Addresses = append(a.Addresses, address)
	case recordType == TypeCAA && len(data) >= 2 && data[1] > 0 && int(data[1]) <= len(data)-2:
		tagEnd := 2 + int(data[1])
		a.CAA = append(a.CAA, CAA{Flags: data[0], Tag: string(data[2:tagEnd]), Value: string(data[tagEnd:])})
	case recordType == dnsmessage.TypeSOA: // The question about the root zone needs only the header.
	default:
		return fmt.Errorf("record of type %d has invalid data %.32x", recordType, []byte(data))
	}
	return nil
}
