package resolver

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func TestFaultOfOneResolverIsRepeatedAtTheOther(t *testing.T) {
	for name, header := range map[string]dns.MsgHdr{
		"SERVFAIL": {Rcode: dns.RcodeServerFailure}, "REFUSED": {Rcode: dns.RcodeRefused}, "NOTIMP": {Rcode: dns.RcodeNotImplemented},
		"no recursion": {}, "stalled TCP connection": {Truncated: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var faultyAddress atomic.Value // of the resolver that gets the first query
			handle := func(writer dns.ResponseWriter, query *dns.Msg) {
				faultyAddress.CompareAndSwap(nil, writer.LocalAddr().String())
				if faultyAddress.Load() == writer.LocalAddr().String() {
					_ = writer.WriteMsg((&dns.Msg{MsgHdr: header}).SetRcode(query, header.Rcode))
				} else {
					answerQuery(writer, query)
				}
			}
			ignoreQuery := func(dns.ResponseWriter, *dns.Msg) { <-t.Context().Done() }
			checkLookup(t, newClient(t, 20*time.Second, startDualServer(t, handle, ignoreQuery), startDualServer(t, handle, ignoreQuery)))
		})
	}
}

func TestResolverThatStopsDuringABatchIsALocalFailure(t *testing.T) {
	server := startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) {
		if query.Question[0].Name == "cached.test." {
			answerQuery(writer, query)
		}
	})
	client, lookup := newClient(t, time.Second, server), newLookup(testQuestion)
	lookups := []*Lookup{newLookup(Question{Name: "cached.test", Type: TypeA}), lookup}
	(&batch{client: client, servers: []string{server}, timeout: client.timeout, lookups: lookups}).run(client.ctx)
	if _, err := lookup.Wait(t.Context()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error %v, expected %v", err, ErrUnavailable)
	}
}
