package mirror

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests *prometheus.CounterVec
	entries  prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, logs []*mirroredLog) *metrics {
	factory := promauto.With(registerer)
	for _, log := range logs {
		addGauge := func(name, help string, getValue func(LogStatus) uint64) {
			options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"origin": log.Origin}}
			factory.NewGaugeFunc(options, func() float64 { return float64(getValue(log.getStatus())) })
		}
		addGauge("mtca_mirror_log_ready", "1 while the mirror cosigns the log.", func(s LogStatus) uint64 {
			if s.Reason != "" {
				return 0
			}
			return 1
		})
		addGauge("mtca_mirror_cosigned_size", "Tree size of the mirror checkpoint.", func(s LogStatus) uint64 { return s.CosignedSize })
		addGauge("mtca_mirror_pending_size", "Tree size of the pending checkpoint.", func(s LogStatus) uint64 { return s.PendingSize })
		addGauge("mtca_mirror_next_entry", "Index of the first entry that the mirror lacks.", func(s LogStatus) uint64 { return s.NextEntry })
	}
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_mirror_requests_total", Help: "Requests other than for tiles, by endpoint and status code.",
		}, []string{"endpoint", "code"}),
		entries: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_mirror_received_entries_total", Help: "Entries received in authenticated packages.",
		}),
	}
}
