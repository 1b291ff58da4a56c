package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/timeutil"
)

const (
	slowLinkDelay = 200 * time.Millisecond
	// slowLinkRate, in bytes per second, is below the growth of the compressed log at 500 entries/s.
	slowLinkRate = 20_000
	// distantLinkDelay gives a round trip of 80 ms.
	distantLinkDelay = 40 * time.Millisecond
	// delayedLinkDelay gives a round trip of 30 s.
	delayedLinkDelay = 15 * time.Second
	// A slow disk alternately blocks all writes for diskStallTime and works for diskRunTime.
	diskStallTime = 700 * time.Millisecond
	diskRunTime   = 30 * time.Millisecond
)

// injection is one fault on resolved nodes.
type injection struct {
	*cluster
	targets []devcluster.Node
	random  *rand.Rand
	// detail says what the fault changed, if that is random.
	detail string
}

type faultKind struct {
	// inject returns when the fault is in effect. The caller calls a non-nil repair even after an error.
	inject      func(*injection) (repair func() error, err error)
	needsVolume bool
	shiftsClock bool
}

func listFaultKinds() map[string]faultKind {
	return addClockFaults(addGreedyFaults(map[string]faultKind{
		certbotFault:         {inject: (*injection).runCertbot},
		"kill":               {inject: func(i *injection) (func() error, error) { return i.stopAndChange(nil) }},
		"stop":               {inject: (*injection).stopGracefully},
		"pause":              {inject: (*injection).pauseNodes},
		"partition":          {inject: newLinkFault(true, true, 0, 0)},
		"block-inbound":      {inject: newLinkFault(true, false, 0, 0)},
		"block-outbound":     {inject: newLinkFault(false, true, 0, 0)},
		"slow-link":          {inject: newLinkFault(true, true, slowLinkDelay, slowLinkRate)},
		"distant-link":       {inject: newLinkFault(true, true, distantLinkDelay, 0)},
		"delayed-link":       {inject: newLinkFault(true, true, delayedLinkDelay, 0)},
		"outbound-delay":     {inject: newLinkFault(false, true, outboundDelay, 0)},
		"pairwise-partition": {inject: (*injection).partitionPairs},
		"empty-disk":         {inject: func(i *injection) (func() error, error) { return i.stopAndChange(removeData) }},
		"flip-bit":           {inject: func(i *injection) (func() error, error) { return i.stopAndChange(i.flipBit) }},
		"old-disk":           {inject: (*injection).backUpDisks},
		"write-error":        {inject: (*injection).failWrites},
		"power-loss":         {inject: func(i *injection) (func() error, error) { return i.stopAndChange(i.dropUnsyncedWrites) }, needsVolume: true},
		"slow-disk":          {inject: func(i *injection) (func() error, error) { return i.stallDisks(diskStallTime, diskRunTime) }, needsVolume: true},
		"limited-disk":       {inject: func(i *injection) (func() error, error) { return i.stallDisks(limitedDiskStallTime, 0) }, needsVolume: true},
		"full-disk":          {inject: (*injection).fillDisks, needsVolume: true},
	}))
}

// stopAndChange kills the targets and applies change, if not nil, to each. The repair starts them.
func (i *injection) stopAndChange(change func(devcluster.Node) error) (func() error, error) {
	err := i.stopNodes(i.targets)
	if change != nil && err == nil {
		err = errors.Join(forEachNode(i.targets, change), i.forEachVolume(i.targets, (*volume).syncWrites))
	}
	return func() error { return i.startNodes(i.targets) }, err
}

func (i *injection) stopGracefully() (func() error, error) {
	err := i.signalNodes(i.targets, syscall.SIGTERM)
	err = errors.Join(err, forEachNode(i.targets, func(node devcluster.Node) error { return i.StopNode(node, 0) }))
	return func() error { return i.startNodes(i.targets) }, err
}

func forEachNode(nodes []devcluster.Node, action func(devcluster.Node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node))
	}
	return err
}

func (i *injection) pauseNodes() (func() error, error) {
	return func() error { return i.signalNodes(i.targets, syscall.SIGCONT) }, i.signalNodes(i.targets, syscall.SIGSTOP)
}

// failWrites makes every write to a file fail with EFBIG, those of the node's attempts to recover too.
func (i *injection) failWrites() (func() error, error) {
	limitFileSize := func(limit string) error {
		return forEachNode(i.targets, func(node devcluster.Node) error {
			return runProgram("prlimit", fmt.Sprint("--pid=", i.GetPID(node)), "--fsize="+limit+":")
		})
	}
	return func() error { return limitFileSize("unlimited") }, limitFileSize("0")
}

