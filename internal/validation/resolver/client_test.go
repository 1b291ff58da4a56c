package resolver

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/dns/dnsmessage"

	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

var testQuestion = Question{Name: "a.test", Type: TypeA}

func newClient(t *testing.T, timeout time.Duration, servers ...string) *Client {
	t.Helper()
	client, err := New(servers, timeout, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// startServer passes each UDP query, decoded by another library, to handle on a goroutine of its own.
func startServer(t *testing.T, handle dns.HandlerFunc) (address string) {
	t.Helper()
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	go func() { _ = (&dns.Server{PacketConn: conn, Handler: handle}).ActivateAndServe() }()
	return conn.LocalAddr().String()
}

// reserveClosedPort returns a UDP address that this test reserves, and where queries are refused.
func reserveClosedPort(t *testing.T) string {
	t.Helper()
	peer, err := net.ResolveUDPAddr("udp", startServer(t, nil))
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.DialUDP("udp", nil, peer) // It accepts packets from peer only.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn.LocalAddr().String()
}

func makeReply(query *dns.Msg, address string) *dns.Msg {
	reply := new(dns.Msg).SetReply(query)
	reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: query.Question[0].Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.ParseIP(address)}}
	return reply
}

func respondToQuery(writer dns.ResponseWriter, query *dns.Msg) {
	_ = writer.WriteMsg(makeReply(query, "192.0.2.1"))
}

func checkLookup(t *testing.T, client *Client) {
	t.Helper()
	if answer, err := client.Start(testQuestion).Wait(t.Context()); err != nil || fmt.Sprint(answer.Addresses) != "[192.0.2.1]" {
		t.Fatalf("answer %+v and error %v, expected 192.0.2.1", answer, err)
	}
}

func TestQueryAsksForValidation(t *testing.T) {
	checkLookup(t, newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		if options := query.IsEdns0(); !query.RecursionDesired || !query.AuthenticatedData || query.CheckingDisabled || options == nil || options.UDPSize() != maxUDPSize {
			t.Errorf("incorrect query %v", query)
		}
		respondToQuery(writer, query)
	})))
}

func TestUnrelatedResponsesAreIgnored(t *testing.T) {
	checkLookup(t, newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		_, _ = writer.Write([]byte{0})
		for _, change := range []func(*dns.Msg){
			func(reply *dns.Msg) { reply.Id++ },
			func(reply *dns.Msg) { reply.Response = false },
			func(reply *dns.Msg) { reply.Question[0].Name = "b.test." },
			func(reply *dns.Msg) { reply.Question[0].Qtype = dns.TypeAAAA },
			func(reply *dns.Msg) { reply.Question = nil },
		} {
			reply := makeReply(query, "192.0.2.99")
			change(reply)
			_ = writer.WriteMsg(reply)
		}
		respondToQuery(writer, query)
	})))
}

func TestLostQueryIsRetransmitted(t *testing.T) {
	var queryCount atomic.Int32
	checkLookup(t, newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		if queryCount.Add(1) > 1 {
			respondToQuery(writer, query)
		}
	})))
}

func TestLateResponseToTheFirstQueryIsAccepted(t *testing.T) {
	var queryCount atomic.Int32
	retransmitted := make(chan struct{})
	checkLookup(t, newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		switch queryCount.Add(1) {
		case 1:
			<-retransmitted
			respondToQuery(writer, query)
		case 3:
			close(retransmitted)
		}
	})))
}

func TestFailover(t *testing.T) {
	unresponsive := startServer(t, func(dns.ResponseWriter, *dns.Msg) {})
	client := newClient(t, time.Minute, reserveClosedPort(t), unresponsive, reserveClosedPort(t), startServer(t, respondToQuery))
	var group sync.WaitGroup
	for range 16 { // Each batch starts at a random server.
		lookup := client.Start(testQuestion)
		group.Go(func() {
			if _, err := lookup.Wait(t.Context()); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(2 * batchInterval)
	}
	group.Wait()
}

func TestErrors(t *testing.T) {
	unresponsive := startServer(t, func(dns.ResponseWriter, *dns.Msg) {})
	closed := newClient(t, time.Hour, unresponsive)
	interrupted := closed.Start(testQuestion)
	closed.Close()
	for name, test := range map[string]struct {
		lookup   *Lookup
		expected error
	}{
		"no response":  {newClient(t, 50*time.Millisecond, unresponsive).Start(testQuestion), ErrTimeout},
		"no resolver":  {newClient(t, time.Hour, reserveClosedPort(t), reserveClosedPort(t)).Start(testQuestion), ErrUnavailable},
		"during Close": {interrupted, ErrUnavailable},
		"after Close":  {closed.Start(Question{Name: "b.test", Type: TypeA}), ErrUnavailable},
	} {
		if _, err := test.lookup.Wait(t.Context()); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
	for _, name := range []string{"", "a..test", strings.Repeat("a", 64) + ".test", strings.Repeat("a.", 125) + "test"} {
		if _, err := closed.Start(Question{Name: name, Type: TypeA}).Wait(t.Context()); err == nil || !strings.Contains(err.Error(), "bytes") {
			t.Errorf("name %q: error %v, expected a size error", name, err)
		}
	}
}

// A lookup that joined a query already sent could miss a record that was changed before it started.
func TestLookupNeverJoinsASentQuery(t *testing.T) {
	var isChanged atomic.Bool
	received := make(chan struct{}, 100)
	client := newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		if isChanged.Load() {
			respondToQuery(writer, query)
		}
		received <- struct{}{}
	}))
	first := client.Start(testQuestion)
	<-received
	isChanged.Store(true)
	if client.Start(testQuestion) == first {
		t.Error("the lookup joined a query that was already sent")
	}
	checkLookup(t, client)
}

