package chaos

import (
	"context"
	"embed"
	"encoding/binary"
	"encoding/json/v2"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/timeutil"
)

// clockNoticeTimeout is far above the expected time, so that it also holds on a busy machine.
const clockNoticeTimeout = 20 * time.Second

//go:embed _clockoffset/*
var clockOffsetSources embed.FS

func listClockOffsets() map[string]time.Duration {
	return map[string]time.Duration{"+90m": 90 * time.Minute, "-90m": -90 * time.Minute, "+48h": 48 * time.Hour, "-48h": -48 * time.Hour}
}

// addClockFaults adds "clock+90m", which steps the clock of a running node, "restart-clock+90m", which starts the node
// with that clock, and so on.
func addClockFaults(kinds map[string]faultKind) map[string]faultKind {
	for suffix, offset := range listClockOffsets() {
		for prefix, restarts := range map[string]bool{"clock": false, "restart-clock": true} {
			kinds[prefix+suffix] = faultKind{
				inject: func(i *injection) (func() error, error) { return i.shiftClocks(offset, restarts) }, shiftsClock: true,
			}
		}
	}
	return kinds
}

// ShiftsClocks reports whether the script has a clock fault, and so needs Config.Source.
func (s Script) ShiftsClocks() bool {
	return slices.ContainsFunc(s, func(step Step) bool {
		return slices.ContainsFunc(step.Faults, func(fault Fault) bool { return listFaultKinds()[fault.Kind].shiftsClock })
	})
}

// CheckClockFaults returns an error if this platform has no clock faults.
func CheckClockFaults() error {
	if platform := runtime.GOOS + "/" + runtime.GOARCH; platform != "linux/amd64" {
		return fmt.Errorf("clock faults need linux/amd64, not %s", platform)
	}
	return nil
}

// BuildWithClockOffset builds cmd/mtca of the checkout at source, of any version, with the files of _clockoffset. Go
// reads the clock through the vDSO, which no preloaded library or time namespace can shift.
func BuildWithClockOffset(ctx context.Context, source, directory string) (program string, err error) {
	source, sourceError := filepath.Abs(source)
	directory, err = filepath.Abs(directory)
	if err := errors.Join(CheckClockFaults(), sourceError, err, os.CopyFS(directory, clockOffsetSources)); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for _, name := range []string{"clockoffset.go", "clockoffset_amd64.s"} {
		replacements[filepath.Join(source, "cmd", "mtca", name)] = filepath.Join(directory, "_clockoffset", name)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath, program := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "mtca")
	if err := errors.Join(err, os.WriteFile(overlayPath, overlay, 0o644)); err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, "go", "build", "-C", source, "-buildvcs=false", "-overlay", overlayPath, "-o", program, "./cmd/mtca")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("clock faults need Go and the source of mtca (--source is %s): %w\n%s", source, err, output)
	}
	return program, nil
}

// enableClockFaults makes the stopped nodes run a build whose clock can be shifted.
func (c *cluster) enableClockFaults(ctx context.Context, config *Config) error {
	program, err := BuildWithClockOffset(ctx, config.Source, filepath.Join(config.Directory, "clock-build"))
	if err != nil {
		return err
	}
	for _, node := range c.nodes {
		node.Command[0] = program
	}
	return setClockOffsets(c.nodes, 0)
}

// setClockOffsets does not truncate the files, which the nodes have mapped.
func setClockOffsets(nodes []devcluster.Node, offset time.Duration) error {
	return forEachNode(nodes, func(node devcluster.Node) error {
		file, err := os.OpenFile(node.ConfigFile+".clock", os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(binary.Write(file, binary.LittleEndian, int64(offset/time.Second)), file.Close())
	})
}

// shiftClocks returns a repair that first gives the targets time to notice the fault.
func (i *injection) shiftClocks(offset time.Duration, restarts bool) (repair func() error, err error) {
	if restarts {
		err = i.stopNodes(i.targets)
	}
	err = errors.Join(err, setClockOffsets(i.targets, offset))
	if restarts {
		err = errors.Join(err, i.startNodes(i.targets))
	}
	return func() error {
		i.recordUnnoticedClocks(offset)
		return setClockOffsets(i.targets, 0)
	}, err
}

func (i *injection) recordUnnoticedClocks(offset time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), clockNoticeTimeout)
	defer cancel()
	var problems []string
	for {
		problems = nil
		for _, status := range devcluster.CollectStatuses(context.Background(), i.targets) {
			if status.Ready || status.Leader || !namesOffset(status.Reason, offset) {
				problems = append(problems, fmt.Sprintf("%s at %v: ready %v, leader %v, reason %q", status.Name, offset, status.Ready, status.Leader, status.Reason))
			}
		}
		if problems == nil || timeutil.Sleep(ctx, pollInterval) != nil {
			break
		}
	}
	i.clockMutex.Lock()
	defer i.clockMutex.Unlock()
	i.unnoticedClocks = append(i.unnoticedClocks, problems...)
}

// namesOffset reports whether reason says that the clock is off by about offset.
func namesOffset(reason string, offset time.Duration) bool {
	direction := map[bool]string{true: "ahead", false: "behind"}[offset > 0]
	return strings.Contains(reason, direction) && slices.ContainsFunc(strings.Fields(reason), func(word string) bool {
		named, err := time.ParseDuration(word)
		return err == nil && (named-offset.Abs()).Abs() < time.Minute
	})
}

func requireNoticedClocks() criterion {
	return criterion{name: "a node with a wrong clock is not ready, names the offset and does not lead", evaluate: func(r *Result) (bool, string) {
		if len(r.UnnoticedClocks) > 0 {
			return false, fmt.Sprintf("%d nodes, first %s", len(r.UnnoticedClocks), r.UnnoticedClocks[0])
		}
		return true, fmt.Sprint(len(r.Faults), " faults")
	}}
}

// writeWrongClocks gives one node at a time a wrong clock. The full version has every kind on every role.
func writeWrongClocks(w *scriptWriter) {
	if w.Short {
		for _, fault := range []string{
			"clock+48h frontend:any", "restart-clock+90m frontend:any", "clock+48h shard:leader", "restart-clock-48h shard:leader",
			"clock+48h sequencer:leader", "restart-clock-90m reader:any", "clock+48h mirror:any", "restart-clock+90m mirror:any",
		} {
			w.addStep("%s 2s", fault)
		}
		return
	}
	for _, suffix := range []string{"+90m", "-90m", "-48h", "+48h"} {
		for _, prefix := range []string{"clock", "restart-clock"} {
			for _, target := range []string{"frontend:any", "reader:any", "mirror:any", "shard:leader", "sequencer:leader"} {
				w.addStep("%s%s %s 5s", prefix, suffix, target)
			}
		}
	}
}
