package resolver

import (
	"context"
	"errors"
	"net"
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
					respondToQuery(writer, query)
				}
			}
			ignoreQuery := func(dns.ResponseWriter, *dns.Msg) { <-t.Context().Done() }
			checkLookup(t, newClient(t, 20*time.Second, startDualServer(t, handle, ignoreQuery), startDualServer(t, handle, ignoreQuery)))
		})
	}
}

func writeCode(writer dns.ResponseWriter, query *dns.Msg, code int) {
	_ = writer.WriteMsg((&dns.Msg{MsgHdr: dns.MsgHdr{RecursionAvailable: true}}).SetRcode(query, code))
}

func TestNameThatAResponseWouldEscapeIsTheDomainsFailure(t *testing.T) {
	client := newClient(t, time.Minute, startServer(t, func(writer dns.ResponseWriter, query *dns.Msg) { writeCode(writer, query, dns.RcodeNameError) }))
	for character := range 256 {
		name := string([]byte{'a', '.', 'b', byte(character), 'c'})
		if _, err := client.Start(Question{Name: name, Type: TypeA}).Wait(t.Context()); IsTemporary(err) {
			t.Fatalf("name %q has the error %v, expected NXDOMAIN or an invalid name", name, err)
		}
	}
}

// An unresponsive resolver must not hide the refusal that a CAA check tolerates for the name "test".
func TestErrorOfTheWorkingResolverPrevails(t *testing.T) {
	client := newClient(t, time.Minute, "unresponsive:53", "working:53")
	client.monitors["unresponsive:53"].state = Unresponsive
	b := &batch{client: client, servers: *client.servers.Load()}
	for _, expected := range []error{ErrRefused, errServerFailure} {
		if err := b.selectFailure(&Lookup{failures: map[string]error{"working:53": expected}}); !errors.Is(err, expected) {
			t.Errorf("error %v, expected %v", err, expected)
		}
	}
}

func TestUnresponsiveResolverIsAskedLast(t *testing.T) {
	unresponsive, working := startServer(t, func(dns.ResponseWriter, *dns.Msg) {}), startServer(t, respondToQuery)
	var firstServer atomic.Pointer[string]
	client, err := New([]string{unresponsive, working}, time.Minute, func(ctx context.Context, network, server string) (net.Conn, error) {
		firstServer.CompareAndSwap(nil, &server)
		return dialSocket(ctx, network, server)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.monitors[unresponsive].updateHealth()
	for range 30 {
		firstServer.Store(nil)
		if checkLookup(t, client); *firstServer.Load() != working {
			t.Fatalf("the first query went to %s, which has failed its probe, expected %s", unresponsive, working)
		}
	}
}
