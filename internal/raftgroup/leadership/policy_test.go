package leadership

import (
	"testing"
	"time"
)

func TestSmallerDifferenceMustLastLonger(t *testing.T) {
	const interval, fast = 100 * time.Millisecond, 5 * time.Millisecond
	follower := Follower{ID: 2, IsReady: true, MatchIndex: 1, Eligibility: Eligibility{ClientCount: 30, Latency: fast}}
	for name, test := range map[string]struct {
		own           Eligibility
		expectedDelay time.Duration
	}{
		"one client":              {Eligibility{ClientCount: 29}, 8 * time.Second},
		"half of the clients":     {Eligibility{ClientCount: 15}, time.Second},
		"one client and a cause":  {Eligibility{ClientCount: 29, Causes: CauseDependency}, time.Second},
		"one client, and archive": {Eligibility{ClientCount: 29, IsMissingArchive: true}, time.Second},
		"50 ms slower":            {Eligibility{ClientCount: 30, Latency: fast + 50*time.Millisecond}, 6 * time.Second},
		"300 ms slower":           {Eligibility{ClientCount: 30, Latency: fast + 300*time.Millisecond}, latencyDelay},
	} {
		var policy Policy
		observation := &Observation{Own: test.own, IsBusy: true, Followers: []Follower{follower}, Interval: interval, ProbeInterval: 500 * time.Millisecond}
		for observation.Now < time.Minute && policy.SelectTransfer(observation).Target.ID == 0 {
			observation.Now += interval
		}
		if observation.Now != test.expectedDelay {
			t.Errorf("%s: the transfer came after %v, expected %v", name, observation.Now, test.expectedDelay)
		}
	}
}
