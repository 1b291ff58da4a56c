package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// StartTimeout is that of StartChild.
	StartTimeout = 60 * time.Second
	// stopTimeout exceeds the time that a node takes to drain, and that the supervisor takes to stop its nodes.
	stopTimeout = 15 * time.Second
)

// Child is an `mtca dev` process that this process started, with the means to kill, pause and restart its nodes.
// Its methods are safe for concurrent use on different nodes.
type Child struct {
	// Endpoints is as of the start: the PID of a restarted node is in its status.
	Endpoints  *Endpoints
	Supervisor *Process

	// original contains the supervisor's children by node name. Unlike a PID, a handle never refers to a later process.
	original map[string]*os.Process

	mutex     sync.Mutex
	restarted map[string]*Process // by node name
}

// removeOverriddenFlags returns flags without each --NAME=VALUE or --NAME VALUE whose NAME occurs again later.
func removeOverriddenFlags(flags []string) (kept []string) {
	isOverridden := false
	for index, argument := range flags {
		if name, _, _ := strings.Cut(argument, "="); strings.HasPrefix(name, "--") {
			isOverridden = slices.ContainsFunc(flags[index+1:], func(later string) bool { return later == name || strings.HasPrefix(later, name+"=") })
		}
		if !isOverridden {
			kept = append(kept, argument)
		}
	}
	return kept
}

// StartChild runs `program dev --data-dir directory flags...` and waits until the cluster can issue. A flag overrides
// an earlier one of the same name, so that callers can put their defaults first.
func StartChild(ctx context.Context, program, directory string, flags ...string) (*Child, error) {
	return StartChildCommand(ctx, []string{program}, StartTimeout, directory, flags...)
}

// StartChildCommand is StartChild with another timeout, and a command line that ends with the program and replaces itself by it, as taskset does.
func StartChildCommand(ctx context.Context, command []string, timeout time.Duration, directory string, flags ...string) (*Child, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	endpointsPath, logPath := filepath.Join(directory, EndpointsFile), filepath.Join(directory, "dev.log")
	supervisor, err := StartProcess(slices.Concat(command, []string{"dev", "--data-dir", directory}, removeOverriddenFlags(flags)), logPath)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		// A killed supervisor leaves its file behind.
		endpoints, err := ReadEndpoints(endpointsPath)
		if err == nil && endpoints.SupervisorPID == supervisor.PID() {
			child := &Child{Endpoints: endpoints, Supervisor: supervisor, original: map[string]*os.Process{}, restarted: map[string]*Process{}}
			for _, node := range endpoints.Nodes {
				if node.PID != 0 {
					child.original[node.Name], _ = os.FindProcess(node.PID) // It cannot fail on Unix.
				}
			}
			return child, nil
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			select {
			case <-time.After(pollInterval):
				continue
			case <-supervisor.Exited:
				err = errors.New(supervisor.GetState().String())
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		lineCount := 25
		if errors.Is(err, context.DeadlineExceeded) && strings.HasPrefix(ReadLogTail(logPath, 1), "Starting ") {
			supervisor.Signal(syscall.SIGQUIT) // It has reported no progress, so its stacks are the only evidence.
			lineCount = 1000
		}
		supervisor.Stop(stopTimeout)
		return nil, fmt.Errorf("mtca dev did not start (%w). The end of %s:\n%s", err, logPath, ReadLogTail(logPath, lineCount))
	}
}

// SignalNode sends signal to the current process of node.
func (c *Child) SignalNode(node Node, signal syscall.Signal) error {
	if process := c.getRestarted(node); process != nil {
		process.Signal(signal)
		return nil
	}
	process := c.original[node.Name]
	if process == nil {
		return fmt.Errorf("%s has not been started", node.Name)
	}
	if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("sending %v to %s: %w", signal, node.Name, err)
	}
	return nil
}

// StopNode sends signal to the current process of node and waits until it has exited.
func (c *Child) StopNode(node Node, signal syscall.Signal) error {
	if err := c.SignalNode(node, signal); err != nil {
		return err
	}
	for deadline := time.Now().Add(stopTimeout); c.isRunning(node); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s still runs %v after the signal %q", node.Name, stopTimeout, signal)
		}
	}
	return nil
}

// StartNode runs the command of node, which is stopped or new. It does not wait until the node is ready.
func (c *Child) StartNode(node Node) error {
	if c.isRunning(node) {
		return fmt.Errorf("%s is still running", node.Name)
	}
	process, err := StartProcess(node.Command, node.LogFile)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restarted[node.Name] = process
	return nil
}

// GetPID returns the ID of the current process of node.
func (c *Child) GetPID(node Node) int {
	if process := c.getRestarted(node); process != nil {
		return process.PID()
	}
	return node.PID
}

func (c *Child) getRestarted(node Node) *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.restarted[node.Name]
}

func (c *Child) isRunning(node Node) bool {
	if process := c.getRestarted(node); process != nil {
		return process.GetState() == nil
	}
	process := c.original[node.Name]
	return process != nil && process.Signal(syscall.Signal(0)) == nil
}

// Stop stops the supervisor and all nodes, and waits for them.
func (c *Child) Stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var stops sync.WaitGroup
	stops.Go(func() { c.Supervisor.Stop(stopTimeout) })
	for _, process := range c.restarted {
		stops.Go(func() { process.Stop(nodeStopTimeout) })
	}
	stops.Wait()
}
