package resolver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strings"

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
	maxUDPSize   = 1232
	maxNameSize  = 253
	maxLabelSize = 63
)

var (
	// ErrRefused reports the response code REFUSED.
	ErrRefused = errors.New("the resolver refused the query (REFUSED)")

	errServerFailure = errors.New("the resolver reported SERVFAIL; check the domain's name servers and DNSSEC signatures")
	errTruncated     = errors.New("the response is truncated")
	errReferral      = fmt.Errorf("%w: the server does not recurse, and answered with a referral", ErrUnavailable)
	errUnrelated     = errors.New("the response does not match the query")
)

// Question is a name, without the final dot, and a record type.
type Question struct {
	Name string
	Type dnsmessage.Type
}

// Answer holds the records of the question's type, at the end of any chain of aliases.
type Answer struct {
	Addresses []netip.Addr
	// Texts holds one element per TXT record, the concatenation of its strings.
	Texts []string
	CAA   []CAA
	// NameError is true for NXDOMAIN.
	NameError bool
	// Authenticated is the AD bit: the resolver validated the answer with DNSSEC.
	Authenticated bool

	// alias is the name at which a chain of aliases ends with neither records nor a denial. It is empty
	// in the result of a lookup.
	alias string
}

// CAA is a CAA record (RFC 8659, Section 4.1).
type CAA struct {
	Flags      uint8
	Tag, Value string
}

// appendQuery appends a recursive query. CD is clear, so that the resolver validates, and AD is set,
// so that it reports the result (RFC 6840, Section 5.7). The name must be the root or be within the limits of checkName.
func appendQuery(buffer []byte, id uint16, question Question) []byte {
	const (
		flagsAndCounts = "\x01\x20" + "\x00\x01\x00\x00\x00\x00\x00\x01"          // RD and AD; a question and an additional record
		optRecord      = "\x00\x00\x29" + "\x04\xd0" + "\x00\x00\x00\x00\x00\x00" // RFC 6891, Section 6.1.2, with maxUDPSize
	)
	buffer = append(binary.BigEndian.AppendUint16(buffer, id), flagsAndCounts...)
	for label := range strings.SplitSeq(question.Name, ".") {
		if label != "" { // The root has none.
			buffer = append(append(buffer, byte(len(label))), label...)
		}
	}
	buffer = binary.BigEndian.AppendUint16(append(buffer, 0), uint16(question.Type))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(dnsmessage.ClassINET))
	return append(buffer, optRecord...)
}

// checkName applies the size limits of RFC 1035, Section 2.3.4.
func checkName(name string) error {
	if len(name) > maxNameSize {
		return fmt.Errorf("the name has %d bytes, more than %d", len(name), maxNameSize)
	}
	for label := range strings.SplitSeq(name, ".") {
		if len(label) == 0 || len(label) > maxLabelSize {
			return fmt.Errorf("a label has %d bytes, expected 1 to %d", len(label), maxLabelSize)
		}
	}
	return nil
}

// parseResponse returns errUnrelated for a message that is not the response to this query, and
// errTruncated if the query must be repeated over TCP.
func parseResponse(message []byte, id uint16, question Question) (Answer, error) {
	var parser dnsmessage.Parser
	header, err := parser.Start(message)
	if err != nil || !header.Response || header.ID != id {
		return Answer{}, errUnrelated
	}
	echoed, err := parser.Question()
	if err != nil || echoed.Type != question.Type || !strings.EqualFold(string(echoed.Name.Data[:echoed.Name.Length-1]), question.Name) {
		return Answer{}, errUnrelated
	}
	if header.Truncated {
		return Answer{}, errTruncated
	}
	switch header.RCode {
	case dnsmessage.RCodeServerFailure:
		return Answer{}, errServerFailure
	case dnsmessage.RCodeRefused:
		return Answer{}, ErrRefused
	}
	return parseSections(&parser, header, question.Type)
}

