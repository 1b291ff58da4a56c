package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/timeutil"
)

// Contents of Config.Directory.
const (
	HistoryDirectory = "history"
	clusterDirectory = "cluster"
	loadLogFile      = "load.log"
)

// clientPartition is the load generator's file of the history.
const clientPartition = "clients-0"

// maxRunTime replaces the workload's duration: the load ends with the script.
const maxRunTime = 7 * 24 * time.Hour

// Config is the input of Run.
type Config struct {
	// Program is the mtca binary, and DevFlags are passed to its "dev" command.
	Program  string
	DevFlags []string
	// Source is the checkout from which the nodes are built if Script has clock faults.
	Source string
	// ServerCPUs, if not empty, is the list of CPUs to which taskset confines the nodes.
	// LogCPUs replaces it for readers and mirrors.
	ServerCPUs, LogCPUs string
	// FileLimit, if not 0, is the RLIMIT_NOFILE of the nodes.
	FileLimit int
	Greedy    GreedyConfig
	// Directory is an empty directory for the cluster and the history.
	Directory string
	// DNSListen, if valid, is where the load generator serves DNS. DevFlags must make it the cluster's resolver.
	DNSListen netip.AddrPort
	// Workload.Seed also determines the targets of the faults.
	Workload load.Workload
	Script   Script
	// Demand, if not nil, replaces the rates of Workload. An overload also turns off its retries.
	Demand *Demand
	// Procedure, if not nil, runs after Script while the load continues. It may call runtime.Goexit, as a test does.
	Procedure func(*Controls)
	// Output receives one line per fault.
	Output io.Writer
}

// Demand is an offered load in multiples of the cluster's capacity, which is measured first.
type Demand struct {
	// Ordinary is spread over all accounts, and Flood comes from one.
	Ordinary, Flood  float64
	CapacityDuration time.Duration
	// MinCapacity replaces a lower measurement in the calculation of the rates.
	MinCapacity float64
	// StallTimeout extends a measurement that has no certificate. The result is then no basis for a criterion.
	StallTimeout time.Duration
}

// isOverload accepts a nil d.
func (d *Demand) isOverload() bool { return d != nil && d.Ordinary+d.Flood > 1 }

// Result describes a run.
type Result struct {
	Script  string          `json:"script"`
	Faults  []FaultResult   `json:"faults"`
	Greedy  []GreedyResult  `json:"greedy,omitempty"`
	Certbot []CertbotResult `json:"certbot,omitempty"`
	// UnnoticedClocks describes the targets of clock faults that did not report them.
	UnnoticedClocks []string `json:"unnoticed_clocks,omitempty"`
	// Capacity, in certificates per second, is measured only for a Demand.
	Capacity float64 `json:"capacity_per_second,omitzero"`
	// SlowestRecovery is the longest time from the end of a step's faults until all nodes had caught up.
	SlowestRecovery float64 `json:"slowest_recovery_seconds"`
	// Incomplete is why the script did not finish, or the cluster did not recover from it.
	Incomplete string `json:"incomplete,omitempty"`
	// ShardOutageOrders has a meaning only in the scenario shard-outage.
	ShardOutageOrders ShardOutageOrders `json:"shard_outage_orders"`
	// Promises is the result of checking the history against the final logs.
	Promises []check.Result `json:"promises"`
	// Results is set by Scenario.Evaluate.
	Results []CriterionResult `json:"verdicts"`
	Load    *load.Report      `json:"load"`
}

// FaultResult is one injected fault. Times are in seconds from the start of the load.
type FaultResult struct {
	Kind   string   `json:"kind"`
	Nodes  []string `json:"nodes"`
	Detail string   `json:"detail,omitempty"`
	// The fault was fully in effect from Start to End. At Recovered all nodes were ready and had caught up.
	Start     float64 `json:"start_seconds"`
	End       float64 `json:"end_seconds"`
	Recovered float64 `json:"recovered_seconds"`
	// LeadershipTransferSeconds is the time from Start until another replica led the first node's group, or 0 if none did before End.
	LeadershipTransferSeconds float64 `json:"handover_seconds,omitzero"`
	// NewTermCount is the number of Raft terms that all groups began from the start of the fault's step until Recovered.
	NewTermCount int `json:"new_term_count,omitzero"`
}

type runner struct {
	*cluster
	config    *Config
	random    *rand.Rand
	faults    *history.Writer
	generator *load.Generator
	start     time.Time
	result    Result
}

