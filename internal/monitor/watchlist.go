package monitor

import (
	"fmt"
	"net/netip"
	"regexp"
	"strings"

	"heliotrope.example/mtca/verify"
)

// domainPattern excludes a numeric last label, as in a malformed IPv4 address.
var domainPattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[a-z][\w-]*$`)

// watchlist matches the names in certificates against watched domains.
type watchlist struct {
	domains map[string]bool
	// wildcards contains "*.<parent>" for each domain: a certificate for it is valid for the domain.
	wildcards map[string]bool
}

func newWatchlist(domains []string) (watchlist, error) {
	list := watchlist{make(map[string]bool), make(map[string]bool)}
	for _, domain := range domains {
		if address, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(domain, "["), "]")); err == nil && address.Zone() == "" {
			list.domains[address.Unmap().String()] = true
			continue
		}
		name, err := verify.NormalizeName(strings.TrimPrefix(strings.TrimPrefix(domain, "*"), "."))
		if err != nil {
			return watchlist{}, err
		}
		if !domainPattern.MatchString(name) {
			return watchlist{}, fmt.Errorf("watched domain %q is not a domain name or IP address", domain)
		}
		list.domains[name] = true
		if _, parent, found := strings.Cut(name, "."); found {
			list.wildcards["*."+parent] = true
		}
	}
	return list, nil
}

// matchesName reports whether a certificate for name is valid for a watched domain or a subdomain of one.
func (w watchlist) matchesName(name string) bool {
	name = strings.TrimSuffix(strings.ToLower(name), ".")
	if w.wildcards[name] {
		return true
	}
	for found := true; found; _, name, found = strings.Cut(name, ".") {
		if w.domains[name] {
			return true
		}
	}
	return false
}
