package validation

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/acme"
)

// Values of the label "result".
const (
	resultPassed      = "passed"
	resultFailed      = "failed"
	resultUnavailable = "unavailable"
)

type metrics struct {
	checks, retries, corroborations *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		checks: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_validation_checks_total",
			Help: "Validations and CAA checks. The result \"unavailable\" is a failure of the CA, not of the subscriber.",
		}, []string{"method", "result"}),
		retries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_validation_retries_total",
			Help: "Attempts of validations and CAA checks that followed a failure without a definite answer.",
		}, []string{"method"}),
		corroborations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mtca_validation_corroborations_total",
			Help: "Replies of remote perspectives that arrived before the outcome of a check was certain.",
		}, []string{"perspective", "result"}),
	}
}

func (m *metrics) countCheck(method string, problem *acme.Problem) {
	result := resultFailed
	if problem == nil {
		result = resultPassed
	} else if IsLocalFailure(problem) {
		result = resultUnavailable
	}
	m.checks.WithLabelValues(method, result).Inc()
}

func (m *metrics) countCorroboration(perspective string, call perspectiveResult) {
	result := resultFailed
	if call.err != nil {
		result = resultUnavailable
	} else if call.reply.Corroborated {
		result = resultPassed
	}
	m.corroborations.WithLabelValues(perspective, result).Inc()
}