// Run starts a cluster, runs the script under load, and checks the history against the final logs.
// An error means that the test itself failed; what the cluster did wrong is in the result.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	r := &runner{config: &config, random: rand.New(rand.NewPCG(config.Workload.Seed, 0))}
	r.result = Result{Script: config.Script.String()}
	if r.cluster, err = startCluster(ctx, &config, config.Script.NeedsVolumes()); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	if err := r.checkTargets(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(r.recordHistory(ctx), r.closeRecorders(), ctx.Err()); err != nil {
		return nil, err
	}
	r.result.Greedy, r.result.UnnoticedClocks = r.greedyResults, r.unnoticedClocks
	r.result.Certbot = r.certbotResults
	return &r.result, r.checkHistory(ctx)
}

func (r *runner) getHistoryDirectory() string {
	return filepath.Join(r.config.Directory, HistoryDirectory)
}

// checkHistory does not wait for readers and mirrors, because recordHistory has.
func (r *runner) checkHistory(ctx context.Context) error {
	config := check.Config{History: r.getHistoryDirectory(), Trust: r.Endpoints.TrustConfig, StartIndex: r.generator.CountAgedCertificates()}
	config.Readers, config.Mirrors = r.Endpoints.ListLogServers()
	summary, err := check.Run(ctx, config)
	if err == nil {
		r.result.Promises = summary.Evaluate(true)
	}
	return err
}

// checkTargets finds a misspelled target before the load starts.
func (r *runner) checkTargets(ctx context.Context) error {
	statuses := devcluster.CollectStatuses(ctx, r.nodes)
	for _, step := range r.config.Script {
		for _, fault := range step.Faults {
			if _, err := selectNodes(r.nodes, statuses, fault.Targets, map[string]bool{}, rand.New(rand.NewPCG(0, 0))); err != nil {
				return fmt.Errorf("%v: %w", fault, err)
			}
		}
	}
	return nil
}

// recordHistory runs the load and the script, and then reads what was acknowledged once more.
func (r *runner) recordHistory(ctx context.Context) (err error) {
	progress, err := os.Create(filepath.Join(r.config.Directory, loadLogFile))
	if err != nil {
		return err
	}
	defer progress.Close()
	config := load.Config{Workload: r.config.Workload, Progress: progress, ObserveOrder: r.result.ShardOutageOrders.addOrder}
	config.DNSListen = r.config.DNSListen
	config.FillFromEndpoints(r.Endpoints)
	config.Duration, config.Retry = maxRunTime, config.Retry && !r.config.Demand.isOverload()
	if config.History, err = history.Create(r.getHistoryDirectory(), clientPartition); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, config.History.Close()) }()
	if r.faults, err = history.Create(r.getHistoryDirectory(), history.FaultPartition); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.faults.Close()) }()
	generator, err := load.New(config)
	if err != nil {
		return err
	}
	defer generator.Close()
	if generator.DNS() != nil {
		control := httptest.NewServer(generator.DNS().ControlHandler())
		defer control.Close()
		r.Endpoints.DNSControlURL = control.URL
	}
	r.generator = generator
	if err := generator.Prepare(ctx); err != nil {
		return err
	}
	if r.config.Demand != nil {
		if err := r.applyDemand(ctx, generator); err != nil {
			return err
		}
	}
	if err := generator.PrepareStock(ctx, config.WarmUp+r.config.Script.estimateDuration()); err != nil {
		return err
	}
	if r.config.Demand.isOverload() {
		defer r.recordOverload(r.faults.Now())
	}

	loadCtx, stopLoad := context.WithCancel(ctx)
	var group errgroup.Group
	r.start = time.Now()
	group.Go(func() (err error) {
		r.result.Load, err = generator.Run(loadCtx)
		return err
	})
	defer func() { _ = group.Wait() }() // Only Config.Procedure can leave earlier.
	defer stopLoad()
	incomplete := r.runScript(ctx)
	if incomplete == nil && r.config.Procedure != nil {
		incomplete = r.runProcedure(ctx, config.History)
	}
	stopLoad()
	if err := group.Wait(); err != nil {
		return err
	}
	if incomplete == nil {
		incomplete = errors.Join(generator.Reread(ctx), r.waitUntilIdle(ctx))
	}
	if incomplete != nil {
		r.result.Incomplete = incomplete.Error()
	}
	return nil
}

