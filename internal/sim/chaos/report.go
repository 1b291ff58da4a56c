package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/load"
)

// memoryColumnCount is the number of intervals in the table of memory over time.
const memoryColumnCount = 8

// WriteText prints the load report, the longest gaps, memory over time and the results.
func (r *Result) WriteText(output io.Writer) error {
	if err := r.Load.WriteText(output); err != nil {
		return err
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	r.writeGaps(writer)
	r.writeMemory(writer)
	r.writeGreedyClients(writer)
	fmt.Fprintln(writer)
	for _, checkResult := range r.Results {
		fmt.Fprintf(writer, "%s\t%s\t%s\n", map[bool]string{true: "PASS", false: "FAIL"}[checkResult.Passed], checkResult.Criterion, checkResult.Measured)
	}
	fmt.Fprintln(writer)
	return errors.Join(writer.Flush(), check.WriteResults(output, r.Promises))
}

// writeGaps lists the longest delivery gap that each kind of fault overlapped, by the role of its first node.
func (r *Result) writeGaps(writer io.Writer) {
	longest := map[string]float64{}
	for _, fault := range r.Faults {
		label := fault.Kind + " " + load.FindRole(fault.Nodes[0])
		for _, gap := range r.Load.Gaps {
			if gap.Start < cmp.Or(fault.Recovered, fault.End) && gap.Start+gap.Length > fault.Start {
				longest[label] = max(longest[label], gap.Length)
			}
		}
	}
	fmt.Fprint(writer, "\nfault\tlongest delivery gap, if at least 1 s\n")
	for _, label := range slices.Sorted(maps.Keys(longest)) {
		fmt.Fprintf(writer, "%s\t%.2f s\n", label, longest[label])
	}
}

func (r *Result) writeGreedyClients(writer io.Writer) {
	if len(r.Greedy) > 0 {
		fmt.Fprint(writer, "\ngreedy client\tnode\tconnections\trequests\tresponses by status\n")
	}
	for _, client := range r.Greedy {
		fmt.Fprintf(writer, "%s\t%s\t%d\t%d\t%v\n", client.Kind, client.Node, client.Counts.Connections, client.Counts.Requests, client.Counts.Responses)
	}
}

func (r *Result) writeMemory(writer io.Writer) {
	interval := r.Load.DurationSeconds / memoryColumnCount
	getBoundary := func(column int) float64 { return r.Load.WarmUpSeconds + float64(column)*interval }
	fmt.Fprint(writer, "\npeak MiB until")
	for column := range memoryColumnCount {
		fmt.Fprintf(writer, "\t%.0f s", getBoundary(column+1))
	}
	for _, name := range slices.Sorted(maps.Keys(r.Load.Nodes)) {
		fmt.Fprint(writer, "\n", name)
		for column := range memoryColumnCount {
			fmt.Fprintf(writer, "\t%d", findPeakMemory(r.Load.Nodes[name], getBoundary(column), getBoundary(column+1))>>20)
		}
	}
	fmt.Fprintln(writer)
}
