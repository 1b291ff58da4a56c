package admission

import (
	"testing"
	"time"
)

// exhaustBudgets runs punctual ticks in which the demand uses the budget completely.
func exhaustBudgets(controller *Controller, duration time.Duration) {
	for range duration / tickInterval {
		controller.cpu.balance = 0
		controller.cpu.renew(0, targetDelay)
	}
}

func TestLoadRaisesTheBudgetsFromTheMinimumWithinASecond(t *testing.T) {
	controller := NewController(32)
	controller.cpu.size = minBudget
	exhaustBudgets(controller, time.Second)
	if expected := 1000 * orderCost; controller.cpu.size < expected {
		t.Errorf("the CPU budget is %v, expected at least %v", controller.cpu.size, expected)
	}
}

func TestPunctualTicksRaiseTheBudgetDespiteAPause(t *testing.T) {
	controller := NewController(32)
	controller.cpu.renew(300*time.Millisecond, targetDelay)
	exhaustBudgets(controller, 20*tickInterval)
	if controller.cpu.size < 2*initialBudget {
		t.Errorf("the budget is %v at a mean delay of %v, expected at least %v", controller.cpu.size, controller.cpu.meanDelay, 2*initialBudget)
	}
}
