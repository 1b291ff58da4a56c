package testdns

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/miekg/dns"
)

// maxRecordCount bounds the records that a server stores.
const maxRecordCount = 4 << 20

// record is a resource record without its owner name.
type record struct {
	recordType uint16
	data       []byte
	target     string // the canonical name, if recordType is CNAME
}

// zone contains the records that were set. Names are in lower case and have no final dot.
type zone struct {
	mutex         sync.RWMutex
	records       map[string][]record // slices are never modified once stored
	recordCount   int
	wildcardCount int // names in records that start with "*."
	failures      map[string]failure
}

// failure replaces the responses for one name.
type failure struct {
	recordType   uint16 // 0 matches every type
	responseCode int
}

// Drop is a response code for SetFailure: the server sends no response.
const Drop = -1

func normalizeName(name string) string {
	return strings.ToLower(strings.TrimSuffix(name, "."))
}

func parseType(recordType string) (uint16, error) {
	number, found := dns.StringToType[strings.ToUpper(recordType)]
	if !found {
		return 0, fmt.Errorf("unknown record type %q", recordType)
	}
	return number, nil
}

func parseRecord(recordType, data string) (record, error) {
	if _, err := parseType(recordType); err != nil {
		return record{}, err
	}
	if data == "" {
		return record{}, fmt.Errorf("invalid %s data: it is empty", recordType)
	}
	parsed, err := dns.NewRR(". 0 IN " + recordType + " " + data)
	if err != nil {
		return record{}, fmt.Errorf("invalid %s data %q: %w", recordType, data, err)
	}
	packed := make([]byte, dns.Len(parsed)+1)
	end, err := dns.PackRR(parsed, packed, 0, nil, false)
	if err != nil {
		return record{}, fmt.Errorf("invalid %s data %q: %w", recordType, data, err)
	}
	result := record{recordType: parsed.Header().Rrtype, data: packed[end-int(parsed.Header().Rdlength) : end]}
	if alias, ok := parsed.(*dns.CNAME); ok {
		result.target = normalizeName(alias.Target)
	}
	return result, nil
}

// AddRecord adds a record with TTL 0. data has zone file syntax, for example `0 issue "ca.test"`
// for the type "CAA". A name that starts with "*." applies to every name below it that has no
// records of its own.
func (z *zone) AddRecord(name, recordType, data string) error {
	added, err := parseRecord(recordType, data)
	if err != nil {
		return err
	}
	name = normalizeName(name)
	z.mutex.Lock()
	defer z.mutex.Unlock()
	if z.recordCount >= maxRecordCount {
		return fmt.Errorf("the server already stores %d records", maxRecordCount)
	}
	if !slices.ContainsFunc(z.records[name], added.equal) {
		z.storeRecords(name, append(slices.Clip(z.records[name]), added))
	}
	return nil
}

// RemoveRecord removes the record with data or, if data is empty, all records of the name and type.
func (z *zone) RemoveRecord(name, recordType, data string) error {
	number, err := parseType(recordType)
	if err != nil {
		return err
	}
	matches := func(r record) bool { return r.recordType == number }
	if data != "" {
		removed, err := parseRecord(recordType, data)
		if err != nil {
			return err
		}
		matches = removed.equal
	}
	name = normalizeName(name)
	z.mutex.Lock()
	defer z.mutex.Unlock()
	z.storeRecords(name, slices.DeleteFunc(slices.Clone(z.records[name]), matches))
	return nil
}

// SetFailure makes queries for name and recordType (0 for every type) fail with responseCode, such
// as dns.RcodeServerFailure or Drop. The code 0 restores normal answers.
func (z *zone) SetFailure(name string, recordType uint16, responseCode int) {
	z.mutex.Lock()
	defer z.mutex.Unlock()
	if responseCode == dns.RcodeSuccess {
		delete(z.failures, normalizeName(name))
		return
	}
	z.failures[normalizeName(name)] = failure{recordType, responseCode}
}

func (r record) equal(other record) bool {
	return r.recordType == other.recordType && bytes.Equal(r.data, other.data)
}

// storeRecords replaces the records of name. The caller holds the mutex.
func (z *zone) storeRecords(name string, records []record) {
	oldCount := len(z.records[name])
	z.recordCount += len(records) - oldCount
	if strings.HasPrefix(name, "*.") {
		z.wildcardCount += min(len(records), 1) - min(oldCount, 1)
	}
	if len(records) == 0 {
		delete(z.records, name)
		return
	}
	z.records[name] = records
}

// findRecords returns the records of name or of the closest wildcard, or the failure code of name.
func (z *zone) findRecords(name []byte, recordType uint16) (records []record, responseCode int) {
	z.mutex.RLock()
	defer z.mutex.RUnlock()
	if failure, found := z.failures[string(name)]; found && (failure.recordType == 0 || failure.recordType == recordType) {
		return nil, failure.responseCode
	}
	records = z.records[string(name)]
	var buffer [maxNameSize + 1]byte
	for records == nil && z.wildcardCount > 0 && len(name) > 0 {
		_, name, _ = bytes.Cut(name, []byte("."))
		records = z.records[string(append(append(buffer[:0], "*."...), name...))]
	}
	return records, dns.RcodeSuccess
}
