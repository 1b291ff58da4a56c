package admission

import "github.com/prometheus/client_golang/prometheus"

var (
	kindNames = [kindCount]string{Request: "request", Priority: "priority", Handshake: "handshake", Input: "input", Lookup: "lookup", retry: "retry"}

	admittedMetric = prometheus.NewDesc("mtca_admission_admitted_total", "Work that was admitted, by kind.", []string{"kind"}, nil)
	rejectedMetric = prometheus.NewDesc("mtca_admission_refused_total", "Work that was rejected, by kind.", []string{"kind"}, nil)
	waitingMetric  = prometheus.NewDesc("mtca_admission_waiting", "Work that waits for admission, by kind.", []string{"kind"}, nil)
	delayMetric    = prometheus.NewDesc("mtca_admission_cpu_delay_seconds", "Mean wait for a CPU when the budget was last in use.", nil, nil)
)

// Describe implements prometheus.Collector.
func (c *Controller) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

// Collect implements prometheus.Collector.
func (c *Controller) Collect(metrics chan<- prometheus.Metric) {
	for _, metric := range c.listMetrics() { // The receiver must not delay admission.
		metrics <- metric
	}
}

func (c *Controller) listMetrics() []prometheus.Metric {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	metrics := []prometheus.Metric{
		prometheus.MustNewConstMetric(delayMetric, prometheus.GaugeValue, c.cpu.meanDelay.Seconds()),
	}
	for kind, queue := range c.queues {
		metrics = append(metrics,
			prometheus.MustNewConstMetric(admittedMetric, prometheus.CounterValue, float64(c.admittedCounts[kind]), kindNames[kind]),
			prometheus.MustNewConstMetric(rejectedMetric, prometheus.CounterValue, float64(queue.rejectedCount), kindNames[kind]),
			prometheus.MustNewConstMetric(waitingMetric, prometheus.GaugeValue, float64(queue.Len()), kindNames[kind]))
	}
	return metrics
}
