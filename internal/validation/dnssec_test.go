package validation

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

func TestMain(m *testing.M) {
	if err := os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin"); err != nil { // for unbound
		panic(err)
	}
	m.Run()
}

// signZone returns the DNSKEY record of the zone test. and its text, with NSEC records and signatures.
func signZone(records []string) (key, zoneText string) {
	return testutil.SignZone("test.", append(records, "test. 60 IN NS test.")...)
}

// startUnbound runs deploy/unbound.conf with key as its only trust anchor. It reads the zone from a
// file in place of a name server, refuses all other names, and so sends no query of its own. Each of
// settings is another line of the server clause.
func startUnbound(t *testing.T, key, zoneText string, settings ...string) (address string) {
	return runUnbound(t, zoneText, fmt.Sprintf(`
    trust-anchor: %q
    local-zone: "." refuse
    local-zone: "test." transparent
%s
auth-zone:
    name: "test."
    zonefile: "zone"
    for-downstream: no
    for-upstream: yes
    fallback-enabled: no
`, key, strings.Join(settings, "\n")))
}

// runUnbound runs deploy/unbound.conf on loopback, with zoneText in the file "zone". settings continues
// the server clause. The root hints name only loopback.
func runUnbound(t *testing.T, zoneText, settings string) (address string) {
	program := testutil.RequireProgram(t, "unbound")
	deployed, err := filepath.Abs("../../deploy/unbound.conf")
	if err != nil {
		t.Fatal(err)
	}
	reserved := testutil.ReserveAddress(t)
	address = reserved.String()
	directory := t.TempDir()
	configuration := fmt.Sprintf(`include: %q
server:
    interface: 127.0.0.1
    port: %d
    outgoing-interface: 127.0.0.1
    outgoing-port-avoid: 0-32767
    do-ip6: no
    directory: %q
    chroot: ""
    username: ""
    pidfile: ""
    use-syslog: no
    trust-anchor-signaling: no
    root-hints: "root.hints"
%s
`, deployed, reserved.Port(), directory, settings)
	for name, text := range map[string]string{"unbound.conf": configuration, "zone": zoneText, "root.hints": ". NS root.test.\nroot.test. A 127.0.0.1\n"} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	command := exec.CommandContext(t.Context(), program, "-d", "-c", filepath.Join(directory, "unbound.conf"))
	command.Stderr = t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	testutil.WaitUntil(t, time.Minute, func() error {
		_, err := dns.Exchange(new(dns.Msg).SetQuestion("localhost.", dns.TypeA), address)
		return err
	})
	return address
}

func TestDNSSECWithUnbound(t *testing.T) {
	key, zoneText := signZone([]string{
		`allow.test. 60 IN CAA 0 issue "ca.test"`,
		`_acme-challenge.allow.test. 60 IN TXT ` + computeTXTValue(),
		`deny.test. 60 IN CAA 0 issue ";"`,
		`forged.test. 60 IN CAA 0 issue "other.test"`,
		`_acme-challenge.forged.test. 60 IN TXT original`,
		`removed.test. 60 IN CAA 0 issue ";"`,
		`unsigned.test. 60 IN CAA 0 issue "ca.test"`,
	})
	// The changes that an attacker between the resolver and the name servers could make.
	zoneText = strings.NewReplacer("other.test", "ca.test", "original", computeTXTValue()).Replace(zoneText)
	lines := slices.DeleteFunc(strings.Split(zoneText, "\n"), func(line string) bool {
		return strings.HasPrefix(line, "removed.test.") && !strings.Contains(line, "NSEC") ||
			strings.HasPrefix(line, "unsigned.test.") && strings.Contains(line, "RRSIG\tCAA")
	})
	fixture := newFixture(t, Config{Resolvers: []string{startUnbound(t, key, strings.Join(lines, "\n"))}})

	checkAuthenticated := func(encoded []byte, problem *acme.Problem) {
		t.Helper()
		checkProblem(t, problem, "", "")
		if set := mustDecodeEvidence(t, encoded).RecordSets[0]; !set.Authenticated {
			t.Errorf("the evidence %+v does not record DNSSEC validation", set)
		}
	}
	checkAuthenticated(fixture.validate(acme.ChallengeDNS01, "allow.test"))
	checkAuthenticated(fixture.checkCAA("www.allow.test", "absent.test"))
	_, problem := fixture.checkCAA("deny.test")
	checkProblem(t, problem, acme.CAA, "forbid")
	_, problem = fixture.validate(acme.ChallengeDNS01, "forged.test")
	checkProblem(t, problem, acme.DNS, "SERVFAIL")
	for _, name := range []string{"forged.test", "removed.test", "unsigned.test"} {
		_, problem = fixture.checkCAA(name)
		checkProblem(t, problem, acme.DNS, "SERVFAIL")
	}
}

