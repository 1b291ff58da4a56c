package quota

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

// testFrontend is a limiter that can be cut off and restarted.
type testFrontend struct {
	limiter  *Limiter
	mux      atomic.Pointer[rpc.Mux]
	isCutOff atomic.Bool
	stop     context.CancelFunc
	// pageDelay is the round trip of its calls of listUsage.
	pageDelay atomic.Int64
	// With hasSlowLink, such a call times out if another is in progress.
	hasSlowLink, isCopyingPage atomic.Bool
}

type testLink struct{ from, to *testFrontend }

func (l testLink) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if mux := l.to.mux.Load(); mux == nil || l.from != l.to && (l.from.isCutOff.Load() || l.to.isCutOff.Load()) {
		done(nil, rpc.ErrUnavailable)
	} else if delay := time.Duration(l.from.pageDelay.Load()); delay > 0 && method == listUsage.ID() {
		if l.from.hasSlowLink.Load() && l.to.isCopyingPage.Swap(true) {
			time.AfterFunc(timeout, func() { done(nil, rpc.ErrUnavailable) })
			return
		}
		time.AfterFunc(delay, func() {
			l.to.isCopyingPage.Store(false)
			rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}.Send(method, request, timeout, done)
		})
	} else {
		rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}.Send(method, request, timeout, done)
	}
}

type testCluster struct {
	t         *testing.T
	limits    Limits
	frontends []*testFrontend
}

const settlingTime = (inheritanceProbeCount + 2) * probeInterval

func runCluster(t *testing.T, limit Limit, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, limits: NewDefaultLimits(), frontends: []*testFrontend{{}, {}, {}}}
		c.limits.OrdersPerAccount = limit
		for number := range c.frontends {
			c.start(number)
		}
		synctest.Sleep(settlingTime)
		test(t, c)
	})
}

// start gives the frontend with number an empty limiter.
func (c *testCluster) start(number int) {
	frontend, mux := c.frontends[number], rpc.NewMux()
	if frontend.stop != nil {
		frontend.stop()
	}
	ctx, stop := context.WithCancel(c.t.Context())
	frontend.limiter, frontend.stop = NewLimiter(mux, uint16(number)), stop
	frontend.mux.Store(mux)
	c.reload(frontend)
	go frontend.limiter.Run(ctx)
	synctest.Wait()
}

func (c *testCluster) reload(frontends ...*testFrontend) {
	for _, frontend := range frontends {
		var links []rpc.Caller
		for _, other := range c.frontends {
			links = append(links, testLink{frontend, other})
		}
		frontend.limiter.Reload(c.limits, links)
	}
}

func (c *testCluster) reserve(number int, name string) (*Reservation, *Refusal) {
	return c.frontends[number].limiter.Reserve([]Demand{{Kind: OrdersPerAccount, Subject: name}}, time.Second)
}

// countAllowed spreads up to maxCount events over the frontends that are not cut off.
func (c *testCluster) countAllowed(name string, maxCount int) (count int, refusal *Refusal) {
	for attempt := 0; count < maxCount; attempt++ {
		if number := attempt % len(c.frontends); !c.frontends[number].isCutOff.Load() {
			var reservation *Reservation
			if reservation, refusal = c.reserve(number, name); refusal != nil {
				break
			}
			reservation.Settle(true)
			synctest.Sleep(time.Duration(len(c.frontends)) * chargeInterval)
			count++
		}
	}
	return count, refusal
}

// checkAllowed uses enough subjects for every choice of owners to occur.
func (c *testCluster) checkAllowed(maxCount, expected int) {
	c.t.Helper()
	for index := range 50 {
		if count, _ := c.countAllowed(fmt.Sprint(index), maxCount); count != expected {
			c.t.Fatalf("subject %d was allowed %d events, expected %d", index, count, expected)
		}
	}
}

func TestLimitHoldsAcrossFrontendsAndRefills(t *testing.T) {
	runCluster(t, Limit{Count: 4, PeriodHours: 1, Overrides: map[string]int64{"large": 60}}, func(t *testing.T, c *testCluster) {
		for _, step := range []struct {
			wait                        time.Duration
			subject                     string
			expectedCount, retrySeconds int
		}{
			{0, "small", 4, 900},
			{899 * time.Second, "small", 0, 1},
			{time.Second, "small", 1, 900},
			{0, "large", 60, 60},
			{24 * time.Hour, "small", 4, 900},
		} {
			time.Sleep(step.wait)
			count, refusal := c.countAllowed(step.subject, 1000)
			if count != step.expectedCount || refusal.Problem.Type != acme.RateLimited || refusal.Problem.RetryAfterSeconds != step.retrySeconds {
				t.Errorf("%+v: allowed %d, then %+v", step, count, refusal.Problem)
			}
			if _, refusal := c.frontends[1].limiter.Reserve([]Demand{{Kind: FailedValidations, Subject: step.subject, Mode: CheckOnly}}, time.Second); refusal != nil {
				t.Errorf("%+v: expected a refusal of this kind only", step)
			}
		}
	})
}

