package load

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText prints the report without its timeline.
func (r *Report) WriteText(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	summary, delivered := &r.Summary, float64(r.Delivered)
	fmt.Fprintf(writer, "rate\t%.1f certificates/s for %.0f s (offered %.1f orders/s)\n", summary.CertificatesPerSecond, r.DurationSeconds, summary.OfferedPerSecond)
	fmt.Fprintf(writer, "orders\t%s\n", formatTally(r.Orders))
	fmt.Fprintf(writer, "\t%.3f%% issued within %v; %d with reused authorizations; longest delivery gap %.2f s\n",
		100*summary.WithinTarget, latencyTarget, r.ReusedAuthorizations, r.LongestGapSeconds)
	r.writeMinutes(writer)
	if len(r.Clients) > 1 {
		for _, clientType := range slices.Sorted(maps.Keys(r.Clients)) {
			writeTally(writer, "  "+string(clientType), *r.Clients[clientType])
		}
	}
	if !maps.Equal(r.WithoutPauses.Latencies, r.Orders.Latencies) {
		writeTally(writer, "less client pauses", r.WithoutPauses)
	}
	if len(r.Failing.Outcomes) > 0 {
		fmt.Fprintf(writer, "meant to fail\t%s\n", formatOutcomes(r.Failing))
	}
	if r.Renewals+r.Unprepared > 0 {
		fmt.Fprintf(writer, "renewals\t%d; %d orders lacked a prepared account or certificate\n", r.Renewals, r.Unprepared)
	}
	writeTally(writer, "observer", r.Observer)
	writeTally(writer, "renewal information", r.RenewalInfo)
	writeTally(writer, "kept for renewal", r.Retentions)
	writeTally(writer, "flood", r.Flood)
	writeTally(writer, "landmark forms", r.Landmarks)
	checks := "names, key and validity period, but NOT proofs or signatures (no --trust)"
	if r.ProofsVerified {
		checks = "names, key, validity period, inclusion proof and cosignatures"
	}
	fmt.Fprintf(writer, "verified\t%s; %d wrong answers\n", checks, r.WrongResponses)
	fmt.Fprintf(writer, "per certificate\t%.1f requests, %.2f connections, %.0f bytes sent, %.0f bytes received\n",
		divideOrZero(float64(r.Traffic.Requests), delivered), divideOrZero(float64(r.Traffic.Connections), delivered),
		divideOrZero(float64(r.Traffic.SentBytes), delivered), divideOrZero(float64(r.Traffic.ReceivedBytes), delivered))
	fmt.Fprintf(writer, "requests\tlongest %.2f s; %d unanswered; %d refused; %d new connections reset\n",
		r.Traffic.LongestRequestSeconds, r.Traffic.RequestTimeouts, r.Traffic.Rejections, r.Traffic.Resets)
	if r.Traffic.FirstRejection != "" {
		fmt.Fprintf(writer, "first refusal\t%q\n", r.Traffic.FirstRejection)
	}
	for _, reason := range slices.Sorted(maps.Keys(r.Traffic.RejectionReasons)) {
		fmt.Fprintf(writer, "  refused\t%d %q\n", r.Traffic.RejectionReasons[reason], reason)
	}
	fmt.Fprintf(writer, "generator lag\tat most %.3f s\n", summary.Lag)
	fmt.Fprintf(writer, "misses\t%d of the server; %d that the generator dropped\n", summary.Misses-summary.GeneratorMisses, summary.GeneratorMisses)
	fmt.Fprintf(writer, "verify unit\t%.1f us (%.1f us under load)\n", r.VerifyUnit, r.LoadedVerifyUnit)
	for _, outcome := range slices.Sorted(maps.Keys(r.Examples)) {
		fmt.Fprintf(writer, "first %s\t%q\n", outcome, r.Examples[outcome])
	}
	for _, name := range slices.Sorted(maps.Keys(r.Nodes)) {
		if node := r.Nodes[name]; node.FailedSamples > 0 {
			fmt.Fprintf(writer, "incomplete\t%s: %d failed samples: %.100q\n", name, node.FailedSamples, node.Error)
		}
	}
	r.Phases.writeText(writer)

	fmt.Fprint(writer, "\nrole\tnodes\tcores\tus/certificate\tverify units\tpeak MiB of a node\n")
	for _, role := range slices.Sorted(maps.Keys(summary.Roles)) {
		if role != GeneratorRole {
			writeUsage(writer, role, summary.Roles[role])
		}
	}
	if summary.Server.Nodes > 0 {
		writeUsage(writer, "server total", summary.Server)
	}
	writeUsage(writer, GeneratorRole, summary.Roles[GeneratorRole])
	return writer.Flush()
}

// writeMinutes prints the orders by the minute of their arrival, if the measurement has more than one.
func (r *Report) writeMinutes(writer io.Writer) {
	const minuteSeconds = 60
	end := min(int(r.WarmUpSeconds+r.DurationSeconds), len(r.Timeline))
	measured := r.Timeline[min(max(int(r.WarmUpSeconds), 0), max(end, 0)):max(end, 0)]
	for first := 0; first < len(measured) && len(measured) > minuteSeconds; first += minuteSeconds {
		orders := newTally()
		for _, second := range measured[first:min(first+minuteSeconds, len(measured))] {
			orders.addTally(second.Orders)
		}
		issued := orders.Outcomes[OutcomeIssued]
		fmt.Fprintf(writer, "  minute %d\t%.3f%% within %v; %s\n", first/minuteSeconds+1,
			100*divideOrZero(float64(issued-orders.Late), float64(issued+orders.CountMisses())), latencyTarget, formatTally(orders))
	}
}

func writeUsage(writer io.Writer, label string, usage RoleUsage) {
	fmt.Fprintf(writer, "%s\t%d\t%.2f\t%.0f\t%.2f\t%d\n", label, usage.Nodes, usage.Cores, usage.Microseconds, usage.VerifyUnits, usage.PeakMemoryBytes>>20)
}

// writeTally writes nothing for an empty tally.
func writeTally(writer io.Writer, label string, tally Tally) {
	if len(tally.Outcomes) > 0 {
		fmt.Fprintf(writer, "%s\t%s\n", label, formatTally(tally))
	}
}

func formatOutcomes(tally Tally) string {
	var counts []string
	for _, outcome := range slices.Sorted(maps.Keys(tally.Outcomes)) {
		counts = append(counts, fmt.Sprintf("%d %s", tally.Outcomes[outcome], outcome))
	}
	return strings.Join(counts, ", ")
}

func formatTally(tally Tally) string {
	misses := tally.CountMisses()
	return fmt.Sprintf("%s; p50 %s, p99 %s, p99.9 %s, max %s", formatOutcomes(tally),
		FormatLatency(tally.Latencies.ComputeQuantile(0.5, misses)),
		FormatLatency(tally.Latencies.ComputeQuantile(0.99, misses)),
		FormatLatency(tally.Latencies.ComputeQuantile(0.999, misses)),
		FormatLatency(tally.Latencies.ComputeQuantile(1, 0)))
}

// FormatLatency prints a quantile of a Report.
func FormatLatency(seconds *float64) string {
	if seconds == nil {
		return "infinite"
	}
	return fmt.Sprintf("%.3f s", *seconds)
}
