package e2e

import "testing"

// The clients take all CPU time that they get, so they share one CPU.
func TestGreedyClientsFailNoOrder(t *testing.T) {
	t.Parallel()
	cpus := listCPUs(t)
	for name, addressCount := range map[string]string{"greedy-all": "1", "greedy-mirrors-all": "0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, name, "--greedy-cpus", cpus[len(cpus)-1], "--greedy-addresses", addressCount)
		})
	}
}
