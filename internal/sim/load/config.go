// Package load is an open-loop ACME load generator. It plays subscribers, their DNS and their web
// servers, verifies every certificate, and measures the server's latency and CPU time.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/testkey"
)

// Target describes the server under test. The struct tags define command-line flags.
type Target struct {
	Directory string   `placeholder:"URL" help:"ACME directory."`
	Frontends []string `placeholder:"HOST:PORT" help:"Addresses that serve the directory's URLs. Default: the directory's host."`
	TLSRoot   string   `placeholder:"FILE" help:"PEM roots of the server's TLS certificate."`
	Trust     string   `placeholder:"FILE" help:"trust.json. Without it, only each certificate's names, key and validity period are checked."`
	LogURL    string   `placeholder:"URL" help:"The CA's log, from which landmarks are fetched."`

	Metrics map[string]string `placeholder:"ROLE-N=URL" help:"Measure the CPU time and memory of a node through its /metrics URL."`
	PID     map[string]int    `placeholder:"ROLE-N=PID" help:"Measure the CPU time and memory of a local process."`

	HTTP01Listen netip.AddrPort `name:"http01-listen" placeholder:"IP:PORT" help:"Where to answer http-01. The generator's names resolve to this address, so it must be specific."`
	DNSListen    netip.AddrPort `placeholder:"IP:PORT" help:"Where to serve DNS for the names of all instances. Default: serve none."`
}

// FillFromEndpoints sets the fields that are empty from the description of an "mtca dev" cluster.
func (t *Target) FillFromEndpoints(endpoints *devcluster.Endpoints) {
	t.Directory, t.TLSRoot = cmp.Or(t.Directory, endpoints.ACMEDirectory), cmp.Or(t.TLSRoot, endpoints.TLSRoot)
	t.Trust, t.LogURL = cmp.Or(t.Trust, endpoints.TrustConfig), cmp.Or(t.LogURL, endpoints.LogURL)
	t.HTTP01Listen = cmp.Or(t.HTTP01Listen, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(endpoints.HTTP01Port)))
	if len(t.Frontends) == 0 {
		t.Frontends = endpoints.FrontendAddresses
	}
	if len(t.Metrics) == 0 && len(t.PID) == 0 {
		t.Metrics = map[string]string{}
		for _, node := range endpoints.Nodes {
			t.Metrics[node.Name] = node.GetMetricsURL()
		}
	}
}

