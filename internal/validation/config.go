package validation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	defaultHTTPPort        = 80
	defaultTLSPort         = 443
	defaultMaxConcurrent   = 16384
	defaultResponseTimeout = 10 * time.Second
)

// Config holds the settings of a Validator. A zero port or limit selects the default.
type Config struct {
	Resolvers     []string       `toml:"resolvers" comment:"Recursive resolvers (HOST:PORT, UDP and TCP). In production they must validate DNSSEC."`
	CAAIdentities []string       `toml:"caa_identities" comment:"Issuer domain names that authorize this CA in a CAA record."`
	AllowedRanges []netip.Prefix `toml:"allowed_ranges" comment:"Reserved address ranges (loopback, private, ...) to which validation may connect."`
	HTTPPort      int            `toml:"http_port" comment:"Port of http-01 validation. A publicly trusted CA must use 80."`
	TLSPort       int            `toml:"tls_port" comment:"Port of tls-alpn-01 validation and of redirects to HTTPS. A publicly trusted CA must use 443."`
	MaxConcurrent int            `toml:"max_concurrent" comment:"Validations, and separately CAA checks, that may be in progress at once."`

	// ResponseTimeout bounds each DNS lookup, connection attempt and HTTP or TLS exchange.
	ResponseTimeout time.Duration `toml:"-"`
	// Dial opens TCP connections to subscribers, after the address passed ipfilter.Check.
	// Nil selects the operating system's sockets.
	Dial func(ctx context.Context, address netip.AddrPort) (net.Conn, error) `toml:"-"`
}

// Check reports every invalid setting. It performs no I/O.
func (c *Config) Check() error {
	var errs []error
	if len(c.Resolvers) == 0 {
		errs = append(errs, errors.New("resolvers is empty: validation needs a recursive resolver"))
	}
	for _, address := range c.Resolvers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			errs = append(errs, fmt.Errorf("resolvers: %q is not HOST:PORT", address))
		}
	}
	if len(c.CAAIdentities) == 0 {
		errs = append(errs, errors.New("caa_identities is empty: no CAA record could authorize this CA"))
	}
	for _, identity := range c.CAAIdentities {
		if !isIssuerDomainName(identity) {
			errs = append(errs, fmt.Errorf("caa_identities: %q is not a domain name", identity))
		}
	}
	if c.HTTPPort < 0 || c.HTTPPort > 65535 || c.TLSPort < 0 || c.TLSPort > 65535 {
		errs = append(errs, fmt.Errorf("http_port %d or tls_port %d is not a TCP port", c.HTTPPort, c.TLSPort))
	}
	if c.MaxConcurrent < 0 {
		errs = append(errs, fmt.Errorf("max_concurrent %d is negative", c.MaxConcurrent))
	}
	return errors.Join(errs...)
}

// WithDefaults returns c with each zero setting replaced by its default.
func (c Config) WithDefaults() Config {
	c.HTTPPort = cmp.Or(c.HTTPPort, defaultHTTPPort)
	c.TLSPort = cmp.Or(c.TLSPort, defaultTLSPort)
	c.MaxConcurrent = cmp.Or(c.MaxConcurrent, defaultMaxConcurrent)
	c.ResponseTimeout = cmp.Or(c.ResponseTimeout, defaultResponseTimeout)
	if c.Dial == nil {
		c.Dial = dialTCP
	}
	return c
}