func TestEventsInProgressHoldTheAllowance(t *testing.T) {
	runCluster(t, Limit{Count: 2, PeriodHours: 24}, func(t *testing.T, c *testCluster) {
		checkOpen := func() {
			t.Helper()
			if _, refusal := c.reserve(2, "a"); refusal == nil || refusal.Problem != nil {
				t.Fatalf("refusal is %+v, expected one without a problem", refusal)
			}
		}
		released, _ := c.reserve(0, "a")
		c.reserve(1, "a") // Its frontend dies.
		checkOpen()
		released.Settle(false)
		released.Settle(true)
		if count, _ := c.countAllowed("a", 10); count != 1 {
			t.Errorf("%d events were allowed beside a hold, expected 1", count)
		}
		checkOpen()
		synctest.Sleep(holdLifetime + probeInterval)
		if count, refusal := c.countAllowed("a", 10); count != 1 || refusal.Problem == nil {
			t.Errorf("%d events were allowed after the hold's expiry, expected 1 and then a problem", count)
		}
	})
}

func TestCountsSurviveTheLossOfOneFrontendAtATime(t *testing.T) {
	for name, fault := range map[string]func(*testCluster){
		"stop": func(c *testCluster) { c.frontends[0].isCutOff.Store(true) },
		"rolling restart": func(c *testCluster) {
			for number := range c.frontends {
				c.start(number)
			}
		},
		"stop, then restarts": func(c *testCluster) {
			c.frontends[0].isCutOff.Store(true)
			for _, number := range []int{1, 2} {
				synctest.Sleep(settlingTime)
				c.start(number)
			}
		},
		"addition": func(c *testCluster) {
			c.frontends = append(c.frontends, new(testFrontend))
			c.reload(c.frontends[:3]...)
			c.start(3)
		},
		"removal, then a restart": func(c *testCluster) {
			c.frontends = c.frontends[:2]
			c.reload(c.frontends...)
			synctest.Sleep(settlingTime)
			c.start(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, Limit{Count: 5, PeriodHours: 24}, func(_ *testing.T, c *testCluster) {
				c.checkAllowed(3, 3)
				fault(c)
				c.checkAllowed(10, 2)
			})
		})
	}
}

func TestFrontendThatWasCutOffLearnsTheMissedCounts(t *testing.T) {
	runCluster(t, Limit{Count: 5, PeriodHours: 24}, func(_ *testing.T, c *testCluster) {
		c.frontends[0].isCutOff.Store(true)
		c.checkAllowed(3, 3)
		synctest.Sleep(settlingTime)
		c.frontends[0].isCutOff.Store(false)
		synctest.Sleep(settlingTime)
		c.checkAllowed(10, 2)
	})
}

func TestKnownIssuePartitionedFrontendsCountSeparately(t *testing.T) {
	runCluster(t, Limit{Count: 5, PeriodHours: 24}, func(t *testing.T, c *testCluster) {
		c.frontends[0].isCutOff.Store(true)
		count, _ := c.countAllowed("a", 10)
		var violation error
		if _, refusal := c.reserve(0, "a"); refusal == nil {
			violation = fmt.Errorf("the frontend that is cut off allows event %d", count+1)
		}
		testutil.ExpectFailure(t, violation, "allows event 6")
	})
}

func TestChangedLimitKeepsTheCounts(t *testing.T) {
	runCluster(t, Limit{Count: 6, PeriodHours: 24}, func(_ *testing.T, c *testCluster) {
		c.checkAllowed(4, 4)
		for _, step := range []struct{ count, expected int }{{5, 1}, {4, 0}, {8, 3}} {
			c.limits.OrdersPerAccount.Count = int64(step.count)
			c.reload(c.frontends...)
			c.checkAllowed(10, step.expected)
		}
	})
}

func TestRefusalUnderALowerLimitKeepsTheCounts(t *testing.T) {
	runCluster(t, Limit{Count: 20, PeriodHours: 20}, func(t *testing.T, c *testCluster) {
		c.checkAllowed(30, 20)
		for _, count := range []int64{5, 20, 5} {
			c.limits.OrdersPerAccount.Count = count
			c.reload(c.frontends...)
			c.checkAllowed(30, 0)
		}
		if _, refusal := c.countAllowed("0", 1); (time.Duration(refusal.Problem.RetryAfterSeconds) * time.Second).Round(time.Minute) != 16*time.Hour {
			t.Errorf("Retry-After is %d, expected the 16 hours in which the count falls to 4", refusal.Problem.RetryAfterSeconds)
		}
		time.Sleep(16 * time.Hour)
		c.checkAllowed(30, 1)
	})
}