// Workload describes the traffic. The struct tags define command-line flags.
type Workload struct {
	StormMix StormMix `help:"Use the clients, keys, names, renewals and slow sites of a real storm as the defaults of the other flags."`

	Rate     float64       `default:"100" help:"Orders per second, with Poisson arrivals."`
	Duration time.Duration `default:"10s" help:"Length of the measurement."`
	WarmUp   time.Duration `default:"3s" help:"Unmeasured load before the measurement."`
	Ramp     time.Duration `help:"First part of the warm-up, in which the rate rises linearly from 0."`
	StartAt  time.Time     `placeholder:"RFC3339" help:"When the warm-up starts; give all instances the same time. Default: after the setup."`
	Seed     uint64        `default:"1" help:"Determines account keys, arrivals and the mix. Names and certificate keys are always new."`
	Instance uint32        `default:"0" help:"Number of this generator, if there are several. Each has its own accounts."`

	Accounts     int     `default:"1000" help:"Number of accounts that the client types http1, http2 and new share."`
	Zipf         float64 `default:"1.01" help:"Exponent, above 1, of the distribution of orders over accounts."`
	LazyAccounts bool    `help:"Register each account during its first order instead of during the setup."`

	AccountKeys     Mix[testkey.Type] `default:"p256" help:"Weighted account key types, as in p256=70,rsa2048=25,p384=5; also rsa3072 and rsa4096."`
	CertificateKeys Mix[testkey.Type] `default:"p256" help:"Weighted certificate key types: those above, mldsa44, mldsa65 and mldsa87."`
	NameCounts      Mix[string]       `default:"1" help:"Weighted numbers of names per order, as in 1=60,2=35,10=5."`
	Clients         Mix[ClientType]   `default:"http1" help:"Weighted client types: http1 and http2 (pooled), new (one connection per order), and with an account for each order certbot, lego, caddy and acme.sh."`
	SourcePrefix    netip.Prefix      `placeholder:"PREFIX" help:"Give each connection a random source address in this IPv4 prefix, as in 127.1.0.0/16."`
	// StandardECDSA is off because it makes the generator cost more than the server. Turn it on to confirm
	// that a server gains nothing from repeated nonces (journal/load-generator.md).
	StandardECDSA bool `name:"standard-ecdsa" help:"Sign with crypto/ecdsa instead of precomputed nonces."`

	ReuseFraction    float64       `help:"Fraction of orders for names that the account validated during the setup."`
	ReuseSites       int           `default:"10000" help:"Number of name sets that those orders cycle through."`
	FailFraction     float64       `default:"${fail_fraction=0}" help:"Fraction of orders with a wrong challenge response, which must fail."`
	HangFraction     float64       `help:"Fraction of orders whose site accepts the validation's connection and never responds."`
	DNS01Fraction    float64       `name:"dns01-fraction" help:"Fraction of orders that use dns-01 instead of http-01."`
	LandmarkFraction float64       `help:"Fraction of the shared accounts' certificates whose landmark-relative form is fetched too."`
	LandmarkWait     time.Duration `default:"3m" help:"Time after its certificate until which a subscriber waits for the landmark. With 0s, only the small forms that are due before the end of the load are fetched and counted."`
	FloodRate        float64       `help:"Additional orders per second from one account, reported separately."`

	RenewalFraction    float64       `help:"Fraction of the valid orders that renew a certificate from the setup, with renewal information, \"replaces\" and a fresh validation."`
	RenewAfter         time.Duration `help:"Instead of --renewal-fraction: from this time after the start of the warm-up, all valid orders renew earlier ones of the run."`
	KeepAuthorizations bool          `help:"Do not deactivate the authorizations of a certificate that will be renewed, so that the renewal reuses them."`

	Population   string       `placeholder:"DIR" help:"Renew the certificates of this output of \"mtca-sim populate\" in random order, instead of those from the setup. A cluster that this program starts is a copy of it. Otherwise only its population.json is needed."`
	RenewedCount uint32       `placeholder:"N" help:"Skip the first N of those renewals, counted over all instances, because earlier runs have made them on the same cluster."`
	Generators   []netip.Addr `placeholder:"IP" help:"The addresses of --http01-listen of all instances, which divide the population among them. Give all the same list."`

	DNSDelay  time.Duration `help:"Median of the log-normal delay of DNS answers, which is at most 1.5 s."`
	SiteDelay time.Duration `help:"Median of the log-normal delay of http-01 responses, which is at most 1.5 s."`

	Retry          bool          `default:"${retry=false}" negatable:"" help:"Retry after 429, 5xx and connection errors, observing Retry-After. Otherwise a refusal is a miss."`
	OrderTimeout   time.Duration `default:"${order_timeout=30s}" help:"Time from arrival after which a subscriber gives up."`
	RequestTimeout time.Duration `default:"8s" help:"Time after which a request moves to another frontend."`
	MaxInFlight    int           `default:"15000" help:"Bound on concurrent orders of each stream. An arrival beyond it is a miss."`
	MaxConnections int           `placeholder:"N" help:"Bound on the subscribers' open connections. An order that needs another is dropped. Default: 80% of the file descriptor limit, which leaves the rest to the sites."`
}

// Config is the input of New.
type Config struct {
	Target
	Workload
	// History, if not nil, receives every order. It also turns on the probes of probes.go.
	History *history.Writer
	// ObserveOrder, if not nil, is called concurrently for the orders of Run.
	ObserveOrder func(OrderResult)
	// ProfileDirectory, if not empty, receives a CPU profile of each node and of the generator.
	ProfileDirectory string
	// SaveCertificate, if not nil, is called concurrently with each verified standalone certificate.
	SaveCertificate func(pem []byte)
	// Progress receives one line per second.
	Progress io.Writer
}

