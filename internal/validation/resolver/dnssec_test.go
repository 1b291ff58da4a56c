package resolver

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
)

const noResponse = -1

func TestResolverThatDoesNotValidateIsNotUsed(t *testing.T) {
	var rootHeader atomic.Pointer[dns.MsgHdr]
	rootHeader.Store(&dns.MsgHdr{})
	server := startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := makeReply(query, "192.0.2.1")
		if query.Question[0].Name == "." {
			reply.Rcode, reply.AuthenticatedData = rootHeader.Load().Rcode, rootHeader.Load().AuthenticatedData
			reply.Answer = parseRecords(". SOA a. a. 1 1 1 1 1")
		}
		_ = writer.WriteMsg(reply)
	})
	client, logger := newClient(t, time.Minute, server), slog.New(slog.DiscardHandler)
	for index, step := range []struct {
		header   dns.MsgHdr
		expected error
	}{
		{dns.MsgHdr{Rcode: dns.RcodeRefused}, nil},
		{dns.MsgHdr{}, ErrUnavailable},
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

func TestResolverIsExcludedWhileItsRootAnswersFail(t *testing.T) {
	var rootCode atomic.Int32
	server := startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		reply := makeReply(query, "192.0.2.1")
		if query.Question[0].Name == "." {
			reply.Rcode, reply.AuthenticatedData, reply.RecursionAvailable = int(rootCode.Load()), true, true
		}
		if reply.Rcode != noResponse {
			_ = writer.WriteMsg(reply)
		}
	})
	client := newClient(t, time.Minute, server)
	for _, code := range []int32{dns.RcodeSuccess, dns.RcodeServerFailure, dns.RcodeSuccess, noResponse, dns.RcodeSuccess} {
		rootCode.Store(code)
		client.checkDNSSEC([]string{server}, false, slog.New(slog.DiscardHandler))
		_, err := client.Start(testQuestion).Wait(t.Context())
		if expected := code == dns.RcodeSuccess; (err == nil) != expected || (client.Err() == nil) != expected {
			t.Errorf("root response code %d: lookup error %v and client error %v", code, err, client.Err())
		}
	}
}

func TestResolverThatWasDownIsCheckedBeforeUse(t *testing.T) {
	var isRunning atomic.Bool
	client := newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		if reply := makeReply(query, "192.0.2.1"); isRunning.Load() {
			reply.RecursionAvailable = true
			_ = writer.WriteMsg(reply)
		}
	}))
	client.RequireDNSSEC(true, slog.New(slog.DiscardHandler))
	isRunning.Store(true)
	if _, err := client.Start(testQuestion).Wait(t.Context()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error %v, expected %v", err, ErrUnavailable)
	}
}
