package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/mirrorproxy"
	"heliotrope.example/mtca/internal/sim/populate"
)

// cluster is an "mtca dev" cluster whose nodes reach each other only through network.
type cluster struct {
	*devcluster.Child
	// nodes contains the nodes with the commands and data directories of their rewritten configuration.
	nodes   []devcluster.Node
	network *network
	volumes map[string]*volume // by node name
	// recorders are the proxies in front of the mirrors, followed by their history files.
	recorders []io.Closer

	greedy             GreedyConfig
	historyDirectory   string
	greedyPreparations sync.WaitGroup // counts the greedy faults of a step whose clients are not prepared
	greedyMutex        sync.Mutex
	greedyResults      []GreedyResult
	certbotResults     []CertbotResult // also guarded by greedyMutex

	clockMutex      sync.Mutex
	unnoticedClocks []string
}

// startCluster lets "mtca dev" create the cluster, and then restarts each node with its own copy of
// the configuration, in which every peer's address is a link of the network.
func startCluster(ctx context.Context, config *Config, withVolumes bool) (_ *cluster, err error) {
	directory := filepath.Join(config.Directory, clusterDirectory)
	if population := config.Workload.Population; population != "" {
		copyTree := populate.LinkTree
		if config.Script.corruptsFiles() {
			copyTree = populate.CopyTree
		}
		if err := copyTree(population, directory); err != nil {
			return nil, fmt.Errorf("copying --population, which must be on the same file system: %w", err)
		}
	}
	child, err := devcluster.StartChild(ctx, config.Program, directory, config.DevFlags...)
	if err != nil {
		return nil, err
	}
	c := &cluster{Child: child, nodes: slices.Clone(child.Endpoints.Nodes), network: newNetwork(), volumes: map[string]*volume{}}
	c.greedy, c.historyDirectory = config.Greedy, filepath.Join(config.Directory, HistoryDirectory)
	defer func() {
		if err != nil {
			err = errors.Join(err, c.Close())
		}
	}()
	if err := c.stopNodes(c.nodes); err != nil {
		return nil, err
	}
	if err := c.rewriteConfiguration(withVolumes); err != nil {
		return nil, err
	}
	if config.Script.ShiftsClocks() {
		if err := c.enableClockFaults(ctx, config); err != nil {
			return nil, err
		}
	}
	for index, node := range c.nodes {
		if config.FileLimit != 0 {
			node.Command = append([]string{"prlimit", fmt.Sprint("--nofile=", config.FileLimit)}, node.Command...)
		}
		c.nodes[index].Command = confineToCPUs(config.selectCPUs(node), node.Command)
	}
	if err := c.startNodes(c.nodes); err != nil {
		return nil, err
	}
	return c, c.waitUntilRecovered(ctx)
}

// corruptsFiles reports whether a fault changes a file in place, which nodes must then not share.
func (s Script) corruptsFiles() bool {
	return slices.ContainsFunc(s, func(step Step) bool {
		return slices.ContainsFunc(step.Faults, func(fault Fault) bool { return fault.Kind == "flip-bit" })
	})
}

func (c *Config) selectCPUs(node devcluster.Node) string {
	if c.LogCPUs != "" && (node.Role == config.RoleReader || node.Role == config.RoleMirror) {
		return c.LogCPUs
	}
	return c.ServerCPUs
}

// closeRecorders completes the mirrors' history. The sequencer cannot reach a mirror afterwards.
func (c *cluster) closeRecorders() (err error) {
	for _, recorder := range c.recorders {
		err = errors.Join(err, recorder.Close())
	}
	c.recorders = nil
	return err
}

// Close stops all nodes and unmounts their volumes.
func (c *cluster) Close() error {
	err := c.stopNodes(c.nodes)
	c.Stop()
	c.network.Close()
	for _, volume := range c.volumes {
		err = errors.Join(err, volume.unmount())
	}
	return errors.Join(err, c.closeRecorders())
}

func (c *cluster) signalNodes(nodes []devcluster.Node, signal syscall.Signal) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, c.SignalNode(node, signal))
	}
	return err
}

// stopNodes kills the nodes at nearly the same moment, and waits until they have exited.
func (c *cluster) stopNodes(nodes []devcluster.Node) error {
	err := c.signalNodes(nodes, syscall.SIGKILL)
	for _, node := range nodes {
		err = errors.Join(err, c.StopNode(node, syscall.SIGKILL))
	}
	return err
}

func (c *cluster) startNodes(nodes []devcluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, c.StartNode(node))
	}
	return err
}

// router replaces the addresses in the configuration of one node, from, by links.
type router struct {
	cluster *cluster
	from    string
	owners  map[string]string // node name by listening address
	err     error             // the first failure
}

