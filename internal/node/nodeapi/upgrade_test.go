package nodeapi

import (
	"slices"
	"testing"
)

func TestUnfinishedUpgradeIsAWarning(t *testing.T) {
	statuses := []Status{{Name: "new", PID: 1, ProtocolVersion: ProtocolVersion}, {Name: "unreachable"}}
	if err := CheckUpgraded(statuses); err != nil {
		t.Errorf("without an earlier node: %v", err)
	}
	problems := AssessHealth(append(statuses, Status{Name: "old", PID: 2})).Problems
	if expected := (Problem{SeverityWarning, "an earlier version still runs on old"}); !slices.Contains(problems, expected) {
		t.Errorf("the problems are %v, expected %v among them", problems, expected)
	}
}
