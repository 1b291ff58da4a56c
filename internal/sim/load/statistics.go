package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
)

// Outcome classifies a finished order. All but the first two are misses.
type Outcome string

// Outcomes.
const (
	OutcomeIssued          Outcome = "issued"           // received and verified
	OutcomeExpectedFailure Outcome = "expected_failure" // a wrong challenge response or a hanging site was rejected
	OutcomeRejected        Outcome = "refused"          // status 429 or 503
	OutcomeTimeout         Outcome = "timeout"          // the order timeout
	OutcomeConnection      Outcome = "connection_error"
	OutcomeInvalid         Outcome = "invalid" // a correct order became invalid
	OutcomeError           Outcome = "error"   // any other error response
	OutcomeDropped         Outcome = "dropped" // by the generator, at MaxInFlight, MaxConnections or a limit of its machine
	OutcomeWrong           Outcome = "wrong"   // a bad certificate, or acceptance of a wrong challenge response
)

// latencyTarget is the promise: 99% of requests are issued within it.
const latencyTarget = 10 * time.Second

// rejectionTarget is the promise to the other clients of an overload.
const rejectionTarget = 6 * time.Second

// errWrongResponse marks a response that a correct server never gives.
var errWrongResponse = errors.New("wrong answer")

func classifyError(err error, mustFail bool) Outcome {
	_, isInvalid := errors.AsType[*acmeclient.InvalidError](err)
	_, connectionFailed := errors.AsType[*acmeclient.ConnectionError](err)
	problem, isProblem := errors.AsType[*acme.Problem](err)
	switch {
	case err == nil:
		return OutcomeIssued
	case errors.Is(err, errWrongResponse):
		return OutcomeWrong
	case isGeneratorFailure(err):
		return OutcomeDropped
	case isInvalid && mustFail:
		return OutcomeExpectedFailure
	case isInvalid:
		return OutcomeInvalid
	case isProblem && isRejection(problem.Status):
		return OutcomeRejected
	case errors.Is(err, context.DeadlineExceeded):
		return OutcomeTimeout
	case connectionFailed:
		return OutcomeConnection
	}
	return OutcomeError
}