// estimateDuration allows each step of faults 10 s for its recovery.
func (s Script) estimateDuration() (total time.Duration) {
	for _, step := range s {
		longest := step.Sleep
		for _, fault := range step.Faults {
			longest = max(longest, fault.Delay+fault.Duration+10*time.Second)
		}
		total += longest
	}
	return total
}

func (r *runner) applyDemand(ctx context.Context, generator *load.Generator) (err error) {
	defer r.recordOverload(r.faults.Now())
	demand := r.config.Demand
	if r.result.Capacity, err = generator.MeasureCapacity(ctx, demand.CapacityDuration, demand.StallTimeout); err != nil {
		return err
	}
	fmt.Fprintf(r.config.Output, "The capacity is %.0f certificates/s\n", r.result.Capacity)
	capacity := max(r.result.Capacity, demand.MinCapacity)
	generator.SetRates(demand.Ordinary*capacity, demand.Flood*capacity)
	return nil
}

// recordOverload writes a fault that ends now, during which the check promises no latency.
func (r *runner) recordOverload(start history.Time) {
	r.faults.Write(history.Record{Fault: &history.Fault{Kind: "overload", Start: start, End: r.faults.Now()}})
}

func (r *runner) runScript(ctx context.Context) error {
	if err := timeutil.Sleep(ctx, r.config.Workload.WarmUp); err != nil {
		return err
	}
	for _, step := range r.config.Script {
		if err := timeutil.Sleep(ctx, step.Sleep); err != nil {
			return err
		}
		if len(step.Faults) > 0 {
			if err := r.runFaults(ctx, step.Faults); err != nil {
				return fmt.Errorf("%v: %w", step.Faults, err)
			}
		}
	}
	return nil
}

// runFaults injects faults together, repairs each after its duration, and waits for the recovery.
func (r *runner) runFaults(ctx context.Context, faults []Fault) error {
	injections, err := r.resolveTargets(ctx, faults)
	if err != nil {
		return err
	}
	results, termSum := make([]FaultResult, len(faults)), r.sumTerms(ctx)
	var group errgroup.Group
	for index, fault := range faults {
		group.Go(func() error { return r.runFault(ctx, fault, injections[index], &results[index]) })
	}
	if err = group.Wait(); err == nil {
		err = r.waitUntilRecovered(ctx)
	}
	if err == nil {
		now, end := time.Since(r.start).Seconds(), 0.0
		newTermCount := r.sumTerms(ctx) - termSum
		for index := range results {
			results[index].NewTermCount = newTermCount
			results[index].Recovered, end = now, max(end, results[index].End)
		}
		r.result.SlowestRecovery = max(r.result.SlowestRecovery, now-end)
		fmt.Fprintf(r.config.Output, "%7.1fs  recovered in %.1f s\n", now, now-end)
	}
	r.result.Faults = append(r.result.Faults, results...)
	return err
}

// resolveTargets retries, because a group can be between leaders.
func (r *runner) resolveTargets(ctx context.Context, faults []Fault) (injections []*injection, err error) {
	seed := r.random.Uint64()
	err = waitUntil(ctx, func(ctx context.Context) error {
		injections = nil
		statuses, taken := devcluster.CollectStatuses(ctx, r.nodes), map[string]bool{}
		for index, fault := range faults {
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			excluded := taken
			if isGreedy(fault.Kind) { // A greedy client can accompany any other fault.
				excluded = map[string]bool{}
			}
			targets, err := selectNodes(r.nodes, statuses, fault.Targets, excluded, random)
			if err != nil {
				return err
			}
			injections = append(injections, &injection{cluster: r.cluster, targets: targets, random: random})
		}
		return nil
	})
	for _, fault := range faults {
		if err == nil && isGreedy(fault.Kind) {
			r.greedyPreparations.Add(1)
		}
	}
	return injections, err
}

func (r *runner) runFault(ctx context.Context, fault Fault, injection *injection, result *FaultResult) error {
	_ = timeutil.Sleep(ctx, fault.Delay) // The sleep for the duration reports the end of ctx.
	active, err := r.injectFault(fault.Kind, injection)
	if err != nil {
		*result = FaultResult{Kind: fault.Kind, Nodes: fault.Targets}
		return err
	}
	active.result.LeadershipTransferSeconds, err = r.sleepAndTimeLeadershipTransfer(ctx, injection.targets[0], fault.Duration)
	err = errors.Join(err, active.Repair())
	*result = active.result
	return err
}
