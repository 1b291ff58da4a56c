package shard

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/shard/activity"
)

// metrics describes the work of a replica while it leads.
type metrics struct {
	backlog   prometheus.Gauge
	certified prometheus.Counter
	rejected  prometheus.Counter
	shed      prometheus.Counter
	expired   prometheus.Counter

	loopWait, readWait, readTime prometheus.Observer

	issuanceDuration prometheus.Histogram
	activity         *activity.Recorder
}

func newMetrics(registerer prometheus.Registerer, now time.Time) *metrics {
	factory := promauto.With(registerer)
	stages := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "mtca_shard_stage_seconds", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		Help: "Time of a request's wait for the event loop (loop_wait), of a read with its waits (read_wait), and of the read alone (read).",
	}, []string{"stage"})
	return &metrics{
		loopWait: stages.WithLabelValues("loop_wait"), readWait: stages.WithLabelValues("read_wait"), readTime: stages.WithLabelValues("read"),
		expired: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_shard_expired_requests_total", Help: "Requests that were dropped because the timeout of their call had passed.",
		}),
		backlog: factory.NewGauge(prometheus.GaugeOpts{
			Name: "mtca_shard_backlog_entries", Help: "Finalized entries that await certification.",
		}),
		certified: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_shard_certified_entries_total", Help: "Entries whose outcome the sequencer reported.",
		}),
		rejected: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_shard_rejected_entries_total", Help: "Entries for which the log contains another leaf, so that the order failed.",
		}),
		shed: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_shard_shed_requests_total", Help: "New orders and finalizations rejected because of the backlog, or of a slow disk.",
		}),
		// Only a shard knows when an order becomes valid. The name is the one that users' queries have.
		issuanceDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "mtca_frontend_issuance_duration_seconds", Help: "Time from the arrival of newOrder until the order is valid, once per order.",
			Buckets: []float64{0.01, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 6, 10, 30},
		}),
		activity: activity.NewRecorder(now),
	}
}

// observeIssuances counts orders that became valid at now.
func (m *metrics) observeIssuances(orders []shardapi.OrderID, now time.Time) {
	for _, order := range orders {
		latency := max(now.Sub(order.CreatedAt()), 0) // The frontend's clock may be ahead.
		m.issuanceDuration.Observe(latency.Seconds())
		m.activity.Record(now, latency)
	}
}
