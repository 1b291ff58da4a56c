package quota

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
)

// testFrontend is a frontend that a test can stop and start. It has no mux while it is stopped.
type testFrontend struct {
	*Limiter
	mux   *rpc.Mux
	delay time.Duration // of each request to it
}

func (f *testFrontend) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	caller := rpc.LocalCaller{Mux: cmp.Or(f.mux, rpc.NewMux()), Role: rpc.RoleFrontend}
	if f.delay == 0 {
		caller.Send(method, request, timeout, done)
		return
	}
	request = slices.Clone(request)
	time.AfterFunc(f.delay, func() { caller.Send(method, request, timeout, done) })
}

type testCluster struct {
	limits    Limits
	frontends []*testFrontend
	callers   []rpc.Caller
}

func newTestCluster(limits Limits, frontendCount int) *testCluster {
	c := &testCluster{limits: limits}
	for number := range frontendCount {
		c.frontends = append(c.frontends, new(testFrontend))
		c.callers = append(c.callers, c.frontends[number])
	}
	for number := range frontendCount {
		c.start(number)
	}
	return c
}

func (c *testCluster) start(number int) {
	frontend := c.frontends[number]
	frontend.mux = rpc.NewMux()
	frontend.Limiter = NewLimiter(frontend.mux, uint16(number))
	frontend.Reload(c.limits, c.callers)
	frontend.Restore(context.Background())
}

func (c *testCluster) stop(number int) { c.frontends[number].mux = nil }

func (c *testCluster) retire(number int) {
	c.stop(number)
	c.callers[number] = nil
	for _, limiter := range c.listRunning() {
		limiter.Reload(c.limits, c.callers)
	}
}

func (c *testCluster) listRunning() (limiters []*Limiter) {
	for _, frontend := range c.frontends {
		if frontend.mux != nil {
			limiters = append(limiters, frontend.Limiter)
		}
	}
	return limiters
}

func newLimiters(limits Limits) []*Limiter { return newTestCluster(limits, 3).listRunning() }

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

func TestLimitIsExactForConsecutiveRequestsWhenFrontendsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewDefaultLimits()
		limits.OrdersPerAccount = Limit{Count: 5, PeriodHours: 24}
		cluster := newTestCluster(limits, 3)
		for _, frontend := range cluster.frontends {
			frontend.delay = maxChargeWait / 4
		}
		if count, _ := exhaustLimit(cluster.listRunning()[:1], "busy"); count != 5 {
			t.Errorf("allowed %d orders, expected 5", count)
		}
		synctest.Sleep(maxChargeWait)
	})
}

func TestRequestsWaitOnlyOnceForAnOwnerThatTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(NewDefaultLimits(), ownerCount)
		cluster.frontends[1].delay = callTimeout - time.Millisecond
		for _, expected := range []time.Duration{maxChargeWait, 0} {
			startTime := time.Now()
			cluster.frontends[0].Charge(OrdersPerAccount, "busy")
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Errorf("Charge took %v, expected %v", elapsed, expected)
			}
			synctest.Sleep(callTimeout)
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

func TestLimitHoldsWhileFrontendsFail(t *testing.T) {
	const frontendCount, subjectCount, limit, earlyCount = 5, 40, 5, 2
	restartAll := func(c *testCluster) {
		for number := range frontendCount {
			c.start(number)
		}
	}
	for name, test := range map[string]struct{ before, between func(*testCluster) }{
		"one stops":           {between: func(c *testCluster) { c.stop(1) }},
		"all but one stopped": {before: func(c *testCluster) { c.stop(0); c.stop(1); c.stop(3); c.stop(4) }},
		"one returns":         {func(c *testCluster) { c.stop(2) }, func(c *testCluster) { c.start(2); c.stop(3) }},
		"one is retired":      {between: func(c *testCluster) { c.retire(0) }},
		"rolling restart":     {between: restartAll},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limits := NewDefaultLimits()
				limits.OrdersPerAccount = Limit{Count: limit, PeriodHours: 24}
				cluster := newTestCluster(limits, frontendCount)
				if test.before != nil {
					test.before(cluster)
				}
				for index := range subjectCount * earlyCount {
					cluster.listRunning()[0].Charge(OrdersPerAccount, fmt.Sprint(index%subjectCount))
				}
				if test.between != nil {
					test.between(cluster)
				}
				for index := range subjectCount {
					synctest.Sleep(time.Second) // This keeps all charges prompt.
					if count, _ := exhaustLimit(cluster.listRunning(), fmt.Sprint(index)); count != limit-earlyCount {
						t.Errorf("subject %d: allowed %d more, expected %d", index, count, limit-earlyCount)
					}
				}
			})
		})
	}
}

func TestRestartedFrontendKnowsTheBlockedSubjects(t *testing.T) {
	limits := NewDefaultLimits()
	limits.OrdersPerAccount.Count = 5
	cluster := newTestCluster(limits, 3)
	if count, problem := exhaustLimit(cluster.listRunning(), "busy"); problem == nil {
		t.Fatalf("allowed %d orders, expected 5", count)
	}
	for number, frontend := range cluster.frontends {
		cluster.start(number)
		if !frontend.HasBlocks() || frontend.Check(OrdersPerAccount, "busy") == nil {
			t.Errorf("frontend %d allows the subject after its restart", number)
		}
	}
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
