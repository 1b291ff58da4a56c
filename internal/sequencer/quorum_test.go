package sequencer

import (
	"slices"
	"testing"
	"time"
)

const testTime = 1_800_000_000

func TestQuorumSatisfiesEveryRecentPolicy(t *testing.T) {
	change := time.Unix(testTime, 0)
	config := Config{MirrorQuorum: 3, Mirrors: make([]Mirror, 6)}
	config.Mirrors[0].Until, config.Mirrors[5].From = change, change
	for _, test := range []struct {
		sinceChange         time.Duration
		available, expected string // one digit per mirror
	}{
		{-time.Second, "111001", "111000"}, {-time.Second, "011001", ""},
		{0, "111000", ""}, {0, "011001", ""}, {0, "111001", "111001"}, {0, "111101", "011100"},
		{PolicyOverlap - time.Second, "011001", ""},
		{PolicyOverlap, "111001", "011001"}, {PolicyOverlap, "111000", ""},
	} {
		parse := func(digits string) (mirrors []bool) {
			for _, digit := range digits {
				mirrors = append(mirrors, digit == '1')
			}
			return mirrors
		}
		if selected := config.selectQuorum(parse(test.available), change.Add(test.sinceChange)); !slices.Equal(selected, parse(test.expected)) {
			t.Errorf("%v after the change, of mirrors %s: selected %v, expected %q", test.sinceChange, test.available, selected, test.expected)
		}
	}
}

// The operator has not published the new policy, so relying parties still require the old one after the overlap.
func TestQuorumSatisfiesThePublishedPolicy(t *testing.T) {
	change := time.Unix(testTime, 0)
	config := Config{MirrorQuorum: 3, Mirrors: make([]Mirror, 6)}
	config.Mirrors[0].Until, config.Mirrors[5] = change, Mirror{From: change, IsUnpublished: true}
	expected := []bool{false, false, true, true, true, false}
	if selected := config.selectQuorum([]bool{false, true, true, true, true, true}, change.Add(PolicyOverlap)); !slices.Equal(selected, expected) {
		t.Errorf("selected %v, expected %v", selected, expected)
	}
}

func TestQuorumIncludesARequiredMirror(t *testing.T) {
	now := time.Unix(testTime, 0)
	config := Config{MirrorQuorum: 3, Mirrors: make([]Mirror, 5), GetMirrorList: func() *MirrorList { return &MirrorList{Required: []int{0}} }}
	all, others := []bool{true, true, true, true, true}, []bool{false, true, true, true, true}
	if selected, expected := config.selectQuorum(all, now), []bool{true, false, false, true, true}; !slices.Equal(selected, expected) {
		t.Errorf("selected %v, expected %v", selected, expected)
	}
	if selected := config.selectQuorum(others, now); selected != nil || !config.hasQuorum(others, now) {
		t.Errorf("selected %v without the required mirror, expected none, and a quorum for the rollback check", selected)
	}
	config.Mirrors[0] = Mirror{Until: now.Add(-PolicyOverlap), IsUnpublished: true}
	if config.selectQuorum(others, now) == nil {
		t.Error("a retired mirror is still required")
	}
}
