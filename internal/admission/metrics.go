package admission

import "github.com/prometheus/client_golang/prometheus"

var (
	kindNames = [kindCount]string{Request: "request", Priority: "priority", Handshake: "handshake", Input: "input", Lookup: "lookup", retry: "retry"}

	admittedMetric   = prometheus.NewDesc("mtca_admission_admitted_total", "Work that was admitted, by kind.", []string{"kind"}, nil)
	rejectedMetric   = prometheus.NewDesc("mtca_admission_refused_total", "Work that was refused, by kind.", []string{"kind"}, nil)
	waitingMetric    = prometheus.NewDesc("mtca_admission_waiting", "Work that waits for admission, by kind.", []string{"kind"}, nil)
	delayMetric      = prometheus.NewDesc("mtca_admission_cpu_delay_seconds", "Mean wait for a CPU when the budget was last in use.", nil, nil)
	congestionMetric = prometheus.NewDesc("mtca_admission_congestion_total", "Reports of a congested shard.", nil, nil)
)

// Describe implements prometheus.Collector.
func (g *Controller) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(g, descriptions)
}

// Collect implements prometheus.Collector.
func (g *Controller) Collect(metrics chan<- prometheus.Metric) {
	for _, metric := range g.listMetrics() { // The receiver must not delay admission.
		metrics <- metric
	}
}

func (g *Controller) listMetrics() []prometheus.Metric {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	metrics := []prometheus.Metric{
		prometheus.MustNewConstMetric(delayMetric, prometheus.GaugeValue, g.cpu.meanDelay.Seconds()),
		prometheus.MustNewConstMetric(congestionMetric, prometheus.CounterValue, float64(g.congestionCount)),
	}
	for kind, queue := range g.queues {
		metrics = append(metrics,
			prometheus.MustNewConstMetric(admittedMetric, prometheus.CounterValue, float64(g.admittedCounts[kind]), kindNames[kind]),
			prometheus.MustNewConstMetric(rejectedMetric, prometheus.CounterValue, float64(queue.rejectedCount), kindNames[kind]),
			prometheus.MustNewConstMetric(waitingMetric, prometheus.GaugeValue, float64(queue.Len()), kindNames[kind]))
	}
	return metrics
}
