package testutil

import (
	"crypto"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
)

// SignZone returns the text of the zone at origin, with records, an SOA record, NSEC records and the signatures
// of a new key. trustAnchor is the DNSKEY record of that key. Names are in lower case.
func SignZone(origin string, records ...string) (trustAnchor, zoneText string) {
	key := Must(dns.NewRR(origin + " 60 IN DNSKEY 257 3 13 AA==")).(*dns.DNSKEY)
	privateKey := Must(key.Generate(256)).(crypto.Signer)
	trustAnchor = strings.ReplaceAll(key.String(), "\t", " ")
	sets := make(map[string]map[uint16][]dns.RR)
	for _, text := range append([]string{origin + " 60 IN SOA test. test. 1 60 60 60 60", trustAnchor}, records...) {
		record := Must(dns.NewRR(text))
		header := record.Header()
		if sets[header.Name] == nil {
			sets[header.Name] = make(map[uint16][]dns.RR)
		}
		sets[header.Name][header.Rrtype] = append(sets[header.Name][header.Rrtype], record)
	}
	names := slices.SortedFunc(maps.Keys(sets), func(a, b string) int { return slices.Compare(reverseLabels(a), reverseLabels(b)) })
	for index, name := range names {
		types := slices.AppendSeq([]uint16{dns.TypeRRSIG, dns.TypeNSEC}, maps.Keys(sets[name]))
		slices.Sort(types)
		sets[name][dns.TypeNSEC] = []dns.RR{&dns.NSEC{
			Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeNSEC, Class: dns.ClassINET, Ttl: 60}, NextDomain: names[(index+1)%len(names)], TypeBitMap: types,
		}}
		for _, set := range sets[name] {
			signature := &dns.RRSIG{
				Hdr: dns.RR_Header{Ttl: set[0].Header().Ttl}, Algorithm: key.Algorithm, KeyTag: key.KeyTag(), SignerName: origin,
				Inception: uint32(time.Now().Add(-time.Hour).Unix()), Expiration: uint32(time.Now().Add(time.Hour).Unix()),
			}
			if err := signature.Sign(privateKey, set); err != nil {
				panic(err)
			}
			for _, record := range append(set, signature) {
				zoneText += record.String() + "\n"
			}
		}
	}
	return trustAnchor, zoneText
}

// reverseLabels returns the sort key of name in canonical order (RFC 4034, Section 6.1).
func reverseLabels(name string) []string {
	labels := dns.SplitDomainName(name)
	slices.Reverse(labels)
	return labels
}
