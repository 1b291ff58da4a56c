package clients

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/sim/load"
)

// Report is the result of a run.
type Report struct {
	TreeSize      uint64 `json:"tree_size"`
	LandmarkCount int    `json:"landmark_count"`

	RefreshCount int64 `json:"refresh_count"`
	// FailureCount includes WrongResponseCount. FirstError is the first wrong response, or else the first failure.
	FailureCount       int64  `json:"failure_count"`
	WrongResponseCount int64  `json:"wrong_answer_count"`
	FirstError         string `json:"first_error,omitempty"`
	// These count the clients that verified the landmark-relative form and not the standalone one.
	LandmarkRelativeBefore int64 `json:"landmark_relative_before_refresh"`
	LandmarkRelativeAfter  int64 `json:"landmark_relative_after_refresh"`

	Seconds            float64 `json:"seconds"`
	RefreshesPerSecond float64 `json:"refreshes_per_second"`
	// RefreshesPerReaderCoreSecond is 0 if the readers' CPU time is unknown.
	RefreshesPerReaderCoreSecond float64 `json:"refreshes_per_reader_core_second"`
	RequestsPerRefresh           float64 `json:"requests_per_refresh"`
	// BytesPerRefresh counts response bodies.
	BytesPerRefresh float64 `json:"bytes_per_refresh"`
	// A failure counts as an infinite latency, which is nil.
	P50Seconds *float64 `json:"p50_seconds"`
	P99Seconds *float64 `json:"p99_seconds"`

	latencies    load.Histogram
	nextProgress time.Duration
}

func (r *Report) addOutcome(result outcome, err error, latency time.Duration) {
	if err != nil {
		isWrong := errors.Is(err, errWrongResponse)
		if r.FailureCount == 0 || (isWrong && r.WrongResponseCount == 0) {
			r.FirstError = err.Error()
		}
		if r.FailureCount++; isWrong {
			r.WrongResponseCount++
		}
		return
	}
	r.RefreshCount++
	r.latencies.AddLatency(latency)
	if result.beforeRefresh {
		r.LandmarkRelativeBefore++
	}
	if result.afterRefresh {
		r.LandmarkRelativeAfter++
	}
}

func (r *Report) computeSummary(s *simulation, duration time.Duration, readerCPUSeconds float64) {
	logs := s.population.current.Logs
	r.TreeSize, r.LandmarkCount = logs[len(logs)-1].Size, s.population.options.MaxLandmarks
	r.Seconds, r.RefreshesPerSecond = duration.Seconds(), float64(r.RefreshCount)/duration.Seconds()
	if readerCPUSeconds > 0 {
		r.RefreshesPerReaderCoreSecond = float64(r.RefreshCount) / readerCPUSeconds
	}
	clientCount := float64(max(r.RefreshCount+r.FailureCount, 1))
	r.RequestsPerRefresh = float64(s.traffic.requestCount.Load()) / clientCount
	r.BytesPerRefresh = float64(s.traffic.byteCount.Load()) / clientCount
	r.P50Seconds, r.P99Seconds = r.latencies.ComputeQuantile(0.5, r.FailureCount), r.latencies.ComputeQuantile(0.99, r.FailureCount)
}

// WriteText writes the report for people.
func (r *Report) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, `Log:        %d entries, %d active landmarks
Clients:    %d refreshed in %.1f s, %d failed, %d of those with a wrong answer
Rate:       %.0f refreshes/s, %.0f per second of reader CPU time
Refresh:    %.1f requests, %.0f bytes
Latency:    p50 %s, p99 %s
Small form: %d clients before their refresh, %d after
`, r.TreeSize, r.LandmarkCount, r.RefreshCount, r.Seconds, r.FailureCount, r.WrongResponseCount,
		r.RefreshesPerSecond, r.RefreshesPerReaderCoreSecond, r.RequestsPerRefresh, r.BytesPerRefresh,
		load.FormatLatency(r.P50Seconds), load.FormatLatency(r.P99Seconds), r.LandmarkRelativeBefore, r.LandmarkRelativeAfter)
	return err
}

// countingTransport counts requests and the bytes of response bodies.
type countingTransport struct {
	inner                   http.RoundTripper
	requestCount, byteCount atomic.Int64
}

type countingBody struct {
	io.ReadCloser
	byteCount *atomic.Int64
}

func (t *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.requestCount.Add(1)
	response, err := t.inner.RoundTrip(request)
	if err == nil {
		response.Body = countingBody{response.Body, &t.byteCount}
	}
	return response, err
}

func (t *countingTransport) resetCounts() {
	t.requestCount.Store(0)
	t.byteCount.Store(0)
}

func (b countingBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount.Add(int64(count))
	return count, err
}
