package quota

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"heliotrope.example/mtca/internal/acme"
)

func TestRateLimitSubjects(t *testing.T) {
	for address, expected := range map[string]string{"192.0.2.1": "192.0.2.1", "2001:db8:1:2::3": "2001:db8:1::/48", "fe80::1%eth0": "fe80::/48"} {
		if actual := FormatAddress(netip.MustParseAddr(address)); actual != expected {
			t.Errorf("the subject of %s is %s, expected %s", address, actual, expected)
		}
	}
	identifiers := []acme.Identifier{
		{Type: acme.IdentifierDNS, Value: "b.example.co.uk"}, {Type: acme.IdentifierDNS, Value: "*.example.co.uk"},
		{Type: acme.IdentifierDNS, Value: "a.user.github.io"}, {Type: acme.IdentifierIP, Value: "2001:db8::1"},
	}
	if actual, expected := ListRegisteredDomains(identifiers), []string{"2001:db8::/48", "example.co.uk", "user.github.io"}; !slices.Equal(actual, expected) {
		t.Errorf("the registered domains are %q, expected %q", actual, expected)
	}
	if actual, expected := FormatNameSet(identifiers), "*.example.co.uk,2001:db8::1,a.user.github.io,b.example.co.uk"; actual != expected {
		t.Errorf("the name set is %q, expected %q", actual, expected)
	}
}

func TestOverrideThatCanNeverApplyIsAnError(t *testing.T) {
	const account = "https://ca.test/account/AAAA"
	for _, test := range []struct {
		kind          Kind
		key, expected string
	}{
		{AccountsPerAddress, "192.0.2.1", ""},
		{AccountsPerAddress, "2001:db8::/48", ""},
		{AccountsPerAddress, "2001:DB8::1", `"2001:db8::/48"`},
		{AccountsPerAddress, "192.0.2.0/24", "an IPv4 address"},
		{OrdersPerAccount, account, ""},
		{OrdersPerAccount, "AAAA", "an account URL"},
		{CertificatesPerDomain, "example.co.uk", ""},
		{CertificatesPerDomain, "2001:db8::/48", ""},
		{CertificatesPerDomain, "WWW.Bücher.de.", `"xn--bcher-kva.de"`},
		{CertificatesPerNameSet, "*.a.test,2001:db8::1,b.test", ""},
		{CertificatesPerNameSet, "b.test, A.test", `"a.test,b.test"`},
		{FailedValidations, account + " *.a.test", ""},
		{FailedValidations, account + " A.test", account + ` a.test"`},
		{FailedValidations, "a.test", "an account URL"},
	} {
		limits := NewDefaultLimits()
		limits.getLimit(test.kind).Overrides = map[string]int64{test.key: 1}
		if err := limits.Check(); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s %q: error %v, expected %q", test.kind, test.key, err, test.expected)
		}
	}
}

func TestSubjectWithAnInvalidNameIsAnError(t *testing.T) {
	const account = "https://ca.test/account/AAAA"
	for _, test := range []struct {
		kind    Kind
		subject string
		isValid bool
	}{
		{AccountsPerAddress, "2001:db8::1", true},
		{OrdersPerAccount, account, true},
		{CertificatesPerDomain, "WWW.Bücher.de.", true},
		{CertificatesPerDomain, "2001:db8::1", true},
		{CertificatesPerDomain, "192.0.2.1", true},
		{CertificatesPerDomain, "a.test b.test", false},
		{CertificatesPerDomain, "a.test,b.test", false},
		{CertificatesPerDomain, "example.test:443", false},
		{CertificatesPerDomain, "", false},
		{CertificatesPerNameSet, "*.a.test, 2001:db8::1,B.test", true},
		{CertificatesPerNameSet, "a.test;b.test", false},
		{FailedValidations, account + " *.a.test", true},
		{FailedValidations, account + " a_b.test", false},
	} {
		subject, err := NormalizeSubject(test.kind, test.subject)
		if err == nil {
			err = CheckSubjectNames(test.kind, subject)
		}
		if (err == nil) != test.isValid {
			t.Errorf("%s %q: error %v, expected validity %t", test.kind, test.subject, err, test.isValid)
		}
	}
}