func TestAliasesAndRecordFormsWithUnbound(t *testing.T) {
	digest := computeTXTValue()
	key, zoneText := signZone([]string{
		`alias.test. 60 IN CNAME deny.test.`,
		`deny.test. 60 IN CAA 0 issue ";"`,
		`escaped.test. 60 IN CAA 0 IsSuE "\067A.test\059 note=\"\\"`,
		`_acme-challenge.escaped.test. 60 IN TXT ` + fmt.Sprintf("%q %q", digest[:9], digest[9:]),
		`subtree.test. 60 IN DNAME test.`,
	})
	// Unbound does not follow an alias in its local data.
	settings := []string{
		`local-data: "local.test. CNAME alias.test."`, `local-data: "loop.test. CNAME loop.test."`,
		`local-data: "_acme-challenge.delegated.test. CNAME _acme-challenge.many.test."`,
		`local-data: "_acme-challenge.many.test. TXT ` + digest + `"`,
	}
	for index := range 200 { // The response needs TCP.
		settings = append(settings, fmt.Sprintf(`local-data: "_acme-challenge.many.test. TXT %043d"`, index))
	}
	fixture := newFixture(t, Config{Resolvers: []string{startUnbound(t, key, zoneText, settings...)}})
	for _, name := range []string{"alias.test", "deny.subtree.test", "alias.subtree.test", "local.test"} {
		if _, problem := fixture.checkCAA(name); problem == nil || problem.Type != acme.CAA {
			t.Errorf("%s: problem %v, expected type caa", name, problem)
		}
	}
	_, problem := fixture.checkCAA("escaped.test", "absent.subtree.test")
	checkProblem(t, problem, "", "")
	for _, name := range []string{"escaped.test", "escaped.subtree.test", "many.test", "delegated.test"} {
		_, problem = fixture.validate(acme.ChallengeDNS01, name)
		checkProblem(t, problem, "", "")
	}
	_, problem = fixture.checkCAA("loop.test")
	checkProblem(t, problem, acme.DNS, "aliases")
}

func TestRefusedClientOfUnboundIsALocalFailure(t *testing.T) {
	t.Parallel()
	key, zoneText := signZone(nil)
	address := startUnbound(t, key, zoneText, "access-control: 127.0.0.0/8 refuse")
	_, problem := newFixture(t, Config{Resolvers: []string{address}, RetryPeriod: DefaultRetryPeriod}).checkCAA("a.test")
	checkProblem(t, problem, acme.ServerInternal, "resolver")
}

func TestAliasesWithEscapedLabels(t *testing.T) {
	key, zoneText := signZone(nil)
	var settings []string
	labels := []string{`a\.b`, `a\.`, `a\\`, `a\032b`, `\000\200`, `*`, `0/25`, `a\"\(\;\@`, strings.Repeat(`\.`, 63)}
	for index, label := range labels {
		settings = append(settings,
			fmt.Sprintf(`local-data: '_acme-challenge.site%d.test. CNAME %s.txt.test.'`, index, label),
			fmt.Sprintf(`local-data: '%s.txt.test. TXT %s'`, label, computeTXTValue()),
			fmt.Sprintf(`local-data: 'site%d.test. CNAME %s.caa.test.'`, index, label),
			fmt.Sprintf(`local-data: '%s.caa.test. CAA 0 issue "other.test"'`, label))
	}
	fixture := newFixture(t, Config{Resolvers: []string{startUnbound(t, key, zoneText, settings...)}})
	for index, label := range labels {
		name := fmt.Sprintf("site%d.test", index)
		if _, problem := fixture.validate(acme.ChallengeDNS01, name); problem != nil {
			t.Errorf("label %s: %v", label, problem)
		}
		if _, problem := fixture.checkCAA(name); problem == nil || problem.Type != acme.CAA {
			t.Errorf("label %s: problem %v, expected type caa", label, problem)
		}
	}

	// This server follows the alias itself, so the target is also the owner of a record.
	fixture = newFixture(t, Config{})
	fixture.addRecords(`_acme-challenge.a.test CNAME x\.y.test.`, `x\.y.test TXT `+computeTXTValue())
	_, problem := fixture.validate(acme.ChallengeDNS01, "a.test")
	checkProblem(t, problem, "", "")
}