// newLinkFault impairs the traffic between the targets and the other nodes, but not with subscribers.
// A zero delay blocks the traffic, and a zero byteRate is unlimited.
func newLinkFault(inbound, outbound bool, delay time.Duration, byteRate rate.Limit) func(*injection) (func() error, error) {
	return func(i *injection) (func() error, error) {
		isTarget := map[string]bool{}
		for _, node := range i.targets {
			isTarget[node.Name] = true
		}
		rule := linkRule{blocked: delay == 0, delay: delay, matches: func(from, to string) bool {
			return isTarget[from] != isTarget[to] && (inbound && isTarget[to] || outbound && isTarget[from])
		}}
		if byteRate > 0 {
			rule.limiter = rate.NewLimiter(byteRate, chunkSize)
		}
		return i.addLinkRule(rule)
	}
}

func (i *injection) addLinkRule(rule linkRule) (repair func() error, err error) {
	remove := i.network.addRule(rule)
	return func() error {
		remove()
		return nil
	}, nil
}

func removeData(node devcluster.Node) error { return os.RemoveAll(node.DataDirectory) }

// copyDirectory keeps permissions and holes, which os.CopyFS does not.
func copyDirectory(destination, source string) error {
	return runProgram("cp", "-Rp", source, destination)
}

// backUpDisks copies each target's data while it is paused. The target then keeps running until the
// repair, which kills it and restarts it from the copy.
func (i *injection) backUpDisks() (func() error, error) {
	getBackupPath := func(node devcluster.Node) string { return node.DataDirectory + ".old" }
	resume, err := i.pauseNodes()
	// A system call that was in progress at the signal can still remove a file during the copy.
	time.Sleep(20 * time.Millisecond)
	err = errors.Join(err, forEachNode(i.targets, func(node devcluster.Node) error {
		return copyDirectory(getBackupPath(node), node.DataDirectory)
	}))
	if err = errors.Join(err, resume()); err != nil {
		return nil, err
	}
	return func() error {
		start, err := i.stopAndChange(func(node devcluster.Node) error {
			return errors.Join(removeData(node), os.Rename(getBackupPath(node), node.DataDirectory))
		})
		return errors.Join(err, start())
	}, nil
}

// flipBit inverts one bit of a random file. Small files are as likely as large ones, because they
// hold the metadata.
func (i *injection) flipBit(node devcluster.Node) error {
	var paths []string
	err := filepath.Walk(node.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return err
	}
	path := paths[i.random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Trailing zeros are preallocated space.
	bit := i.random.IntN(8 * max(len(bytes.TrimRight(content, "\x00")), 1))
	content[bit/8] ^= 1 << (bit % 8)
	i.detail += fmt.Sprintf("[bit %d of %s]", bit, path)
	return os.WriteFile(path, content, 0)
}

func (i *injection) dropUnsyncedWrites(node devcluster.Node) error {
	return i.forEachVolume([]devcluster.Node{node}, (*volume).dropUnsyncedWrites)
}

// forEachVolume runs action concurrently. It skips frontends, which store nothing and have no volume.
func (i *injection) forEachVolume(nodes []devcluster.Node, action func(*volume) error) error {
	var group errgroup.Group
	for _, node := range nodes {
		if volume := i.volumes[node.Name]; volume != nil {
			group.Go(func() error { return action(volume) })
		}
	}
	return group.Wait()
}

func (i *injection) stallDisks(stallTime, runTime time.Duration) (func() error, error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		result <- i.forEachVolume(i.targets, func(v *volume) error {
			for timeutil.Sleep(ctx, runTime) == nil && ctx.Err() == nil {
				if err := runProgram("fsfreeze", "--freeze", v.path); err != nil {
					return err
				}
				time.Sleep(stallTime)
				if err := runProgram("fsfreeze", "--unfreeze", v.path); err != nil {
					return err
				}
			}
			return nil
		})
	}()
	return func() error {
		cancel()
		return <-result
	}, nil
}

func (i *injection) fillDisks() (func() error, error) {
	return func() error {
		return i.forEachVolume(i.targets, func(v *volume) error { return os.Remove(v.getFillerPath()) })
	}, i.forEachVolume(i.targets, (*volume).fillSpace)
}
