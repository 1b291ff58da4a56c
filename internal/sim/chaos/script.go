// Package chaos injects faults into the processes of a development cluster under load, records a
// history, and evaluates the result. The product has no fault hooks: faults are signals, changes to data
// directories and loop-mounted volumes, and proxies between the nodes.
package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Script is a sequence of steps, one per line:
//
//	sleep DURATION
//	KIND TARGETS DURATION [after DELAY] [& KIND TARGETS DURATION [after DELAY]]...
//
// The faults of a line start together, or after their delay. The next line starts when they have ended and every node is
// ready and has caught up. TARGETS is a comma-separated list of node names, group names, roles and
// "all"; the suffix ":leader", ":follower" or ":any" selects one of the matching nodes. "#" starts a comment.
type Script []Step

// Step is a line of a Script. It has either Sleep or Faults.
type Step struct {
	Sleep  time.Duration
	Faults []Fault
}

// Fault is one kind of fault on a set of nodes.
type Fault struct {
	Kind     string
	Targets  []string
	Duration time.Duration
	Delay    time.Duration
}

func (f Fault) String() string {
	text := fmt.Sprint(f.Kind, " ", strings.Join(f.Targets, ","), " ", f.Duration)
	if f.Delay > 0 {
		text += fmt.Sprint(" after ", f.Delay)
	}
	return text
}

func (s Script) String() string {
	var text strings.Builder
	for _, step := range s {
		var faults []string
		for _, fault := range step.Faults {
			faults = append(faults, fault.String())
		}
		if len(faults) == 0 {
			faults = []string{fmt.Sprint("sleep ", step.Sleep)}
		}
		fmt.Fprintln(&text, strings.Join(faults, " & "))
	}
	return text.String()
}

// ParseScript parses the text form of a Script.
func ParseScript(text string) (Script, error) {
	var script Script
	for index, line := range strings.Split(text, "\n") {
		if line, _, _ = strings.Cut(line, "#"); strings.TrimSpace(line) == "" {
			continue
		}
		step, err := parseStep(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		script = append(script, step)
	}
	return script, nil
}

func parseStep(line string) (step Step, err error) {
	if fields := strings.Fields(line); len(fields) == 2 && fields[0] == "sleep" {
		step.Sleep, err = parseDuration(fields[1])
		return step, err
	}
	for text := range strings.SplitSeq(line, "&") {
		fields := strings.Fields(text)
		var delay time.Duration
		if len(fields) == 5 && fields[3] == "after" {
			if delay, err = parseDuration(fields[4]); err != nil {
				return step, err
			}
		} else if len(fields) != 3 {
			return step, fmt.Errorf(`found %q, expected "KIND TARGETS DURATION" or "sleep DURATION"`, strings.TrimSpace(text))
		}
		fault := Fault{Kind: fields[0], Targets: strings.Split(fields[1], ","), Delay: delay}
		if err := checkFaultKind(fault.Kind); err != nil {
			return step, err
		}
		if fault.Duration, err = parseDuration(fields[2]); err != nil {
			return step, err
		}
		step.Faults = append(step.Faults, fault)
	}
	return step, nil
}

func checkFaultKind(kind string) error {
	if _, known := listFaultKinds()[kind]; !known {
		return fmt.Errorf("fault kind is %q, expected one of %v", kind, slices.Sorted(maps.Keys(listFaultKinds())))
	}
	return nil
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return 0, fmt.Errorf("duration is %q, expected one such as 1.5s", text)
	}
	return duration, nil
}

// NeedsVolumes reports whether the script has a fault that needs loop-mounted volumes, and so root.
func (s Script) NeedsVolumes() bool {
	return slices.ContainsFunc(s, func(step Step) bool {
		return slices.ContainsFunc(step.Faults, func(fault Fault) bool { return listFaultKinds()[fault.Kind].needsVolume })
	})
}
