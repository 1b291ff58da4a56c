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
	address = fmt.Sprint("127.0.0.1:", testutil.ReservePorts(t))
	conn, listener := testutil.Must(net.ListenPacket("udp", address)), testutil.Must(net.Listen("tcp", address))
	t.Cleanup(func() { _, _ = conn.Close(), listener.Close() })
	go func() { _ = (&dns.Server{PacketConn: conn, Handler: handleUDP}).ActivateAndServe() }()
	go func() { _ = (&dns.Server{Listener: listener, Handler: handleTCP}).ActivateAndServe() }()
	return address
}

func sendTruncatedReply(writer dns.ResponseWriter, query *dns.Msg) {
	_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{Truncated: true}}).SetReply(query))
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
			answerQuery(writer, query)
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
		if _, err := newClient(t, time.Second, server).Start(caaQuestion).Wait(t.Context()); !errors.Is(err, ErrUnavailable) {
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
