package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/validation"
)

// Limits of a CA for public names.
const (
	minPublicPerspectiveCount = 3
	minPublicMirrorQuorum     = 3
	// minPublicLandmarkInterval gives at most 220 landmarks in any 7 days.
	minPublicLandmarkInterval = 46 * time.Minute
)

// record is a cluster file that mtca init wrote, perhaps under fewer rules of checkSafety than today's.
type record Cluster

func (r *record) check(problems *checker) { checkValues(problems, (*Cluster)(r)) }

// LoadRecord is LoadCluster for the file that an update replaces, which may be unsafe.
func LoadRecord(path string) (*Cluster, error) {
	cluster := NewCluster()
	return cluster, readDocument(path, (*record)(cluster))
}

// checkSafety reports the settings with which a cluster would work, but must not run.
func checkSafety(problems *checker, c *Cluster) {
	checkFailureDomains(problems, c)
	if c.Policy.IsPublic() {
		checkPublicRules(problems, c)
		checkPerspectivesAreRemote(problems, c)
	}
}

// checkFailureDomains checks that no host has a quorum, and with it perhaps the only copies of a confirmed write.
// A private CA on loopback is a test, which has one machine by definition.
func checkFailureDomains(problems *checker, c *Cluster) {
	checkHosts := func(key string, hosts []string, quorum int) {
		counts := map[string]int{}
		for _, host := range hosts {
			host = normalizeHost(host)
			isExempt := host == "" || c.Development || isLoopback(host) && !c.Policy.IsPublic()
			if counts[host]++; counts[host] == quorum && quorum > 1 && !isExempt {
				problems.add("%s: the host %s holds a quorum (%d of %d), so its failure would stop issuance and could lose "+
					"confirmed writes; expected at most %d on one host", key, host, quorum, len(hosts), quorum-1)
			}
		}
	}
	for _, group := range c.listRaftGroups() {
		var hosts []string
		for _, replica := range group.replicas[:min(max(group.voterCount, 0), len(group.replicas))] {
			hosts = append(hosts, replica.GetHost())
		}
		checkHosts(group.key+".replicas", hosts, len(hosts)/2+1)
	}
	var mirrorHosts []string
	for _, mirror := range c.Mirrors {
		if parsed, err := url.Parse(mirror.URL); err == nil && mirror.Until.IsZero() {
			mirrorHosts = append(mirrorHosts, parsed.Hostname())
		}
	}
	checkHosts("mirrors", mirrorHosts, c.CA.MirrorQuorum)
}

// checkPublicRules applies the Baseline Requirements 2.3.2, the Chrome Quantum-resistant Root Program Policy and the promised quorum.
func checkPublicRules(problems *checker, c *Cluster) {
	const baseline, chrome = "Baseline Requirements, Section ", "Chrome Quantum-resistant Root Program Policy, Section "
	for _, ca := range c.ListCAs() {
		problems.require(!strings.HasPrefix(ca.Log.URL, "https:"), ca.formatKey("", "log.url"), ca.Log.URL,
			"an http URL, because certificates name their CRL by it, for a CA that issues for public names ("+baseline+"7.1.2.11.2)")
	}
	v := &c.Validation
	for _, rule := range []struct {
		valid            bool
		key              string
		value            any
		expected, source string
	}{
		{!c.Development, "development", c.Development, "false, so that resolvers must validate DNSSEC,", baseline + "4.2.2.2"},
		{v.HTTP01Port == validation.DefaultHTTPPort, "validation.http01_port", v.HTTP01Port, "80", baseline + "3.2.2.4.19"},
		{v.TLSPort == validation.DefaultTLSPort, "validation.tls_port", v.TLSPort, "443", baseline + "3.2.2.4.20"},
		{len(v.AllowedRanges) == 0, "validation.allowed_ranges", v.AllowedRanges, "none", baseline + "4.2.2"},
		{
			len(c.Perspectives) >= minPublicPerspectiveCount, "number of perspectives", len(c.Perspectives),
			fmt.Sprint("at least ", minPublicPerspectiveCount), baseline + "3.2.2.9",
		},
		{
			c.ACME.EvidenceRetentionDays >= defaultEvidenceRetentionDays, "acme.evidence_retention_days", c.ACME.EvidenceRetentionDays,
			fmt.Sprintf("at least %d, two years after expiry,", defaultEvidenceRetentionDays), baseline + "5.4.3",
		},
		{
			c.Sequencer.LandmarkInterval.Duration >= minPublicLandmarkInterval, "sequencer.landmark_interval", c.Sequencer.LandmarkInterval,
			fmt.Sprintf("at least %v, or 220 landmarks in 7 days,", minPublicLandmarkInterval), chrome + "2.6.2",
		},
		{c.CA.MirrorQuorum >= minPublicMirrorQuorum, "ca.mirror_quorum", c.CA.MirrorQuorum, fmt.Sprint("at least ", minPublicMirrorQuorum), "docs/concepts/guarantees.md"},
	} {
		problems.require(rule.valid, rule.key, rule.value, fmt.Sprintf("%s for a CA that issues for public names (%s)", rule.expected, rule.source))
	}
}

// checkPerspectivesAreRemote checks what a file shows of the distance between perspectives: they share no host and
// no DNS cache, with each other or with the frontends.
func checkPerspectivesAreRemote(problems *checker, c *Cluster) {
	const expected = "a host that %s does not use (Baseline Requirements, Section 3.2.2.9)"
	users := map[string]string{} // the first user of each host
	addHost := func(user, address string) (firstUser string) {
		host := normalizeHost(Machine{Address: address}.GetHost())
		users[host] = cmp.Or(users[host], user)
		return users[host]
	}
	// A loopback or private address names another resolver in each network.
	addResolver := func(user, address string) (firstUser string) {
		host := Machine{Address: address}.GetHost()
		if ip, err := netip.ParseAddr(host); isLoopback(normalizeHost(host)) || err == nil && (ip.IsPrivate() || !ip.IsGlobalUnicast()) {
			return user
		}
		return addHost(user, address)
	}
	for _, frontend := range c.Frontends {
		addHost("a frontend", frontend.Address)
	}
	for _, resolver := range c.Validation.Resolvers {
		addResolver("a frontend", resolver)
	}
	for index, perspective := range c.Perspectives {
		key := fmt.Sprintf("perspectives[%d]", index+1)
		user := addHost(key, perspective.Address)
		problems.require(user == key, key+".address", perspective.Address, fmt.Sprintf(expected, user))
		for _, resolver := range perspective.Resolvers {
			user := addResolver(key, resolver)
			problems.require(user == key, key+".resolvers", resolver, fmt.Sprintf(expected, user))
		}
	}
}

// normalizeHost gives all spellings of a host one form.
func normalizeHost(host string) string {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap().String()
	}
	return strings.ToLower(host)
}

// isLoopback requires a normalized host.
func isLoopback(host string) bool {
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || host == "localhost"
}
