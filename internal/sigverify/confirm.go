package sigverify

import (
	"fmt"
	"math/rand/v2"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The standard library confirms one in this many verdicts of the assembly, at random. Rejections are rare, so their sample is larger.
const acceptanceSampleInterval, rejectionSampleInterval = 512, 16

type metrics struct {
	confirmedAcceptances, confirmedRejections, mismatches prometheus.Counter
	batchSizes                                            prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, selected arithmetic, usesAssembly func() bool) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "mtca_frontend_signature_assembly_enabled", Help: "1 if signatures are verified with the assembly for these instructions.",
		ConstLabels: prometheus.Labels{"instructions": string(selected)},
	}, func() float64 { return map[bool]float64{true: 1}[usesAssembly()] })
	confirmations := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "mtca_frontend_signature_confirmations_total", Help: "Results of the assembly that the standard library confirmed.",
	}, []string{"verdict"})
	return &metrics{
		confirmedAcceptances: confirmations.WithLabelValues("valid"), confirmedRejections: confirmations.WithLabelValues("invalid"),
		mismatches: factory.NewCounter(prometheus.CounterOpts{
			Name: "mtca_frontend_signature_mismatches_total", Help: "Results of the assembly that the standard library contradicted.",
		}),
		batchSizes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "mtca_frontend_signature_batch_size", Help: "ECDSA verifications that ran together, of at most 8.", Buckets: []float64{1, 2, 4, 7},
		}),
	}
}

// confirmResult returns the final result for a verdict of the assembly. It asks the standard library for a
// sample, and for every verification that was in progress when the assembly was disabled.
func (v *Verifier) confirmResult(algorithm string, isValid bool, verifyStandard func() bool) error {
	interval, confirmations := acceptanceSampleInterval, v.metrics.confirmedAcceptances
	if !isValid {
		interval, confirmations = rejectionSampleInterval, v.metrics.confirmedRejections
	}
	if rand.IntN(interval) != 0 && v.usesAssembly() {
		return convertResult(isValid)
	}
	expected := verifyStandard()
	if isValid == expected {
		confirmations.Inc()
	} else {
		v.disableAssembly(fmt.Errorf("the validity of a signature with %s is %t, but %t in the standard library", algorithm, isValid, expected))
	}
	return convertResult(expected)
}

// disableAssembly selects arithmeticLibrary until the process ends, and drops the keys that the assembly prepared.
func (v *Verifier) disableAssembly(cause error) {
	v.metrics.mismatches.Inc()
	if current := v.backend.Load(); current.arithmetic != arithmeticLibrary {
		v.backend.CompareAndSwap(current, newBackend(arithmeticLibrary))
	}
	v.logger.Error("signature verification with assembly gave a wrong result, and is disabled", "error", cause)
}