func isRejection(status int) bool {
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// isReset reports whether err shows a TCP reset. After one, Linux reports EPIPE to a write.
func isReset(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// Tally counts orders by outcome, and the latencies of the issued ones.
type Tally struct {
	Outcomes  map[Outcome]int64 `json:"outcomes"`
	Latencies Histogram         `json:"latency_histogram"`
	// Late counts the issued orders that took longer than 10 s.
	Late int64 `json:"late"`
	// PromptRejections counts the missed orders that got a rejection or their first reset within 6 s of their arrival. Only Report.Orders has it.
	PromptRejections int64 `json:"prompt_refusals,omitzero"`
}

func newTally() Tally { return Tally{Outcomes: map[Outcome]int64{}, Latencies: Histogram{}} }

func (t *Tally) addOrder(outcome Outcome, latency time.Duration) {
	t.Outcomes[outcome]++
	if outcome == OutcomeIssued {
		t.Latencies.AddLatency(latency)
		if latency > latencyTarget {
			t.Late++
		}
	}
}

func (t *Tally) addTally(other Tally) {
	addCounts(t.Outcomes, other.Outcomes)
	addCounts(t.Latencies, other.Latencies)
	t.Late += other.Late
	t.PromptRejections += other.PromptRejections
}

// CountMisses returns the number of orders that should have been issued and were not.
func (t Tally) CountMisses() int64 {
	return sumValues(t.Outcomes) - t.Outcomes[OutcomeIssued] - t.Outcomes[OutcomeExpectedFailure]
}

// Second is one second of the timeline.
type Second struct {
	// Delivered counts the certificates that arrived in this second, the flooding account's included.
	Delivered int64 `json:"delivered"`
	// Orders are the valid, ordinary orders that were scheduled in this second, whenever they finished.
	Orders Tally `json:"orders"`
	// P50 and P99 are the latencies of Orders in seconds, null where they fall on a miss.
	P50 *float64 `json:"p50_seconds"`
	P99 *float64 `json:"p99_seconds"`
	// Lag is the longest delay of a sampled arrival in a generator, which handles the ready responses first.
	Lag float64 `json:"generator_lag_seconds"`
	// ObserverMax is the slowest of the observer's orders that were scheduled in this second, and ObserverMisses their misses.
	ObserverMax    float64 `json:"observer_max_seconds,omitzero"`
	ObserverMisses int64   `json:"observer_misses,omitzero"`
}

// Gap is an interval without a delivered certificate, in seconds from the start of the run.
type Gap struct {
	Start  float64 `json:"start_seconds"`
	Length float64 `json:"length_seconds"`
}

// minGapLength is the shortest Gap that a report lists.
const minGapLength = time.Second

// statistics collects the results of orders into a Report. It is safe for concurrent use.
type statistics struct {
	mutex  sync.Mutex
	report *Report
	// The measurement is [measureStart, measureEnd).
	start, measureStart, measureEnd time.Time
	lastDelivery                    time.Time
	recent                          Tally // orders that finished since the last progress line
}

func newStatistics(start time.Time, workload *Workload) *statistics {
	measureStart := start.Add(workload.WarmUp)
	report := newReport(start)
	report.WarmUpSeconds = workload.WarmUp.Seconds()
	return &statistics{
		report: report, recent: newTally(),
		start: start, measureStart: measureStart, measureEnd: measureStart.Add(workload.Duration), lastDelivery: measureStart,
	}
}

// recordOrder counts an order that finished now. err is the cause of a miss.
func (s *statistics) recordOrder(order *plannedOrder, outcome Outcome, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	latency := now.Sub(order.scheduled)
	s.recent.addOrder(outcome, latency)
	s.recordExample(outcome, err)
	if outcome == OutcomeIssued {
		s.report.findSecond(int(now.Sub(s.start)/time.Second)).Delivered++
		if s.isMeasured(now) {
			s.report.Delivered++
			s.recordGap(now)
		}
	}
	isOrdinary := !order.flood && !order.site.mustFail()
	if isOrdinary {
		s.report.findSecond(int(order.scheduled.Sub(s.start)/time.Second)).Orders.addOrder(outcome, latency)
	}
	if !s.isMeasured(order.scheduled) {
		return
	}
	switch {
	case isOrdinary:
		s.report.Orders.addOrder(outcome, latency)
		hasPromptReset := !order.resetTime.IsZero() && order.resetTime.Sub(order.scheduled) <= rejectionTarget
		if outcome == OutcomeRejected && latency <= rejectionTarget || outcome != OutcomeIssued && hasPromptReset {
			s.report.Orders.PromptRejections++
		}
		if outcome == OutcomeIssued {
			order.startPhase(phaseDownload)
			s.report.Phases.addOrder(&order.phases, latency)
		}
		s.report.WithoutPauses.addOrder(outcome, latency-order.paused)
		s.report.findClient(order.clientType).addOrder(outcome, latency)
	case order.flood:
		s.report.Flood.addOrder(outcome, latency)
	default:
		s.report.Failing.addOrder(outcome, latency)
	}
	if order.reused {
		s.report.ReusedAuthorizations++
	}
	if order.replaced.id != "" {
		s.report.Renewals++
	}
	if order.isUnprepared {
		s.report.Unprepared++
	}
}

// recordRequest counts in tally, a field of the report, a request that is no step of an order.
func (s *statistics) recordRequest(tally *Tally, start time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	outcome := classifyError(err, false)
	if s.isMeasured(start) {
		tally.addOrder(outcome, time.Since(start))
	}
	s.recordExample(outcome, err)
}

// recordLandmark counts a finished attempt to fetch a landmark-relative certificate.
func (s *statistics) recordLandmark(outcome Outcome, latency time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.report.Landmarks.addOrder(outcome, latency)
	s.recordExample(outcome, err)
}

func (s *statistics) recordLag(start time.Time, lag time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	second := s.report.findSecond(int(start.Sub(s.start) / time.Second))
	second.Lag = max(second.Lag, lag.Seconds())
}

func (s *statistics) recordExample(outcome Outcome, err error) {
	if outcome == OutcomeWrong {
		s.report.WrongResponses++
	}
	if err != nil && outcome != OutcomeExpectedFailure && s.report.Examples[outcome] == "" {
		s.report.Examples[outcome] = err.Error()
	}
}

func (s *statistics) isMeasured(moment time.Time) bool {
	return !moment.Before(s.measureStart) && moment.Before(s.measureEnd)
}

func (s *statistics) recordGap(end time.Time) {
	length := end.Sub(s.lastDelivery)
	if length >= minGapLength {
		s.report.Gaps = append(s.report.Gaps, Gap{Start: s.lastDelivery.Sub(s.start).Seconds(), Length: length.Seconds()})
	}
	s.report.LongestGapSeconds = max(s.report.LongestGapSeconds, length.Seconds())
	s.lastDelivery = end
}

// endMeasurement ends the measurement now, unless it has already ended.
func (s *statistics) endMeasurement() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); now.Before(s.measureEnd) {
		s.measureEnd = now
	}
	s.report.DurationSeconds = max(s.measureEnd.Sub(s.measureStart).Seconds(), 0)
	s.recordGap(s.measureEnd)
}

// writeProgress describes the orders that finished since the previous call.
func (s *statistics) writeProgress(writer io.Writer, inFlight int64) {
	s.mutex.Lock()
	recent := s.recent
	s.recent = newTally()
	s.mutex.Unlock()
	fmt.Fprintf(writer, "%5.0fs  issued %6d  missed %6d  in flight %6d  p50 %s  p99 %s\n",
		time.Since(s.start).Seconds(), recent.Outcomes[OutcomeIssued], recent.CountMisses(), inFlight,
		FormatLatency(recent.Latencies.ComputeQuantile(0.5, 0)), FormatLatency(recent.Latencies.ComputeQuantile(0.99, 0)))
}
