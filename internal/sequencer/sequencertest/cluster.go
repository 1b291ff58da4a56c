// Package sequencertest runs real sequencer replicas, readers and mirrors in one process, on disks in
// memory and with an adjustable wall clock. The test takes the part of the shards and frontends.
package sequencertest

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/reader"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const mirrorQuorum = 3

// Timeout bounds each wait. It is far above the expected time, for a busy machine.
const Timeout = time.Minute

// LogDirectory is the log store's directory on the disk of a replica or reader.
const LogDirectory = "/logs"

// Options configures Start. A zero field has its default.
type Options struct {
	Scheme      mtc.Scheme // default ed25519-padded, which signs fastest
	MirrorCount int        // default 5
	// SegmentHeight (default 8) is that of the tile stores.
	SegmentHeight int
	// Configure adjusts the configuration of each replica before it starts.
	Configure func(*sequencer.Config)
	// GetReaderArchive is reader.Config.GetArchive.
	GetReaderArchive func(logNumber uint16) tilestore.Archive
}

// Cluster is 3 sequencer replicas, 2 readers and the mirrors. Its methods fail the test on an error,
// so only the test's goroutine may call them.
type Cluster struct {
	t       testing.TB
	options Options
	client  *Node // the loop of the test's own calls

	CACertificate   []byte
	CA              *mtc.Signer
	caKey           crypto.Signer
	clockOffset     atomic.Int64
	monotonicOffset atomic.Int64

	Replicas, Readers, Mirrors []*Node
}

// Node is a machine of the cluster.
type Node struct {
	Name string
	// Disk may be replaced while the node is stopped.
	Disk *vfs.MemFS
	// URL is the public address of a reader or mirror.
	URL string
	// Signer is set on a mirror.
	Signer *mtc.Signer

	cluster  *Cluster
	role     rpc.Role
	run      func(*process) (stop func() error, err error)
	process  atomic.Pointer[process]
	isolated atomic.Bool
	diskFull atomic.Bool

	clockOffset        atomic.Int64
	isClockUnconfirmed atomic.Bool
}

// process is one run of a node. It is the node's event loop.
type process struct {
	*eventloop.Runner
	node    *Node
	mux     *rpc.Mux
	logger  *slog.Logger
	reader  *reader.Reader
	mirror  *mirror.Mirror
	handler http.Handler
	replica *sequencer.Sequencer
	stop    func() error
}

func (p *process) Now() time.Time {
	return p.node.cluster.Now().Add(time.Duration(p.node.clockOffset.Load()))
}

func (p *process) Monotonic() time.Duration {
	return p.Runner.Monotonic() + time.Duration(p.node.cluster.monotonicOffset.Load())
}

func (p *process) CheckClock() error {
	if p.node.isClockUnconfirmed.Load() {
		return errors.New("the clock is not confirmed")
	}
	return nil
}

// SetClockOffset shifts the wall clock of this node alone, without an error of CheckClock.
func (n *Node) SetClockOffset(offset time.Duration) { n.clockOffset.Store(int64(offset)) }

// SetClockUnconfirmed makes CheckClock fail on this node.
func (n *Node) SetClockUnconfirmed(isUnconfirmed bool) { n.isClockUnconfirmed.Store(isUnconfirmed) }

