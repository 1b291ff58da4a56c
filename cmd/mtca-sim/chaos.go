package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/sim/chaos"
	"heliotrope.example/mtca/internal/sim/greedy"
	"heliotrope.example/mtca/internal/sim/load"
)

const maxCapacityFraction = 100

type chaosCommand struct {
	Scenario        string `xor:"script" required:"" group:"Faults" placeholder:"NAME" help:"A named scenario; see above."`
	Script          string `xor:"script" required:"" group:"Faults" placeholder:"FILE" help:"A script of faults, evaluated by correctness only."`
	Short           bool   `group:"Faults" help:"Run the short version of the scenario."`
	Volumes         bool   `group:"Faults" help:"Let the scenario use full-disk, slow-disk and power-loss, which need root on Linux."`
	CorrectnessOnly bool   `group:"Faults" help:"Skip the criteria that depend on the speed of the machine."`
	PrintScript     bool   `group:"Faults" help:"Print the script and exit."`
	Source          string `default:"." group:"Faults" placeholder:"DIR" help:"The checkout from which mtca is built for clock faults."`
	GreedyCPUs      string `name:"greedy-cpus" group:"Faults" placeholder:"LIST" help:"Run the greedy clients on these CPUs, with taskset."`
	GreedyAddresses int    `default:"1" group:"Faults" help:"Number of source addresses of each greedy client. With 0 they share 127.0.0.1 with the nodes."`

	clusterFlags     `group:"Cluster"`
	ServerCPUs       string                                                                               `name:"server-cpus" group:"Cluster" placeholder:"LIST" help:"Run the nodes on these CPUs, as in 0-1, with taskset. Start mtca-sim itself on the others."`
	LogCPUs          string                                                                               `name:"log-cpus" group:"Cluster" placeholder:"LIST" help:"Run the readers and mirrors on these CPUs instead, as if on other machines."`
	load.Workload    `group:"Workload" set:"retry=true" set:"fail_fraction=0.01" set:"order_timeout=15s"` //nolint:staticcheck // kong reads repeated set tags.
	CapacityFraction float64                                                                              `group:"Workload" placeholder:"F" help:"Measure the cluster's capacity first, and offer this multiple of it instead of --rate. Peak load is 0.8."`
	CapacityDuration time.Duration                                                                        `group:"Workload" help:"Length of the capacity measurement, whose second half counts. Default: 200s, or 8s with --short."`
	reportFlags      `group:"Output"`
	Directory        string `group:"Output" placeholder:"DIR" help:"A new directory that keeps the cluster, its logs and the history. Default: a temporary one, kept only after a failure."`
}

func (chaosCommand) Help() string {
	return `Starts its own cluster, injects faults while subscribers order certificates, and checks the recorded history. The
load lasts as long as the script, whatever --duration says. The exit code is 1 if a criterion fails.

Scenarios: ` + strings.Join(chaos.ListScenarioNames(), ", ") + `. docs/development/testing.md describes them and the script format.

Examples:
  mtca-sim chaos --scenario leader-faults --rate 1000
  mtca-sim chaos --scenario random --seed 7 --volumes --json result.json
  taskset -c 2-9 mtca-sim chaos --scenario overload --server-cpus 0-1
  taskset -c 2-3 mtca-sim chaos --scenario greedy-all --server-cpus 0-1 --greedy-cpus 4-7
  mtca-sim chaos --script faults.txt --directory run-1`
}

