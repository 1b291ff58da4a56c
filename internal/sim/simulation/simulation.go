// Package simulation runs the real shard, sequencer, Raft and mirror code under seeded faults, on
// one thread and in virtual time, and checks invariants I1 to I7. docs/development/simulation.md describes it.
package simulation

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

const (
	minFaultDuration, maxFaultDuration = 2 * time.Second, 10 * time.Second
	// recoveryTimeout is how long the cluster may take to finish all work after the last fault.
	recoveryTimeout = 40 * time.Second
	// maxEventCount ends a run in which virtual time no longer advances.
	maxEventCount = 500_000
)

// Result is the outcome of one seed.
type Result struct {
	// Violation is the first failed check, or nil.
	Violation error
	// TraceHash covers the time and content of all messages, so equal hashes mean equal runs.
	TraceHash uint64
	// Counts contains how often each fault and each notable event occurred.
	Counts map[string]int
}

// Run simulates one seed. Nodes and faults log to logHandler unless it is nil.
func Run(seed uint64, logHandler slog.Handler) Result {
	return runShaped(seed, logHandler, sampleShape)
}

func runShaped(seed uint64, logHandler slog.Handler, sampleShape func(*rand.Rand) shape) (result Result) {
	c := newCluster(seed, logHandler)
	defer func() {
		if value := recover(); value != nil {
			c.report("panic", "%v\n%s", value, debug.Stack())
		}
		result = Result{c.violation, c.TraceHash(), c.counts}
		c.Close()
	}()
	sampled := sampleShape(c.Random)
	sampled.hasArchive = seed >= FirstArchiveSeed
	if c.build(sampled); sampled.hasArchive {
		c.runArchiveSeed(seed)
		return result
	}
	if seed >= FirstRecoverySeed {
		c.runRecoveries()
		return result
	}
	workload, faults := startWorkload(c), startFaults(c, listFaultKinds())
	c.run(minFaultDuration + c.SampleDuration(maxFaultDuration-minFaultDuration))
	faults.stop()
	workload.stop()
	c.checkRecovery(workload.isFinished)
	return result
}

// report records a violation of the named check. The first one ends the run.
func (c *cluster) report(check, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("%s violated at %v: %s", check, c.Elapsed(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) run(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

// runUntil checks the cluster after every event, until condition holds, a check fails or timeout passes.
func (c *cluster) runUntil(timeout time.Duration, condition func() bool) (satisfied bool) {
	return c.RunUntil(timeout, func() bool {
		c.audit.observeSeals()
		c.audit.observeSigningWindows()
		if c.eventCount++; c.eventCount > maxEventCount {
			c.report("liveness", "more than %d events", maxEventCount)
		}
		return c.violation != nil || condition()
	}) && c.violation == nil
}
