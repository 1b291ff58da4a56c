// Package testcluster runs `mtca dev` and the project's other programs for tests.
package testcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testutil"
)

// Timeout bounds each wait for a cluster. It is far above the expected time, for a busy machine with 2 cores.
const Timeout = 90 * time.Second

// testTimeout bounds a test that runs a program, so that a hung test does not use up the timeout of its package.
const testTimeout = 8 * time.Minute

// FreePortOffset starts 19 ports that `mtca dev` does not use, and a test may. The first is the cluster's http-01 port.
const FreePortOffset = 80

// This overflows if a cluster needs more ports than a reservation has.
const _ uint = testutil.PortCount - devcluster.PortCount

// Cluster is a running `mtca dev`. Its methods fail the test on an error, so only the test's goroutine may call them.
type Cluster struct {
	*devcluster.Endpoints
	Child     *devcluster.Child
	Program   string // path of mtca
	Directory string
	BasePort  int
	// LoadBalancer starts with the frontends of the first `mtca dev`.
	LoadBalancer LoadBalancer

	t                testing.TB
	flags            []string
	hasHadFault      atomic.Bool
	allowsLostNonces atomic.Bool
	// RetryRequests sets Client.Retry of new subscribers. Their registration uses only RetryOverloadRejections.
	RetryRequests bool
}

// HasHadFault reports whether the test has signaled, stopped or started a node. Any goroutine may call it.
func (c *Cluster) HasHadFault() bool { return c.hasHadFault.Load() }

// BuildProgram returns the path of "mtca", "mtca-sim" or "mtca-pkcs11", built from the current source into Go's build cache.
// The test must then end within testTimeout.
func BuildProgram(t testing.TB, name string) string {
	t.Helper()
	if testing.Short() {
		t.Skipf("-short skips the tests that run %s", name)
	}
	path, err := programBuilds[name]()
	testutil.RequireNoError(t, err)
	enforceTestTimeout(t)
	return path
}

// programBuilds runs the go command once per program, because it takes a second of CPU time even if nothing changed.
var programBuilds = map[string]func() (path string, err error){
	"mtca": memoizeBuild("mtca"), "mtca-sim": memoizeBuild("mtca-sim"), "mtca-pkcs11": memoizeBuild("mtca-pkcs11"),
}

func memoizeBuild(name string) func() (path string, err error) {
	return sync.OnceValues(func() (string, error) {
		var diagnostics bytes.Buffer
		command := exec.Command("go", "tool", "-n", name)
		command.Stderr = &diagnostics
		path, err := command.Output()
		if err != nil {
			return "", fmt.Errorf("building %s: %w\n%s", name, err, &diagnostics)
		}
		return strings.TrimSpace(string(path)), nil
	})
}

// enforceTestTimeout panics with the stacks of all goroutines, as go test's -timeout does, if t outlasts testTimeout.
func enforceTestTimeout(t testing.TB) {
	timer := time.AfterFunc(testTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s timed out after %v", t.Name(), testTimeout))
	})
	t.Cleanup(func() { timer.Stop() })
}

// Start runs `mtca dev` with the additional flags until the test ends. If the test fails, it logs the end of each log.
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{Program: BuildProgram(t, "mtca"), BasePort: testutil.ReservePorts(t), Directory: t.TempDir(), t: t}
	c.flags = append([]string{
		"--base-port", strconv.Itoa(c.BasePort), "--http01-port", strconv.Itoa(c.BasePort + FreePortOffset),
	}, flags...)
	t.Cleanup(func() {
		if t.Failed() {
			paths, _ := filepath.Glob(filepath.Join(c.Directory, "*", "node.log"))
			for _, path := range paths {
				t.Logf("%s:\n%s", path, devcluster.ReadLogTail(path, 12))
			}
		}
		if c.Child != nil {
			c.Child.Stop()
		}
	})
	c.Restart()
	c.LoadBalancer.addresses = c.FrontendAddresses
	return c
}

// WithSettings returns the flag that replaces settings of the generated cluster file with those in the TOML text.
func WithSettings(t testing.TB, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "settings.toml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return "--settings=" + path
}

