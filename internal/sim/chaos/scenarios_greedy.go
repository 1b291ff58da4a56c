package chaos

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/sim/greedy"
)

const (
	// greedyFileLimit is the RLIMIT_NOFILE at which the greedy clients' connections fill a listener.
	greedyFileLimit = 20_000
	// shortGreedyDivisor divides that limit and the connections in the short versions.
	shortGreedyDivisor = 10
	greedyDemand       = 0.6
	maxGreedyMemory    = 1536 << 20
)

// listLogClients returns the kinds of greedy clients that only readers and mirrors serve.
func listLogClients() []string { return []string{"partial-bundles", "unread-bundles"} }

// listMirrorClients returns the kinds that only mirrors serve.
func listMirrorClients() []string {
	return []string{"checkpoint-replays", "stalled-uploads", "large-packages"}
}

// listBasicClients returns one kind for each way in which a client has stopped a frontend's issuance.
func listBasicClients() []string {
	return []string{
		"resets", "revocations", "large-bodies", "polls", "unread-responses", "zero-window", "unknown-accounts", "connections",
		"incomplete-http2", "incomplete-http1", "hanging-sites",
	}
}

func listFrontendClients() []string {
	others := append(listLogClients(), listMirrorClients()...)
	return slices.DeleteFunc(greedy.ListKinds(), func(kind string) bool { return slices.Contains(others, kind) })
}

// addGreedyScenarios adds a scenario for each greedy client, and some that combine them, to scenarios.
func addGreedyScenarios(scenarios map[string]scenarioDefinition) map[string]scenarioDefinition {
	add := func(name string, writeScript func(*scriptWriter), criteria ...criterion) {
		scenarios[greedyPrefix+name] = scenarioDefinition{writeScript: writeScript, devFlags: []string{"--shards=1", "--frontends=1"},
			criteria: append(criteria, requireGreedyTraffic(), requireLatencyTarget(), limitPeakMemory(maxGreedyMemory))}
	}
	for _, kind := range listFrontendClients() {
		add(kind, func(w *scriptWriter) { w.addGreedyStep("frontend-1", "", kind) })
	}
	for _, kind := range listLogClients() {
		add(kind, func(w *scriptWriter) { w.addGreedyStep("reader-1", "", kind) }, requireTiles(), requireTileLatency())
	}
	add("basic", func(w *scriptWriter) { w.addGreedyStep("frontend-1", "", listBasicClients()...) })
	add("all", func(w *scriptWriter) { w.addGreedyStep("frontend-1", "", listFrontendClients()...) })
	add("readers", func(w *scriptWriter) {
		w.addGreedyStep("reader-1", "", append(listLogClients(), "connections", "silent-connections", "pipelining")...)
	}, requireTiles(), requireTileLatency())
	add("mirrors", func(w *scriptWriter) { w.addMirrorStep("connections") }, requireTiles())
	for _, kind := range listMirrorClients() {
		add(kind, func(w *scriptWriter) { w.addMirrorStep(kind) })
	}
	add("mirrors-all", func(w *scriptWriter) {
		w.addMirrorStep(slices.Concat(listMirrorClients(), listLogClients(), []string{"connections"})...)
	})
	return scenarios
}

// addGreedyStep writes a line on which all kinds of clients use targets, followed by suffix.
func (w *scriptWriter) addGreedyStep(targets, suffix string, kinds ...string) {
	var faults []string
	for _, kind := range kinds {
		faults = append(faults, fmt.Sprint(greedyPrefix, kind, " ", targets, " ", chooseVersion(w, "1m", "15s")))
	}
	w.addStep("%s%s", strings.Join(faults, " & "), suffix)
}

// addMirrorStep leaves no quorum of undisturbed mirrors, and then makes the CA open new connections to them.
func (w *scriptWriter) addMirrorStep(kinds ...string) {
	w.addGreedyStep("mirror-1,mirror-2,mirror-3", " & kill sequencer:leader 1s after "+chooseVersion(w, "20s", "8s"), kinds...)
}

// setUpGreedy sets the load and the limits of a scenario with greedy clients. The short version keeps the rate of the
// workload, because the measurement of the capacity needs more connections than its limit allows.
func (s *Scenario) setUpGreedy(short bool) {
	s.GreedyDivisor = 1
	if short {
		s.GreedyDivisor = shortGreedyDivisor
	} else {
		s.SetDemand(Demand{Ordinary: greedyDemand}, false)
	}
	s.FileLimit = greedyFileLimit / s.GreedyDivisor
}

func requireGreedyTraffic() criterion {
	return criterion{name: "every greedy client reached its server", evaluate: func(r *Result) (bool, string) {
		for _, client := range r.Greedy {
			if client.Counts.Connections == 0 {
				return false, fmt.Sprintf("%s has no connection to %s: %s", client.Kind, client.Node, client.Counts.LastError)
			}
		}
		return len(r.Greedy) > 0, fmt.Sprintf("%d clients", len(r.Greedy))
	}}
}

func limitPeakMemory(limit uint64) criterion {
	return criterion{name: fmt.Sprintf("the node stays under %d MiB", limit>>20), evaluate: func(r *Result) (bool, string) {
		var peak uint64
		for _, client := range r.Greedy {
			peak = max(peak, client.PeakMemoryBytes)
		}
		return peak > 0 && peak < limit, fmt.Sprintf("%d MiB", peak>>20)
	}}
}

func (r *Result) sumTileProbes() (sum TileProbe) {
	for _, client := range r.Greedy {
		sum.Requests, sum.Failed, sum.Late = sum.Requests+client.Tiles.Requests, sum.Failed+client.Tiles.Failed, sum.Late+client.Tiles.Late
		sum.LongestSeconds = max(sum.LongestSeconds, client.Tiles.LongestSeconds)
	}
	return sum
}

func requireTiles() criterion {
	return criterion{name: "99% of another client's tiles arrive", performance: true, evaluate: func(r *Result) (bool, string) {
		tiles := r.sumTileProbes()
		return tiles.Requests > 0 && 100*tiles.Failed <= tiles.Requests, fmt.Sprintf("%d of %d failed", tiles.Failed, tiles.Requests)
	}}
}

func requireTileLatency() criterion {
	return criterion{fmt.Sprint("99% of another client's tiles arrive within ", tileLatencyTarget), true, func(r *Result) (bool, string) {
		tiles := r.sumTileProbes()
		return tiles.Requests > 0 && 100*(tiles.Failed+tiles.Late) <= tiles.Requests, fmt.Sprintf("%d of %d failed or late, longest %v",
			tiles.Failed+tiles.Late, tiles.Requests, time.Duration(tiles.LongestSeconds*float64(time.Second)).Round(time.Millisecond))
	}}
}
