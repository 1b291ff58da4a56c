package validation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
)

func TestAccountDigestMatchesTheDraftsVectors(t *testing.T) {
	for domain, expected := range map[string]string{
		"example.com": "sha-256/5SQm7n6tPh2-PlLbCKGnViTXX5z19SCN4cPGQHSk-kw", "*": "sha-256/NpDnSwUthQK8zCgFdefYxAdAVPnygMLbs9US6oO-5ug",
	} {
		if actual := computeAccountDigest(domain, "NzbLsXh8uDCcd-6MNwXF4W_7noWXFZAfHkxZsRGC9Xs", "https://ca.example/acct/123"); actual != expected {
			t.Errorf("the digest for %s is %s, expected %s", domain, actual, expected)
		}
	}
}

func TestPersistentRecords(t *testing.T) {
	fixture := newFixture(t, Config{})
	_, thumbprint, _ := strings.Cut(testKeyAuthorization, ".")
	now, valid := time.Now().Unix(), "ca.test; accounturi="+testAccountURL
	formatUntil := func(offset int64) string { return fmt.Sprint("; persistUntil=", now+offset) }
	formatDigest := func(domain string) string {
		return "; accountdigest=" + computeAccountDigest(domain, thumbprint, testAccountURL)
	}
	const noRecord = "no TXT record names this CA and account"
	for name, test := range map[string]struct {
		prefix            string
		skippedLabelCount uint8
		records           []string
		detail            string // of the problem
		persistUntil      int64
		isPublic          bool
	}{
		"plain":              {records: []string{"v=spf1", "other.test; x", valid}, isPublic: true},
		"white-space":        {records: []string{" ca.test ;AccountURI = " + testAccountURL + " ; x=1; x=; POLICY=WildCard "}, prefix: "*."},
		"absent":             {detail: noRecord},
		"other-account":      {records: []string{valid + "0", valid + "0" + formatUntil(-1)}, detail: noRecord},
		"other-issuer":       {records: []string{"other." + valid, strings.Replace(valid, "ca.test", "CA.test", 1)}, detail: noRecord},
		"no-account":         {records: []string{"ca.test;", "ca.test"}, detail: "names no account"},
		"empty-digest":       {records: []string{"ca.test; accountdigest="}, detail: noRecord},
		"repeated":           {records: []string{valid + "; ACCOUNTURI=" + testAccountURL}, detail: "repeated"},
		"final-semicolon":    {records: []string{valid + ";"}, detail: "malformed"},
		"wildcard":           {records: []string{valid + "; policy=all"}, prefix: "*.", detail: "lacks policy=wildcard"},
		"not-combined":       {records: []string{valid, valid + "; policy=wildcard" + formatUntil(-1)}, prefix: "*.", detail: "persists until"},
		"ancestor":           {records: []string{valid + "; policy=wildcard"}, prefix: "*.a.b.", skippedLabelCount: 2},
		"narrow-ancestor":    {records: []string{valid}, prefix: "a.", skippedLabelCount: 1, detail: "lacks policy=wildcard"},
		"unselected-parent":  {records: []string{valid + "; policy=wildcard"}, prefix: "a.", detail: noRecord},
		"expired":            {records: []string{valid + "; persistUntil=0"}, detail: "persists until 1970"},
		"expires-too-soon":   {records: []string{valid + formatUntil(899)}, detail: "persists until"},
		"latest":             {records: []string{valid + formatUntil(900), valid + formatUntil(5000), valid + formatUntil(-1)}, persistUntil: now + 5000},
		"unlimited":          {records: []string{valid + formatUntil(900), valid}},
		"signed-time":        {records: []string{valid + "; persistUntil=+99999999999"}, detail: "expected a Unix time"},
		"overflowing-time":   {records: []string{valid + "; persistUntil=9223372036854775808"}, detail: "expected a Unix time"},
		"digest":             {records: []string{"ca.test" + formatDigest("digest.test")}},
		"ancestor-digest":    {records: []string{"ca.test; policy=wildcard" + formatDigest("ancestor-digest.test")}, prefix: "a.", skippedLabelCount: 1},
		"shared-digest":      {records: []string{"ca.test" + formatDigest("*")}},
		"copied-digest":      {records: []string{"ca.test" + formatDigest("digest.test")}, detail: noRecord},
		"digest-and-url":     {records: []string{valid + formatDigest("*")}, detail: "exactly one"},
		"digest-when-public": {records: []string{"ca.test" + formatDigest("*")}, isPublic: true, detail: noRecord},
	} {
		t.Run(name, func(t *testing.T) {
			owner := "_validation-persist." + name + ".test"
			for _, record := range test.records {
				fixture.addRecords(fmt.Sprintf("%s TXT %q", owner, record))
			}
			request := newRequest(acme.ChallengeDNSPersist01, test.prefix+name+".test")
			request.SkippedLabelCount, request.RequiredUntil, request.AcceptDigest = test.skippedLabelCount, now+900, !test.isPublic
			encoded, problem := fixture.Validate(t.Context(), request)
			if test.detail != "" {
				checkProblem(t, problem, acme.IncorrectResponse, test.detail)
				return
			}
			checkProblem(t, problem, "", "")
			if evidence := mustDecodeEvidence(t, encoded); evidence.PersistUntil != test.persistUntil || evidence.RecordSets[0].Name != owner {
				t.Errorf("the evidence is %+v, expected a record of %s until %d", evidence, owner, test.persistUntil)
			}
		})
	}
	fixture.dns.SetFailure("_validation-persist.broken.test", 0, dns.RcodeServerFailure)
	_, problem := fixture.validate(acme.ChallengeDNSPersist01, "broken.test")
	checkProblem(t, problem, acme.DNS, "looking up")
}