// listGenerators returns Generators, or else this instance alone.
func (c *Config) listGenerators() []netip.Addr {
	if len(c.Generators) == 0 {
		return []netip.Addr{c.HTTP01Listen.Addr()}
	}
	return c.Generators
}

const maxNameCount = 100

// flagErrors collects the errors of a check.
type flagErrors []error

func (e *flagErrors) require(valid bool, flag string, value any, expected string) {
	if !valid {
		*e = append(*e, fmt.Errorf("--%s is %v, expected %s", flag, value, expected))
	}
}

// Check returns all errors in w, each naming its flag.
func (w *Workload) Check() error {
	errs := flagErrors{w.checkSubscribers()}
	require := errs.require
	require(w.Rate > 0 && w.Rate <= 1e7, "rate", w.Rate, "more than 0 and at most 1e7")
	require(w.FloodRate >= 0 && w.FloodRate <= 1e7, "flood-rate", w.FloodRate, "0 to 1e7")
	require(w.Duration >= time.Second, "duration", w.Duration, "at least 1s")
	require(w.WarmUp >= 0, "warm-up", w.WarmUp, "at least 0s")
	require(w.Ramp >= 0 && w.Ramp <= w.WarmUp, "ramp", w.Ramp, fmt.Sprint("0s to the --warm-up of ", w.WarmUp))
	require(w.ReuseSites > 0, "reuse-sites", w.ReuseSites, "at least 1")
	require(w.ReuseFraction >= 0 && w.ReuseFraction <= 1, "reuse-fraction", w.ReuseFraction, "0 to 1")
	require(w.FailFraction >= 0 && w.FailFraction < 1, "fail-fraction", w.FailFraction, "at least 0 and less than 1")
	require(w.HangFraction >= 0 && w.HangFraction+w.FailFraction < 1, "hang-fraction", w.HangFraction, "at least 0 and, with --fail-fraction, less than 1")
	require(w.RenewalFraction >= 0 && w.RenewalFraction <= 1, "renewal-fraction", w.RenewalFraction, "0 to 1")
	require(w.RenewAfter >= 0, "renew-after", w.RenewAfter, "at least 0s")
	require(w.DNSDelay >= 0 && w.DNSDelay <= maxResponseDelay, "dns-delay", w.DNSDelay, fmt.Sprint("0s to ", maxResponseDelay))
	require(w.SiteDelay >= 0 && w.SiteDelay <= maxResponseDelay, "site-delay", w.SiteDelay, fmt.Sprint("0s to ", maxResponseDelay))
	require(w.LandmarkWait >= 0, "landmark-wait", w.LandmarkWait, "at least 0s")
	require(w.LandmarkFraction >= 0 && w.LandmarkFraction <= 1, "landmark-fraction", w.LandmarkFraction, "0 to 1")
	require(w.OrderTimeout > 0, "order-timeout", w.OrderTimeout, "more than 0s")
	require(w.RequestTimeout > 0, "request-timeout", w.RequestTimeout, "more than 0s")
	require(w.MaxInFlight > 0, "max-in-flight", w.MaxInFlight, "at least 1")
	require(w.MaxConnections >= 0, "max-connections", w.MaxConnections, "at least 1, or 0 for the default")
	require(!w.SourcePrefix.IsValid() || w.SourcePrefix.Addr().Is4(), "source-prefix", w.SourcePrefix, "an IPv4 prefix")
	require(w.Population == "" || w.RenewalFraction > 0 && w.RenewAfter == 0, "population", w.Population, "with it a --renewal-fraction above 0, and no --renew-after")
	require(!slices.ContainsFunc(w.Generators, func(address netip.Addr) bool { return !address.Is4() }), "generators", w.Generators, "IPv4 addresses")
	return errors.Join(errs...)
}

