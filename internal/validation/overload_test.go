package validation

import (
	"cmp"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

const upstreamDelay = 300 * time.Millisecond

// startDistantUnbound returns an Unbound whose only name server answers after upstreamDelay.
// No name has a record, and those that start with "unresponsive" get no response.
func startDistantUnbound(t *testing.T, settings string) (address string) {
	rootStart, testStart := testutil.Must(dns.NewRR(". 3600 SOA a. a. 1 60 60 60 60")), testutil.Must(dns.NewRR("test. 3600 SOA a. a. 1 60 60 60 60"))
	return startUnboundWithUpstream(t, settings, func(writer dns.ResponseWriter, query *dns.Msg) {
		reply, name := (&dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true, RecursionAvailable: true}}).SetReply(query), strings.ToLower(query.Question[0].Name)
		switch {
		case strings.HasPrefix(name, "unresponsive"):
			return
		case name == "." && query.Question[0].Qtype == dns.TypeSOA:
			reply.Answer = []dns.RR{rootStart}
		case dns.IsSubDomain("test.", name):
			reply.Ns = []dns.RR{testStart}
		default:
			reply.Ns = []dns.RR{rootStart}
		}
		time.AfterFunc(upstreamDelay, func() { _ = writer.WriteMsg(reply) })
	})
}

// startUnboundWithUpstream returns an Unbound that sends all its queries to handle.
func startUnboundWithUpstream(t *testing.T, settings string, handle dns.HandlerFunc) (address string) {
	conn := testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = conn.Close() })
	testutil.RequireNoError(t, conn.SetReadBuffer(4<<20))
	go func() { _ = (&dns.Server{PacketConn: conn, Handler: handle}).ActivateAndServe() }()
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

// A frontend is one client, with more recursions in progress than the default wait-limit of 1,000.
func TestUnboundDropsNoQueryOfABusyClient(t *testing.T) {
	const queryCount, burstSize = 2500, 50
	var receivedNames sync.Map
	received := make(chan struct{}, queryCount)
	address := startUnboundWithUpstream(t, "unknown-server-time-limit: 10000", func(_ dns.ResponseWriter, query *dns.Msg) {
		name := strings.ToLower(query.Question[0].Name)
		if _, isRepeated := receivedNames.LoadOrStore(name, true); !isRepeated && strings.HasPrefix(name, "site") {
			received <- struct{}{}
		}
	})
	conn := testutil.Must(dns.Dial("udp", address))
	defer conn.Close()
	for index := 0; index < queryCount; index += burstSize {
		for offset := range burstSize {
			testutil.RequireNoError(t, conn.WriteMsg(new(dns.Msg).SetQuestion(fmt.Sprintf("site%d.test.", index+offset), dns.TypeCAA)))
		}
		for range burstSize {
			select {
			case <-received:
			case <-time.After(time.Minute):
				t.Fatalf("Unbound dropped a query with %d recursions in progress", index)
			}
		}
	}
}

// Each zone has its own name server, which answers only when all of them have a connection.
func TestUnboundServesManyTCPQueriesAtOnce(t *testing.T) {
	t.Parallel()
	const zoneCount = 100
	settings := "do-not-query-localhost: no\nlocal-zone: \"test.\" nodefault\ntcp-auth-query-timeout: 600000\ndiscard-timeout: 600000\n"
	var arrivedCount atomic.Int32
	allArrived := make(chan struct{})
	for index := range zoneCount {
		listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { _ = listener.Close() })
		settings += fmt.Sprintf("stub-zone:\nname: site%d.test.\nstub-addr: 127.0.0.1@%d\nstub-tcp-upstream: yes\n", index, getPort(listener))
		go func() {
			_ = dns.ActivateAndServe(listener, nil, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
				if arrivedCount.Add(1) == zoneCount {
					close(allArrived)
				}
				select {
				case <-allArrived:
					_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}}).SetRcode(query, dns.RcodeNameError))
				case <-t.Context().Done():
				}
			}))
		}()
	}
	address, client := runUnbound(t, "", settings), dns.Client{Net: "tcp", Timeout: time.Minute}
	errs := make([]error, zoneCount)
	var queries sync.WaitGroup
	for index := range zoneCount {
		queries.Go(func() {
			reply, _, err := client.Exchange(new(dns.Msg).SetQuestion(fmt.Sprintf("www.site%d.test.", index), dns.TypeCAA), address)
			if errs[index] = err; err == nil && reply.Rcode != dns.RcodeNameError {
				errs[index] = fmt.Errorf("response code %d", reply.Rcode)
			}
		})
	}
	queries.Wait()
	if err := cmp.Or(errs...); err != nil {
		t.Errorf("%d of %d queries reached their name servers: %v", arrivedCount.Load(), zoneCount, err)
	}
}

