package resolver

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/testutil"
)

var caaQuestion = Question{Name: "a.test", Type: TypeCAA}

// startDualServer serves UDP and TCP on one port.
func startDualServer(t *testing.T, handleUDP, handleTCP dns.HandlerFunc) (address string) {
	t.Helper()
	address = testutil.ReserveAddress(t).String()
	conn, listener := testutil.Must(net.ListenPacket("udp", address)), testutil.Must(net.Listen("tcp", address))
	t.Cleanup(func() { _, _ = conn.Close(), listener.Close() })
	go func() { _ = (&dns.Server{PacketConn: conn, Handler: handleUDP}).ActivateAndServe() }()
	go func() { _ = (&dns.Server{Listener: listener, Handler: handleTCP}).ActivateAndServe() }()
	return address
}

func sendTruncatedReply(writer dns.ResponseWriter, query *dns.Msg) {
	_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{Truncated: true}}).SetReply(query))
}

func parseRecords(texts ...string) (records []dns.RR) {
	for _, text := range texts {
		records = append(records, testutil.Must(dns.NewRR(text)))
	}
	return records
}

func TestOnlyRecordsAtTheEndOfTheAliasChainCount(t *testing.T) {
	const issue = ` CAA 0 issue "ca.test"`
	for name, test := range map[string]struct {
		answers []string
		isValid bool
	}{
		"other case":           {[]string{"A.Test." + issue}, true},
		"chain in any order":   {[]string{"c.test." + issue, "B.test. CNAME C.test.", "a.test. CNAME b.test."}, true},
		"unrelated owner":      {[]string{"b.test." + issue}, false},
		"additional owner":     {[]string{"a.test." + issue, "b.test." + issue}, false},
		"unrelated alias":      {[]string{"b.test. CNAME c.test.", "c.test." + issue}, false},
		"only unrelated alias": {[]string{"b.test. CNAME c.test."}, false},
		"record beside alias":  {[]string{"a.test. CNAME b.test.", "a.test." + issue}, false},
		"two targets":          {[]string{"a.test. CNAME b.test.", "a.test. CNAME c.test."}, false},
		"loop":                 {[]string{"a.test. CNAME b.test.", "b.test. CNAME a.test."}, false},
	} {
		reply := new(dns.Msg).SetReply(new(dns.Msg).SetQuestion("a.test.", dns.TypeCAA))
		reply.Answer, reply.Ns = parseRecords(test.answers...), parseRecords("test. SOA a. a. 1 1 1 1 1")
		if answer, err := parseResponse(testutil.Must(reply.Pack()), reply.Id, caaQuestion); (err == nil) != test.isValid || (len(answer.CAA) == 1) != test.isValid {
			t.Errorf("%s: answer %+v and error %v", name, answer, err)
		}
	}
}

func TestSOAOfAnotherZoneDoesNotDenyTheAliasTarget(t *testing.T) {
	reply := new(dns.Msg).SetReply(new(dns.Msg).SetQuestion("a.test.", dns.TypeCAA))
	reply.Answer, reply.Ns = parseRecords("a.test. CNAME b.test."), parseRecords("a.test. SOA a. a. 1 1 1 1 1")
	if answer, err := parseResponse(testutil.Must(reply.Pack()), reply.Id, caaQuestion); err != nil || answer.alias != "b.test" {
		t.Errorf("answer %+v and error %v, expected the alias b.test", answer, err)
	}
}

func TestNameWithManyCompressionPointers(t *testing.T) {
	reply, name := new(dns.Msg).SetReply(new(dns.Msg).SetQuestion("a.test.", dns.TypeA)), "a.test."
	for range 20 {
		reply.Answer, name = append(reply.Answer, parseRecords(name+" CNAME a."+name)...), "a."+name
	}
	reply.Answer, reply.Compress = append(reply.Answer, parseRecords(name+" A 192.0.2.1")...), true
	if answer, err := parseResponse(testutil.Must(reply.Pack()), reply.Id, testQuestion); err != nil || len(answer.Addresses) != 1 {
		t.Errorf("answer %+v and error %v, expected one address", answer, err)
	}
}

