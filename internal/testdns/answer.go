package testdns

import (
	"bytes"
	"encoding/binary"

	"github.com/miekg/dns"
)

// Sizes and header flags of RFC 1035, Section 4.1.
const (
	headerSize        = 12
	maxNameSize       = 255
	maxPlainUDPSize   = 512
	maxEDNSUDPSize    = 1232
	maxAliasCount     = 8
	compressionMarker = 0xC000

	flagResponse           = 1 << 15
	maskOpcode             = 0xF << 11
	flagTruncated          = 1 << 9
	flagRecursionDesired   = 1 << 8
	flagRecursionAvailable = 1 << 7
)

// parseQuestion appends the lower-case name of query's only question to name. It returns the offset
// after the question, or 0 if query is not a standard query.
func parseQuestion(name, query []byte) (_ []byte, end int) {
	if len(query) < headerSize || binary.BigEndian.Uint16(query[2:])&(flagResponse|maskOpcode) != 0 || binary.BigEndian.Uint16(query[4:]) != 1 {
		return nil, 0
	}
	offset := headerSize
	for offset < len(query) && query[offset] != 0 {
		labelEnd := offset + 1 + int(query[offset])
		if query[offset] > 63 || labelEnd > len(query) || labelEnd-headerSize >= maxNameSize {
			return nil, 0
		}
		if len(name) > 0 {
			name = append(name, '.')
		}
		for _, character := range query[offset+1 : labelEnd] {
			if 'A' <= character && character <= 'Z' {
				character += 'a' - 'A'
			}
			name = append(name, character)
		}
		offset = labelEnd
	}
	if end = offset + 5; end > len(query) {
		return nil, 0
	}
	return name, end
}

// buildResponse overwrites buffer with the response to query. An empty result means no response.
// nameBuffer is scratch space.
func (s *Server) buildResponse(buffer, nameBuffer, query []byte, overTCP bool) []byte {
	name, end := parseQuestion(nameBuffer[:0], query)
	if end == 0 {
		return buffer[:0]
	}
	s.queryCount.Add(1)
	response := append(buffer[:0], query[:end]...)
	clear(response[6:headerSize])
	response, responseCode := s.appendAnswers(response, name, binary.BigEndian.Uint16(query[end-4:]))
	if responseCode == Drop {
		return buffer[:0]
	}

	maxSize := maxPlainUDPSize
	if overTCP {
		maxSize = dns.MaxMsgSize
	} else if options := query[end:]; len(options) >= 5 && options[0] == 0 && binary.BigEndian.Uint16(options[1:]) == dns.TypeOPT {
		maxSize = min(max(int(binary.BigEndian.Uint16(options[3:])), maxPlainUDPSize), maxEDNSUDPSize)
	}
	flags := flagResponse | flagRecursionAvailable | binary.BigEndian.Uint16(query[2:])&flagRecursionDesired | uint16(responseCode)
	if len(response) > maxSize {
		flags |= flagTruncated
	}
	if len(response) > maxSize || responseCode != dns.RcodeSuccess {
		response = response[:end]
		clear(response[6:headerSize])
	}
	binary.BigEndian.PutUint16(response[2:], flags)
	return response
}

// appendAnswers follows aliases, as a recursive resolver does.
func (s *Server) appendAnswers(response, name []byte, recordType uint16) (_ []byte, responseCode int) {
	ownerOffset := headerSize
	for range maxAliasCount {
		if string(name) != "test" && !bytes.HasSuffix(name, []byte(".test")) && !bytes.HasSuffix(name, []byte(".arpa")) {
			return response, dns.RcodeRefused
		}
		records, responseCode := s.findRecords(name, recordType)
		if responseCode != dns.RcodeSuccess {
			return response, responseCode
		}
		alias := findAlias(records)
		if alias == nil || recordType == dns.TypeCNAME {
			return s.appendRecords(response, name, ownerOffset, records, recordType), dns.RcodeSuccess
		}
		response = appendRecord(response, ownerOffset, alias)
		ownerOffset = len(response) - len(alias.data)
		name = []byte(alias.target)
	}
	return response, dns.RcodeServerFailure
}

func findAlias(records []record) *record {
	for index := range records {
		if records[index].recordType == dns.TypeCNAME {
			return &records[index]
		}
	}
	return nil
}

// appendRecords appends the records of recordType. A name without address records has the default.
func (s *Server) appendRecords(response, name []byte, ownerOffset int, records []record, recordType uint16) []byte {
	hasAddress := false
	for index := range records {
		record := &records[index]
		hasAddress = hasAddress || record.recordType == dns.TypeA || record.recordType == dns.TypeAAAA
		if record.recordType == recordType {
			response = appendRecord(response, ownerOffset, record)
		}
	}
	if recordType == dns.TypeTXT && s.config.ResolveText != nil {
		if value := s.config.ResolveText(name); value != "" {
			response = appendRecord(response, ownerOffset, &record{recordType: recordType, data: append([]byte{byte(len(value))}, value...)})
		}
	}
	if hasAddress || recordType != dns.TypeA && recordType != dns.TypeAAAA {
		return response
	}
	if address := s.resolveAddress(name); address.IsValid() && address.Is4() == (recordType == dns.TypeA) {
		data := address.As16()
		response = appendRecord(response, ownerOffset, &record{recordType: recordType, data: data[len(data)-address.BitLen()/8:]})
	}
	return response
}

// appendRecord appends one answer, whose owner is the name at ownerOffset, and counts it.
func appendRecord(response []byte, ownerOffset int, record *record) []byte {
	binary.BigEndian.PutUint16(response[6:], binary.BigEndian.Uint16(response[6:])+1)
	response = binary.BigEndian.AppendUint16(response, compressionMarker|uint16(ownerOffset))
	response = binary.BigEndian.AppendUint16(response, record.recordType)
	response = binary.BigEndian.AppendUint16(response, dns.ClassINET)
	response = binary.BigEndian.AppendUint32(response, 0) // TTL
	response = binary.BigEndian.AppendUint16(response, uint16(len(record.data)))
	return append(response, record.data...)
}
