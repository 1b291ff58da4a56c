package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

// EndpointReport is the result of TimeEndpoints.
type EndpointReport struct {
	logSize uint64

	mutex         sync.Mutex
	latencies     map[string][]time.Duration // by endpoint, of the calls that succeeded
	indexes       []uint64                   // of the downloaded certificates
	landmarkCount int                        // of those, the number with a landmark
	failures      []error
}

func (r *EndpointReport) timeCall(endpoint string, call func() error) error {
	start := time.Now()
	if err := call(); err != nil {
		return fmt.Errorf("%s: %w", endpoint, err)
	}
	latency := time.Since(start)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies[endpoint] = append(r.latencies[endpoint], latency)
	return nil
}

func (r *EndpointReport) addCertificate(index uint64, hasLandmark bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.indexes = append(r.indexes, index)
	if hasLandmark {
		r.landmarkCount++
	}
}

func (r *EndpointReport) addFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.failures = append(r.failures, err)
	}
}

// Check returns an error if a sample failed.
func (r *EndpointReport) Check() error {
	if len(r.failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d samples failed; the first: %w", len(r.failures), r.failures[0])
}

// WriteText writes the latencies by endpoint.
func (r *EndpointReport) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "The log has %d entries. %d certificates were downloaded, and %d of them have a landmark.\n", r.logSize, len(r.indexes), r.landmarkCount)
	if slices.Sort(r.indexes); len(r.indexes) > 0 {
		fmt.Fprintf(table, "Their indexes: minimum %d, median %d, maximum %d.\n", r.indexes[0], SelectQuantile(r.indexes, 0.5), SelectQuantile(r.indexes, 1))
	}
	fmt.Fprintln(table, "\nendpoint\trequests\tp50 ms\tp99 ms\tmax ms")
	for _, endpoint := range slices.Sorted(maps.Keys(r.latencies)) {
		latencies := slices.Sorted(slices.Values(r.latencies[endpoint]))
		fmt.Fprintf(table, "%s\t%d", endpoint, len(latencies))
		for _, quantile := range []float64{0.5, 0.99, 1} {
			fmt.Fprintf(table, "\t%.1f", SelectQuantile(latencies, quantile).Seconds()*1000)
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