// The resolver needs longer than the retry period for the checks.
func TestOverloadedUnboundIsALocalFailure(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"wait-limit: 10", "num-queries-per-thread: 8"} {
		t.Run(limit, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, Config{Resolvers: []string{startDistantUnbound(t, limit)}, RetryPeriod: DefaultRetryPeriod})
			_, problem := f.checkCAA("a.test") // The first probe passes meanwhile.
			checkProblem(t, problem, "", "")
			if counts := countCAAResults(f, 400, 2*time.Second); counts[acme.ServerInternal] == 0 || counts[acme.DNS] != 0 {
				t.Errorf("results by problem type: %v, expected local failures and none of type dns", counts)
			}
		})
	}
}

// The resolver answers single labels as from its cache. A probe of its first 200 ms takes 1 s, and all other queries are dropped.
func TestOverloadAfterALateFirstProbeIsALocalFailure(t *testing.T) {
	t.Parallel()
	conn := testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer conn.Close()
	getStartTime := sync.OnceValue(time.Now)
	go func() {
		_ = dns.ActivateAndServe(nil, conn, dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			name, isEarly := query.Question[0].Name, time.Since(getStartTime()) < 200*time.Millisecond
			reply := func() { _ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true}}).SetReply(query)) }
			if dns.CountLabel(name) <= 1 {
				reply()
			} else if isEarly && strings.HasPrefix(name, "probe.") {
				time.AfterFunc(time.Second, reply)
			}
		}))
	}()
	_, problem := newFixture(t, Config{Resolvers: []string{conn.LocalAddr().String()}, RetryPeriod: DefaultRetryPeriod}).checkCAA("www.site.test")
	checkProblem(t, problem, acme.ServerInternal, "overloaded")
}

func TestUnresponsiveDomainBehindUnboundIsTheSubscribersFailure(t *testing.T) {
	_, problem := newFixture(t, Config{Resolvers: []string{startDistantUnbound(t, "")}, ResponseTimeout: 2 * time.Second}).checkCAA("unresponsive.test")
	checkProblem(t, problem, acme.DNS, "name servers")
}

// Unbound responds to the controls while the domain's queries are in progress.
func TestUnresponsiveDomainBehindUnboundFailsAfterItsRetries(t *testing.T) {
	t.Parallel()
	_, problem := newFixture(t, Config{Resolvers: []string{startDistantUnbound(t, "")}, RetryPeriod: DefaultRetryPeriod}).checkCAA("unresponsive.test")
	checkProblem(t, problem, acme.DNS, "")
}

func TestOnlyAnUnboundThatValidatesTheRootIsUsable(t *testing.T) {
	key, zoneText := testutil.SignZone(".")
	for _, anchor := range []string{"", fmt.Sprintf("trust-anchor: %q", key)} {
		address := runUnbound(t, zoneText, anchor+`
auth-zone:
    name: "."
    zonefile: "zone"
    for-downstream: no
    for-upstream: yes
    fallback-enabled: no
`)
		for _, isPrivate := range []bool{false, true} {
			err := newFixture(t, Config{Resolvers: []string{address}, RequireDNSSEC: true, AllowIsolatedResolvers: isPrivate}).Err()
			if (err == nil) != (anchor != "") {
				t.Errorf("AllowIsolatedResolvers %v with the setting %q: error %v", isPrivate, anchor, err)
			}
		}
	}
}

// A low infra-cache-max-rtt makes Unbound give up on a name server within seconds, and not after minutes.
func TestResolverAsksANameServerAgainAfterAnOutage(t *testing.T) {
	t.Parallel()
	var isReachable atomic.Bool
	var queryCount atomic.Int64
	address := startUnboundWithUpstream(t, "infra-cache-max-rtt: 800", func(writer dns.ResponseWriter, query *dns.Msg) {
		if queryCount.Add(1); isReachable.Load() {
			_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}}).SetReply(query))
		}
	})
	var nameCount int
	waitForCode := func(expected int, isCached bool) {
		testutil.WaitUntil(t, time.Minute, func() error {
			nameCount++
			previousCount := queryCount.Load()
			reply, err := dns.Exchange(new(dns.Msg).SetQuestion(fmt.Sprintf("site%d.test.", nameCount), dns.TypeA), address)
			if err == nil && (reply.Rcode != expected || isCached && queryCount.Load() != previousCount) {
				err = fmt.Errorf("response code %d after %d upstream queries, expected %d", reply.Rcode, queryCount.Load()-previousCount, expected)
			}
			return err
		})
	}
	waitForCode(dns.RcodeServerFailure, true)
	isReachable.Store(true)
	waitForCode(dns.RcodeSuccess, false)
}
