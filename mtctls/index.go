package mtctls

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// credentialIndex finds credentials by name. It is immutable. Each list of positions in credentials is sorted.
type credentialIndex struct {
	// credentials is sorted by decreasing NotBefore.
	credentials      []Credential
	newestStandalone int
	// positionsByName has the keys of normalizeName. That of a wildcard starts with "*.".
	positionsByName map[string][]int
	// defaultPositions are the credentials that share a name with newestStandalone.
	defaultPositions []int
}

// newCredentialIndex needs at least one standalone credential.
func newCredentialIndex(credentials []Credential) *credentialIndex {
	x := &credentialIndex{positionsByName: make(map[string][]int)}
	x.credentials = slices.SortedStableFunc(slices.Values(credentials), func(a, b Credential) int {
		return b.Certificate.Leaf.NotBefore.Compare(a.Certificate.Leaf.NotBefore)
	})
	for position := range x.credentials {
		for _, name := range listNames(x.credentials[position].Certificate.Leaf) {
			x.positionsByName[name] = append(x.positionsByName[name], position)
		}
	}
	x.newestStandalone = slices.IndexFunc(x.credentials, func(c Credential) bool { return c.Standalone })
	x.defaultPositions = x.findPositions(listNames(x.credentials[x.newestStandalone].Certificate.Leaf)...)
	return x
}

func listNames(leaf *x509.Certificate) (names []string) {
	for _, name := range leaf.DNSNames {
		names = append(names, normalizeName(name))
	}
	for _, address := range leaf.IPAddresses {
		names = append(names, address.String())
	}
	return names
}

// normalizeName gives the same result for all DNS names or IP addresses that x509.Certificate.VerifyHostname treats as equal.
func normalizeName(name string) string {
	if address, err := netip.ParseAddr(strings.Trim(name, "[]")); err == nil {
		return address.Unmap().WithZone("").String()
	}
	return strings.ToLower(strings.TrimSuffix(name, "."))
}

// findPositions returns the credentials that have any of names.
func (x *credentialIndex) findPositions(names ...string) (positions []int) {
	for _, name := range names {
		positions = append(positions, x.positionsByName[name]...)
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// findCandidates returns the positions of the credentials that may fit the server name of hello.
func (x *credentialIndex) findCandidates(hello *tls.ClientHelloInfo) []int {
	if hello.ServerName != "" {
		name := normalizeName(hello.ServerName)
		_, parent, _ := strings.Cut(name, ".")
		return x.findPositions(name, "*."+parent)
	}
	if hello.Conn != nil { // A client that connects to an IP address sends no name (RFC 6066, Section 3).
		if local, isTCP := hello.Conn.LocalAddr().(*net.TCPAddr); isTCP {
			if positions := x.positionsByName[local.IP.String()]; positions != nil {
				return positions
			}
		}
	}
	return x.defaultPositions
}
