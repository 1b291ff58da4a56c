package tuning

import (
	"context"
	"math"
	"runtime"
	"syscall"
	"time"
)

const (
	sampleInterval = 50 * time.Millisecond
	// idleSampleInterval applies while the process uses less than idleUsage cores.
	idleSampleInterval = 100 * time.Millisecond
	idleUsage          = 0.2
	// A process that gets no core also uses little CPU time, so only the delay tells it from an idle one. That is
	// measured from minMeasuredUsage cores (journal/fixes/overload/starved-frontend.md).
	minMeasuredUsage = 0.02

	// One sample with more queueing than maxDelay is a burst, such as the certificates of one round.
	// Two in a row double the limit, and three lift it. It is below the delay at which a frontend sheds load.
	maxDelay = 30 * time.Millisecond
	// The limit is not lowered for cooldownPeriod after queueing or a busy Pipeline has raised it.
	cooldownPeriod = 3 * time.Second

	// Once per window, the limit moves so that the threads are busy for targetUtilization of the time.
	window            = time.Second
	targetUtilization = 0.75
	maxUtilization    = 0.88
	// frontendUtilization replaces targetUtilization for a Frontend with several threads (journal/frontend-switches.md).
	frontendUtilization = 0.82
	// Above maxSingleThreadUsage, a Frontend on one thread would save little and queue much.
	maxSingleThreadUsage = 0.55
	// An order queues about a dozen times, so a mean above maxMeanDelay raises the limit too.
	maxMeanDelay = 15 * time.Millisecond

	// A Pipeline has no limit while its usage, smoothed over smoothingTime, exceeds maxPipelineUsage cores.
	maxPipelineUsage = 0.5
	smoothingTime    = 300 * time.Millisecond
)

// Workload tells how the throughput of a process depends on its threads.
type Workload int

const (
	// Requests are independent, so a shortage of threads shows as busy threads or as queueing.
	Requests Workload = iota
	// Pipeline has serial stages beside parallel bursts. A stage that waits for a thread lowers the
	// throughput while the threads are still partly idle (journal/mirror-uploads.md).
	Pipeline
	// Frontend is Requests without compactions. Its collections fit into the idle time of its threads, so it needs no
	// spare one, which would cost it 3 to 10% (journal/frontend-roofline.md).
	Frontend
)

// governor decides the limit from samples.
type governor struct {
	workload        Workload
	limit, maxLimit int
	smoothedUsage   float64 // in cores
	delayedCount    int     // consecutive samples above maxDelay
	cooldown        time.Duration
	// The sums over the current window.
	elapsed, cpuTime, delay time.Duration
	sampleCount             int
}

// addSample accounts for an interval of length elapsed, and returns the new limit.
func (g *governor) addSample(elapsed, cpuTime, delay time.Duration) int {
	g.elapsed, g.cpuTime, g.cooldown = g.elapsed+elapsed, g.cpuTime+cpuTime, max(g.cooldown-elapsed, 0)
	g.delay, g.sampleCount = g.delay+delay, g.sampleCount+1
	if g.delayedCount++; delay <= maxDelay {
		g.delayedCount = 0
	}
	g.smoothedUsage += (cpuTime.Seconds() - g.smoothedUsage*elapsed.Seconds()) / max(smoothingTime, elapsed).Seconds()
	usage := g.cpuTime.Seconds() / g.elapsed.Seconds()
	utilization, spareCount := targetUtilization, 0
	if g.workload == Frontend && usage > 1 {
		utilization = frontendUtilization
	}
	if g.workload != Frontend && usage > idleUsage || usage > maxSingleThreadUsage && usage <= targetUtilization {
		spareCount = 1 // A collection or compaction that starts takes this thread, not one that serves requests.
	}
	needed := int(math.Ceil(usage/utilization)) + spareCount
	switch {
	case g.delayedCount > 2, g.workload == Pipeline && g.smoothedUsage > maxPipelineUsage:
		g.limit, g.cooldown = g.maxLimit, cooldownPeriod
	case g.delayedCount == 2:
		g.limit, g.cooldown = 2*g.limit, cooldownPeriod
	case g.elapsed < window:
		return g.limit
	case g.delay > time.Duration(g.sampleCount)*maxMeanDelay:
		g.limit, g.cooldown = max(g.limit+1, needed), cooldownPeriod
	case usage > idleUsage && usage > maxUtilization*float64(g.limit-spareCount):
		g.limit = needed
	case g.cooldown == 0:
		g.limit = min(g.limit, needed)
	}
	g.limit = min(max(g.limit, 1), g.maxLimit)
	g.elapsed, g.cpuTime, g.delay, g.sampleCount = 0, 0, 0, 0
	return g.limit
}

// GovernThreads adjusts GOMAXPROCS, never above its default, until ctx ends. measureDelay returns how
// long a request that arrives now would wait for the CPU. Unlike CPU time, that also shows a
// shortage of threads on a machine whose cores other processes use too.
func GovernThreads(ctx context.Context, workload Workload, measureDelay func() time.Duration) {
	maxLimit := runtime.GOMAXPROCS(0)
	defer runtime.SetDefaultGOMAXPROCS()
	g := governor{workload: workload, limit: maxLimit, maxLimit: maxLimit}
	takeSamples(ctx, ReadCPUTime, measureDelay, func(elapsed, cpuTime, delay time.Duration) {
		previous := g.limit
		if g.addSample(elapsed, cpuTime, delay) > previous || g.limit == g.maxLimit {
			// The CPU affinity or quota may have changed. Threads beyond it would starve the machine's other nodes.
			runtime.SetDefaultGOMAXPROCS()
			g.maxLimit = runtime.GOMAXPROCS(0)
			g.limit = min(g.limit, g.maxLimit)
		}
		if g.limit != runtime.GOMAXPROCS(0) {
			runtime.GOMAXPROCS(g.limit)
		}
	})
}

// takeSamples calls addSample after each interval, until ctx ends.
func takeSamples(ctx context.Context, readCPUTime, measureDelay func() time.Duration, addSample func(elapsed, cpuTime, delay time.Duration)) {
	lastTime, lastCPUTime, interval := time.Now(), readCPUTime(), sampleInterval
	for ctx.Err() == nil {
		time.Sleep(interval)
		now, cpuTime := time.Now(), readCPUTime()
		usage := (cpuTime - lastCPUTime).Seconds() / now.Sub(lastTime).Seconds()
		var delay time.Duration
		if usage > minMeasuredUsage {
			delay = measureDelay()
		}
		interval = idleSampleInterval
		if usage > idleUsage || delay > maxDelay {
			interval = sampleInterval
		}
		addSample(now.Sub(lastTime), cpuTime-lastCPUTime, delay)
		lastTime, lastCPUTime = now, cpuTime
	}
}

// ReadCPUTime returns the user and system time of this process.
func ReadCPUTime() time.Duration {
	userTime, systemTime := readUserAndSystemTime()
	return userTime + systemTime
}

func readUserAndSystemTime() (userTime, systemTime time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())
}
