package profile

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
)

// checkIdentifierTable maps each identifier to a part of its problem's detail, or to "" if it is valid.
func checkIdentifierTable(t *testing.T, policy *Policy, table map[string]string) {
	t.Helper()
	for value, expected := range table {
		_, problem := policy.CheckIdentifiers("", newIdentifiers(value))
		checkProblem(t, value, problem, acme.RejectedIdentifier, expected)
	}
}

func TestPublicIdentifiers(t *testing.T) {
	label := strings.Repeat("a", 63)
	longest := label + "." + label + "." + label + "." + label[:57] + ".com"
	checkIdentifierTable(t, newPolicy(t, Config{}), map[string]string{
		"example.com": "", "WWW.Example.CO.UK": "", "*.example.com": "", "1.a-b.com": "", "a--b.com": "", longest: "",
		"github.io": "", "*.github.io": "", "www.ck": "", "xn--bcher-kva.com": "", "xn--strae-oqa.de": "", "a.xn--p1ai": "",
		"1.1.1.1": "", "2600::1": "",

		"": "0 bytes", "a..com": "0 bytes", "a" + label + ".com": "64 bytes", "*." + longest: "255 bytes",
		"example.com.": "ends with a dot", "a_b.com": "'_'", "a b.com": "' '", "a\x00.com": "invalid character",
		"-a.com": "hyphen", "a-.com": "hyphen", "ab--c.com": "reserved",
		"xn--a.com": "A-label", "xn--abc-.com": "hyphen", "xn--bucher-xyd.com": "A-label", // not in NFC
		"bücher.com": "xn--bcher-kva.com", "*.bücher.com": "xn--bcher-kva.com", "\u212a.com": "A-labels",
		"*": "wildcard", "a.*.com": "wildcard", "*a.com": "wildcard", "*.*.a.com": "wildcard",
		"com": "public suffix", "co.uk": "is a public suffix", "*.com": "public suffix", "*.co.uk": "is a public suffix", "a.ck": "is a public suffix",
		"*.akershus.no": "public suffix", "*.example.no": "", // nes.akershus.no is a rule of the list
		"xn----x-goa.com": "", "xn--a---goa.com": "A-label", "xn--a--x-zra.com": "A-label", "xn----eha.com": "A-label", // ü--x, üa--, üa--x, -ü
		"*.kawasaki.jp": "public suffix", // *.kawasaki.jp is a rule of the list
		"localhost":     "public suffix", "a.test": "public suffix", "a.internal": "public suffix",
		"a.onion": "not supported", "1.0.0.10.in-addr.arpa": "not supported",
		"1.2.3.04": `type "ip"`, "a.com:443": "colon",
		"127.0.0.1": "loopback", "10.0.0.1": "private", "2600:0::1": `"2600::1"`, "::ffff:1.1.1.1": `"1.1.1.1"`, "2600::1%a": "zone",
	})
}

func TestAllowedSuffixesAndRanges(t *testing.T) {
	policy := newPolicy(t, Config{AllowedSuffixes: []string{"test"}, AllowedRanges: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	checkIdentifierTable(t, policy, map[string]string{
		"a.test": "", "*.a.test": "", "127.0.0.1": "",
		"test": "public suffix", "*.test": "public suffix", "a.contest": "only", "example.com": "only", "10.0.0.1": "private",
	})
}

func TestIdentifierLists(t *testing.T) {
	policy := newPolicy(t, Config{})
	actual, problem := policy.CheckIdentifiers("short", newIdentifiers("1.1.1.1", "B.com", "a.com", "b.com", "*.a.com"))
	if expected := newIdentifiers("*.a.com", "a.com", "b.com", "1.1.1.1"); problem != nil || !slices.Equal(actual, expected) {
		t.Errorf("identifiers %v and problem %v, expected %v", actual, problem, expected)
	}
	var names []string
	for index := range MaxIdentifierCount + 1 {
		names = append(names, fmt.Sprintf("name%d.com", index))
	}
	for count, expected := range map[int]string{0: "has 0 identifiers", 100: "", 101: "has 101 identifiers"} {
		_, problem = policy.CheckIdentifiers("", newIdentifiers(names[:count]...))
		checkProblem(t, fmt.Sprint(count, " names"), problem, acme.Malformed, expected)
	}
	_, problem = policy.CheckIdentifiers("absent", newIdentifiers("a.com"))
	checkProblem(t, "unknown profile", problem, acme.InvalidProfile, `"standard"`)
	_, problem = policy.CheckIdentifiers("", []acme.Identifier{{Type: "email", Value: "a@a.com"}})
	checkProblem(t, "unknown type", problem, acme.UnsupportedIdentifier, "email")
	_, problem = policy.CheckIdentifiers("", newIdentifiers("a_.com", "b.com", "c_.com"))
	if problem == nil || len(problem.Subproblems) != 2 || problem.Subproblems[1].Identifier.Value != "c_.com" {
		t.Errorf("problem %v, expected a subproblem for each invalid name", problem)
	}
}

func TestFindRegisteredDomain(t *testing.T) {
	for name, expected := range map[string]string{
		"www.example.co.uk": "example.co.uk", "*.a.github.io": "a.github.io", "github.io": "github.io", "www.a.test": "a.test",
	} {
		if actual := FindRegisteredDomain(name); actual != expected {
			t.Errorf("FindRegisteredDomain(%q) = %q, expected %q", name, actual, expected)
		}
	}
}

func FuzzCheckIdentifiers(f *testing.F) {
	policy := newPolicy(f, Config{})
	syntax := regexp.MustCompile(`^(\*\.)?([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.)+[a-z][a-z0-9-]+$`)
	f.Add("*.xn--bcher-kva.example.com")
	f.Fuzz(func(t *testing.T, name string) {
		accepted, problem := policy.CheckIdentifiers("", []acme.Identifier{{Type: acme.IdentifierDNS, Value: name}})
		if problem == nil && (!syntax.MatchString(accepted[0].Value) || len(name) != len(accepted[0].Value) || len(name) > 253) {
			t.Fatalf("%q was accepted as %q", name, accepted[0].Value)
		}
	})
}

func TestAllowedSuffixIncludesItselfButNoPublicSuffix(t *testing.T) {
	policy := newPolicy(t, Config{AllowedSuffixes: []string{"example.com", "uk", "internal", "home.arpa"}})
	for name, expected := range map[string]string{
		"example.com": "", "*.example.com": "", "a.co.uk": "", "*.a.internal": "", "a.home.arpa": "",
		"notexample.com": "only for", "com": "only for",
		"uk": "public suffix", "co.uk": "public suffix", "*.co.uk": "public suffix", "internal": "public suffix", "*.internal": "public suffix",
	} {
		_, problem := policy.CheckIdentifiers("", newIdentifiers(name))
		checkProblem(t, name, problem, acme.RejectedIdentifier, expected)
	}
}
