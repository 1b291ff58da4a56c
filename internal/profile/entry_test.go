package profile

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

var testTime = time.Date(2027, time.March, 1, 12, 0, 0, 500_000_000, time.UTC)

// buildCertificate returns a certificate whose proof has no cosignatures.
func buildCertificate(t *testing.T, policy *Policy, profileName string, identifiers []acme.Identifier, publicKeyInfo []byte) []byte {
	t.Helper()
	entry, err := policy.BuildEntry(profileName, identifiers, publicKeyInfo, testTime)
	if err != nil {
		t.Fatal(err)
	}
	return testutil.Must(mtc.AppendCertificate(nil, entry, publicKeyInfo, mtc.NewSerial(1, 0), &mtc.Proof{Subtree: mtc.Subtree{End: 1}}))
}

func TestCertificateContents(t *testing.T) {
	policy := newPolicy(t, Config{})
	for profileName, lifetime := range map[string]time.Duration{"": 168 * time.Hour, "short": 48 * time.Hour} {
		publicKeyInfo := marshalKey(newP256Key())
		parsed := testutil.Must(x509.ParseCertificate(buildCertificate(t, policy, profileName, newIdentifiers("*.a.com", "a.com", "1.1.1.1", "2600::1"), publicKeyInfo)))
		for field, isCorrect := range map[string]bool{
			"notBefore":   parsed.NotBefore.Equal(time.Date(2027, time.March, 1, 11, 0, 0, 0, time.UTC)),
			"notAfter":    parsed.NotAfter.Sub(parsed.NotBefore) == lifetime-time.Second,
			"subject":     parsed.Subject.String() == "",
			"key":         bytes.Equal(parsed.RawSubjectPublicKeyInfo, publicKeyInfo),
			"DNS names":   slices.Equal(parsed.DNSNames, []string{"*.a.com", "a.com"}),
			"addresses":   slices.EqualFunc(parsed.IPAddresses, []string{"1.1.1.1", "2600::1"}, func(a net.IP, b string) bool { return a.String() == b }),
			"keyUsage":    parsed.KeyUsage == x509.KeyUsageDigitalSignature,
			"extKeyUsage": slices.Equal(parsed.ExtKeyUsage, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}),
			"policies":    fmt.Sprint(parsed.Policies) == "[2.23.140.1.2.1]",
			"key ID":      string(parsed.AuthorityKeyId) == "\x81\xfd\x59\x01",
			"issuer URL":  slices.Equal(parsed.IssuingCertificateURL, []string{"http://log.example.com/ca.der"}),
			"CRL URL":     slices.Equal(parsed.CRLDistributionPoints, []string{"http://log.example.com/crl/1.crl"}),
			"extensions":  len(parsed.Extensions) == 7 && !parsed.IsCA,
		} {
			if !isCorrect {
				t.Errorf("profile %q: incorrect %s", profileName, field)
			}
		}
	}
}

func TestLargestOrderFits(t *testing.T) {
	var names []string
	for index := range MaxIdentifierCount {
		names = append(names, fmt.Sprintf("%057d.%[2]s.%[2]s.%[2]s.com", index, strings.Repeat("a", 63)))
	}
	der := buildCertificate(t, newPolicy(t, Config{}), "", newIdentifiers(names...), marshalKey(newP256Key()))
	if actual := testutil.Must(x509.ParseCertificate(der)).DNSNames; !slices.Equal(actual, names) {
		t.Errorf("the certificate has the names %q", actual)
	}
}

func TestBuildEntryAppliesTheCurrentBlocklist(t *testing.T) {
	policy := newPolicy(t, Config{BlockedNamesFile: writeFile(t, "b.com")})
	_, err := policy.BuildEntry("", newIdentifiers("a.com", "b.com"), marshalKey(newP256Key()), testTime)
	problem, _ := errors.AsType[*acme.Problem](err)
	checkProblem(t, "blocked name", problem, acme.RejectedIdentifier, "b.com")
}

// Every bit of an entry is determined by the order and the profile, except for those of its times.
func TestLintDetectsEveryFlippedBit(t *testing.T) {
	policy, identifiers, publicKeyInfo := newPolicy(t, Config{}), newIdentifiers("a.com", "1.1.1.1"), marshalKey(newP256Key())
	entry := testutil.Must(policy.BuildEntry("", identifiers, publicKeyInfo, testTime))
	validityStart := bytes.Index(entry, []byte("270301110000Z"))
	for bit := range 8 * len(entry) {
		changed := bytes.Clone(entry)
		changed[bit/8] ^= 1 << (bit % 8)
		isTime := bit/8 >= validityStart && bit/8 < validityStart+28
		if !isTime && policy.lintEntry(changed, identifiers, publicKeyInfo, testTime) == nil {
			t.Errorf("flipping bit %d of byte %d was not detected", bit%8, bit/8)
		}
	}
}

func TestLintChecksValidityAndExtraFields(t *testing.T) {
	policy, identifiers, publicKeyInfo := newPolicy(t, Config{}), newIdentifiers("a.com"), marshalKey(newP256Key())
	entry := testutil.Must(policy.BuildEntry("", identifiers, publicKeyInfo, testTime))
	for name, change := range map[string]func(*mtc.TBSEntry){
		"604,801 seconds": func(e *mtc.TBSEntry) { e.NotAfter = e.NotAfter.Add(time.Second) },
		"expired":         func(e *mtc.TBSEntry) { e.NotAfter = e.NotBefore },
		"postdated":       func(e *mtc.TBSEntry) { e.NotBefore = testTime.Add(time.Second) },
		"backdated": func(e *mtc.TBSEntry) {
			e.NotBefore, e.NotAfter = testTime.Add(-25*time.Hour), testTime.Add(time.Hour)
		},
		"subject":         func(e *mtc.TBSEntry) { e.Subject = e.Issuer },
		"entry extension": func(e *mtc.TBSEntry) { e.EntryExtensions = []byte{0, 1, 0, 0} },
		"extra extension": func(e *mtc.TBSEntry) {
			e.Extensions = append(bytes.Clone(e.Extensions), 0x30, 0)
			e.Extensions[2] += 2
		},
	} {
		fields := testutil.Must(mtc.ParseEntry(entry))
		change(fields)
		if policy.lintEntry(testutil.Must(fields.Marshal()), identifiers, publicKeyInfo, testTime) == nil {
			t.Errorf("%s: not detected", name)
		}
	}
}

func BenchmarkBuildEntry(b *testing.B) {
	policy, identifiers, publicKeyInfo := newPolicy(b, Config{}), newIdentifiers("www.example.com"), marshalKey(newP256Key())
	b.ReportAllocs()
	for b.Loop() {
		testutil.Must(policy.BuildEntry("", identifiers, publicKeyInfo, testTime))
	}
}

func TestRemovedProfileIsRejectedAtFinalization(t *testing.T) {
	policy := newPolicy(t, Config{Profiles: map[string]Profile{"standard": {LifetimeHours: 24}}})
	_, err := policy.BuildEntry("short", newIdentifiers("a.com"), marshalKey(newP256Key()), testTime)
	problem, _ := errors.AsType[*acme.Problem](err)
	checkProblem(t, "short", problem, acme.InvalidProfile, "does not exist")
}
