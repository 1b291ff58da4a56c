package chaos

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sim/check"
	"heliotrope.example/mtca/internal/sim/load"
)

// Scenario is a script with the cluster that it needs and the criteria by which it passes.
type Scenario struct {
	Script Script
	// DevFlags are flags of "mtca dev".
	DevFlags []string
	// Demand, if not nil, replaces the rates of the workload.
	Demand *Demand
	// GreedyDivisor and FileLimit are 0 unless the scenario has greedy clients; see GreedyConfig and Config.
	GreedyDivisor, FileLimit int
	// ChangeWorkload, if not nil, sets the parts of the workload that the scenario fixes.
	ChangeWorkload func(*load.Workload)
	// criteria apply in addition to those of listCommonCriteria.
	criteria []criterion
}

// ScenarioOptions vary a named scenario.
type ScenarioOptions struct {
	Seed uint64
	// Short selects a version that takes about half a minute.
	Short bool
	// Volumes allows faults that need root.
	Volumes bool
}

// scriptWriter builds the text of a script.
type scriptWriter struct {
	ScenarioOptions
	strings.Builder
	random *rand.Rand
}

// chooseVersion returns the value for the version of the scenario that w writes.
func chooseVersion[T any](w *scriptWriter, full, short T) T {
	if w.Short {
		return short
	}
	return full
}

// addStep writes a line, followed by a healthy interval of a random length, so that the next fault
// meets a random point of a certification round.
func (w *scriptWriter) addStep(format string, arguments ...any) {
	fmt.Fprintf(w, format+"\n", arguments...)
	fmt.Fprintln(w, "sleep", w.sampleDuration(500*time.Millisecond, 1500*time.Millisecond))
}

func (w *scriptWriter) sampleDuration(minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(w.random.Int64N(int64(maximum-minimum)))).Round(time.Millisecond)
}

type scenarioDefinition struct {
	writeScript    func(*scriptWriter)
	devFlags       []string
	criteria       []criterion
	changeWorkload func(*load.Workload)
}

func listScenarios() map[string]scenarioDefinition {
	failover := []criterion{limitDeliveryGap(3 * time.Second), requireLatencyTarget()}
	// With one shard, no other shard's deliveries hide a gap.
	oneShard := []string{"--shards=1"}
	// On a few cores, more processes would only lower the capacity.
	smallest := []string{"--shards=1", "--frontends=1"}
	overload := []criterion{requireGoodput(0.85), limitRequestTime(6 * time.Second), requireOnlyRejections()}
	return addGreedyScenarios(addBacklogScenarios(map[string]scenarioDefinition{
		"overload-connections": {
			writeScript: writeNoFaults, devFlags: smallest, criteria: []criterion{requireGoodput(0.85), requirePromptRejections()},
			changeWorkload: func(workload *load.Workload) { _ = workload.Clients.UnmarshalText([]byte(load.ClientNewConnection)) }, // It is a valid type.
		},
		"overload":                {writeScript: writeNoFaults, devFlags: smallest, criteria: overload},
		"flood":                   {writeScript: writeNoFaults, devFlags: smallest, criteria: append(slices.Clip(overload), requireLatencyTarget())},
		"overload-delayed-mirror": {writeScript: writeDelayedMirror, devFlags: smallest, criteria: append(slices.Clip(overload), requireFlatMemory())},
		"leader-faults":           {writeScript: writeLeaderFaults, devFlags: oneShard, criteria: failover},
		"impaired-leaders": {writeScript: writeImpairedLeaders, devFlags: oneShard, criteria: []criterion{
			limitLeadershipTransferTime(5 * time.Second), limitDeliveryGap(5 * time.Second), requireLatencyTarget(), limitLeaderChanges(3),
		}},
		"shard-outage": {writeScript: writeShardOutage, devFlags: []string{fmt.Sprint("--shards=", outageShardCount)}, criteria: []criterion{
			requireLatencyTargetWithReachableAccounts(), limitRequestTime(6 * time.Second),
		}},
		"cut-off-frontends": {writeScript: writeCutOffFrontends, criteria: []criterion{requireLatencyTarget(), limitRequestTime(6 * time.Second)}},
		"archive-faults":    {writeScript: writeArchiveFaults, devFlags: oneShard, criteria: []criterion{limitDeliveryGap(4 * time.Second)}},
		"sequencer-kills":   {writeScript: writeSequencerKills, devFlags: oneShard, criteria: failover},
		"slow-mirror":       {writeScript: writeSlowMirror, criteria: []criterion{limitP99(2 * time.Second), requireFlatMemory()}},
		"mirror-outage": {writeScript: writeMirrorOutage, criteria: []criterion{
			requireTested(check.Outage), limitRequestTime(6 * time.Second), requireFlatMemory(), requireFullRateWithin(10 * time.Second),
			limitLeaderChanges(3),
		}},
		"old-disks":    {writeScript: func(w *scriptWriter) { writeDiskReplacements(w, "old-disk") }, criteria: []criterion{requireLatencyTarget()}},
		"empty-disks":  {writeScript: func(w *scriptWriter) { writeDiskReplacements(w, "empty-disk") }, criteria: []criterion{requireLatencyTarget()}},
		"wrong-clocks": {writeScript: writeWrongClocks, devFlags: oneShard, criteria: failover},
		"bad-disks":    {writeScript: writeBadDisks},
		"random":       {writeScript: writeRandomFaults},
	}))
}

