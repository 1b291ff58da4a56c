package frontend

import (
	"cmp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests        *prometheus.CounterVec
	requestDuration *prometheus.HistogramVec
	admissionWait   prometheus.Histogram
	// series contains the resolved metrics of each seriesKey, because a lookup by labels is slow.
	series sync.Map
}

type seriesKey struct {
	path   string
	status int
}

type requestSeries struct {
	count    prometheus.Counter
	duration prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	buckets := []float64{0.01, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 6, 10, 30}
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_frontend_requests_total", Help: "ACME requests by endpoint and HTTP status.",
		}, []string{"endpoint", "status"}),
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "mtca_frontend_request_duration_seconds", Help: "Time from request to response, long polls included.", Buckets: buckets,
		}, []string{"endpoint"}),
		admissionWait: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "mtca_admission_wait_seconds", Help: "Time from the arrival of a request until its admission, with the wait for its handshake.", Buckets: buckets,
		}),
	}
}

// observeRequest counts a request to the endpoint at path, which is empty for an unknown one.
func (m *metrics) observeRequest(path string, c *requestContext) {
	key := seriesKey{path, c.response.Status}
	found, ok := m.series.Load(key)
	if !ok {
		key.path = strings.Clone(path)
		label := cmp.Or(strings.TrimPrefix(key.path, "/"), "unknown")
		found = &requestSeries{m.requests.WithLabelValues(label, strconv.Itoa(key.status)), m.requestDuration.WithLabelValues(label)}
		m.series.Store(key, found)
	}
	series := found.(*requestSeries)
	series.count.Inc()
	series.duration.Observe(time.Since(c.ctx.StartTime).Seconds())
}
