package sequencer

import (
	"slices"
	"testing"
	"time"
)

func TestRoundNeedsAQuorumOfMembersAndOneUsableMirror(t *testing.T) {
	candidate, usable := Mirror{IsListed: true, IsOutsidePolicy: true}, Mirror{IsListed: true, IsUsable: true, IsOutsidePolicy: true}
	config := Config{MirrorQuorum: 2, Mirrors: []Mirror{candidate, usable, {IsListed: true, IsUsable: true}, {}, {}}}
	parseSelection := func(text string) (selected []bool) {
		for _, digit := range text {
			selected = append(selected, digit == '1')
		}
		return selected
	}
	for available, expected := range map[string]string{"11111": "00101", "11011": "01011", "10011": "", "11010": "", "11100": ""} {
		if selected := config.selectQuorum(parseSelection(available), time.Now()); !slices.Equal(selected, parseSelection(expected)) {
			t.Errorf("of the mirrors %s, the round has %v, expected %q", available, selected, expected)
		}
	}
	if !config.hasPolicyQuorum(parseSelection("00011"), time.Now()) {
		t.Error("the rollback check waits for a usable mirror")
	}
}
