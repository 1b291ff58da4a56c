package mirror

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests *prometheus.CounterVec
	entries  prometheus.Counter
}

// logGauge is a metric with one value for each log.
type logGauge struct {
	description *prometheus.Desc
	getValue    func(LogStatus) uint64
}

// logCollector follows Mirror.SetLogs.
type logCollector struct {
	mirror *Mirror
	gauges []logGauge
}

func (c *logCollector) addGauge(name, help string, getValue func(LogStatus) uint64) {
	c.gauges = append(c.gauges, logGauge{prometheus.NewDesc(name, help, []string{"origin"}, nil), getValue})
}

// Describe implements prometheus.Collector.
func (c *logCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range c.gauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector.
func (c *logCollector) Collect(values chan<- prometheus.Metric) {
	for _, status := range c.mirror.Status().Logs {
		for _, gauge := range c.gauges {
			values <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, float64(gauge.getValue(status)), status.Origin)
		}
	}
}

func newMetrics(registerer prometheus.Registerer, mirror *Mirror) *metrics {
	logs := &logCollector{mirror: mirror}
	logs.addGauge("mtca_mirror_log_ready", "1 while the mirror cosigns the log, or serves a frozen one.", func(s LogStatus) uint64 {
		if s.Reason != "" {
			return 0
		}
		return 1
	})
	logs.addGauge("mtca_mirror_cosigned_size", "Tree size of the mirror checkpoint.", func(s LogStatus) uint64 { return s.CosignedSize })
	logs.addGauge("mtca_mirror_pending_size", "Tree size of the pending checkpoint.", func(s LogStatus) uint64 { return s.PendingSize })
	logs.addGauge("mtca_mirror_next_entry", "Index of the first entry that the mirror is missing.", func(s LogStatus) uint64 { return s.NextEntry })
	if registerer != nil {
		registerer.MustRegister(logs)
	}
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_mirror_requests_total", Help: "Requests other than for tiles, by endpoint and status code.",
		}, []string{"endpoint", "code"}),
		entries: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_mirror_received_entries_total", Help: "Entries received in authenticated packages.",
		}),
	}
}
