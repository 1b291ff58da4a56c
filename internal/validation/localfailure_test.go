package validation

import (
	"context"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
)

func TestTimeoutDuringAPauseIsALocalFailure(t *testing.T) {
	var f *fixture
	pause := time.Minute
	f = newFixture(t, Config{
		AllowedRanges: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		Dial: func(context.Context, netip.AddrPort, time.Duration) (net.Conn, error) {
			f.pauses.mutex.Lock()
			defer f.pauses.mutex.Unlock()
			f.pauses.lastCheck = time.Now().Add(-pause)
			return nil, os.ErrDeadlineExceeded
		},
	})
	_, problem := f.validate(acme.ChallengeHTTP01, "127.0.0.1")
	checkProblem(t, problem, acme.ServerInternal, "paused")
	pause = 0
	_, problem = f.validate(acme.ChallengeHTTP01, "127.0.0.1")
	checkProblem(t, problem, acme.Connection, "timeout")
}
