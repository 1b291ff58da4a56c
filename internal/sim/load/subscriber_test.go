package load

import (
	"net"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
)

func TestFullPoolNeitherGrowsNorReplacesConnections(t *testing.T) {
	const maxInFlight = 8
	pool := testutil.Must(newSubscriberPool(&Config{
		Target:   Target{Directory: "http://ca.test/directory", Frontends: []string{"a.test:80", "b.test:80", "c.test:80"}},
		Workload: Workload{MaxInFlight: maxInFlight},
	}))
	defer pool.Close()
	everUsed := map[*subscriber]bool{}
	for range 200 {
		var active [maxInFlight]*subscriber
		for index := range active {
			s := pool.acquireSubscriber(ClientHTTP1, false)
			if s.http1.conn == nil {
				s.http1.conn, _ = net.Pipe()
			}
			active[index], everUsed[s] = s, true
		}
		for _, s := range active {
			pool.releaseSubscriber(s)
		}
	}
	openCount := 0
	for s := range everUsed {
		if s.http1.conn != nil {
			openCount++
		}
	}
	if openCount != maxInFlight || len(everUsed) != maxInFlight {
		t.Errorf("%d connections were opened and %d are open, expected %d", len(everUsed), openCount, maxInFlight)
	}
}
