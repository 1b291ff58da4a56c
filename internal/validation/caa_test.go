package validation

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/validation/resolver"
)

func (f *fixture) checkCAA(identifiers ...string) ([]byte, *acme.Problem) {
	var names []CAAName
	for _, identifier := range identifiers {
		names = append(names, CAAName{Identifier: newIdentifier(identifier), Type: acme.ChallengeDNS01})
	}
	return f.CheckCAA(f.t.Context(), testAccountURL, names)
}

func TestCAAProperties(t *testing.T) {
	for _, test := range []struct {
		records        string // separated by "|"
		name, wildcard bool   // whether each is permitted
	}{
		{`0 issue "ca.test"`, true, true},
		{`128 ISSUE " CA.Test ; "`, true, true},
		{`0 issue "other.test"|0 issue ";"|0 issue "ca.test"`, true, true},
		{`0 issue "other.test"`, false, false},
		{`0 issue ";"`, false, false},
		{`0 issue ""`, false, false},
		{`0 issue "ca.test."`, false, false},
		{`0 issue "sub.ca.test"`, false, false},
		{`0 issuewild ";"`, true, false},
		{`0 issue "ca.test"|0 issuewild "other.test"`, true, false},
		{`0 issue ";"|0 issuewild "ca.test"`, false, true},
		{`128 iodef "mailto:a@a.test"|128 issuemail ";"`, true, true},
		{`127 future "a"`, true, true},
		{`129 future "a"|0 issue "ca.test"`, false, false},
		{`0 issue "ca.test; unknown-tag = a=b ;x="`, true, true},
		{`0 issue "ca.test; novalue"`, false, false},
		{`0 issue "ca.test; a=b c"`, false, false},
		{`0 issue "ca.test; a=b;"`, false, false},
		{`0 issue "ca.test; accounturi=` + testAccountURL + `"`, true, true},
		{`0 issue "ca.test; AccountURI=` + testAccountURL + `2"`, false, false},
		{`0 issue "ca.test; accounturi=` + testAccountURL + `; accounturi=` + testAccountURL + `"`, false, false},
		{`0 issue "ca.test; validationmethods=http-01,dns-01"`, true, true},
		{`0 issue "ca.test; validationmethods=http-01,dns-account-01"`, false, false},
		{`0 issue "ca.test; validationmethods=ca-tbr-7"`, true, true},
		{`0 issue "ca.test; validationmethods=ca-tbr-19,ca-tbr-20,ca-tbr-21"`, false, false},
		{`0 issue "ca.test; validationmethods="`, false, false},
		{`0 issue "ca.test; validationmethods=dns-01; validationmethods=dns-01"`, false, false},
		{`0 issue "ca.test; validationmethods=http-01"|0 issue "ca.test; validationmethods=dns-01"`, true, true},
		{`0 issue "ca.test; validationmethods=dns-01; accounturi=a"|0 issue "ca.test; validationmethods=b; accounturi=` + testAccountURL + `"`, false, false},
	} {
		fixture := newFixture(t, Config{})
		for record := range strings.SplitSeq(test.records, "|") {
			fixture.addRecords("a.test CAA " + record)
		}
		for name, expected := range map[string]bool{"a.test": test.name, "x.y.a.test": test.name, "*.a.test": test.wildcard, "*.x.a.test": test.wildcard} {
			if _, problem := fixture.checkCAA(name); (problem == nil) != expected || problem != nil && problem.Type != acme.CAA {
				t.Errorf("%s with %s: problem %v, expected permitted = %t", name, test.records, problem, expected)
			}
		}
	}
}