func TestConcurrentLookupsGetTheirOwnAnswers(t *testing.T) {
	server, err := testdns.Start(testdns.Config{ResolveAddress: func(name []byte) netip.Addr {
		address, _ := netip.ParseAddr(strings.TrimSuffix(string(name), ".test"))
		return address
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	client := newClient(t, time.Minute, server.Address())
	var group sync.WaitGroup
	for index := range 1000 {
		group.Go(func() {
			expected := netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})
			answer, err := client.Start(Question{Name: expected.String() + ".test", Type: TypeA}).Wait(t.Context())
			if err != nil || !slices.Equal(answer.Addresses, []netip.Addr{expected}) {
				t.Errorf("answer %+v and error %v, expected %s", answer, err, expected)
			}
		})
	}
	group.Wait()
}

// FuzzParseResponse checks that no CAA record that another library finds is lost, which would permit
// issuance.
func FuzzParseResponse(f *testing.F) {
	seed := new(dns.Msg).SetReply(&dns.Msg{Question: []dns.Question{{Name: "a.test.", Qtype: dns.TypeCAA, Qclass: dns.ClassINET}}})
	for _, text := range []string{"a.test. CNAME b.test.", `b.test. CAA 0 issue "ca.test"`, `b.test. TXT "a" "b"`, "b.test. A 192.0.2.1"} {
		record, _ := dns.NewRR(text)
		seed.Answer = append(seed.Answer, record)
	}
	for _, recordType := range []uint16{dns.TypeCAA, dns.TypeTXT, dns.TypeA} {
		seed.Question[0].Qtype = recordType
		packed, _ := seed.Pack()
		f.Add(packed, recordType)
	}
	f.Fuzz(func(t *testing.T, message []byte, recordType uint16) {
		question := Question{Name: "a.test", Type: dnsmessage.Type(recordType)}
		answer, err := parseResponse(message, 0, question)
		var reference dns.Msg
		if err != nil || question.Type != TypeCAA || reference.Unpack(message) != nil {
			return
		}
		records := slices.DeleteFunc(reference.Answer, func(record dns.RR) bool {
			return record.Header().Rrtype != dns.TypeCAA || record.Header().Class != dns.ClassINET
		})
		if len(answer.CAA) != len(records) {
			t.Fatalf("found %v, but the message has %v", answer.CAA, records)
		}
	})
}

// A server that does not recurse says nothing about the name, so its referral must not pass for "no CAA records".
func TestReferralIsNotAnEmptyAnswer(t *testing.T) {
	const nameServer, zoneStart = "test. NS ns.test.", "test. SOA ns.test. admin.test. 1 1 1 1 1"
	for _, test := range []struct {
		header    dns.MsgHdr
		authority []string
		expected  error
	}{
		{dns.MsgHdr{}, []string{nameServer}, ErrUnavailable},
		{dns.MsgHdr{}, []string{nameServer, zoneStart}, nil},
		{dns.MsgHdr{}, nil, ErrUnavailable},
		{dns.MsgHdr{RecursionAvailable: true}, nil, nil},
		{dns.MsgHdr{Authoritative: true}, nil, nil},
		{dns.MsgHdr{Authoritative: true}, []string{nameServer}, ErrUnavailable},
		{dns.MsgHdr{RecursionAvailable: true}, []string{nameServer}, ErrUnavailable},
	} {
		client := newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
			reply := (&dns.Msg{MsgHdr: test.header}).SetReply(query)
			for _, record := range test.authority {
				reply.Ns = append(reply.Ns, testutil.Must(dns.NewRR(record)))
			}
			_ = writer.WriteMsg(reply)
		}))
		if _, err := client.Start(Question{Name: "a.test", Type: TypeCAA}).Wait(t.Context()); !errors.Is(err, test.expected) {
			t.Errorf("authority %q: error %v, expected %v", test.authority, err, test.expected)
		}
	}
}
