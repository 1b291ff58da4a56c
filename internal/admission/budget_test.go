package admission

import (
	"testing"
	"time"
)

// exhaustBudgets runs punctual ticks in which the demand uses the budget completely.
func exhaustBudgets(controller *Controller, duration time.Duration) {
	for range duration / tickInterval {
		controller.cpu.balance = 0
		controller.cpu.renew(0, targetDelay, 1)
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
	controller.cpu.renew(300*time.Millisecond, targetDelay, 1)
	exhaustBudgets(controller, 20*tickInterval)
	if controller.cpu.size < 2*initialBudget {
		t.Errorf("the budget is %v at a mean delay of %v, expected at least %v", controller.cpu.size, controller.cpu.meanDelay, 2*initialBudget)
	}
}

// The host runs the process for 12 ms of every 100, so each tick is late, however little is admitted.
func TestPausesOfTheHostDoNotShrinkTheBudget(t *testing.T) {
	controller, now := NewController(testCPUCount), time.Unix(1e9, 0)
	for range 100 {
		now = now.Add(100 * time.Millisecond)
		controller.cpu.balance = 0
		controller.Tick(90*time.Millisecond, 5*time.Millisecond, now)
	}
	if controller.cpu.size < initialBudget {
		t.Errorf("the budget is %v, expected at least %v", controller.cpu.size, initialBudget)
	}
}
