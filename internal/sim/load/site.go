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
	unique    uint64     // 55 random bits
	mustFail  bool       // the responder returns a wrong key authorization
	responder netip.Addr // IPv4
	account   uint32
}

const (
	siteSize     = 15
	domainSuffix = ".test"
)

var labelEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

func newSite(account uint32, responder netip.Addr, mustFail bool) site {
	return site{unique: rand.Uint64() >> 9, mustFail: mustFail, responder: responder, account: account}
}

// listNames returns count sorted names of the site.
func (s site) listNames(count int) []string {
	head := s.unique << 1
	if s.mustFail {
		head |= 1
	}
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
		unique:    head >> 1,
		mustFail:  head&1 == 1,
		responder: netip.AddrFrom4([4]byte(encoded[8:])),
		account:   binary.BigEndian.Uint32(encoded[12:]),
	}, true
}
