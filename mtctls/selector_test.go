package mtctls

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"strconv"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testutil"
)

// newStandaloneCredential returns a credential for names, which may be IP addresses, that was issued age ago.
func newStandaloneCredential(age time.Duration, names ...string) Credential {
	leaf := &x509.Certificate{NotBefore: time.Now().Add(-age), NotAfter: time.Now().Add(7*24*time.Hour - age)}
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, address)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, name)
		}
	}
	return Credential{Certificate: tls.Certificate{Leaf: leaf, PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)}, Standalone: true}
}

type localAddressConn struct {
	net.Conn
	address string
}

func (c localAddressConn) LocalAddr() net.Addr {
	return &net.TCPAddr{IP: net.ParseIP(c.address), Port: 443}
}

func newHello(serverName, localAddress string) *tls.ClientHelloInfo {
	return &tls.ClientHelloInfo{
		ServerName: serverName, Conn: localAddressConn{address: localAddress},
		SupportedVersions: []uint16{tls.VersionTLS13}, SignatureSchemes: []tls.SignatureScheme{tls.Ed25519},
	}
}

func TestSelectorFindsTheSiteOfAName(t *testing.T) {
	credentials := []Credential{
		newStandaloneCredential(1*time.Hour, "newest.example"),
		newStandaloneCredential(2*time.Hour, "first.example", "Second.example", "new.wild.example"),
		newStandaloneCredential(3*time.Hour, "*.wild.example"),
		newStandaloneCredential(4*time.Hour, "old.wild.example", "192.0.2.1", "2001:db8::1"),
		newStandaloneCredential(8*24*time.Hour, "expired.example", "expired.wild.example"),
	}
	selector := testutil.Must(NewSelector(credentials))
	for _, test := range []struct {
		serverName, localAddress string
		expectedIndex            int
	}{
		{"first.example", "192.0.2.1", 1}, {"sECOND.example.", "", 1}, {"any.wild.example", "", 2}, {"new.wild.example", "", 1}, {"old.wild.example", "", 2},
		{"expired.wild.example", "", 2}, {"expired.example", "", 4}, {"wild.example", "", 0}, {"a.b.wild.example", "", 0},
		{"192.0.2.1", "", 3}, {"[2001:DB8:0::1]", "", 3}, {"", "192.0.2.1", 3}, {"", "2001:db8::1", 3}, {"", "192.0.2.2", 0},
	} {
		if selected := testutil.Must(selector.GetCertificate(newHello(test.serverName, test.localAddress))); selected.Leaf != credentials[test.expectedIndex].Certificate.Leaf {
			t.Errorf("%+v: got the certificate for %s", test, selected.Leaf.DNSNames)
		}
	}
}

func newSelectorOfSites(siteCount int) *Selector {
	var credentials []Credential
	for index := range siteCount {
		name := fmt.Sprintf("site-%d.example", index)
		for form := range 3 { // as in the documented example
			credential := newStandaloneCredential(time.Duration(1+form/2)*time.Hour, name, "www."+name)
			credential.Standalone = form == 0
			credentials = append(credentials, credential)
		}
	}
	return testutil.Must(NewSelector(credentials))
}

// Each certificate that is examined causes allocations, so they measure the work independently of the machine.
func TestWorkOfAHandshakeIsIndependentOfOtherSites(t *testing.T) {
	few, many := newSelectorOfSites(1), newSelectorOfSites(500)
	for _, serverName := range []string{"www.site-0.example", "unknown.example", ""} {
		hello := newHello(serverName, "192.0.2.1")
		countAllocations := func(selector *Selector) float64 {
			return testing.AllocsPerRun(10, func() { testutil.Must(selector.GetCertificate(hello)) })
		}
		if expected, actual := countAllocations(few), countAllocations(many); actual != expected {
			t.Errorf("server name %q causes %v allocations with 500 sites, expected %v as with one", serverName, actual, expected)
		}
	}
}

func BenchmarkGetCertificate(b *testing.B) {
	for _, siteCount := range []int{1, 200, 2_000, 100_000} {
		b.Run(strconv.Itoa(siteCount), func(b *testing.B) {
			selector, hellos := newSelectorOfSites(siteCount), make([]*tls.ClientHelloInfo, siteCount)
			for index := range hellos {
				hellos[index] = newHello(fmt.Sprintf("www.site-%d.example", index*7919%siteCount), "192.0.2.1")
			}
			for index := 0; b.Loop(); index++ {
				testutil.Must(selector.GetCertificate(hellos[index%siteCount]))
			}
		})
	}
}