func listDemands() map[string]Demand {
	return map[string]Demand{
		"overload":                {Ordinary: 5},
		"overload-connections":    {Ordinary: 5},
		"flood":                   {Ordinary: 0.5, Flood: 4.5},
		"overload-delayed-mirror": {Ordinary: 3},
	}
}

// ListScenarioNames returns the names that NewScenario accepts.
func ListScenarioNames() []string { return slices.Sorted(maps.Keys(listScenarios())) }

// NewScenario returns the scenario called name.
func NewScenario(name string, options ScenarioOptions) (Scenario, error) {
	definition, found := listScenarios()[name]
	if !found {
		return Scenario{}, fmt.Errorf("scenario is %q, expected one of %v", name, ListScenarioNames())
	}
	writer := &scriptWriter{ScenarioOptions: options, random: rand.New(rand.NewPCG(options.Seed, 1))}
	definition.writeScript(writer)
	script, err := ParseScript(writer.String())
	scenario := Scenario{Script: script, DevFlags: definition.devFlags, ChangeWorkload: definition.changeWorkload, criteria: definition.criteria}
	if demand, found := listDemands()[name]; found {
		scenario.SetDemand(demand, options.Short)
	}
	if isGreedy(name) {
		scenario.setUpGreedy(options.Short)
	}
	return scenario, err
}

// SetDemand makes a run measure the capacity first, for a shorter time if short is set. Otherwise the measured
// half is long enough for a round of the shards' compactions and of the log's scrubbing.
func (s *Scenario) SetDemand(demand Demand, short bool) {
	if demand.CapacityDuration = 200 * time.Second; short {
		demand.CapacityDuration = 8 * time.Second
	}
	if short && demand.isOverload() { // A stall of the machine during so short a measurement would otherwise leave no overload.
		demand.MinCapacity = 1000
	}
	s.Demand = &demand
}

func writeNoFaults(w *scriptWriter) { fmt.Fprintln(w, "sleep", chooseVersion(w, "1m", "4s")) }

// writeDelayedMirror repeats the backlog of DigiCert's logs in 2025.
func writeDelayedMirror(w *scriptWriter) {
	w.addStep("delayed-link mirror-1 %s", chooseVersion(w, "3m", "4s"))
}

func writeLeaderFaults(w *scriptWriter) {
	for range chooseVersion(w, 3, 1) {
		for _, kind := range chooseVersion(w, []string{"kill", "pause", "partition", "block-inbound", "block-outbound"}, []string{"kill", "pause", "partition"}) {
			for _, group := range []string{"sequencer", "shard"} {
				w.addStep("%s %s:leader %s", kind, group, chooseVersion(w, "8s", "3s"))
			}
		}
	}
}

func writeSequencerKills(w *scriptWriter) {
	for range chooseVersion(w, 200, 5) {
		w.addStep("kill sequencer:leader %v", w.sampleDuration(0, 2*time.Second))
	}
}

