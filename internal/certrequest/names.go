package certrequest

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"heliotrope.example/mtca/verify"
)

// NormalizeNames returns DNS names, wildcards and IP addresses in the form that certificates contain,
// in the given order.
func NormalizeNames(names []string) ([]string, error) {
	var normalized []string
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			normalized = append(normalized, address.String())
			continue
		}
		base, isWildcard := strings.CutPrefix(name, "*.")
		base, err := verify.NormalizeName(base)
		if err != nil {
			return nil, err
		}
		if base == "" || slices.Contains(strings.Split(base, "."), "") || strings.ContainsAny(base, `/\`) {
			return nil, fmt.Errorf("%q is neither a DNS name nor an IP address", name)
		}
		if isWildcard {
			base = "*." + base
		}
		normalized = append(normalized, base)
	}
	return normalized, nil
}