func TestCAATreeClimbing(t *testing.T) {
	fixture := newFixture(t, Config{})
	fixture.addRecords(
		`deny.test CAA 0 issue ";"`, `allow.deny.test CAA 0 issue "ca.test"`, `report.deny.test CAA 0 iodef "mailto:a@a.test"`,
		"to-deny.test CNAME deny.test.", "to-child.test CNAME child.deny.test.", "alias.deny.test CNAME empty.test.",
		`allow.broken.test CAA 0 issue "ca.test"`, `broken.allow.deny.test CAA 0 issue "ca.test"`,
	)
	fixture.dns.SetFailure("absent.deny.test", 0, dns.RcodeNameError)
	fixture.dns.SetFailure("broken.test", 0, dns.RcodeServerFailure)
	fixture.dns.SetFailure("broken.allow.deny.test", 0, dns.RcodeNotImplemented)
	fixture.dns.SetFailure("refused.test", 0, dns.RcodeRefused)
	fixture.dns.SetFailure("test", 0, dns.RcodeRefused)
	for name, expected := range map[string]acme.ProblemType{
		"a.test": "", "127.0.0.1": "", "a.allow.deny.test": "", "report.deny.test": "", "allow.broken.test": "",
		"to-child.test": "", // RFC 8659 does not climb from an alias's target.
		"a.b.deny.test": acme.CAA, "absent.deny.test": acme.CAA, "to-deny.test": acme.CAA, "a.to-deny.test": acme.CAA, "alias.deny.test": acme.CAA,
		"a.broken.test": acme.DNS, "broken.allow.deny.test": acme.DNS, "refused.test": acme.DNS, "a.example": acme.DNS,
	} {
		t.Run(name, func(t *testing.T) {
			_, problem := fixture.checkCAA(name)
			checkProblem(t, problem, expected, "")
		})
	}
}

// In February 2020 Boulder checked one name of an order repeatedly and skipped the others.
func TestCAAChecksEveryNameAndSeesChanges(t *testing.T) {
	fixture := newFixture(t, Config{})
	var names []string
	for index := range 100 {
		names = append(names, fmt.Sprintf("name%d.a.test", index))
	}
	for _, name := range append(names[:3:3], names[99], "test") {
		_, problem := fixture.checkCAA(names...)
		checkProblem(t, problem, "", "")
		fixture.addRecords(name + ` CAA 0 issue "other.test"`)
		_, problem = fixture.checkCAA(names...)
		checkProblem(t, problem, acme.CAA, "records of "+name+" forbid")
		if name != "test" && (len(problem.Subproblems) != 1 || problem.Subproblems[0].Identifier.Value != name) {
			t.Errorf("subproblems %v, expected one for %s", problem.Subproblems, name)
		}
		if err := fixture.dns.RemoveRecord(name, "CAA", ""); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCAAEvidence(t *testing.T) {
	fixture := newFixture(t, Config{})
	fixture.addRecords(`a.test CAA 0 issue "ca.test"`)
	encoded, problem := fixture.checkCAA("a.test", "www.a.test", "b.test")
	checkProblem(t, problem, "", "")
	expected := []RecordSet{{Name: "a.test", Records: []string{`0 issue "ca.test"`}}}
	if evidence := mustDecodeEvidence(t, encoded); evidence.Method != MethodCAA || !reflect.DeepEqual(evidence.RecordSets, expected) {
		t.Errorf("evidence %+v, expected the record sets %+v", evidence, expected)
	}
}

// FuzzCAAValue compares the parser with the grammar of RFC 8659, Section 4.2.
func FuzzCAAValue(f *testing.F) {
	const parameter = `[a-zA-Z0-9](-*[a-zA-Z0-9])*[ \t]*=[ \t]*[\x21-\x3a\x3c-\x7e]*`
	grammar := regexp.MustCompile(`^[ \t]*[cC][aA][ \t]*(;[ \t]*(` + parameter + `([ \t]*;[ \t]*` + parameter + `)*[ \t]*)?)?$`)
	hasRestriction := regexp.MustCompile(`(?i)accounturi|validationmethods`)
	f.Add("ca; a=b; c-d = e")
	f.Add("ca;accounturi=a")
	f.Fuzz(func(t *testing.T, value string) {
		issuance := caaIssuance{identities: []string{"ca"}, accountURL: "a", method: acme.ChallengeDNS01}
		permitted := issuance.checkRecords([]resolver.CAA{{Tag: "issue", Value: value}}) == nil
		if matches := grammar.MatchString(value); permitted != matches && (permitted || !hasRestriction.MatchString(value)) {
			t.Fatalf("%q: permitted = %t, matches the grammar = %t", value, permitted, matches)
		}
	})
}

// Unicode maps U+0130 to "i", but tags are ASCII (RFC 8659, Section 4.1).
func TestCAATagsAreComparedInASCII(t *testing.T) {
	issuance := caaIssuance{identities: []string{"ca.test"}}
	for _, records := range [][]resolver.CAA{
		{{Flags: caaCriticalFlag, Tag: "\u0130odef"}},
		{{Tag: "issue", Value: ";"}, {Tag: "\u0130ssue", Value: "ca.test"}},
	} {
		if issuance.checkRecords(records) == nil {
			t.Errorf("the records %+v permit issuance", records)
		}
	}
}
