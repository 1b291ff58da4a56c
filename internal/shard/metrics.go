package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics describes the work of a replica while it leads.
type metrics struct {
	backlog   prometheus.Gauge
	certified prometheus.Counter
	rejected  prometheus.Counter
	shed      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		backlog: factory.NewGauge(prometheus.GaugeOpts{
			Name: "mtca_shard_backlog_entries", Help: "Finalized entries that await certification.",
		}),
		certified: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_shard_certified_entries_total", Help: "Entries whose outcome the sequencer reported.",
		}),
		rejected: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_shard_rejected_entries_total", Help: "Entries for which the log holds another leaf, so that the order failed.",
		}),
		shed: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_shard_shed_requests_total", Help: "New orders and finalizations refused because of the backlog.",
		}),
	}
}