func TestPersistentRecordOfAnAddressIsInTheReverseZone(t *testing.T) {
	fixture := newFixture(t, Config{})
	value := fmt.Sprintf(" TXT %q", "ca.test; accounturi="+testAccountURL)
	fixture.addRecords("_ip-validation-persist.1.0.0.127.in-addr.arpa"+value, "_validation-persist.2.0.0.127.in-addr.arpa"+value,
		"_ip-validation-persist.1"+strings.Repeat(".0", 31)+".ip6.arpa"+value)
	for address, expected := range map[string]acme.ProblemType{"127.0.0.1": "", "::1": "", "127.0.0.2": acme.IncorrectResponse} {
		_, problem := fixture.validate(acme.ChallengeDNSPersist01, address)
		checkProblem(t, problem, expected, "")
	}
}

func TestPerspectivesMustSeeAPersistentRecordOfTheSameAccount(t *testing.T) {
	formatRecord := func(name, account string) string {
		return fmt.Sprintf("_validation-persist.%s TXT %q", name, "ca.test; policy=wildcard; accounturi="+account)
	}
	var perspectives []Perspective
	for _, registry := range []string{"ARIN", "RIPE"} {
		remote, mux := newFixture(t, Config{}), rpc.NewMux()
		remote.ServePerspective(mux)
		remote.addRecords(formatRecord("a.test", testAccountURL), formatRecord("hijacked.test", testAccountURL+"0"))
		perspectives = append(perspectives, Perspective{registry, registry, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}})
	}
	fixture := newFixture(t, Config{Perspectives: perspectives})
	fixture.addRecords(formatRecord("a.test", testAccountURL), formatRecord("hijacked.test", testAccountURL))
	request := newRequest(acme.ChallengeDNSPersist01, "www.a.test")
	request.SkippedLabelCount = 1
	encoded, problem := fixture.Validate(t.Context(), request)
	if checkProblem(t, problem, "", ""); mustDecodeEvidence(t, encoded).PerspectiveCount != 2 {
		t.Error("the evidence is missing the perspectives")
	}
	_, problem = fixture.validate(acme.ChallengeDNSPersist01, "hijacked.test")
	checkProblem(t, problem, acme.IncorrectResponse, "remote network perspective")
}

func TestEarliestPersistUntilOfTheQuorumApplies(t *testing.T) {
	early, late := time.Now().Add(time.Hour).Unix(), time.Now().Add(2*time.Hour).Unix()
	startValidator := func(config Config, until int64) *fixture {
		f, value := newFixture(t, config), "ca.test; accounturi="+testAccountURL
		if until != 0 {
			value += fmt.Sprint("; persistUntil=", until)
		}
		f.addRecords(fmt.Sprintf("_validation-persist.a.test TXT %q", value))
		return f
	}
	for _, test := range []struct{ local, arin, ripe, expected int64 }{{0, 0, 0, 0}, {0, early, 0, early}, {late, late, early, early}, {early, 0, late, early}} {
		var perspectives []Perspective
		for registry, until := range map[string]int64{"ARIN": test.arin, "RIPE": test.ripe} {
			mux := rpc.NewMux()
			startValidator(Config{}, until).ServePerspective(mux)
			perspectives = append(perspectives, Perspective{registry, registry, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}})
		}
		encoded, problem := startValidator(Config{Perspectives: perspectives}, test.local).validate(acme.ChallengeDNSPersist01, "a.test")
		if checkProblem(t, problem, "", ""); mustDecodeEvidence(t, encoded).PersistUntil != test.expected {
			t.Errorf("%+v: the evidence has the persistUntil %d", test, mustDecodeEvidence(t, encoded).PersistUntil)
		}
	}
}

func FuzzParsePersistentRecord(f *testing.F) {
	f.Add("ca.test; accounturi=https://ca.test/account/1; policy=wildcard; persistUntil=1924992000")
	f.Add("ca.test;accountdigest=sha-256/NpDnSwUthQK8zCgFdefYxAdAVPnygMLbs9US6oO-5ug; x=")
	f.Fuzz(func(t *testing.T, text string) {
		record, err := parsePersistentRecord(text)
		if err != nil {
			return
		}
		encoded := record.issuer + "; accountdigest=" + record.accountDigest
		if record.accountDigest == "" {
			encoded = acme.FormatPersistValue(record.issuer, record.accountURL, false)
		}
		if record.isWildcard {
			encoded += "; policy=wildcard"
		}
		if parsed, err := parsePersistentRecord(fmt.Sprint(encoded, "; persistUntil=", record.persistUntil)); err != nil || parsed != record {
			t.Errorf("%q parses as %+v, and its normal form as %+v, %v", text, record, parsed, err)
		}
	})
}