func writeArchiveFaults(w *scriptWriter) {
	kinds := []string{"kill", "pause", "partition", "old-disk", "empty-disk", "flip-bit"}
	if w.Volumes {
		kinds = append(kinds, "full-disk", "power-loss")
	}
	for _, kind := range kinds {
		w.addStep("%s wal-archive %s", kind, chooseVersion(w, "8s", "3s"))
	}
}

func writeSlowMirror(w *scriptWriter) {
	w.addStep("slow-link mirror-1 %[1]s & kill mirror-2 %[1]s", chooseVersion(w, "10m", "8s"))
	fmt.Fprintln(w, "sleep", chooseVersion(w, "20s", "1s"))
}

func writeMirrorOutage(w *scriptWriter) {
	w.addStep("kill mirror-1,mirror-2,mirror-3 %s", chooseVersion(w, "10m", "8s"))
	fmt.Fprintln(w, "sleep", chooseVersion(w, "30s", "3s"))
}

// writeDiskReplacements ends, in the full version of old-disks, with both kinds of fault after the Raft
// logs were compacted, which takes about 13 minutes at 1,000 orders/s.
func writeDiskReplacements(w *scriptWriter, kind string) {
	for _, position := range []string{"follower", "leader"} {
		w.addStep("%[1]s sequencer:%[2]s %[3]s & %[1]s shard:%[2]s %[3]s", kind, position, chooseVersion(w, "10s", "3s"))
	}
	for range chooseVersion(w, 2, 1) {
		w.addStep("%[1]s reader:any %[2]s & %[1]s mirror:any %[2]s & %[1]s frontend:any %[2]s", kind, chooseVersion(w, "10s", "3s"))
	}
	if !w.Short && kind == "old-disk" {
		w.addStep("old-disk sequencer:any,shard:any,reader:any,mirror:any 16m")
		w.addStep("empty-disk sequencer:leader,shard:leader,reader:any,mirror:any 1s")
		fmt.Fprintln(w, "sleep 20s")
	}
}

func writeBadDisks(w *scriptWriter) {
	duration := chooseVersion(w, "10s", "3s")
	for range chooseVersion(w, 3, 1) {
		w.addStep("flip-bit sequencer:leader,shard:leader,reader:any,mirror:any 0s")
		if w.Volumes {
			w.addStep("full-disk sequencer:leader,shard:leader,reader:any %s", duration)
			w.addStep("full-disk mirror:any,mirror:any,mirror:any %s", duration)
			w.addStep("slow-disk sequencer:leader,shard:leader,mirror:any %s", duration)
			w.addStep("power-loss all 0s")
		}
	}
}

// writeRandomFaults stays within the fault model: at any time, at most one replica of a group loses data.
func writeRandomFaults(w *scriptWriter) {
	// For a few seconds, a delayed link is the same as a partition. The others belong to writeImpairedLeaders.
	omitted := []string{"delayed-link", "pairwise-partition", "outbound-delay", "limited-disk", certbotFault}
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(listFaultKinds())) {
		if !slices.Contains(omitted, kind) && !isGreedy(kind) && !listFaultKinds()[kind].shiftsClock && (w.Volumes || !listFaultKinds()[kind].needsVolume) {
			kinds = append(kinds, kind)
		}
	}
	targetsByRole := [][]string{
		{"sequencer:leader", "sequencer:leader", "sequencer:follower"},
		{"shard:leader", "shard:leader", "shard:follower"},
		{"mirror:any", "mirror:any,mirror:any"},
		{"reader:any"},
		{"frontend:any"},
	}
	for range chooseVersion(w, 60, 5) {
		if w.random.IntN(12) == 0 {
			restarts := []string{"kill all", "kill sequencer", "kill mirror", "kill shard"}
			if w.Volumes {
				restarts = append(restarts, "power-loss all", "power-loss mirror")
			}
			w.addStep("%s %v", restarts[w.random.IntN(len(restarts))], w.sampleDuration(0, time.Second))
			continue
		}
		var faults []string
		for _, role := range w.random.Perm(len(targetsByRole))[:1+w.random.IntN(3)] {
			targets := targetsByRole[role]
			faults = append(faults, fmt.Sprint(kinds[w.random.IntN(len(kinds))], " ", targets[w.random.IntN(len(targets))], " ",
				w.sampleDuration(0, chooseVersion(w, 8*time.Second, 4*time.Second))))
		}
		w.addStep("%s", strings.Join(faults, " & "))
	}
}
