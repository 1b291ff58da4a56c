package validation

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/tuning"
)

const (
	responderVariable = "MTCA_TEST_RESPONDERS"
	// checksPerMillisecond is the offered load: about what one frontend of 2 cores carries.
	checksPerMillisecond = 3
)

// BenchmarkChecks reports the CPU time of one check at a fixed rate. The responders run in a child
// process, so that their time is not counted. "nothing" is the cost of generating the load.
func BenchmarkChecks(b *testing.B) {
	if os.Getenv(responderVariable) != "" {
		serveResponders(b)
		return
	}
	config := startResponders(b)
	validator, err := New(config)
	if err != nil {
		b.Fatal(err)
	}
	defer validator.Close()
	measureChecks(b, "nothing", func(string) ([]byte, *acme.Problem) { return nil, nil })
	measureChecks(b, "caa", func(name string) ([]byte, *acme.Problem) {
		return validator.CheckCAA(b.Context(), testAccountURL, []CAAName{{Identifier: acme.Identifier{Type: acme.IdentifierDNS, Value: name}}})
	})
	request := newRequest(acme.ChallengeHTTP01, "a.test")
	measureChecks(b, "http-01", func(name string) ([]byte, *acme.Problem) {
		request := request
		request.Identifier.Value = name
		return validator.Validate(b.Context(), request)
	})
}

func measureChecks(b *testing.B, name string, check func(name string) ([]byte, *acme.Problem)) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		var group sync.WaitGroup
		start, startCPU := time.Now(), tuning.ReadCPUTime()
		for index := range b.N {
			time.Sleep(time.Until(start.Add(time.Duration(index/checksPerMillisecond) * time.Millisecond)))
			group.Go(func() {
				if _, problem := check(fmt.Sprintf("www.site%d.test", index)); problem != nil {
					b.Error(problem)
				}
			})
		}
		group.Wait()
		b.ReportMetric(float64((tuning.ReadCPUTime()-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
		b.ReportMetric(0, "ns/op")
	})
}

func startResponders(b *testing.B) Config {
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkChecks$", "-test.cpu=2")
	command.Env = append(os.Environ(), responderVariable+"=1")
	input, _ := command.StdinPipe()
	output, _ := command.StderrPipe()
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = input.Close(); _ = command.Wait() })
	config := Config{Resolvers: make([]string, 1), AllowedRanges: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}
	if _, err := fmt.Fscan(output, &config.Resolvers[0], &config.HTTPPort); err != nil {
		b.Fatal(err)
	}
	return config
}

// serveResponders prints the addresses of a DNS and an HTTP server, and runs until its input ends.
func serveResponders(b *testing.B) {
	server, err := testdns.Start(testdns.Config{})
	if err != nil {
		b.Fatal(err)
	}
	defer server.Close()
	port := serveConnections(b, func(conn net.Conn) {
		if _, err := bufio.NewReader(conn).ReadString('\n'); err == nil {
			_, _ = fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nDate: Fri, 08 Jan 2027 00:00:00 GMT\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n%s",
				len(testKeyAuthorization), testKeyAuthorization)
		}
	})
	fmt.Fprintln(os.Stderr, server.Address(), port)
	_, _ = io.Copy(io.Discard, os.Stdin)
	b.SkipNow()
}
