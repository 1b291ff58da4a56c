package chaos

import (
	"context"
	"encoding/json/v2"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/greedy"
)

const (
	// greedyPrefix and a kind of package greedy name a fault.
	greedyPrefix      = "greedy-"
	greedyStopTimeout = 30 * time.Second
)

// GreedyConfig says how greedy clients run. Each is a process, with file descriptors and CPUs of its own.
type GreedyConfig struct {
	// Command runs greedy.Run with the greedy.Config in JSON that follows it. At SIGTERM, it prints greedy.Counts in JSON.
	Command []string
	// CPUs, if not empty, is the list of CPUs to which taskset confines the clients.
	CPUs string
	// AddressCount and Divisor are as in greedy.Config.
	AddressCount, Divisor int
}

// GreedyResult is what one greedy client did to one node.
type GreedyResult struct {
	Kind   string        `json:"kind"`
	Node   string        `json:"node"`
	Counts greedy.Counts `json:"counts"`
	// PeakMemoryBytes is the node's largest resident set since it started.
	PeakMemoryBytes uint64 `json:"peak_memory_bytes"`
	// Tiles, for a reader or mirror, is what another client experienced meanwhile.
	Tiles TileProbe `json:"tiles,omitzero"`
}

func isGreedy(kind string) bool { return strings.HasPrefix(kind, greedyPrefix) }

// addGreedyFaults adds a fault for each kind of greedy client to kinds.
func addGreedyFaults(kinds map[string]faultKind) map[string]faultKind {
	for _, kind := range greedy.ListKinds() {
		kinds[greedyPrefix+kind] = faultKind{inject: func(i *injection) (func() error, error) { return i.runGreedyClients(kind) }}
	}
	return kinds
}

// runGreedyClients returns once the client of each target has a connection.
func (i *injection) runGreedyClients(kind string) (repair func() error, err error) {
	var clients []*greedyProcess
	err = forEachNode(i.targets, func(node devcluster.Node) error {
		client, err := i.startGreedyClient(kind, node)
		if err != nil {
			return err
		}
		clients = append(clients, client)
		return client.waitForLine(greedy.PreparedLine)
	})
	i.greedyPreparations.Done()
	i.greedyPreparations.Wait()
	for index := 0; err == nil && index < len(clients); index++ {
		clients[index].Signal(greedy.StartSignal)
		err = clients[index].waitForLine(greedy.ConnectedLine)
	}
	return func() (err error) {
		for _, client := range clients {
			err = errors.Join(err, client.finish())
		}
		return err
	}, err
}

type greedyProcess struct {
	*devcluster.Process
	logPath string
	// finish ends the client and records its result.
	finish func() error
}

func (p *greedyProcess) waitForLine(expected string) error {
	return waitUntil(context.Background(), func(context.Context) error {
		if line := devcluster.ReadLogTail(p.logPath, 1); line != expected && p.GetState() == nil { // finish reports an exit.
			return fmt.Errorf("%s ends with %q, expected %q", p.logPath, line, expected)
		}
		return nil
	})
}

func confineToCPUs(cpus string, command []string) []string {
	if cpus == "" {
		return command
	}
	return slices.Concat([]string{"taskset", "--cpu-list", cpus}, command)
}

// describeGreedyClient returns the configuration of a client of the public listener of node.
func (c *cluster) describeGreedyClient(kind string, node devcluster.Node) (client greedy.Config, err error) {
	settings, err := config.LoadNode(node.ConfigFile)
	if err != nil {
		return client, err
	}
	client = greedy.Config{
		Kind: kind, URL: c.Endpoints.ACMEDirectory, TLSRoot: c.Endpoints.TLSRoot, AddressCount: c.greedy.AddressCount, Divisor: c.greedy.Divisor,
		DNSControlURL: c.Endpoints.DNSControlURL, HTTP01Port: uint16(c.Endpoints.HTTP01Port), HistoryDirectory: c.historyDirectory,
	}
	if client.Server, err = netip.ParseAddrPort(settings.Listen.Public); err != nil {
		return client, fmt.Errorf("%s has no public listener", node.Name)
	}
	for _, logURL := range c.listLogURLs() {
		if parsed, err := url.Parse(logURL); err == nil && parsed.Host == settings.Listen.Public {
			client.URL = logURL
		}
	}
	return client, nil
}

func (c *cluster) startGreedyClient(kind string, node devcluster.Node) (*greedyProcess, error) {
	client, err := c.describeGreedyClient(kind, node)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(client)
	if err != nil {
		return nil, err
	}
	logPath := filepath.Join(filepath.Dir(node.LogFile), greedyPrefix+kind+".log")
	process, err := devcluster.StartProcess(confineToCPUs(c.greedy.CPUs, append(slices.Clip(c.greedy.Command), string(encoded))), logPath)
	if err != nil {
		return nil, err
	}
	ctx, stopProbe := context.WithCancel(context.Background())
	probed := make(chan TileProbe, 1)
	go func() {
		defer close(probed)
		if node.Role != config.RoleFrontend {
			probed <- probeTiles(ctx, client.URL)
		}
	}()
	return &greedyProcess{process, logPath, func() error {
		stopProbe()
		result := GreedyResult{Kind: kind, Node: node.Name, Tiles: <-probed}
		process.Stop(greedyStopTimeout)
		output := devcluster.ReadLogTail(logPath, 1)
		if json.Unmarshal([]byte(output), &result.Counts) != nil {
			return fmt.Errorf("%s%s on %s ended with %v: %s", greedyPrefix, kind, node.Name, process.GetState(), output)
		}
		result.PeakMemoryBytes, err = readPeakMemory(c.GetPID(node))
		c.greedyMutex.Lock()
		defer c.greedyMutex.Unlock()
		c.greedyResults = append(c.greedyResults, result)
		return err
	}}, nil
}

// readPeakMemory asks the kernel, because samples miss a peak, and an overloaded node does not respond to them.
func readPeakMemory(pid int) (uint64, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return status.VmHWM, err
}
