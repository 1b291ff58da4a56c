package validation

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

func computeTXTValue() string {
	digest := sha256.Sum256([]byte(testKeyAuthorization))
	return base64.RawURLEncoding.EncodeToString(digest[:])
}

func TestDNSChallenges(t *testing.T) {
	fixture := newFixture(t, Config{})
	value := computeTXTValue()
	fixture.addRecords(
		"_acme-challenge.a.test TXT other", "_acme-challenge.a.test TXT "+value,
		"_acme-challenge.alias.test CNAME _acme-challenge.a.test.",
		fmt.Sprintf("_acme-challenge.split.test TXT %q %q", value[:10], value[10:]),
		"_acme-challenge.wrong.test TXT "+value+"x",
		// The label is the example of draft-ietf-acme-dns-account-label.
		"_ujmmovf2vn55tgye._acme-challenge.account.test TXT "+value,
	)
	for index := range 100 {
		fixture.addRecords(fmt.Sprintf("_acme-challenge.large.test TXT %043d", index))
	}
	fixture.addRecords("_acme-challenge.large.test TXT " + value)
	fixture.dns.SetFailure("_acme-challenge.absent.test", 0, dns.RcodeNameError)
	fixture.dns.SetFailure("_acme-challenge.broken.test", 0, dns.RcodeServerFailure)

	for _, test := range []struct {
		challengeType acme.ChallengeType
		name          string
		expected      acme.ProblemType
		detail        string
	}{
		{acme.ChallengeDNS01, "a.test", "", ""},
		{acme.ChallengeDNS01, "*.a.test", "", ""},
		{acme.ChallengeDNS01, "alias.test", "", ""},
		{acme.ChallengeDNS01, "split.test", "", ""},
		{acme.ChallengeDNS01, "large.test", "", ""},
		{acme.ChallengeDNSAccount01, "*.account.test", "", ""},
		{acme.ChallengeDNS01, "account.test", acme.Unauthorized, "no TXT record"},
		{acme.ChallengeDNSAccount01, "a.test", acme.Unauthorized, "no TXT record"},
		{acme.ChallengeDNS01, "wrong.test", acme.Unauthorized, value + "x"},
		{acme.ChallengeDNS01, "absent.test", acme.DNS, "NXDOMAIN"},
		{acme.ChallengeDNS01, "broken.test", acme.DNS, "SERVFAIL"},
		{acme.ChallengeDNS01, "127.0.0.1", acme.Malformed, "cannot validate"},
	} {
		t.Run(string(test.challengeType)+" "+test.name, func(t *testing.T) {
			encoded, problem := fixture.validate(test.challengeType, test.name)
			checkProblem(t, problem, test.expected, test.detail)
			if problem == nil && mustDecodeEvidence(t, encoded).RecordSets[0].Records[0] != value {
				t.Error("the evidence is missing the TXT record")
			}
		})
	}
}

func TestCachedRecordOfAnEarlierChallengeIsNotFinal(t *testing.T) {
	t.Parallel()
	var value atomic.Value
	value.Store("earlier")
	address := startUnboundWithUpstream(t, "", func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := (&dns.Msg{MsgHdr: dns.MsgHdr{Authoritative: true}}).SetReply(query)
		reply.Answer = []dns.RR{testutil.Must(dns.NewRR(fmt.Sprintf("%s 300 TXT %s", query.Question[0].Name, value.Load())))}
		_ = writer.WriteMsg(reply)
	})
	testutil.Must(dns.Exchange(new(dns.Msg).SetQuestion("_acme-challenge.a.test.", dns.TypeTXT), address))
	value.Store(computeTXTValue())
	_, problem := newFixture(t, Config{Resolvers: []string{address}}).validate(acme.ChallengeDNS01, "a.test")
	checkProblem(t, problem, "", "")
}

func TestDNSTimeout(t *testing.T) {
	fixture := newFixture(t, Config{ResponseTimeout: time.Second})
	fixture.dns.SetFailure("_acme-challenge.a.test", 0, testdns.Drop)
	_, problem := fixture.validate(acme.ChallengeDNS01, "a.test")
	checkProblem(t, problem, acme.DNS, "timed out")
}

func FuzzDecodeEvidence(f *testing.F) {
	evidence := newEvidence(MethodCAA)
	evidence.RecordSets = []RecordSet{{Name: "a.test", Records: []string{"b"}}}
	f.Add(evidence.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if evidence, err := DecodeEvidence(encoded); err == nil {
			mustDecodeEvidence(t, evidence.encode())
		}
	})
}

func TestCachedRecordAtEachResolverIsNotFinal(t *testing.T) {
	var queryCount atomic.Int32
	var addresses []string
	for range 2 {
		socket := testutil.Must(net.ListenPacket("udp", "127.0.0.1:0"))
		server := &dns.Server{PacketConn: socket, Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
			reply, value := (&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true}}).SetReply(query), computeTXTValue()
			if question := query.Question[0]; question.Qtype == dns.TypeTXT {
				if queryCount.Add(1) <= 2 {
					value = "earlier"
				}
				reply.Answer = []dns.RR{testutil.Must(dns.NewRR(fmt.Sprintf("%s 0 TXT %s", question.Name, value)))}
			}
			_ = writer.WriteMsg(reply)
		})}
		go func() { _ = server.ActivateAndServe() }()
		defer socket.Close()
		addresses = append(addresses, socket.LocalAddr().String())
	}
	_, problem := newFixture(t, Config{Resolvers: addresses}).validate(acme.ChallengeDNS01, "a.test")
	checkProblem(t, problem, "", "")
}
