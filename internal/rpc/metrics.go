package rpc

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// methodNames contains the name of each declared method, by its ID.
var methodNames sync.Map

// methodTimes has a histogram of durations for each method. A nil one records nothing.
type methodTimes struct {
	histograms *prometheus.HistogramVec
	observers  sync.Map // by method ID, because a lookup by labels is slow
}

func newMethodTimes(registerer prometheus.Registerer, name, help string) *methodTimes {
	options := prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.001, 2, 13)}
	return &methodTimes{histograms: promauto.With(registerer).NewHistogramVec(options, []string{"method"})}
}

func (m *methodTimes) observe(method uint16, startTime time.Time) {
	if m == nil {
		return
	}
	observer, found := m.observers.Load(method)
	if !found {
		name, isDeclared := methodNames.Load(method)
		if !isDeclared {
			return
		}
		observer = m.histograms.WithLabelValues(name.(string))
		m.observers.Store(method, observer)
	}
	observer.(prometheus.Observer).Observe(time.Since(startTime).Seconds())
}

// RegisterMetrics exports the duration of calls. It must precede Dial.
func (d *Dialer) RegisterMetrics(registerer prometheus.Registerer) {
	d.callTimes = newMethodTimes(registerer, "mtca_rpc_call_seconds", "Time from a request to its reply, with batching, the network and long polls.")
}

// RegisterMetrics exports the duration of handlers. It must precede Serve.
func (s *Server) RegisterMetrics(registerer prometheus.Registerer) {
	s.handlerTimes = newMethodTimes(registerer, "mtca_rpc_handler_seconds", "Time from the arrival of a request until its reply is queued, with long polls.")
}
