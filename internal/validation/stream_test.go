package validation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// unlimitedDepth is the simulatedNetwork.pipelineDepth of a resolver like Unbound.
const unlimitedDepth = 1 << 16

// keepResolverBusy starts enough lookups for a stream until the end of the test. Their names are no site's.
func (f *fixture) keepResolverBusy() {
	go func() {
		for ; f.t.Context().Err() == nil; time.Sleep(time.Second) {
			for index := range 8 {
				f.resolver.Start(resolver.Question{Name: fmt.Sprintf("load%d.example", index), Type: resolver.TypeA})
			}
		}
	}()
}

// measureLookups starts 1,000 lookups a second for duration, requires their answers, and returns their sorted latencies.
func (f *fixture) measureLookups(duration time.Duration) (latencies []time.Duration) {
	var mutex sync.Mutex
	var running sync.WaitGroup
	for index := range int(duration / time.Millisecond) {
		running.Go(func() {
			startTime := time.Now()
			answer, err := f.resolver.Start(resolver.Question{Name: fmt.Sprintf("site%d.test", index), Type: resolver.TypeA}).Wait(f.t.Context())
			if err != nil || fmt.Sprint(answer.Addresses) != "["+siteIPv4+"]" {
				f.t.Errorf("lookup %d: answer %+v and error %v, expected %s", index, answer, err, siteIPv4)
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(startTime))
		})
		if index%10 == 9 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	running.Wait()
	slices.Sort(latencies)
	return latencies
}

func countSlowLookups(latencies []time.Duration) int {
	index, _ := slices.BinarySearch(latencies, roundTripTime+30*time.Millisecond)
	return len(latencies) - index
}

func TestOnlyABusyClientPipelinesItsQueries(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth}
		v := n.start(t, Config{})
		if problem, _ := v.runCheck(n, methodHTTP, "a.test"); problem != nil || n.streamCount.Load() != 0 {
			t.Fatalf("one check has the problem %v and %d connections, expected neither", problem, n.streamCount.Load())
		}
		slowCount := countSlowLookups(v.measureLookups(12 * time.Second))
		if slowCount > 0 || n.queryCount.Load() != 12002 || n.datagramCount.Load() > 30 {
			t.Errorf("%d slow lookups, and %d of %d queries over UDP, expected only the first ones", slowCount, n.datagramCount.Load(), n.queryCount.Load())
		}
		time.Sleep(8 * time.Second)
		if count := n.streamCount.Load(); count != 0 {
			t.Errorf("the idle client has %d connections, expected none", count)
		}
	})
}

func TestBusyClientNeedsNoNewDescriptor(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth}
		v := n.start(t, Config{RequireDNSSEC: true})
		time.AfterFunc(time.Second, func() { n.hasNoDescriptor.Store(true) })
		v.measureLookups(12 * time.Second)
	})
}

func TestClientWithoutDescriptorsStillChecksDNSSEC(t *testing.T) {
	simulate(t, func(t *testing.T) {
		isRoot := func(question dns.Question) bool { return question.Name == "." }
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth, faults: fault{responseCode: dns.RcodeServerFailure, matchesQuestion: isRoot}.during(0, forever)}
		v := n.start(t, Config{RequireDNSSEC: true})
		v.keepResolverBusy()
		time.Sleep(time.Second / 2)
		n.hasNoDescriptor.Store(true)
		time.Sleep(11 * time.Second)
		if problem, _ := v.runCheck(n, MethodCAA, "a.test"); !IsLocalFailure(problem) || v.Err() == nil {
			t.Errorf("problem %v and error %v, expected that the resolver is excluded", problem, v.Err())
		}
	})
}

// BIND has 23 queries of a connection in progress, and some resolvers only one.
func TestShallowPipelineDelaysFewLookups(t *testing.T) {
	for _, depth := range []int{0, 1, 23} {
		simulate(t, func(t *testing.T) {
			v := (&simulatedNetwork{pipelineDepth: depth}).start(t, Config{})
			if latencies := v.measureLookups(10 * time.Second); latencies[len(latencies)-1] > 600*time.Millisecond {
				t.Errorf("depth %d: a lookup took %s, expected at most 600ms", depth, latencies[len(latencies)-1])
			}
			if slowCount := countSlowLookups(v.measureLookups(20 * time.Second)); slowCount > 500 {
				t.Errorf("depth %d: %d of 20,000 later lookups are slow, expected at most 500", depth, slowCount)
			}
		})
	}
}