func (c *chaosCommand) Run(ctx context.Context) error {
	scenario, err := c.loadScenario()
	if err = errors.Join(err, c.Check()); err != nil {
		return err
	}
	if c.GreedyAddresses < 0 || c.GreedyAddresses > greedy.MaxAddressCount {
		return fmt.Errorf("--greedy-addresses is %d, expected 0 to %d", c.GreedyAddresses, greedy.MaxAddressCount)
	}
	if c.CapacityFraction != 0 {
		if !(c.CapacityFraction > 0 && c.CapacityFraction <= maxCapacityFraction) {
			return fmt.Errorf("--capacity-fraction is %v, expected more than 0 and at most %d", c.CapacityFraction, maxCapacityFraction)
		}
		if scenario.Demand != nil {
			return fmt.Errorf("--capacity-fraction cannot be used with the scenario %s, which sets its own load", c.Scenario)
		}
		scenario.SetDemand(chaos.Demand{Ordinary: c.CapacityFraction}, c.Short)
	}
	if c.CapacityDuration != 0 {
		if scenario.Demand == nil || c.CapacityDuration < time.Second {
			return fmt.Errorf("--capacity-duration is %v, expected at least 1s and a run that measures the capacity", c.CapacityDuration)
		}
		scenario.Demand.CapacityDuration = c.CapacityDuration
	}
	if c.CorrectnessOnly && scenario.Demand != nil {
		scenario.Demand.StallTimeout = time.Minute
	}
	if c.PrintScript {
		fmt.Print(scenario.Script)
		return nil
	}
	config := chaos.Config{
		Directory: c.Directory, Source: c.Source, Workload: c.Workload, Script: scenario.Script, Output: os.Stderr,
		DevFlags: slices.Concat(scenario.DevFlags, c.listDevFlags()), ServerCPUs: c.ServerCPUs, LogCPUs: c.LogCPUs, Demand: scenario.Demand,
	}
	if scenario.ChangeWorkload != nil {
		scenario.ChangeWorkload(&config.Workload)
	}
	if c.NeedsOwnDNS() {
		config.DNSListen = c.getDNSAddress()
		config.DevFlags = append(config.DevFlags, fmt.Sprint("--resolver=", config.DNSListen))
	}
	if err := c.configureGreedyClients(scenario, &config); err != nil {
		return err
	}
	if config.Program, err = c.findProgram(); err != nil {
		return err
	}
	if c.Directory != "" {
		err = os.Mkdir(c.Directory, 0o755)
	} else {
		config.Directory, err = os.MkdirTemp("", "mtca-chaos-")
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Starting a cluster in", config.Directory)
	if err := c.runScenario(ctx, scenario, config); err != nil {
		return fmt.Errorf("%w\nThe logs and the history are in %s", err, config.Directory)
	}
	if c.Directory == "" {
		return os.RemoveAll(config.Directory)
	}
	return nil
}

// configureGreedyClients also spreads the subscribers of a greedy scenario over many addresses and all client types.
func (c *chaosCommand) configureGreedyClients(scenario chaos.Scenario, config *chaos.Config) error {
	self, err := os.Executable()
	config.FileLimit = scenario.FileLimit
	config.Greedy = chaos.GreedyConfig{
		Command: []string{self, "greedy-client"}, CPUs: c.GreedyCPUs, AddressCount: c.GreedyAddresses, Divisor: max(scenario.GreedyDivisor, 1),
	}
	if err != nil || scenario.GreedyDivisor == 0 {
		return err
	}
	config.Workload.SourcePrefix = cmp.Or(c.SourcePrefix, netip.MustParsePrefix("127.1.0.0/16"))
	if c.StormMix {
		return nil
	}
	return config.Workload.Clients.UnmarshalText([]byte("http1=7,http2=2,new=1"))
}

func (c *chaosCommand) loadScenario() (scenario chaos.Scenario, err error) {
	if c.Script == "" {
		return chaos.NewScenario(c.Scenario, chaos.ScenarioOptions{Seed: c.Seed, Short: c.Short, Volumes: c.Volumes})
	}
	scenario.Script, err = inputfile.Load(c.Script, func(data []byte) (chaos.Script, error) {
		text, err := inputfile.DecodeText(data)
		if err != nil {
			return nil, err
		}
		return chaos.ParseScript(string(text))
	})
	return scenario, err
}

func (c *chaosCommand) runScenario(ctx context.Context, scenario chaos.Scenario, config chaos.Config) error {
	tuneGarbageCollector()
	result, err := chaos.Run(ctx, config)
	if result == nil {
		return err
	}
	err = errors.Join(err, scenario.Evaluate(result, !c.CorrectnessOnly), result.WriteText(os.Stdout))
	return errors.Join(err, c.writeJSON(result))
}
