package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// defaultPauseAfterDays is three times the longest lifetime of a certificate, so no paused name has one that could be renewed.
const defaultPauseAfterDays = 21

// Validation contains the settings of domain validation and CAA checking.
type Validation struct {
	Resolvers      []string       `toml:"resolvers" comment:"HOST:PORT of recursive DNS resolvers, which must validate DNSSEC."`
	HTTP01Port     int            `toml:"http01_port" comment:"Port of http-01 validation. A public CA must use 80."`
	TLSPort        int            `toml:"tls_port" comment:"Port of tls-alpn-01 validation and of redirects to HTTPS. A public CA must use 443."`
	AllowedRanges  []netip.Prefix `toml:"allowed_ranges" comment:"Loopback, private or other reserved address ranges that validation may connect to. Empty for a public CA."`
	MaxConcurrent  int            `toml:"max_concurrent" comment:"Validations that one node performs at once. Each may need a file descriptor."`
	PauseAfterDays int            `toml:"pause_after_days" comment:"A name is paused for an account once its validation has failed on this many days without a success. 0 pauses none."`
	RequireIPv6    *bool          `toml:"require_ipv6,omitempty" comment:"Whether frontends and perspectives have IPv6, so that a missing route is their own failure. The default is true for a public CA."`
}

// RequiresIPv6 returns validation.require_ipv6 or its default.
func (c *Cluster) RequiresIPv6() bool {
	if c.Validation.RequireIPv6 == nil {
		return c.Policy.IsPublic()
	}
	return *c.Validation.RequireIPv6
}

// Perspective is a node that repeats validations and CAA checks from another network.
type Perspective struct {
	Machine
	Registry  string   `toml:"registry" comment:"Regional Internet Registry of its location: AFRINIC, APNIC, ARIN, LACNIC or RIPE."`
	Resolvers []string `toml:"resolvers" comment:"HOST:PORT of its own recursive DNS resolvers, in the same region."`
}

func (v *Validation) check(problems *checker) {
	checkResolvers(problems, "validation.resolvers", v.Resolvers)
	requireRange(problems, "validation.http01_port", v.HTTP01Port, 1, 65535)
	requireRange(problems, "validation.tls_port", v.TLSPort, 1, 65535)
	requireRange(problems, "validation.max_concurrent", v.MaxConcurrent, 1, 1<<20)
	requireRange(problems, "validation.pause_after_days", v.PauseAfterDays, 0, 1000)
}

func checkResolvers(problems *checker, key string, resolvers []string) {
	problems.require(len(resolvers) > 0, key, resolvers, "at least one HOST:PORT")
	for index, resolver := range resolvers {
		problems.requireAddress(fmt.Sprintf("%s[%d]", key, index+1), resolver)
	}
}

// checkPerspectives rejects a list that could never meet the quorum of the Baseline Requirements.
func checkPerspectives(problems *checker, c *Cluster) {
	knownRegistries := []string{"AFRINIC", "APNIC", "ARIN", "LACNIC", "RIPE"}
	registries := map[string]bool{}
	for index, perspective := range c.Perspectives {
		key := fmt.Sprintf("perspectives[%d]", index+1)
		problems.require(slices.Contains(knownRegistries, perspective.Registry), key+".registry", perspective.Registry,
			"one of "+strings.Join(knownRegistries, ", "))
		checkResolvers(problems, key+".resolvers", perspective.Resolvers)
		registries[perspective.Registry] = true
	}
	if len(registries) == 1 {
		problems.add("perspectives: all have one registry; corroboration needs perspectives in at least 2")
	}
}

func checkIssuancePolicy(problems *checker, c *Cluster) {
	if err := c.Policy.Check(); err != nil {
		for line := range strings.SplitSeq(err.Error(), "\n") {
			problems.add("policy.%s", line)
		}
	}
}