func TestChargesBeyondThePromptRateAreDelayedButAllCount(t *testing.T) {
	const count = 10 * promptChargeBurst
	runCluster(t, Limit{Count: count, PeriodHours: 24}, func(t *testing.T, c *testCluster) {
		caller := c.frontends[0].limiter.settings.Load()
		number := int(caller.findOwners(caller.describeSubject(OrdersPerAccount, "busy").Key)[0].number+1) % len(c.frontends)
		for range count {
			reservation, _ := c.reserve(number, "busy")
			reservation.Settle(true)
		}
		if _, refusal := c.reserve(1, "busy"); refusal == nil || refusal.Problem != nil {
			t.Errorf("before the lists were sent, the refusal is %+v, expected one without a problem", refusal)
		}
		synctest.Sleep(time.Duration(len(c.frontends)) * chargeInterval)
		if _, refusal := c.reserve(1, "busy"); refusal == nil || refusal.Problem == nil {
			t.Errorf("the subject is not at its limit after %d charges", count)
		}
	})
}

func TestFullTableKeepsTheLatestTimes(t *testing.T) {
	counts := make(table, 1)
	counts.put(usage{0, time.Hour, 1}, 0)
	for key := range uint64(1000) {
		counts.put(usage{key + 1, time.Second, 1}, 0)
	}
	if actual := fmt.Sprint(counts.getRemaining(0, 1, 0), counts.getRemaining(1000, 1, 0), counts.getRemaining(500, 1, 0)); actual != "1h0m0s 1s 0s" {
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

func TestKnownIssueCrashOfBothOwnersLosesUnsavedCounts(t *testing.T) {
	runCluster(t, Limit{Count: 5, PeriodHours: 24}, func(t *testing.T, c *testCluster) {
		earlierCount, _ := c.countAllowed("a", 10)
		for _, frontend := range c.frontends {
			frontend.isCutOff.Store(true) // until it restarts
		}
		for number, frontend := range c.frontends {
			c.start(number)
			frontend.isCutOff.Store(false)
		}
		synctest.Sleep(settlingTime)
		var violation error
		if count, _ := c.countAllowed("a", 10); count > 0 {
			violation = fmt.Errorf("the frontends allow %d events", earlierCount+count)
		}
		testutil.ExpectFailure(t, violation, "allow 10 events")
	})
}

// checkHoldsAfterRestart restarts a distant frontend, waits until it has its counts and then for delay, and
// returns an error if it and another one both hold the only event of a subject.
func (c *testCluster) checkHoldsAfterRestart(delay time.Duration) error {
	restarted := c.frontends[0]
	restarted.isCutOff.Store(true)
	synctest.Sleep(settlingTime + time.Millisecond) // No probe runs at this time.
	restarted.pageDelay.Store(int64(500 * time.Millisecond))
	restarted.isCutOff.Store(false)
	for c.start(0); !restarted.limiter.IsLoaded(); {
		synctest.Sleep(probeInterval)
	}
	synctest.Sleep(delay)
	for index := range 50 {
		c.reserve(0, fmt.Sprint(index))
		if _, refusal := c.reserve(1, fmt.Sprint(index)); refusal == nil {
			return fmt.Errorf("subject %d has two holds", index)
		}
	}
	return nil
}

func TestDistantFrontendCountsWithTheOthersSoonAfterItsRestart(t *testing.T) {
	runCluster(t, Limit{Count: 1, PeriodHours: 24}, func(t *testing.T, c *testCluster) {
		testutil.RequireNoError(t, c.checkHoldsAfterRestart(5*time.Second))
	})
}

func TestKnownIssueRestartedFrontendCountsSeparatelyAtFirst(t *testing.T) {
	runCluster(t, Limit{Count: 1, PeriodHours: 24}, func(t *testing.T, c *testCluster) {
		testutil.ExpectFailure(t, c.checkHoldsAfterRestart(0), "two holds")
	})
}

func TestCountsAreCopiedIfConcurrentPagesTimeOut(t *testing.T) {
	runCluster(t, Limit{Count: 5, PeriodHours: 24}, func(_ *testing.T, c *testCluster) {
		c.checkAllowed(3, 3)
		for number, frontend := range c.frontends {
			frontend.pageDelay.Store(int64(100 * time.Millisecond))
			frontend.hasSlowLink.Store(true)
			c.start(number)
			synctest.Sleep(time.Minute)
		}
		c.checkAllowed(10, 2)
	})
}
