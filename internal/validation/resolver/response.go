package resolver

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/net/dns/dnsmessage"
)

// headerSize is the size of a message's header, whose last 8 bytes count the entries of the four sections.
const headerSize = 12

var errIncomplete = errors.New("a record is incomplete")

// record is a resource record without its owner name. Records are read here because dnsmessage refuses a
// label that contains a dot, which RFC 2181, Section 11 permits.
type record struct {
	recordType dnsmessage.Type
	class      dnsmessage.Class
	ttl        uint32
	data       cryptobyte.String
}

// parseResponse returns errUnrelated for a message that is not the response to this query, and
// errTruncated if the query must be repeated over TCP.
func parseResponse(message []byte, id uint16, question Question) (Answer, error) {
	var parser dnsmessage.Parser
	header, err := parser.Start(message)
	if err != nil || !header.Response || header.ID != id {
		return Answer{}, errUnrelated
	}
	input := cryptobyte.String(message[headerSize:])
	if message[4] != 0 || message[5] != 1 || !skipQuestion(&input, question) {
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
	return parseSections(message, input, header, question.Type)
}

// skipQuestion reports whether input starts with expected, in any case.
func skipQuestion(input *cryptobyte.String, expected Question) bool {
	expectedName := appendName(make([]byte, 0, maxPackedNameSize), expected.Name)
	var name []byte
	var recordType uint16
	return input.ReadBytes(&name, len(expectedName)) && input.ReadUint16(&recordType) && input.Skip(2) &&
		dnsmessage.Type(recordType) == expected.Type &&
		slices.EqualFunc(name, expectedName, func(a, b byte) bool { return lowerASCII(a) == lowerASCII(b) })
}

func lowerASCII(character byte) byte {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}

// parseSections reads input, the rest of message, to its end, so that a partial message is never an empty answer.
func parseSections(message []byte, input cryptobyte.String, header dnsmessage.Header, recordType dnsmessage.Type) (Answer, error) {
	const answerSection, authoritySection, additionalSection = 0, 1, 2
	answer := Answer{NameError: header.RCode == dnsmessage.RCodeNameError, Authenticated: header.AuthenticData, isAuthoritative: header.Authoritative}
	var hasZoneStart, hasNameServer bool
	code := header.RCode
	for section := range additionalSection + 1 {
		for range int(message[6+2*section])<<8 | int(message[7+2*section]) {
			record, err := readRecord(&input)
			switch {
			case err != nil:
			case section == answerSection && record.recordType == recordType && record.class == dnsmessage.ClassINET:
				err = answer.addRecord(record)
			case section == answerSection && record.recordType == dnsmessage.TypeCNAME: // A DNAME record comes with one (RFC 6672, Section 3.1).
				end := len(message) - len(input)
				answer.alias, _, err = dns.UnpackDomainName(message[:end], end-len(record.data))
				answer.alias = strings.TrimSuffix(answer.alias, ".")
			case section == authoritySection:
				hasZoneStart = hasZoneStart || record.recordType == dnsmessage.TypeSOA
				hasNameServer = hasNameServer || record.recordType == dnsmessage.TypeNS
			case section == additionalSection && record.recordType == dnsmessage.TypeOPT: // RFC 6891, Section 6.1.3
				code |= dnsmessage.RCode(record.ttl >> 24 << 4)
			}
			if err != nil {
				return Answer{}, fmt.Errorf("malformed response: %w", err)
			}
		}
	}
	switch {
	case code != dnsmessage.RCodeSuccess && code != dnsmessage.RCodeNameError:
		return Answer{}, fmt.Errorf("the resolver reported response code %d", code)
	case len(answer.Addresses)+len(answer.Texts)+len(answer.CAA) > 0 || answer.NameError || hasZoneStart:
		answer.alias = "" // The response has the records, or denies that they exist (RFC 2308, Section 2.2).
	case answer.alias == "" && hasNameServer && !header.RecursionAvailable && !header.Authoritative:
		return Answer{}, errReferral
	}
	return answer, nil
}

// readRecord reads a record as RFC 1035, Section 4.1.3 defines it.
func readRecord(input *cryptobyte.String) (r record, _ error) {
	if !skipName(input) || !input.ReadUint16((*uint16)(&r.recordType)) || !input.ReadUint16((*uint16)(&r.class)) ||
		!input.ReadUint32(&r.ttl) || !input.ReadUint16LengthPrefixed(&r.data) {
		return r, errIncomplete
	}
	return r, nil
}

// skipName skips labels up to the empty one or a compression pointer (RFC 1035, Section 4.1.4).
func skipName(input *cryptobyte.String) bool {
	const pointerFlags = 0xc0
	for size := uint8(0); input.ReadUint8(&size); {
		switch {
		case size == 0:
			return true
		case size >= pointerFlags:
			return input.Skip(1)
		case size > maxLabelSize || !input.Skip(int(size)):
			return false
		}
	}
	return false
}

func (a *Answer) addRecord(r record) error {
	switch data := r.data; {
	case r.recordType == TypeTXT:
		var text []byte
		for !data.Empty() {
			var part cryptobyte.String
			if !data.ReadUint8LengthPrefixed(&part) {
				return errIncomplete
			}
			text = append(text, part...)
		}
		a.Texts = append(a.Texts, string(text))
	case r.recordType == TypeA && len(data) == 4, r.recordType == TypeAAAA && len(data) == 16:
		address, _ := netip.AddrFromSlice(data)
		a.Addresses = append(a.Addresses, address)
	case r.recordType == TypeCAA && len(data) >= 2 && data[1] > 0 && int(data[1]) <= len(data)-2:
		tagEnd := 2 + int(data[1])
		a.CAA = append(a.CAA, CAA{Flags: data[0], Tag: string(data[2:tagEnd]), Value: string(data[tagEnd:])})
	case r.recordType == dnsmessage.TypeSOA: // The question about the root zone needs only the header.
	default:
		return fmt.Errorf("record of type %d has invalid data %.32x", r.recordType, []byte(data))
	}
	return nil
}
