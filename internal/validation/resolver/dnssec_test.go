package resolver

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func TestResolverThatDoesNotValidateIsNotUsed(t *testing.T) {
	var rootHeader atomic.Pointer[dns.MsgHdr]
	rootHeader.Store(&dns.MsgHdr{})
	server := startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := makeReply(query, "192.0.2.1")
		if query.Question[0].Name == "." {
			reply.Rcode, reply.AuthenticatedData = rootHeader.Load().Rcode, rootHeader.Load().AuthenticatedData
			reply.Authoritative = rootHeader.Load().Authoritative
			reply.Answer = []dns.RR{&dns.SOA{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeSOA, Class: dns.ClassINET}, Ns: ".", Mbox: "."}}
		}
		_ = writer.WriteMsg(reply)
	})
	client, logger := newClient(t, time.Minute, server), slog.New(slog.DiscardHandler)
	for index, step := range []struct {
		header   dns.MsgHdr
		expected error
	}{
		{dns.MsgHdr{Rcode: dns.RcodeRefused}, nil},
		{dns.MsgHdr{Authoritative: true}, nil},
		{dns.MsgHdr{}, ErrUnavailable},
		{dns.MsgHdr{Authoritative: true}, ErrUnavailable},
		{dns.MsgHdr{Rcode: dns.RcodeServerFailure}, ErrUnavailable},
		{dns.MsgHdr{AuthenticatedData: true}, nil},
		{dns.MsgHdr{Rcode: dns.RcodeServerFailure}, nil},
	} {
		rootHeader.Store(&step.header)
		client.checkDNSSEC([]string{server}, true, logger)
		_, err := client.Start(testQuestion).Wait(t.Context())
		if !errors.Is(err, step.expected) || (client.Err() == nil) != (step.expected == nil) {
			t.Errorf("step %d: lookup error %v and client error %v, expected %v", index, err, client.Err(), step.expected)
		}
	}

	rootHeader.Store(&dns.MsgHdr{})
	if client.RequireDNSSEC(true, logger); client.Err() == nil {
		t.Error("RequireDNSSEC returned before its first check")
	}
	rootHeader.Store(&dns.MsgHdr{Rcode: dns.RcodeRefused})
	for _, allowIsolated := range []bool{false, true} {
		client := newClient(t, time.Minute, server)
		if client.RequireDNSSEC(allowIsolated, logger); (client.Err() == nil) != allowIsolated {
			t.Errorf("allowIsolated %v: a resolver that refuses the root zone gives the error %v", allowIsolated, client.Err())
		}
	}
}

func TestSilentResolverDiffersFromSilentDomain(t *testing.T) {
	for expected, handle := range map[error]dns.HandlerFunc{
		ErrUnavailable: func(dns.ResponseWriter, *dns.Msg) {},
		errTimeout: func(writer dns.ResponseWriter, query *dns.Msg) {
			if query.Question[0].Name == "." {
				_ = writer.WriteMsg(new(dns.Msg).SetRcode(query, dns.RcodeRefused))
			}
		},
	} {
		client := newClient(t, 2*time.Second, startServer(t, handle))
		if _, err := client.Start(testQuestion).Wait(t.Context()); !errors.Is(err, expected) {
			t.Errorf("error %v, expected %v", err, expected)
		}
	}
}
