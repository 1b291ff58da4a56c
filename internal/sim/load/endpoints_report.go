package load

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// EndpointReport is the result of TimeEndpoints.
type EndpointReport struct {
	logSize       uint64
	indexes       []uint64 // of the downloaded standalone certificates
	landmarkCount int      // of the landmark downloads that returned a certificate
	idleCores     float64
	rows          []endpointRow
}

// endpointRow is the measurement of one endpoint, in which every request has succeeded.
type endpointRow struct {
	endpoint  string
	latencies []time.Duration
	duration  time.Duration
	cores     float64 // of all nodes
}

// WriteText writes the latencies and the CPU time by endpoint.
func (r *EndpointReport) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "The log has %d entries. %d standalone and %d landmark-relative certificates were downloaded.\n", r.logSize, len(r.indexes), r.landmarkCount)
	if slices.Sort(r.indexes); len(r.indexes) > 0 {
		fmt.Fprintf(table, "Indexes of the former: minimum %d, median %d, maximum %d.\n", r.indexes[0], SelectQuantile(r.indexes, 0.5), SelectQuantile(r.indexes, 1))
	}
	fmt.Fprintf(table, "The CPU time is that of all nodes. Idle, they use %.2f cores.\n", r.idleCores)
	fmt.Fprintln(table, "\nendpoint\trequests\tper second\tp50 ms\tp99 ms\tmax ms\tus/request\tabove idle")
	for _, row := range r.rows {
		rate := float64(len(row.latencies)) / row.duration.Seconds()
		fmt.Fprintf(table, "%s\t%d\t%.0f", row.endpoint, len(row.latencies), rate)
		slices.Sort(row.latencies)
		for _, quantile := range []float64{0.5, 0.99, 1} {
			fmt.Fprintf(table, "\t%.1f", SelectQuantile(row.latencies, quantile).Seconds()*1000)
		}
		fmt.Fprintf(table, "\t%.0f\t%.0f\n", 1e6*row.cores/rate, 1e6*(row.cores-r.idleCores)/rate)
	}
	return table.Flush()
}
