package load

import (
	"encoding/base32"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// site is a subscriber's domain. Its label encodes everything that the DNS server and the challenge
// responder need, so they keep no state and any instance can answer DNS for all instances.
//
// Each site is its own registered domain, so that a server's DNS and CAA caches help no more than
// with real traffic.
type site struct {
	unique uint64 // uniqueBitCount random bits
	defect siteDefect
	// responder is an IPv4 address. It is unspecified for a site of a Population; see selectGenerator.
	responder netip.Addr
	account   uint32
}

// siteDefect says why every validation of a site must fail.
type siteDefect uint8

const (
	defectNone          siteDefect = iota
	defectWrongResponse            // the key authorization is that of another account
	defectHang                     // the web server never responds
	defectBitCount      = 2
)

// selectGenerator returns which of generatorCount instances renews and serves a site of a Population.
func (s site) selectGenerator(generatorCount int) int { return int(s.unique % uint64(generatorCount)) }

func (s site) mustFail() bool { return s.defect != defectNone }

const (
	siteSize       = 15
	uniqueBitCount = 56 - defectBitCount
	domainSuffix   = ".test"
)

var labelEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

func newSite(account uint32, responder netip.Addr, defect siteDefect) site {
	return site{unique: rand.Uint64() >> (64 - uniqueBitCount), defect: defect, responder: responder, account: account}
}

// listNames returns count sorted names of the site.
func (s site) listNames(count int) []string {
	head := s.unique<<defectBitCount | uint64(s.defect)
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, siteSize+1), head)[1:]
	encoded = binary.BigEndian.AppendUint32(append(encoded, s.responder.AsSlice()...), s.account)
	names := append(make([]string, 0, count), labelEncoding.EncodeToString(encoded)+domainSuffix)
	for index := 1; index < count; index++ {
		names = append(names, "www"+strconv.Itoa(index)+"."+names[0])
	}
	slices.Sort(names)
	return names
}

// parseSite is the inverse of listNames for one lowercase name.
func parseSite(name string) (site, bool) {
	name, inDomain := strings.CutSuffix(name, domainSuffix)
	label := name[strings.LastIndexByte(name, '.')+1:]
	if !inDomain || len(label) != labelEncoding.EncodedLen(siteSize) {
		return site{}, false
	}
	var encoded [1 + siteSize]byte
	if size, err := labelEncoding.Decode(encoded[1:], []byte(label)); err != nil || size != siteSize {
		return site{}, false
	}
	head := binary.BigEndian.Uint64(encoded[:])
	return site{
		unique:    head >> defectBitCount,
		defect:    siteDefect(head % (1 << defectBitCount)),
		responder: netip.AddrFrom4([4]byte(encoded[8:])),
		account:   binary.BigEndian.Uint32(encoded[12:]),
	}, true
}