// checkSubscribers checks the fields that a Population has too.
func (w *Workload) checkSubscribers() error {
	var errs flagErrors
	require := errs.require
	require(w.Accounts > 0 && w.Accounts <= 1e8, "accounts", w.Accounts, "1 to 100000000")
	require(w.Zipf > 1, "zipf", w.Zipf, "more than 1")
	require(w.DNS01Fraction >= 0 && w.DNS01Fraction <= 1, "dns01-fraction", w.DNS01Fraction, "0 to 1")
	keyTypes := []testkey.Type{testkey.P256, testkey.P384, testkey.RSA2048, testkey.RSA3072, testkey.RSA4096}
	require(w.AccountKeys.isWithin(keyTypes), "account-keys", w.AccountKeys, fmt.Sprint("a mix of ", keyTypes))
	keyTypes = append(keyTypes, testkey.MLDSA44, testkey.MLDSA65, testkey.MLDSA87)
	require(w.CertificateKeys.isWithin(keyTypes), "certificate-keys", w.CertificateKeys, fmt.Sprint("a mix of ", keyTypes))
	clientTypes := slices.Sorted(maps.Keys(clientProfiles))
	require(w.Clients.isWithin(clientTypes), "clients", w.Clients, fmt.Sprint("a mix of ", clientTypes))
	var nameCounts []string
	for count := range maxNameCount {
		nameCounts = append(nameCounts, strconv.Itoa(count+1))
	}
	require(w.NameCounts.isWithin(nameCounts), "name-counts", w.NameCounts, fmt.Sprint("a mix of 1 to ", maxNameCount))
	return errors.Join(errs...)
}

// NeedsOwnDNS reports whether the server must resolve names through Target.DNSListen.
func (w *Workload) NeedsOwnDNS() bool { return w.DNS01Fraction > 0 || w.DNSDelay > 0 }

// Mix is a weighted choice. Its text form is "a=3,b=1"; a weight defaults to 1.
type Mix[T ~string] struct {
	choices []T
	limits  []uint64 // cumulative weights
}

// UnmarshalText parses the text form.
func (m *Mix[T]) UnmarshalText(text []byte) error {
	weights := map[T]uint64{}
	for item := range strings.SplitSeq(string(text), ",") {
		choice, weightText, hasWeight := strings.Cut(strings.TrimSpace(item), "=")
		if !hasWeight {
			weightText = "1"
		}
		weight, err := strconv.ParseUint(weightText, 10, 32)
		if err != nil || weight == 0 {
			return fmt.Errorf("weight of %q is %q, expected a positive integer", choice, weightText)
		}
		weights[T(choice)] += weight
	}
	*m = Mix[T]{choices: slices.Sorted(maps.Keys(weights))}
	var total uint64
	for _, choice := range m.choices {
		total += weights[choice]
		m.limits = append(m.limits, total)
	}
	return nil
}

// MarshalText returns the text form.
func (m Mix[T]) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

func (m Mix[T]) String() string {
	var items []string
	var previous uint64
	for index, choice := range m.choices {
		items = append(items, fmt.Sprintf("%s=%d", choice, m.limits[index]-previous))
		previous = m.limits[index]
	}
	return strings.Join(items, ",")
}

// Choose returns a random choice.
func (m Mix[T]) Choose(random *rand.Rand) T {
	index, _ := slices.BinarySearch(m.limits, 1+random.Uint64N(m.limits[len(m.limits)-1]))
	return m.choices[index]
}

// listShares returns the probability of each choice.
func (m Mix[T]) listShares() map[T]float64 {
	shares := map[T]float64{}
	var previous uint64
	for index, choice := range m.choices {
		shares[choice], previous = float64(m.limits[index]-previous)/float64(m.limits[len(m.limits)-1]), m.limits[index]
	}
	return shares
}

func (m Mix[T]) isWithin(allowed []T) bool {
	return len(m.choices) > 0 && !slices.ContainsFunc(m.choices, func(choice T) bool { return !slices.Contains(allowed, choice) })
}