// The first queries of 400 ms are lost, at most. The probes alone need 2 to 3 s to notice the pause.
func TestPausedResolverDelaysFewLookups(t *testing.T) {
	for start := time.Second; start < 2*time.Second; start += 130 * time.Millisecond {
		simulate(t, func(t *testing.T) {
			n := &simulatedNetwork{
				pipelineDepth: unlimitedDepth, faults: fault{responseCode: testdns.Drop}.during(start, forever),
				secondResolver: &simulatedNetwork{pipelineDepth: unlimitedDepth},
			}
			v := n.start(t, Config{})
			time.Sleep(time.Until(n.origin))
			if slowCount := countSlowLookups(v.measureLookups(4 * time.Second)); slowCount > 500 {
				t.Errorf("pause from %s: %d lookups are slow, expected at most 500", start, slowCount)
			}
		})
	}
}

func TestSlowResolverIsAskedLast(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{resolverDelay: 200 * time.Millisecond, secondResolver: &simulatedNetwork{}}
		v := n.start(t, Config{})
		for range 30 {
			if problem, _ := v.runCheck(n, methodHTTP, "a.test"); problem != nil || n.queryCount.Load() > 0 {
				t.Fatalf("problem %v after %d queries to the slow resolver, expected neither", problem, n.queryCount.Load())
			}
		}
	})
}

// The fallback over UDP starts a second recursion, which takes as long again.
func TestLateAnswerOnAStreamCounts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth, dnsDelay: time.Second}
		v := n.start(t, Config{})
		v.keepResolverBusy()
		if problem, duration := v.runCheck(n, MethodCAA, "a.test"); problem != nil || duration > 1200*time.Millisecond {
			t.Errorf("problem %v after %s, expected none after 1.1s", problem, duration)
		}
	})
}

func TestBusyClientKeepsTheResultsOfBrokenSites(t *testing.T) {
	isBroken := func(prefix string) func(dns.Question) bool {
		return func(question dns.Question) bool { return strings.HasPrefix(question.Name, prefix) }
	}
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth, faults: []fault{
			{end: forever, responseCode: testdns.Drop, matchesQuestion: isBroken("unresponsive.")},
			{end: forever, responseCode: dns.RcodeServerFailure, matchesQuestion: isBroken("failing.")},
		}}
		v := n.start(t, Config{})
		v.keepResolverBusy()
		var running sync.WaitGroup
		for name, expected := range map[string]acme.ProblemType{
			"unresponsive.test": acme.DNS, "failing.test": acme.DNS, "forbidden.test": acme.CAA, "alias.forbidden.test": acme.CAA, "www.alias.failing.test": acme.DNS,
		} {
			running.Go(func() {
				if problem, duration := v.runCheck(n, MethodCAA, name); problem == nil || problem.Type != expected || duration > maxFailureDuration {
					t.Errorf("%s: problem %v after %s, expected the type %s", name, problem, duration, expected)
				}
			})
		}
		running.Wait()
	})
}

func TestOutageFailsNoHealthySiteOfABusyClient(t *testing.T) {
	t.Parallel()
	for _, faults := range []map[string]fault{partialFaults, evidentFaults} {
		for description, f := range faults {
			for start := -roundTripTime / 2; start < 7*roundTripTime; start += 2 * roundTripTime {
				for _, end := range []time.Duration{start + 50*time.Millisecond, 9 * time.Second, 15 * time.Second} {
					simulate(t, func(t *testing.T) {
						n := &simulatedNetwork{faults: f.during(start, end), pipelineDepth: unlimitedDepth}
						v := n.start(t, Config{RequireIPv6: true})
						v.keepResolverBusy()
						forEachHealthyCheck(func(method, name string) {
							if problem, _ := v.runCheck(n, method, name); problem != nil {
								t.Errorf("%s from %s to %s, %s of %s: %v", description, start, end, method, name, problem)
							}
						})
					})
				}
			}
		}
	}
}
