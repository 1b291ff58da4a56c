package validation

import (
	"crypto"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

const upstreamDelay = 300 * time.Millisecond

// startDistantUnbound returns an Unbound whose only name server answers after upstreamDelay.
// No name has a record, and those that start with "silent" get no response.
func startDistantUnbound(t *testing.T, settings string) (address string) {
	conn := testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = conn.Close() })
	testutil.RequireNoError(t, conn.SetReadBuffer(4<<20))
	rootStart, testStart := testutil.Must(dns.NewRR(". 3600 SOA a. a. 1 60 60 60 60")), testutil.Must(dns.NewRR("test. 3600 SOA a. a. 1 60 60 60 60"))
	server := &dns.Server{PacketConn: conn, Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
		reply, name := (&dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true, RecursionAvailable: true}}).SetReply(query), strings.ToLower(query.Question[0].Name)
		switch {
		case strings.HasPrefix(name, "silent"):
			return
		case name == "." && query.Question[0].Qtype == dns.TypeSOA:
			reply.Answer = []dns.RR{rootStart}
		case dns.IsSubDomain("test.", name):
			reply.Ns = []dns.RR{testStart}
		default:
			reply.Ns = []dns.RR{rootStart}
		}
		time.AfterFunc(upstreamDelay, func() { _ = writer.WriteMsg(reply) })
	})}
	go func() { _ = server.ActivateAndServe() }()
	return runUnbound(t, "", fmt.Sprintf(`
    do-not-query-localhost: no
    local-zone: "test." nodefault
    %s
stub-zone:
    name: "test."
    stub-addr: %[2]s
forward-zone:
    name: "."
    forward-addr: %[2]s
`, settings, strings.Replace(conn.LocalAddr().String(), ":", "@", 1)))
}

// countCAAResults starts rate checks of new names in each second, and counts their problem types; "" means passed.
func countCAAResults(f *fixture, rate int, duration time.Duration) map[acme.ProblemType]int {
	counts := make(map[acme.ProblemType]int)
	var mutex sync.Mutex
	var checks sync.WaitGroup
	start := time.Now()
	for index := range rate * int(duration/time.Second) {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(rate))))
		checks.Go(func() {
			var problemType acme.ProblemType
			if _, problem := f.checkCAA(fmt.Sprintf("www.site%d.test", index)); problem != nil {
				problemType = problem.Type
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts[problemType]++
		})
	}
	checks.Wait()
	return counts
}

func TestUnboundLosesNoCAACheckAtTheRateOfAFrontend(t *testing.T) {
	const rate = 2500 // docs/performance.md, "Sizing"
	if testing.Short() {
		t.Skip("the test sends load for 6 s")
	}
	fixture := newFixture(t, Config{Resolvers: []string{startDistantUnbound(t, "")}})
	counts := countCAAResults(fixture, rate, 6*time.Second)
	if counts[""] != 6*rate {
		t.Errorf("results by problem type: %v, expected no problem", counts)
	}
}

func TestOverloadedUnboundIsALocalFailure(t *testing.T) {
	for _, limit := range []string{"wait-limit: 10", "num-queries-per-thread: 8"} {
		config := Config{Resolvers: []string{startDistantUnbound(t, limit)}, ResponseTimeout: 2 * time.Second}
		testutil.Must(dns.Exchange(new(dns.Msg).SetQuestion(".", dns.TypeSOA), config.Resolvers[0])) // A node asks this at its start.
		fixture := newFixture(t, config)
		if counts := countCAAResults(fixture, 200, 2*time.Second); counts[acme.ServerInternal] == 0 || counts[acme.DNS] != 0 {
			t.Errorf("%s: results by problem type: %v, expected local failures and none of type dns", limit, counts)
		}
	}
}

func TestSilentDomainBehindUnboundIsTheSubscribersFailure(t *testing.T) {
	_, problem := newFixture(t, Config{Resolvers: []string{startDistantUnbound(t, "")}, ResponseTimeout: 2 * time.Second}).checkCAA("silent.test")
	checkProblem(t, problem, acme.DNS, "name servers")
}

func TestUnboundWithASignedRootIsUsable(t *testing.T) {
	key := testutil.Must(dns.NewRR(". 60 IN DNSKEY 257 3 13 AA==")).(*dns.DNSKEY)
	private := testutil.Must(key.Generate(256)).(crypto.Signer)
	zoneText := signRecords(t, key, private, []dns.RR{key, testutil.Must(dns.NewRR(". 60 IN SOA a. a. 1 60 60 60 60"))})
	address := runUnbound(t, zoneText, fmt.Sprintf(`
    trust-anchor: %q
auth-zone:
    name: "."
    zonefile: "zone"
    for-downstream: no
    for-upstream: yes
    fallback-enabled: no
`, strings.ReplaceAll(key.String(), "\t", " ")))
	testutil.RequireNoError(t, newFixture(t, Config{Resolvers: []string{address}, RequireDNSSEC: true}).Err())
}
