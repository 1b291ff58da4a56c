package load

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

func TestPortExhaustionLimitsTheRateOfDials(t *testing.T) {
	var guard portGuard
	now := time.Unix(1e9, 0)
	countDials := func(result error) (dialCount int) {
		for range 100 {
			now = now.Add(portSearchInterval / 10)
			_, err := guard.guardDial(now, func() (net.Conn, error) {
				dialCount++
				return nil, result
			})
			if !errors.Is(err, result) && !errors.Is(err, syscall.EADDRNOTAVAIL) {
				t.Errorf("the error is %v, expected %v", err, result)
			}
		}
		return dialCount
	}
	if count := countDials(syscall.EADDRNOTAVAIL); count != 10 {
		t.Errorf("%d of 100 dials ran without a free port, expected 10", count)
	}
	for _, result := range []error{nil, syscall.ECONNREFUSED} {
		if count := countDials(result); count != 100 {
			t.Errorf("%d of 100 dials with the result %v ran, expected all", count, result)
		}
	}
}
