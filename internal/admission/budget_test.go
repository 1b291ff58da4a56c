package admission

import (
	"testing"
	"time"
)

// exhaustBudgets runs punctual ticks in which the demand uses both budgets completely.
func exhaustBudgets(gate *Controller, duration time.Duration) {
	for range duration / tickInterval {
		gate.cpu.balance, gate.backend.balance = 0, 0
		gate.cpu.renew(0, targetDelay)
		gate.backend.renew()
	}
}

func TestLoadRaisesTheBudgetsFromTheMinimumWithinASecond(t *testing.T) {
	gate := NewController(32)
	gate.cpu.size, gate.backend.size = minBudget, minBudget
	exhaustBudgets(gate, time.Second)
	if expected := 1000 * orderCost; min(gate.cpu.size, gate.backend.size) < expected {
		t.Errorf("the CPU budget is %v and the backend budget %v, expected at least %v each", gate.cpu.size, gate.backend.size, expected)
	}
}

func TestPunctualTicksRaiseTheBudgetDespiteAPause(t *testing.T) {
	gate := NewController(32)
	gate.cpu.renew(300*time.Millisecond, targetDelay)
	exhaustBudgets(gate, 20*tickInterval)
	if gate.cpu.size < 2*initialBudget {
		t.Errorf("the budget is %v at a mean delay of %v, expected at least %v", gate.cpu.size, gate.cpu.meanDelay, 2*initialBudget)
	}
}
