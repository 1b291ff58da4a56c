package quota

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
)

func newLimiters(limits Limits) (limiters []*Limiter) {
	var frontends []rpc.Caller
	for range 3 {
		mux := rpc.NewMux()
		limiters = append(limiters, NewLimiter(mux))
		frontends = append(frontends, rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend})
	}
	for _, limiter := range limiters {
		limiter.Reload(limits, frontends)
	}
	return limiters
}

// exhaustLimit spreads requests over all frontends and returns how many were allowed.
func exhaustLimit(limiters []*Limiter, subject string) (count int, problem *acme.Problem) {
	for ; count < 1000; count++ {
		limiter := limiters[count%len(limiters)]
		if problem = limiter.Check(OrdersPerAccount, subject); problem != nil {
			break
		}
		limiter.Charge(OrdersPerAccount, subject)
	}
	return count, problem
}

func TestLimitHoldsAcrossFrontendsAndRefills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewDefaultLimits()
		limits.OrdersPerAccount = Limit{Count: 4, PeriodHours: 1, Overrides: map[string]int64{"large": 60}}
		limiters := newLimiters(limits)
		if limiters[0].HasBlocks() {
			t.Error("HasBlocks is true before any request")
		}
		for _, step := range []struct {
			wait                        time.Duration
			subject                     string
			expectedCount, retrySeconds int
		}{
			{0, "small", 4, 900},
			{0, "large", 60, 60},
			{899 * time.Second, "small", 0, 1},
			{time.Second, "small", 1, 900},
			{24 * time.Hour, "small", 4, 900},
		} {
			time.Sleep(step.wait)
			count, problem := exhaustLimit(limiters, step.subject)
			if count != step.expectedCount || problem.Type != acme.RateLimited || problem.RetryAfterSeconds != step.retrySeconds {
				t.Errorf("%+v: allowed %d, then %+v", step, count, problem)
			}
			if !limiters[2].HasBlocks() || limiters[1].Check(FailedValidations, step.subject) != nil {
				t.Errorf("%+v: expected a block of this kind only", step)
			}
		}
	})
}

func TestChargesBeyondThePromptRateAreDelayedButAllCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 10 * promptChargeBurst
		limits := NewDefaultLimits()
		limits.OrdersPerAccount = Limit{Count: count, PeriodHours: 1}
		limiters := newLimiters(limits)
		for range count {
			limiters[0].Charge(OrdersPerAccount, "busy")
		}
		if problem := limiters[1].Check(OrdersPerAccount, "busy"); problem != nil {
			t.Errorf("before the lists were sent: %v", problem)
		}
		synctest.Sleep(time.Duration(len(limiters)) * chargeInterval)
		if limiters[1].Check(OrdersPerAccount, "busy") == nil {
			t.Errorf("the subject is not blocked after %d charges", count)
		}
	})
}

func TestFullTableKeepsTheLatestTimes(t *testing.T) {
	times := newTable(setSize)
	times.update(0, func(time.Duration) time.Duration { return time.Hour })
	for key := range uint64(1000) {
		times.update(key+1, func(time.Duration) time.Duration { return time.Second })
	}
	if actual := fmt.Sprint(times.get(0), times.get(1000), times.get(500)); actual != "1h0m0s 1s 0s" {
		t.Errorf("times of the heavy, newest and an evicted key = %s", actual)
	}
}

func TestCheckNamesEveryInvalidValue(t *testing.T) {
	limits := NewDefaultLimits()
	if err := limits.Check(); err != nil {
		t.Fatal(err)
	}
	limits.FailedValidations.Count = 0
	limits.CertificatesPerDomain.Overrides = map[string]int64{"example.com": -1}
	err := limits.Check()
	for _, expected := range []string{"failed_validations.count = 0", `certificates_per_domain.overrides."example.com" = -1`} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v lacks %q", err, expected)
		}
	}
}
