package validation

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// Defaults of Config.
const (
	DefaultHTTPPort        = 80
	DefaultTLSPort         = 443
	DefaultMaxConcurrent   = 16384
	DefaultResponseTimeout = 10 * time.Second
	// DefaultRetryPeriod leaves time to store a failure and for the client to poll it within 20 s.
	DefaultRetryPeriod = 17800 * time.Millisecond
)

// Config contains the settings of a Validator. Only Resolvers and CAAIdentities are required.
type Config struct {
	// Resolvers lists recursive resolvers as HOST:PORT.
	Resolvers []string
	// RequireDNSSEC excludes the resolvers until they prove to validate DNSSEC for the root zone.
	RequireDNSSEC bool
	// AllowIsolatedResolvers exempts those that cannot answer for the root zone, as in a private network.
	AllowIsolatedResolvers bool
	// CAAIdentities lists the issuer domain names that authorize this CA in a CAA record.
	CAAIdentities []string
	// AllowedRanges lists the reserved address ranges to which validation may connect.
	AllowedRanges []netip.Prefix
	HTTPPort      int
	// TLSPort serves tls-alpn-01 and redirects to HTTPS.
	TLSPort int
	// MaxConcurrent bounds the validations, and separately the CAA checks, in progress.
	MaxConcurrent int
	// ResponseTimeout bounds each DNS lookup, connection attempt and HTTP or TLS exchange.
	ResponseTimeout time.Duration
	// RetryPeriod is the time from the start of a check until the last of its retries ends.
	RetryPeriod time.Duration
	// RequireIPv6 makes a missing IPv6 route a local failure, also for a name that has an IPv4 address.
	RequireIPv6 bool
	// Perspectives must corroborate each successful check, unless the list is empty.
	Perspectives []Perspective

	// Dial opens TCP connections to subscribers, after the address passed ipfilter.Check.
	// Nil selects the operating system's sockets.
	Dial func(ctx context.Context, address netip.AddrPort, timeout time.Duration) (net.Conn, error)
	// DialResolver is nil for the operating system's sockets.
	DialResolver resolver.DialFunc
	// Clock is nil for the system clock.
	Clock      eventloop.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (c *Config) setDefaults() {
	c.HTTPPort = cmp.Or(c.HTTPPort, DefaultHTTPPort)
	c.TLSPort = cmp.Or(c.TLSPort, DefaultTLSPort)
	c.MaxConcurrent = cmp.Or(c.MaxConcurrent, DefaultMaxConcurrent)
	c.ResponseTimeout = cmp.Or(c.ResponseTimeout, DefaultResponseTimeout)
	c.RetryPeriod = cmp.Or(c.RetryPeriod, DefaultRetryPeriod)
	c.Clock = cmp.Or[eventloop.Clock](c.Clock, eventloop.SystemClock{})
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
}
