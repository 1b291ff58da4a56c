package validation

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testdns"
)

// orderCounts contains the outcomes of the orders of one offerOrders.
type orderCounts struct{ timely, late, rejected atomic.Int64 }

// offerOrders starts rate orders a second for duration, each with a dns-01 validation and then a CAA check. The result is complete after running.Wait.
func (f *fixture) offerOrders(running *sync.WaitGroup, rate int, duration time.Duration) *orderCounts {
	counts := new(orderCounts)
	for index := range rate * int(duration/time.Second) {
		if index%(rate/100) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		if !f.AdmitOrder() {
			counts.rejected.Add(1)
			continue
		}
		running.Go(func() {
			name, startTime := fmt.Sprintf("site%d.test", index), time.Now()
			time.Sleep(2 * roundTripTime)
			_, problem := f.validate(acme.ChallengeDNS01, name)
			if problem == nil {
				time.Sleep(2 * roundTripTime)
				_, problem = f.checkCAA(name)
			}
			if problem == nil && time.Since(startTime) <= 10*time.Second {
				counts.timely.Add(1)
			} else {
				counts.late.Add(1)
			}
		})
	}
	return counts
}

// An order needs 2 queries, and 200 a second are markers or shared, so the capacity is about 400 orders a second.
func TestOverloadedResolverServesAdmittedOrders(t *testing.T) {
	t.Parallel()
	const capacity = 400
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth, serviceTime: time.Millisecond}
		v := n.start(t, Config{RequireDNSSEC: true})
		time.Sleep(time.Until(n.origin))
		var running sync.WaitGroup
		v.offerOrders(&running, 2*capacity, 30*time.Second)
		overloaded := v.offerOrders(&running, 2*capacity, 20*time.Second)
		v.offerOrders(&running, capacity/2, 10*time.Second)
		later := v.offerOrders(&running, capacity/2, 5*time.Second)
		running.Wait()
		if timely, late := overloaded.timely.Load(), overloaded.late.Load(); timely < 20*capacity*85/100 || late > 0 {
			t.Errorf("at twice the capacity, %d orders are timely and %d late, expected %d and 0", timely, late, 20*capacity*85/100)
		}
		if missed := later.late.Load() + later.rejected.Load(); missed > 0 {
			t.Errorf("after the overload, %d orders are late or rejected, expected 0", missed)
		}
	})
}

func TestOnlyAnOverloadOfTheResolverRejectsOrders(t *testing.T) {
	t.Parallel()
	isUnresponsiveSite := func(question dns.Question) bool {
		return isSiteQuestion(question) && question.Name[len(question.Name)-7]%2 == 0
	}
	networks := map[string]*simulatedNetwork{
		"a distant resolver":     {resolverDelay: 400 * time.Millisecond},
		"slow name servers":      {dnsDelay: 2 * time.Second},
		"unresponsive domains":   {faults: fault{responseCode: testdns.Drop, matchesQuestion: isUnresponsiveSite}.during(0, forever)},
		"one overloaded of both": {serviceTime: 20 * time.Millisecond, secondResolver: &simulatedNetwork{}},
	}
	for description, f := range evidentFaults {
		networks[description] = &simulatedNetwork{faults: f.during(time.Second, 9*time.Second)}
	}
	for description, n := range networks {
		simulate(t, func(t *testing.T) {
			n.pipelineDepth = unlimitedDepth
			v := n.start(t, Config{RequireDNSSEC: true})
			time.Sleep(time.Until(n.origin))
			var running sync.WaitGroup
			if counts := v.offerOrders(&running, 300, 15*time.Second); counts.rejected.Load() > 0 {
				t.Errorf("%s: %d orders are rejected, expected 0", description, counts.rejected.Load())
			}
			running.Wait()
		})
	}
}

// The resolver also pauses once.
func TestLongerPathToTheResolverRejectsNoOrder(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{350 * time.Millisecond, 700 * time.Millisecond} {
		simulate(t, func(t *testing.T) {
			n := &simulatedNetwork{pipelineDepth: unlimitedDepth, faults: fault{responseCode: testdns.Drop}.during(11*time.Second, 13*time.Second)}
			v := n.start(t, Config{RequireDNSSEC: true})
			time.Sleep(time.Until(n.origin))
			time.AfterFunc(2*time.Second, func() { n.addedDelay.Store(int64(delay)) })
			var running sync.WaitGroup
			if counts := v.offerOrders(&running, 700, 18*time.Second); counts.rejected.Load() > 0 {
				t.Errorf("%s more: %d orders are rejected, expected 0", delay, counts.rejected.Load())
			}
			running.Wait()
		})
	}
}

func TestLimitEndsAlthoughThePathStaysLonger(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{170 * time.Millisecond, 350 * time.Millisecond} {
		simulate(t, func(t *testing.T) {
			n := &simulatedNetwork{pipelineDepth: unlimitedDepth, serviceTime: time.Millisecond}
			v := n.start(t, Config{RequireDNSSEC: true})
			time.Sleep(time.Until(n.origin))
			var running sync.WaitGroup
			overloaded := v.offerOrders(&running, 800, 6*time.Second)
			n.addedDelay.Store(int64(delay))
			v.offerOrders(&running, 200, 70*time.Second)
			if later := v.offerOrders(&running, 200, 5*time.Second); overloaded.rejected.Load() == 0 || later.rejected.Load() > 0 {
				t.Errorf("%s more: %d orders are rejected in the overload and %d later, expected some and 0", delay, overloaded.rejected.Load(), later.rejected.Load())
			}
			running.Wait()
		})
	}
}

// A burst of orders just after the change of the path starts the limit.
func TestLimitEndsSoonBehindAMeasurablePath(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth}
		v := n.start(t, Config{RequireDNSSEC: true})
		time.Sleep(time.Until(n.origin))
		n.addedDelay.Store(int64(350 * time.Millisecond))
		var running sync.WaitGroup
		v.offerOrders(&running, 700, 3*time.Second)
		v.offerOrders(&running, 1400, time.Second)
		limited := v.offerOrders(&running, 700, 15*time.Second)
		if later := v.offerOrders(&running, 700, 2*time.Second); limited.rejected.Load() == 0 || later.rejected.Load() > 0 {
			t.Errorf("%d orders are rejected in the first 15 s and %d later, expected some and 0", limited.rejected.Load(), later.rejected.Load())
		}
		running.Wait()
	})
}

// A backlog that does not grow at first looks like a longer path.
func TestOverloadAfterASteadyDelayIsLimited(t *testing.T) {
	t.Parallel()
	simulate(t, func(t *testing.T) {
		n := &simulatedNetwork{pipelineDepth: unlimitedDepth, serviceTime: time.Millisecond / 2}
		v := n.start(t, Config{})
		time.Sleep(time.Until(n.origin))
		n.addedDelay.Store(int64(350 * time.Millisecond))
		var running sync.WaitGroup
		v.offerOrders(&running, 700, 10*time.Second)
		v.offerOrders(&running, 1400, 25*time.Second)
		counts := v.offerOrders(&running, 1400, 2*time.Second)
		running.Wait()
		if counts.rejected.Load() == 0 || counts.late.Load() > 0 {
			t.Errorf("%d orders are rejected and %d late, expected some and 0", counts.rejected.Load(), counts.late.Load())
		}
	})
}
