package validation

import (
	"crypto"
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

// signZone returns the key of the zone test. and its text, with NSEC records and signatures. records
// holds one record for each name, in canonical order.
func signZone(t *testing.T, records []string) (key *dns.DNSKEY, zoneText string) {
	parse := func(text string) dns.RR {
		record, err := dns.NewRR(text)
		if err != nil {
			t.Fatal(err)
		}
		return record
	}
	key = parse("test. 60 IN DNSKEY 257 3 13 AA==").(*dns.DNSKEY)
	private, err := key.Generate(256)
	if err != nil {
		t.Fatal(err)
	}
	sets := []dns.RR{parse("test. 60 IN SOA test. test. 1 60 60 60 60"), parse("test. 60 IN NS test."), key}
	previous, previousTypes := "test.", "NS SOA RRSIG NSEC DNSKEY"
	for _, text := range records {
		record := parse(text)
		sets = append(sets, parse(fmt.Sprintf("%s 60 IN NSEC %s %s", previous, record.Header().Name, previousTypes)), record)
		previous, previousTypes = record.Header().Name, dns.TypeToString[record.Header().Rrtype]+" RRSIG NSEC"
		if record.Header().Rrtype == dns.TypeCAA {
			previousTypes = "RRSIG NSEC CAA"
		}
	}
	sets = append(sets, parse(fmt.Sprintf("%s 60 IN NSEC test. %s", previous, previousTypes)))
	return key, signRecords(t, key, private.(crypto.Signer), sets)
}

// signRecords returns each record, which is a whole set, and its signature in the syntax of a zone file.
func signRecords(t *testing.T, key *dns.DNSKEY, private crypto.Signer, records []dns.RR) (zoneText string) {
	for _, record := range records {
		signature := &dns.RRSIG{
			Hdr: dns.RR_Header{Ttl: 60}, Algorithm: key.Algorithm, KeyTag: key.KeyTag(), SignerName: key.Hdr.Name,
			Inception: uint32(time.Now().Add(-time.Hour).Unix()), Expiration: uint32(time.Now().Add(time.Hour).Unix()),
		}
		if err := signature.Sign(private, []dns.RR{record}); err != nil {
			t.Fatal(err)
		}
		zoneText += record.String() + "\n" + signature.String() + "\n"
	}
	return zoneText
}

// startUnbound runs deploy/unbound.conf with key as its only trust anchor. It reads the zone from a
// file in place of a name server, refuses all other names, and so sends no query of its own. Each of
// settings is another line of the server clause.
func startUnbound(t *testing.T, key *dns.DNSKEY, zoneText string, settings ...string) (address string) {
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
`, strings.ReplaceAll(key.String(), "\t", " "), strings.Join(settings, "\n")))
}

// runUnbound runs deploy/unbound.conf on loopback, with zoneText in the file "zone". settings continues
// the server clause, and must keep Unbound from the public root servers.
func runUnbound(t *testing.T, zoneText, settings string) (address string) {
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	program := testutil.RequireProgram(t, "unbound")
	deployed, err := filepath.Abs("../../deploy/unbound.conf")
	if err != nil {
		t.Fatal(err)
	}
	port := testutil.ReservePorts(t)
	address = fmt.Sprint("127.0.0.1:", port)
	directory := t.TempDir()
	configuration := fmt.Sprintf(`include: %q
server:
    interface: 127.0.0.1
    port: %d
    outgoing-interface: 127.0.0.1
    do-ip6: no
    directory: %q
    chroot: ""
    username: ""
    pidfile: ""
    use-syslog: no
    trust-anchor-signaling: no
%s
`, deployed, port, directory, settings)
	for name, text := range map[string]string{"unbound.conf": configuration, "zone": zoneText} {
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
	key, zoneText := signZone(t, []string{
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
	key, zoneText := signZone(t, []string{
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
	key, zoneText := signZone(t, nil)
	address := startUnbound(t, key, zoneText, "access-control: 127.0.0.0/8 refuse")
	_, problem := newFixture(t, Config{Resolvers: []string{address}, ResponseTimeout: time.Second}).checkCAA("a.test")
	checkProblem(t, problem, acme.ServerInternal, "resolver")
}
