package e2e

import "testing"

// The clients take all CPU time that they get, so these runs have the machine to themselves.
func TestGreedyClientsDoNotStopIssuance(t *testing.T) {
	for _, name := range []string{"greedy-all", "greedy-readers"} {
		t.Run(name, func(t *testing.T) { runScenario(t, name) })
	}
	t.Run("greedy-mirrors", func(t *testing.T) { runScenario(t, "greedy-mirrors", "--greedy-addresses=0") })
}