// The lower 4 bits of BADVERS are those of NOERROR (RFC 6891, Section 6.1.3).
func TestExtendedResponseCodeIsNotAnEmptyAnswer(t *testing.T) {
	for _, version := range []uint8{0, 1} {
		reply := new(dns.Msg).SetRcode(new(dns.Msg).SetQuestion("a.test.", dns.TypeCAA), dns.RcodeBadVers).SetEdns0(maxUDPSize, false)
		reply.IsEdns0().SetVersion(version)
		if _, err := parseResponse(testutil.Must(reply.Pack()), reply.Id, caaQuestion); err == nil || !strings.Contains(err.Error(), "code 16") {
			t.Errorf("EDNS version %d: error %v, expected response code 16", version, err)
		}
	}
}

func TestPartialResponseIsNotAnEmptyAnswer(t *testing.T) {
	reply := new(dns.Msg).SetReply(new(dns.Msg).SetQuestion("a.test.", dns.TypeCAA)).SetEdns0(maxUDPSize, false)
	reply.Ns = []dns.RR{testutil.Must(dns.NewRR("test. NS ns.test."))}
	message := testutil.Must(reply.Pack())
	for size := range message {
		if _, err := parseResponse(message[:size], reply.Id, caaQuestion); err == nil {
			t.Fatalf("the first %d of %d bytes are accepted", size, len(message))
		}
	}
}

func TestOversizedDatagramIsRepeatedOverTCP(t *testing.T) {
	const recordCount = 100
	handle := func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		for index := range recordCount {
			reply.Answer = append(reply.Answer, testutil.Must(dns.NewRR(fmt.Sprintf(`a.test. CAA 0 issue "ca%d.test"`, index))))
		}
		_ = writer.WriteMsg(reply)
	}
	answer, err := newClient(t, time.Minute, startDualServer(t, handle, handle)).Start(caaQuestion).Wait(t.Context())
	if err != nil || len(answer.CAA) != recordCount {
		t.Fatalf("%d records and error %v, expected %d records", len(answer.CAA), err, recordCount)
	}
}

// RFC 7766, Section 6.2.4.
func TestQueryIsRepeatedAfterTheTCPConnectionCloses(t *testing.T) {
	var connectionCount atomic.Int32
	checkLookup(t, newClient(t, time.Minute, startDualServer(t, sendTruncatedReply, func(writer dns.ResponseWriter, query *dns.Msg) {
		if connectionCount.Add(1) > 1 {
			respondToQuery(writer, query)
		}
		_ = writer.Close()
	})))
}

func TestResolverFailuresDoNotCountAgainstTheDomain(t *testing.T) {
	for name, server := range map[string]string{
		"no response over TCP": startDualServer(t, sendTruncatedReply, func(dns.ResponseWriter, *dns.Msg) {}),
		// Unbound sends this to a client that its access-control setting refuses.
		"REFUSED without a question": startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
			_ = writer.WriteMsg(&dns.Msg{MsgHdr: dns.MsgHdr{Id: query.Id, Response: true, Rcode: dns.RcodeRefused}})
		}),
	} {
		client := newClient(t, time.Second, server)
		client.monitors[server].updateHealth()
		if _, err := client.Start(caaQuestion).Wait(t.Context()); !errors.Is(err, ErrUnavailable) {
			t.Errorf("%s: error %v, expected %v", name, err, ErrUnavailable)
		}
	}
}

func TestAuthenticationCoversTheWholeChainOfAliases(t *testing.T) {
	for _, signedNames := range []string{"a.test.", "b.test.", "a.test. b.test."} {
		answer, err := newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
			reply, name := makeReply(query, "192.0.2.1"), query.Question[0].Name
			if name == "a.test." {
				reply.Answer = []dns.RR{testutil.Must(dns.NewRR("a.test. CNAME b.test."))}
			}
			reply.AuthenticatedData = strings.Contains(signedNames, name)
			_ = writer.WriteMsg(reply)
		})).Start(testQuestion).Wait(t.Context())
		if err != nil || len(answer.Addresses) != 1 || answer.Authenticated != (signedNames == "a.test. b.test.") {
			t.Errorf("signed names %q: answer %+v and error %v", signedNames, answer, err)
		}
	}
}
