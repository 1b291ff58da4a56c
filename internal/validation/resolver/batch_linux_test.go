package resolver

import (
	"net"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"heliotrope.example/mtca/internal/testutil"
)

func TestLookupsSucceedOnAPathThatDropsSegmentedDatagrams(t *testing.T) {
	server := testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer server.Close()
	// With UDP_GRO the segments of one send arrive together. A kernel without it fails the call, and passes them one by one.
	testutil.RequireNoError(t, testutil.Must(server.SyscallConn()).Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_UDP, unix.UDP_GRO, 1)
	}))
	go func() {
		for buffer, query := make([]byte, 1000), new(dns.Msg); ; {
			size, source, err := server.ReadFrom(buffer)
			if err != nil {
				return
			}
			if size <= len(appendQuery(nil, 0, testQuestion)) && query.Unpack(buffer[:size]) == nil {
				_, _ = server.WriteTo(testutil.Must(makeReply(query, "192.0.2.1").Pack()), source)
			}
		}
	}()
	client := newClient(t, 20*time.Second, server.LocalAddr().String())
	queued := client.takeBatch()
	queued.lookups = []*Lookup{newLookup(testQuestion), newLookup(Question{Name: "b.test", Type: TypeA})}
	queued.run(client.ctx)
	for _, lookup := range queued.lookups {
		if answer, err := lookup.Wait(t.Context()); err != nil || len(answer.Addresses) != 1 {
			t.Errorf("%s: answer %+v and error %v, expected one address", lookup.question.Name, answer, err)
		}
	}
}