// Start starts a cluster that runs until the test ends, and waits until it is ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.Scheme = cmp.Or(options.Scheme, mtc.SchemeEd25519Padded)
	c := &Cluster{t: t, options: options}
	c.CA, c.caKey = c.newSigner("32473.1")
	var err error
	c.CACertificate, err = mtc.CreateCACertificate(mtc.CA{
		ID: c.CA.ID(), PublicKey: c.caKey.Public(), NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(1, 0, 0),
	})
	c.check(err)
	c.client = c.addNode("client", "", func(*process) (func() error, error) { return func() error { return nil }, nil })
	for i := range 3 {
		c.Replicas = append(c.Replicas, c.addNode(fmt.Sprint("sequencer-", i+1), rpc.RoleSequencer, func(p *process) (func() error, error) {
			return c.startReplica(p, uint64(i+1))
		}))
	}
	for i := range 2 {
		c.Readers = append(c.Readers, c.addNode(fmt.Sprint("reader-", i+1), rpc.RoleReader, c.startReader))
	}
	for i := range cmp.Or(options.MirrorCount, 5) {
		node := c.addNode(fmt.Sprint("mirror-", i+1), "", c.startMirror)
		node.Signer, _ = c.newSigner(fmt.Sprint("32473.2.", i+1))
		c.Mirrors = append(c.Mirrors, node)
	}
	for _, nodes := range [][]*Node{{c.client}, c.Replicas, c.Readers, c.Mirrors} {
		StartNodes(nodes...)
	}
	c.WaitForLeader()
	for _, replica := range c.Replicas {
		c.WaitUntil(replica.Name+" is ready", func() bool { return replica.Status().Ready })
	}
	return c
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) newSigner(id string) (*mtc.Signer, crypto.Signer) {
	parsed, err := mtc.ParseTrustAnchorID(id)
	c.check(err)
	key, err := mtc.GenerateKey(c.options.Scheme)
	c.check(err)
	signer, err := mtc.NewSigner(parsed, key)
	c.check(err)
	return signer, key
}

// Now returns the wall clock of all nodes.
func (c *Cluster) Now() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())) }

// StepClock moves the wall clock of all nodes.
func (c *Cluster) StepClock(step time.Duration) { c.clockOffset.Add(int64(step)) }

// SkipTime advances the wall clock and the monotonic clock of all nodes, as if they had run for duration without a request.
func (c *Cluster) SkipTime(duration time.Duration) {
	c.monotonicOffset.Add(int64(duration))
	c.StepClock(duration)
}

func (c *Cluster) addNode(name string, role rpc.Role, run func(*process) (func() error, error)) *Node {
	node := &Node{Name: name, Disk: vfs.NewCrashableMem(), cluster: c, role: role, run: run}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if p := node.getReachableProcess(); p != nil && p.handler != nil {
			p.handler.ServeHTTP(w, request)
			return
		}
		http.Error(w, "the node is down", http.StatusServiceUnavailable)
	}))
	node.URL = server.URL
	c.t.Cleanup(func() {
		StopNodes(node)
		server.Close()
	})
	return node
}

func (c *Cluster) getTileOptions(p *process) tilestore.Options {
	return tilestore.Options{FS: p.node.mountDisk(), Directory: LogDirectory, SegmentHeight: cmp.Or(c.options.SegmentHeight, tilestore.TileHeight)}
}

