package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// phase is a part of an order's latency. The phases follow each other, except that phasePause interrupts the others.
type phase uint8

const (
	phaseStart   phase = iota // the generator's lag
	phaseAccount              // the directory and the account, with a new connection
	phaseRenewalInfo
	phaseNewOrder
	phaseAuthorize
	phaseFinalize
	phaseDownload // with the certificate's verification
	phasePause    // what the client sleeps whatever the server says
	phaseCount
)

var phaseNames = [phaseCount]string{"start", "account", "renewal information", "new order", "authorize", "finalize", "download", "client pauses"}

// phaseBucketWidth is the resolution of the latency by which Phases.ByLatency groups orders.
const phaseBucketWidth = 100 * time.Millisecond

// phaseTimes divides the time since the scheduled arrival of one order.
type phaseTimes struct {
	current   phase
	durations [phaseCount]time.Duration
}

// startPhase charges the time that no phase has yet to the current one.
func (o *plannedOrder) startPhase(next phase) {
	times := &o.phases
	times.durations[phasePause] = o.paused
	remaining := time.Since(o.scheduled)
	for _, duration := range times.durations {
		remaining -= duration
	}
	times.durations[times.current] += remaining
	times.current = next
}

// Phases describes where the issued orders of Report.Orders spent their time.
type Phases struct {
	// Latencies has the durations of each phase.
	Latencies map[string]Histogram `json:"latency_histograms"`
	// ByLatency is indexed by an order's whole latency, in units of 100 ms.
	ByLatency map[int]*PhaseSums `json:"by_latency"`
}

// PhaseSums contains the total seconds of Count orders in each phase.
type PhaseSums struct {
	Count   int64              `json:"count"`
	Seconds map[string]float64 `json:"seconds"`
}

func newPhases() Phases {
	phases := Phases{Latencies: map[string]Histogram{}, ByLatency: map[int]*PhaseSums{}}
	for _, name := range phaseNames {
		phases.Latencies[name] = Histogram{}
	}
	return phases
}

func (p *Phases) findSums(bucket int) *PhaseSums {
	if p.ByLatency[bucket] == nil {
		p.ByLatency[bucket] = &PhaseSums{Seconds: map[string]float64{}}
	}
	return p.ByLatency[bucket]
}

func (p *Phases) addOrder(times *phaseTimes, latency time.Duration) {
	sums := p.findSums(int(latency / phaseBucketWidth))
	sums.Count++
	for index, duration := range times.durations {
		p.Latencies[phaseNames[index]].AddLatency(duration)
		sums.Seconds[phaseNames[index]] += duration.Seconds()
	}
}

func (p *Phases) addPhases(other Phases) {
	for _, name := range phaseNames {
		addCounts(p.Latencies[name], other.Latencies[name])
	}
	for bucket, sums := range other.ByLatency {
		p.findSums(bucket).addSums(sums)
	}
}

// addSums accepts a nil other.
func (s *PhaseSums) addSums(other *PhaseSums) {
	if other == nil {
		return
	}
	s.Count += other.Count
	for name, seconds := range other.Seconds {
		s.Seconds[name] += seconds
	}
}

// sumQuantiles returns the sums of the buckets that contain the orders between the quantiles low and high of the whole latency.
func (p *Phases) sumQuantiles(low, high float64) PhaseSums {
	total, result := float64(sumValues(p.Latencies[phaseNames[phaseStart]])), PhaseSums{Seconds: map[string]float64{}}
	var fasterCount int64
	for _, bucket := range slices.Sorted(maps.Keys(p.ByLatency)) {
		sums := p.findSums(bucket)
		if float64(fasterCount+sums.Count) > low*total && float64(fasterCount) < high*total {
			result.addSums(sums)
		}
		fasterCount += sums.Count
	}
	return result
}

// writeText writes nothing without an order.
func (p *Phases) writeText(writer io.Writer) {
	if len(p.ByLatency) == 0 {
		return
	}
	typical, slowest := p.sumQuantiles(0.45, 0.55), p.sumQuantiles(0.99, 1)
	fmt.Fprint(writer, "\nphase\tp50\tp99\tmean in the median 10% of the orders\tin the slowest 1%\n")
	for _, name := range phaseNames {
		histogram := p.Latencies[name]
		fmt.Fprintf(writer, "%s\t%s\t%s\t%.3f s\t%.3f s\n", name, FormatLatency(histogram.ComputeQuantile(0.5, 0)), FormatLatency(histogram.ComputeQuantile(0.99, 0)),
			divideOrZero(typical.Seconds[name], float64(typical.Count)), divideOrZero(slowest.Seconds[name], float64(slowest.Count)))
	}
}