// parseSections reads the message to its end, so that a partial one is never an empty answer.
func parseSections(parser *dnsmessage.Parser, header dnsmessage.Header, recordType dnsmessage.Type) (Answer, error) {
	answer := Answer{NameError: header.RCode == dnsmessage.RCodeNameError, Authenticated: header.AuthenticData}
	var hasZoneStart, hasNameServer bool
	code := header.RCode
	err := answer.parseRecords(parser, recordType)
	if err == nil {
		err = scanSection(parser.AuthorityHeader, parser.SkipAuthority, func(recordType dnsmessage.Type, _ uint32) {
			hasZoneStart = hasZoneStart || recordType == dnsmessage.TypeSOA
			hasNameServer = hasNameServer || recordType == dnsmessage.TypeNS
		})
	}
	if err == nil {
		err = scanSection(parser.AdditionalHeader, parser.SkipAdditional, func(recordType dnsmessage.Type, ttl uint32) {
			// RFC 6891, Section 6.1.3. ResourceHeader.ExtendedRCode ignores these bits unless the EDNS version is 0.
			if recordType == dnsmessage.TypeOPT {
				code |= dnsmessage.RCode(ttl >> 24 << 4)
			}
		})
	}
	switch {
	case err != nil:
		return Answer{}, fmt.Errorf("malformed response: %w", err)
	case code != dnsmessage.RCodeSuccess && code != dnsmessage.RCodeNameError:
		return Answer{}, fmt.Errorf("the resolver reported response code %d", code)
	case len(answer.Addresses)+len(answer.Texts)+len(answer.CAA) > 0 || answer.NameError || hasZoneStart:
		answer.alias = "" // The response has the records, or denies that they exist (RFC 2308, Section 2.2).
	case answer.alias == "" && hasNameServer && !header.RecursionAvailable && !header.Authoritative:
		return Answer{}, errReferral
	}
	return answer, nil
}

// scanSection passes the type and the TTL of each record of one section to visit.
func scanSection(parseHeader func() (dnsmessage.ResourceHeader, error), skipData func() error, visit func(dnsmessage.Type, uint32)) error {
	for {
		header, err := parseHeader()
		if errors.Is(err, dnsmessage.ErrSectionDone) {
			return nil
		}
		if err == nil {
			err = skipData()
		}
		if err != nil {
			return err
		}
		visit(header.Type, header.TTL)
	}
}

func (a *Answer) parseRecords(parser *dnsmessage.Parser, recordType dnsmessage.Type) error {
	if err := parser.SkipAllQuestions(); err != nil {
		return err
	}
	for {
		header, err := parser.AnswerHeader()
		switch {
		case errors.Is(err, dnsmessage.ErrSectionDone):
			return nil
		case err != nil:
		case header.Type == recordType && header.Class == dnsmessage.ClassINET:
			err = a.parseRecord(parser, recordType)
		case header.Type == dnsmessage.TypeCNAME: // A DNAME record comes with one (RFC 6672, Section 3.1).
			var record dnsmessage.CNAMEResource
			record, err = parser.CNAMEResource()
			a.alias = strings.TrimSuffix(record.CNAME.String(), ".")
		default:
			err = parser.SkipAnswer()
		}
		if err != nil {
			return err
		}
	}
}

func (a *Answer) parseRecord(parser *dnsmessage.Parser, recordType dnsmessage.Type) error {
	if recordType == TypeTXT {
		record, err := parser.TXTResource()
		a.Texts = append(a.Texts, strings.Join(record.TXT, ""))
		return err
	}
	record, err := parser.UnknownResource()
	if err != nil {
		return err
	}
	data := record.Data
	switch {
	case recordType == TypeA && len(data) == 4, recordType == TypeAAAA && len(data) == 16:
		address, _ := netip.AddrFromSlice(data)
		a.Addresses = append(a.Addresses, address)
	case recordType == TypeCAA && len(data) >= 2 && data[1] > 0 && int(data[1]) <= len(data)-2:
		tagEnd := 2 + int(data[1])
		a.CAA = append(a.CAA, CAA{Flags: data[0], Tag: string(data[2:tagEnd]), Value: string(data[tagEnd:])})
	default:
		return fmt.Errorf("record of type %d has invalid data %.32x", recordType, data)
	}
	return nil
}