func (c *Cluster) startReplica(p *process, id uint64) (stop func() error, err error) {
	config := sequencer.Config{
		Raft: raftgroup.Config{
			Loop: p, FS: p.node.mountDisk(), Directory: "/raft", Group: "sequencer", ID: id, Peers: make(map[uint64]rpc.Caller), Mux: p.mux, Logger: p.logger,
			TunePebble: func(options *pebble.Options) { options.CacheSize, options.MemTableSize = 8<<20, 1<<20 },
		},
		Tiles: c.getTileOptions(p), CACertificate: c.CACertificate, Key: c.caKey, PrefixURL: c.Readers[0].URL, MirrorQuorum: mirrorQuorum,
		ListReaders:      func() []rpc.Caller { return p.node.dial(p.node.role, c.Readers) },
		LandmarkInterval: time.Hour, Limits: sequencer.Limits{RoundInterval: time.Millisecond},
	}
	for i, peer := range p.node.dial(p.node.role, c.Replicas) {
		config.Raft.Peers[uint64(i+1)] = peer
	}
	for _, node := range c.Mirrors {
		config.Mirrors = append(config.Mirrors, sequencer.Mirror{Verifier: node.Signer.Verifier(), Transport: mirrorclient.NewHTTPTransport(node.URL)})
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	p.Run(func() { p.replica, err = sequencer.Start(config) })
	return func() (err error) {
		p.Run(func() { err = p.replica.Stop() })
		return err
	}, err
}

func (c *Cluster) startReader(p *process) (func() error, error) {
	server, err := reader.Start(reader.Config{
		Loop: p, Mux: p.mux, Sequencer: rpc.NewGroupCaller(p, p.node.dial(p.node.role, c.Replicas)),
		ListReaders: func() []rpc.Caller { return p.node.dial(p.node.role, c.Readers) },
		Tiles:       c.getTileOptions(p), GetArchive: c.options.GetReaderArchive, CACertificate: c.CACertificate, Logger: p.logger,
	})
	p.reader, p.handler = server, publichttp.Handler(server.Serve)
	return server.Close, err
}

func (c *Cluster) startMirror(p *process) (func() error, error) {
	config := mirror.Config{Loop: p, FS: p.node.mountDisk(), Directory: "/mirror", Signer: p.node.Signer, Logger: p.logger}
	sources := []mirrorclient.Transport{mirrorclient.NewHTTPTransport(c.Readers[0].URL), mirrorclient.NewHTTPTransport(c.Readers[1].URL)}
	for logNumber := uint16(1); logNumber <= mtc.DefaultMaxLogNumber; logNumber++ {
		config.Logs = append(config.Logs, mirror.LogConfig{
			Origin: mtc.LogOrigin(c.CA.ID(), logNumber), Verifier: c.CA.Verifier(), Sources: sources, SourcePath: fmt.Sprint("/", logNumber),
		})
	}
	server, err := mirror.New(config)
	p.mirror, p.handler = server, server
	return server.Close, err
}

// StartNodes starts stopped nodes.
func StartNodes(nodes ...*Node) {
	for _, node := range nodes {
		t := node.cluster.t
		p := &process{Runner: eventloop.New(), node: node, mux: rpc.NewMux()}
		p.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", node.Name)
		var err error
		if p.stop, err = node.run(p); err != nil {
			t.Fatalf("starting %s: %v", node.Name, err)
		}
		node.process.Store(p)
	}
}

// StopNodes ends nodes without a leadership transfer, and drops their unsynchronized writes.
func StopNodes(nodes ...*Node) {
	processes := make([]*process, len(nodes))
	for i, node := range nodes {
		processes[i] = node.process.Swap(nil)
	}
	for _, p := range processes {
		if p != nil {
			disk := p.node.BackUp()
			if err := p.stop(); err != nil {
				p.node.cluster.t.Errorf("stopping %s: %v", p.node.Name, err)
			}
			p.Stop()
			p.node.Disk = disk
		}
	}
}

// BackUp returns a copy of the synchronized contents of the node's disk.
func (n *Node) BackUp() *vfs.MemFS { return n.Disk.CrashClone(vfs.CrashCloneCfg{}) }

// SetDiskFull makes every write to the node's disk fail, or succeed again.
func (n *Node) SetDiskFull(isFull bool) { n.diskFull.Store(isFull) }

func (n *Node) mountDisk() vfs.FS {
	return errorfs.Wrap(n.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if n.diskFull.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// GetSequencer returns the sequencer of a running replica.
func (n *Node) GetSequencer() *sequencer.Sequencer { return n.process.Load().replica }

// GetReader returns the reader of a running node.
func (n *Node) GetReader() *reader.Reader { return n.process.Load().reader }

// ReaderStatus returns the status of a running reader.
func (n *Node) ReaderStatus() reader.Status {
	return n.process.Load().reader.Status()
}

// DiscardPending runs the admin operation on a running mirror.
func (n *Node) DiscardPending(logNumber uint16) error {
	_, err := n.process.Load().mirror.DiscardPending(mtc.LogOrigin(n.cluster.CA.ID(), logNumber))
	return err
}

// SetIsolated disconnects the node from all RPCs and from HTTP requests to it, or connects it again.
func (n *Node) SetIsolated(isolated bool) { n.isolated.Store(isolated) }

func (n *Node) getReachableProcess() *process {
	if n.isolated.Load() {
		return nil
	}
	return n.process.Load()
}

// Status returns the status of a replica, which is not ready while it is stopped.
func (n *Node) Status() sequencer.Status {
	if p := n.process.Load(); p != nil {
		return p.replica.Status()
	}
	return sequencer.Status{}
}

// link is an rpc.Caller between two nodes.
type link struct {
	from, to *Node
	role     rpc.Role
}

func (n *Node) dial(role rpc.Role, targets []*Node) []rpc.Caller {
	callers := make([]rpc.Caller, len(targets))
	for i, target := range targets {
		callers[i] = link{n, target, role}
	}
	return callers
}

func (l link) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if done == nil {
		done = func([]byte, error) {}
	}
	unreachable := fmt.Errorf("%w: no answer from %s", rpc.ErrUnavailable, l.to.Name)
	target := l.to.getReachableProcess()
	if target == nil || l.from.isolated.Load() {
		done(nil, unreachable)
		return
	}
	var once sync.Once
	timer := time.AfterFunc(timeout, func() { once.Do(func() { done(nil, unreachable) }) })
	target.mux.Dispatch(l.role, method, request, func(reply []byte, err error) {
		if l.to.getReachableProcess() != target || l.from.isolated.Load() {
			reply, err = nil, unreachable
		}
		timer.Stop()
		once.Do(func() { done(reply, err) })
	})
}

// Dial returns a caller with role for the leader of nodes, or for any one of them that responds.
func (c *Cluster) Dial(role rpc.Role, nodes ...*Node) rpc.Caller {
	return rpc.NewGroupCaller(c.client.process.Load(), c.client.dial(role, nodes))
}

// NewAdmin returns the service behind `mtca admin`.
func (c *Cluster) NewAdmin() *sequenceradmin.Service {
	service := &sequenceradmin.Service{
		Sequencer:     c.Dial(rpc.RoleSequencer, c.Replicas...),
		ListReaders:   func() []rpc.Caller { return c.client.dial(rpc.RoleSequencer, c.Readers) },
		GetOtherCAs:   func() []sequenceradmin.OtherCA { return nil },
		GetShardCount: func() int { return 1 },
		MirrorQuorum:  mirrorQuorum,
		MaxLogNumber:  mtc.DefaultMaxLogNumber, CASigner: c.CA, Loop: c.client.process.Load(), Logger: slog.New(slog.DiscardHandler),
	}
	for _, node := range c.Mirrors {
		service.Mirrors = append(service.Mirrors, sequenceradmin.Mirror{Name: node.Name, ID: node.Signer.ID().String(), URL: node.URL, Transport: mirrorclient.NewHTTPTransport(node.URL)})
	}
	return service
}

// WaitUntil waits for condition.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, node := range c.Replicas {
				c.t.Logf("%s: %+v", node.Name, node.Status())
			}
			c.t.Fatalf("timeout after %v waiting until %s", Timeout, description)
		}
	}
}

// WaitForStatus returns a reachable replica whose status matches.
func (c *Cluster) WaitForStatus(description string, matches func(sequencer.Status) bool) (found *Node) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		for _, found = range c.Replicas {
			if !found.isolated.Load() && matches(found.Status()) {
				return true
			}
		}
		return false
	})
	return found
}

// WaitForLeader returns a leader that accepts runs.
func (c *Cluster) WaitForLeader() *Node {
	c.t.Helper()
	return c.WaitForStatus("a leader is ready", func(status sequencer.Status) bool { return status.Leader && status.Ready })
}