// Restart stops whatever still runs of the cluster, and runs `mtca dev` on the same directory, with flags added.
func (c *Cluster) Restart(flags ...string) {
	c.t.Helper()
	if c.Child != nil {
		c.AllowLostNonces()
		c.Child.Stop()
	}
	c.flags = append(c.flags, flags...)
	child, err := devcluster.StartChild(c.t.Context(), c.Program, c.Directory, c.flags...)
	if err != nil {
		c.t.Fatal(err)
	}
	c.Child, c.Endpoints = child, child.Endpoints
}

// GetNode returns the node called name.
func (c *Cluster) GetNode(name string) devcluster.Node {
	c.t.Helper()
	index := slices.IndexFunc(c.Nodes, func(node devcluster.Node) bool { return node.Name == name })
	if index < 0 {
		c.t.Fatalf("the cluster has no node %q", name)
	}
	return c.Nodes[index]
}

// ListNames returns the names of the nodes that have one of roles, or of all nodes if roles is empty.
func (c *Cluster) ListNames(roles ...config.Role) (names []string) {
	for _, node := range c.Nodes {
		if len(roles) == 0 || slices.Contains(roles, node.Role) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *Cluster) applyToNodes(names []string, action func(devcluster.Node) error) {
	c.t.Helper()
	c.hasHadFault.Store(true)
	for _, name := range names {
		if err := action(c.GetNode(name)); err != nil {
			c.t.Fatal(err)
		}
	}
}

// SignalNodes sends signal, such as SIGSTOP or SIGCONT, to the named nodes.
func (c *Cluster) SignalNodes(signal syscall.Signal, names ...string) {
	c.t.Helper()
	c.applyToNodes(names, func(node devcluster.Node) error { return c.Child.SignalNode(node, signal) })
}

// KillNodes sends SIGKILL to all named nodes, and then waits until they have exited.
func (c *Cluster) KillNodes(names ...string) {
	c.t.Helper()
	c.SignalNodes(syscall.SIGKILL, names...)
	c.applyToNodes(names, func(node devcluster.Node) error { return c.Child.StopNode(node, 0) })
}

// StopNodes stops the named nodes gracefully, one after the other.
func (c *Cluster) StopNodes(names ...string) {
	c.t.Helper()
	c.applyToNodes(names, func(node devcluster.Node) error { return c.Child.StopNode(node, syscall.SIGTERM) })
}

// StartNodes starts the named nodes, which are stopped, without waiting until they are ready.
func (c *Cluster) StartNodes(names ...string) {
	c.t.Helper()
	c.applyToNodes(names, c.Child.StartNode)
}

// GetStatus returns the status of the node called name, which is not ready if the node does not respond.
func (c *Cluster) GetStatus(name string) nodeapi.Status {
	c.t.Helper()
	return devcluster.CollectStatuses(c.t.Context(), []devcluster.Node{c.GetNode(name)})[0]
}

// WaitUntilReady waits until the named nodes are ready. Without names, it waits for all nodes and for a leader of
// each group.
func (c *Cluster) WaitUntilReady(names ...string) {
	c.t.Helper()
	testutil.WaitUntil(c.t, Timeout, func() error {
		if len(names) == 0 {
			return nodeapi.CheckReady(devcluster.CollectStatuses(c.t.Context(), c.Nodes))
		}
		for _, name := range names {
			if status := c.GetStatus(name); !status.Ready {
				return fmt.Errorf("%s is not ready: %s", name, status.Reason)
			}
		}
		return nil
	})
}

// WaitForLeader returns the name of a ready leader of group.
func (c *Cluster) WaitForLeader(group string) (name string) {
	c.t.Helper()
	replicas := slices.DeleteFunc(slices.Clone(c.Nodes), func(node devcluster.Node) bool { return node.Group != group })
	testutil.WaitUntil(c.t, Timeout, func() error {
		for _, status := range devcluster.CollectStatuses(c.t.Context(), replicas) {
			if status.Leader && status.Ready {
				name = status.Name
				return nil
			}
		}
		return fmt.Errorf("the group %s has no ready leader", group)
	})
	return name
}

// RunCommand runs mtca with arguments, fails the test unless it succeeds, and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) string {
	c.t.Helper()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(c.t.Context(), c.Program, arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("mtca %s: %v\n%s%s", strings.Join(arguments, " "), err, output, &diagnostics)
	}
	return string(output)
}
