package statuspage

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/activity"
	"heliotrope.example/mtca/mtc"
)

// overview is the document at /api/overview. Times are Unix seconds.
type overview struct {
	Time     int64             `json:"time"`
	NodeName string            `json:"node_name"`
	CAID     mtc.TrustAnchorID `json:"ca_id"`
	// ActiveCAs includes CAID, to which the landmarks belong.
	ActiveCAs []mtc.TrustAnchorID `json:"active_cas"`
	// Health is nodeapi.Health.Summarize. Problems has the worst first.
	Health   string    `json:"health"`
	Problems []problem `json:"problems"`
	// Nodes includes the sequencer's leader, whose details contain the tree size and the state of each mirror.
	Nodes    []nodeapi.Status `json:"nodes"`
	Issuance []sample         `json:"issuance"`
	// Landmarks is empty if LandmarkError is not.
	Landmarks     []landmark `json:"landmarks"`
	LandmarkError string     `json:"landmark_error"`
	// Incidents is empty if IncidentError is not.
	Incidents     []incident `json:"incidents"`
	IncidentError string     `json:"incident_error"`
}

type problem struct {
	Text     string `json:"text"`
	IsOutage bool   `json:"is_outage"`
}

// sample describes the certificates that were issued in the interval that ends at Time.
type sample struct {
	Time       int64   `json:"time"`
	Rate       float64 `json:"rate"`
	P50Seconds float64 `json:"p50,omitzero"`
	P99Seconds float64 `json:"p99,omitzero"`
	// IsIncomplete is set if a shard replica is unreachable or has started since, so that the rate may be too low.
	IsIncomplete bool `json:"is_incomplete,omitzero"`
}

type landmark struct {
	Number      uint64 `json:"number"`
	Size        uint64 `json:"size"`
	AllocatedAt int64  `json:"allocated_at"`
	Expiry      int64  `json:"expiry"`
}

// collectOverview asks all nodes in parallel, so it takes at most nodeapi.StatusTimeout.
func (s *server) collectOverview(ca *CA) *overview {
	now := time.Now()
	result := &overview{Time: now.Unix(), NodeName: s.NodeName, CAID: ca.Policy.CA().ID}
	for _, active := range s.ListCAs() {
		result.ActiveCAs = append(result.ActiveCAs, active.Policy.CA().ID)
	}
	var calls sync.WaitGroup
	calls.Go(func() { result.Nodes = s.CollectStatuses() })
	calls.Go(func() { result.Issuance = s.collectIssuance(now) })
	calls.Go(func() {
		var err error
		if result.Incidents, err = ca.fetchIncidents(); err != nil {
			result.IncidentError = err.Error()
		}
	})
	calls.Go(func() {
		var err error
		if result.Landmarks, err = ca.fetchLandmarks(); err != nil {
			result.LandmarkError = err.Error()
		}
	})
	calls.Wait()
	health := nodeapi.AssessHealth(result.Nodes)
	result.Health = health.Summarize()
	for _, found := range health.Problems {
		result.Problems = append(result.Problems, problem{found.Text, found.Severity == nodeapi.SeverityOutage})
	}
	return result
}

// callAll returns the replies of those nodes that respond in time. The list of nodes shows why the others do not.
func callAll[Reply any](method *rpc.Method[rpc.Empty, Reply], nodes []rpc.Caller) (replies []*Reply, lastErr error) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			reply, err := method.Call(node, &rpc.Empty{}, nodeapi.StatusTimeout)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				lastErr = err
				return
			}
			replies = append(replies, reply)
		})
	}
	calls.Wait()
	return replies, lastErr
}

func (s *server) collectIssuance(now time.Time) (samples []sample) {
	reports, err := callAll(activity.Fetch, s.ListShardReplicas())
	var firstComplete int64
	for _, report := range reports {
		firstComplete = max(firstComplete, report.FirstComplete)
	}
	for _, interval := range activity.MergeReports(reports, now) {
		samples = append(samples, sample{
			Time: (interval.Number + 1) * activity.IntervalSeconds, Rate: float64(interval.CountCertificates()) / activity.IntervalSeconds,
			P50Seconds: interval.EstimateQuantile(0.5).Seconds(), P99Seconds: interval.EstimateQuantile(0.99).Seconds(),
			IsIncomplete: err != nil || interval.Number < firstComplete,
		})
	}
	return samples
}

// fetchLandmarks returns the list of the reader that has the latest landmark.
func (ca *CA) fetchLandmarks() (landmarks []landmark, err error) {
	lists, err := callAll(readerapi.ListLandmarks, ca.Readers)
	if len(lists) == 0 {
		return nil, err
	}
	getAllocationTime := func(list *readerapi.Landmarks) int64 {
		if len(list.Records) == 0 {
			return 0
		}
		return list.Records[0].AllocatedAt
	}
	latest := slices.MaxFunc(lists, func(a, b *readerapi.Landmarks) int { return cmp.Compare(getAllocationTime(a), getAllocationTime(b)) })
	for _, record := range latest.Records {
		landmarks = append(landmarks, landmark{record.Number, record.Size, time.Unix(0, record.AllocatedAt).Unix(), record.Expiry})
	}
	return landmarks, nil
}
