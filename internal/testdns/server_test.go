package testdns

import (
	"fmt"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
)

func startServer(t testing.TB, config Config) *Server {
	t.Helper()
	server, err := Start(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func sendQuery(t *testing.T, server *Server, network, name string, recordType uint16) *dns.Msg {
	t.Helper()
	client := dns.Client{Net: network}
	response, _, err := client.Exchange(new(dns.Msg).SetQuestion(name+".", recordType), server.Address())
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func formatAnswers(response *dns.Msg) []string {
	var answers []string
	for _, answer := range response.Answer {
		answers = append(answers, strings.Join(strings.Fields(answer.String()), " "))
	}
	return answers
}

func TestResponses(t *testing.T) {
	server := startServer(t, Config{DefaultAddress: netip.MustParseAddr("127.0.0.9"), SocketCount: 2})
	for _, record := range [][3]string{
		{"six.test", "AAAA", "::1"}, {"*.group.test", "A", "127.0.0.5"}, {"Alias.test.", "cname", "target.test."},
		{"target.test", "CAA", `0 issue "ca.test"`}, {"loop.test", "CNAME", "loop.test."},
	} {
		if err := server.AddRecord(record[0], record[1], record[2]); err != nil {
			t.Fatal(err)
		}
	}
	server.SetFailure("broken.test", dns.TypeCAA, dns.RcodeServerFailure)
	for _, test := range []struct {
		name       string
		recordType uint16
		code       int
		expected   []string
	}{
		{"Any.TEST", dns.TypeA, 0, []string{"Any.TEST. 0 IN A 127.0.0.9"}},
		{"any.test", dns.TypeAAAA, 0, nil},
		{"test", dns.TypeCAA, 0, nil},
		{"six.test", dns.TypeA, 0, nil},
		{"six.test", dns.TypeAAAA, 0, []string{"six.test. 0 IN AAAA ::1"}},
		{"a.b.group.test", dns.TypeA, 0, []string{"a.b.group.test. 0 IN A 127.0.0.5"}},
		{"alias.test", dns.TypeCAA, 0, []string{"alias.test. 0 IN CNAME target.test.", `target.test. 0 IN CAA 0 issue "ca.test"`}},
		{"loop.test", dns.TypeA, dns.RcodeServerFailure, nil},
		{"broken.test", dns.TypeCAA, dns.RcodeServerFailure, nil},
		{"broken.test", dns.TypeA, 0, []string{"broken.test. 0 IN A 127.0.0.9"}},
		{"contest", dns.TypeA, dns.RcodeRefused, nil},
	} {
		for _, network := range []string{"udp", "tcp"} {
			response := sendQuery(t, server, network, test.name, test.recordType)
			if actual := formatAnswers(response); response.Rcode != test.code || !slices.Equal(actual, test.expected) {
				t.Errorf("%s %s type %d: code %d, %q; expected code %d, %q", network, test.name, test.recordType, response.Rcode, actual, test.code, test.expected)
			}
		}
	}
}

func TestLargeResponseNeedsTCP(t *testing.T) {
	server := startServer(t, Config{})
	for index := range 50 {
		if err := server.AddRecord("large.test", "TXT", fmt.Sprintf("%043d", index)); err != nil {
			t.Fatal(err)
		}
	}
	if response := sendQuery(t, server, "udp", "large.test", dns.TypeTXT); !response.Truncated {
		t.Error("the UDP response is not truncated")
	}
	if response := sendQuery(t, server, "tcp", "large.test", dns.TypeTXT); len(response.Answer) != 50 {
		t.Errorf("the TCP response has %d records, expected 50", len(response.Answer))
	}
}

func TestControlClient(t *testing.T) {
	server := startServer(t, Config{})
	control := httptest.NewServer(server.ControlHandler())
	defer control.Close()
	client := ControlClient{URL: control.URL}
	const name = "_acme-challenge.a.test"
	for _, value := range []string{"-first_", "second", "second"} {
		if err := client.AddRecord(t.Context(), name, "TXT", value); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct {
		removed       string
		expectedCount int
	}{{"absent", 2}, {"-first_", 1}, {"", 0}} {
		if err := client.RemoveRecord(t.Context(), name, "TXT", step.removed); err != nil {
			t.Fatal(err)
		}
		if actual := formatAnswers(sendQuery(t, server, "udp", name, dns.TypeTXT)); len(actual) != step.expectedCount {
			t.Errorf("after removing %q: %q, expected %d records", step.removed, actual, step.expectedCount)
		}
	}
	for _, data := range []string{"not-an-address", ""} {
		if err := client.AddRecord(t.Context(), name, "A", data); err == nil || !strings.Contains(err.Error(), "invalid A data") {
			t.Errorf("AddRecord with the data %q returned %v", data, err)
		}
	}
}

func FuzzBuildResponse(f *testing.F) {
	server := startServer(f, Config{})
	query, _ := new(dns.Msg).SetQuestion("a.test.", dns.TypeA).SetEdns0(1232, false).Pack()
	f.Add(query)
	f.Fuzz(func(t *testing.T, query []byte) {
		response := server.buildResponse(nil, nil, query, false)
		if len(response) == 0 {
			return
		}
		if err := new(dns.Msg).Unpack(response); err != nil {
			t.Fatalf("response %x does not parse: %v", response, err)
		}
	})
}

func BenchmarkBuildResponse(b *testing.B) {
	server := startServer(b, Config{})
	query, _ := new(dns.Msg).SetQuestion("www.subscriber-123456.test.", dns.TypeA).SetEdns0(1232, false).Pack()
	buffer, nameBuffer := make([]byte, maxEDNSUDPSize), make([]byte, maxNameSize)
	b.ReportAllocs()
	for b.Loop() {
		server.buildResponse(buffer, nameBuffer, query, false)
	}
}
