package config

import (
	"fmt"
	"net/netip"
)

// Validation holds the settings of domain validation and CAA checking.
type Validation struct {
	Resolvers     []string       `toml:"resolvers" comment:"HOST:PORT of recursive DNS resolvers, which must validate DNSSEC."`
	HTTP01Port    int            `toml:"http01_port" comment:"Port of http-01 validation. A public CA must use 80."`
	AllowedRanges []netip.Prefix `toml:"allowed_ranges" comment:"Loopback, private or link-local address ranges that validation may connect to. Empty for a public CA."`
}

func (v *Validation) check(problems *checker) {
	problems.require(len(v.Resolvers) > 0, "validation.resolvers", v.Resolvers, "at least one HOST:PORT")
	for index, resolver := range v.Resolvers {
		problems.requireAddress(fmt.Sprintf("validation.resolvers[%d]", index+1), resolver)
	}
	requireRange(problems, "validation.http01_port", v.HTTP01Port, 1, 65535)
}
