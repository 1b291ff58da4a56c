package profile

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/weppos/publicsuffix-go/publicsuffix"

	"heliotrope.example/mtca/mtc"
)

const (
	// MaxLifetime is the longest validity period, both ends included, that Chrome's policy allows.
	MaxLifetime = 7 * 24 * time.Hour
	minLifetime = 6 * time.Hour
	// Backdate is how far notBefore precedes issuance, for clients whose clocks are slow.
	Backdate = time.Hour
	// MaxIdentifierCount is the largest number of identifiers in a certificate.
	MaxIdentifierCount = 100
)

// Config contains the issuance policy.
type Config struct {
	AllowedSuffixes  []string           `toml:"allowed_suffixes" comment:"If not empty, issue only for these domains and the names below them, such as \"example.com\" or \"test\". If empty, issue for every name below a public suffix."`
	BlockedNamesFile string             `toml:"blocked_names_file" comment:"File of domain names (with their subdomains) and IP ranges to refuse, one on each line. A relative path starts at the directory of this file."`
	BlockedKeysFile  string             `toml:"blocked_keys_file" comment:"File of keys to refuse: the SHA-256 of one SubjectPublicKeyInfo on each line, in hexadecimal or base64, as mtca hash-keys prints it. Without allowed_suffixes it is required, for the Debian weak keys."`
	DefaultProfile   string             `toml:"default_profile" comment:"Profile of an order that names none. If empty, \"standard\"."`
	Profiles         map[string]Profile `toml:"profiles" comment:"ACME profiles by name, each with description and lifetime_hours. If empty, \"standard\" (168 hours) and \"short\" (48)."`

	// CAID gives the issuer name and the authority key identifier.
	CAID mtc.TrustAnchorID `toml:"-"`
	// AllowedRanges lists the reserved ranges whose addresses may be certified: those that
	// validation may connect to.
	AllowedRanges []netip.Prefix `toml:"-"`
	// CACertificateURL serves the CA certificate in DER. If it is empty, certificates omit the
	// authority information access extension, which the Baseline Requirements require.
	CACertificateURL string `toml:"-"`
	// CRLURL returns the CRL distribution point of a certificate. If it is nil, certificates have none.
	CRLURL func(notAfter time.Time) string `toml:"-"`
}

// Profile is one choice that an order can make (draft-ietf-acme-profiles).
type Profile struct {
	Description   string `toml:"description" comment:"Text or URL that the ACME directory shows."`
	LifetimeHours int    `toml:"lifetime_hours" comment:"Validity period, 6 to 168 hours."`
}

func (p Profile) getLifetime() time.Duration {
	return time.Duration(p.LifetimeHours) * time.Hour
}

// IsPublic reports whether the CA issues for the public's names: for all, or for all below a suffix such as "com".
// That rules out the settings that only a private CA may use.
func (c *Config) IsPublic() bool {
	return len(c.AllowedSuffixes) == 0 || slices.ContainsFunc(c.AllowedSuffixes, isPublicSuffix)
}

// isPublicSuffix reports whether an ICANN registry offers the names below suffix. Those below home.arpa are private.
func isPublicSuffix(suffix string) bool {
	rule := publicsuffix.DefaultList.Find(suffix, &publicsuffix.FindOptions{IgnorePrivate: true})
	return rule != nil && rule.Decompose(suffix)[1] == "" && !isWithinDomain(suffix, "arpa")
}

// withDefaults returns c with the built-in profiles, unless it has its own.
func (c Config) withDefaults() Config {
	if len(c.Profiles) == 0 {
		c.Profiles = map[string]Profile{
			"standard": {Description: "TLS server certificate, valid for 7 days", LifetimeHours: 168},
			"short":    {Description: "TLS server certificate, valid for 2 days", LifetimeHours: 48},
		}
	}
	if c.DefaultProfile == "" {
		c.DefaultProfile = "standard"
	}
	return c
}

// Check reports every invalid setting of the configuration file. It performs no I/O.
func (c *Config) Check() error {
	config := c.withDefaults()
	var errs []error
	if _, found := config.Profiles[config.DefaultProfile]; !found {
		errs = append(errs, fmt.Errorf("default_profile %q is not in profiles", config.DefaultProfile))
	}
	for _, name := range slices.Sorted(maps.Keys(config.Profiles)) {
		if hours := config.Profiles[name].LifetimeHours; hours < int(minLifetime.Hours()) || hours > int(MaxLifetime.Hours()) {
			errs = append(errs, fmt.Errorf("profiles.%s: lifetime_hours is %d, expected %.0f to %.0f", name, hours, minLifetime.Hours(), MaxLifetime.Hours()))
		}
	}
	// Baseline Requirements, Section 6.1.1.3. The list is too large to be part of the program.
	if config.IsPublic() && config.BlockedKeysFile == "" {
		errs = append(errs, errors.New(`blocked_keys_file is empty, but a CA for all public names must refuse the Debian weak keys; `+
			`create the file with "mtca hash-keys", or limit the CA with allowed_suffixes`))
	}
	for _, suffix := range config.AllowedSuffixes {
		if err := checkNameSyntax(suffix); err != nil {
			errs = append(errs, fmt.Errorf("allowed_suffixes: %q is not a lower-case domain name: %w", suffix, err))
		}
	}
	return errors.Join(errs...)
}