func (r *router) routeAddress(address string) string {
	to := r.owners[address]
	if to == "" || to == r.from || r.err != nil {
		return address
	}
	address, r.err = r.cluster.network.addLink(r.from, to, address)
	return address
}

// routeURL accepts the URLs of "mtca dev", which have no path.
func (r *router) routeURL(text string) string {
	return "http://" + r.routeAddress(strings.TrimPrefix(text, "http://"))
}

// recordURL returns the URL of a recording proxy for the mirror at text. The proxy is on the
// sequencer's side of the link, so it also sees what a partition keeps from the mirror.
func (r *router) recordURL(text string, writers map[string]*history.Writer) string {
	address := strings.TrimPrefix(text, "http://")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.err = errors.Join(r.err, err)
		return text
	}
	name := r.owners[address]
	proxy := mirrorproxy.Start(listener, name, &url.URL{Scheme: "http", Host: r.routeAddress(address)}, writers[name])
	r.cluster.recorders = slices.Insert(r.cluster.recorders, 0, io.Closer(proxy))
	return "http://" + listener.Addr().String()
}

func (r *router) routeNode(settings *config.Node, writers map[string]*history.Writer) {
	if settings.Mirror != nil {
		for _, ca := range settings.Mirror.CAs {
			for _, urls := range [][]string{ca.URLs, ca.PeerURLs} {
				for index := range urls {
					urls[index] = r.routeURL(urls[index])
				}
			}
		}
		return
	}
	lists := [][]config.Machine{settings.Cluster.Sequencer.Replicas, settings.Cluster.Frontends, settings.Cluster.Readers}
	for _, shard := range settings.Cluster.Shards {
		lists = append(lists, shard.Replicas)
	}
	for _, machines := range lists {
		for index := range machines {
			machines[index].Address = r.routeAddress(machines[index].Address)
		}
	}
	for index := range settings.Cluster.WALArchives {
		if archive := &settings.Cluster.WALArchives[index]; archive.Address != "" {
			archive.Address = r.routeAddress(archive.Address)
		}
	}
	for index := range settings.Cluster.Mirrors {
		if mirror := &settings.Cluster.Mirrors[index]; settings.Role == config.RoleSequencer {
			mirror.URL = r.recordURL(mirror.URL, writers)
		} else {
			mirror.URL = r.routeURL(mirror.URL)
		}
	}
}

func (c *cluster) rewriteConfiguration(withVolumes bool) error {
	var allSettings []*config.Node
	owners, writers := map[string]string{}, map[string]*history.Writer{}
	for _, node := range c.nodes {
		settings, err := config.LoadNode(node.ConfigFile)
		if err != nil {
			return err
		}
		allSettings = append(allSettings, settings)
		owners[settings.Listen.Internal], owners[settings.Listen.Public] = node.Name, node.Name
		if node.Role == config.RoleMirror {
			if writers[node.Name], err = history.Create(c.historyDirectory, node.Name); err != nil {
				return err
			}
			c.recorders = append(c.recorders, writers[node.Name])
		}
	}
	for index, settings := range allSettings {
		node := &c.nodes[index]
		r := router{cluster: c, from: node.Name, owners: owners}
		if r.routeNode(settings, writers); r.err != nil {
			return r.err
		}
		if withVolumes && node.Role != config.RoleFrontend {
			if err := c.moveToVolume(node); err != nil {
				return fmt.Errorf("disk faults need loop mounts, and so root on Linux: %w", err)
			}
			settings.DataDirectory = node.DataDirectory
		}
		if err := writeConfiguration(node, settings); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) moveToVolume(node *devcluster.Node) error {
	volume, err := createVolume(filepath.Join(filepath.Dir(node.ConfigFile), "volume"))
	if err != nil {
		return err
	}
	c.volumes[node.Name] = volume
	original := node.DataDirectory
	node.DataDirectory = filepath.Join(volume.path, "data")
	return errors.Join(copyDirectory(node.DataDirectory, original), volume.syncWrites())
}

// writeConfiguration saves settings beside the node's own file, and makes the node use them.
func writeConfiguration(node *devcluster.Node, settings *config.Node) error {
	directory := filepath.Dir(node.ConfigFile)
	write := func(path string, marshal func() ([]byte, error)) error {
		text, err := marshal()
		if err != nil {
			return err
		}
		return os.WriteFile(path, text, 0o644)
	}
	if settings.Cluster != nil {
		settings.Files.Cluster = filepath.Join(directory, "chaos-cluster.toml")
		if err := write(settings.Files.Cluster, settings.Cluster.Marshal); err != nil {
			return err
		}
	}
	node.ConfigFile = filepath.Join(directory, "chaos-node.toml")
	node.Command = []string{node.Command[0], "serve", "--config", node.ConfigFile}
	return write(node.ConfigFile, settings.Marshal)
}
