package simulation

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	mirrorCount  = 5
	mirrorQuorum = 3
	readerName   = "reader"

	mirrorDirectory = "/data"
	// maxUncertifiedEntries is low enough for the filler to reach.
	maxUncertifiedEntries = 50
)

// shape is the part of the configuration that varies between seeds.
type shape struct {
	sequencerCount, shardReplicaCount int
	// machineCount, unless it is 0, is the number of machines of each group, among which an operator keeps choosing the voters.
	machineCount int
	raftLimits   raftgroup.Limits
	// preferredID is the preferred leader of both groups. It may name no replica.
	preferredID uint64
	// maxRoundDuration is 0 for the default.
	maxRoundDuration time.Duration
	// trustsClocks leaves out the comparison of clocks, to test the rules that do not depend on it.
	trustsClocks bool
	// roundInterval is 0 for the default. Rounds overlap if it is shorter than the round trips to the mirrors.
	roundInterval time.Duration
	mirrorDelays  [mirrorCount]time.Duration // added to each request
	// reportsVersion1 makes the sequencer's replicas answer the query for their version as that one does.
	reportsVersion1 bool
}

func drawShape(random *rand.Rand) shape {
	sizes := []int{3, 3, 5}
	segmentBytes := int64(256) << random.IntN(8)
	drawn := shape{sequencerCount: sizes[random.IntN(len(sizes))], shardReplicaCount: sizes[random.IntN(len(sizes))], raftLimits: raftgroup.Limits{
		SegmentBytes: segmentBytes, RetainedLogBytes: segmentBytes, SnapshotChunkBytes: 512 << random.IntN(8),
		HandoverDelay: 100 * time.Millisecond << random.IntN(5),
	}, preferredID: random.Uint64N(6), roundInterval: 32 * time.Millisecond << random.IntN(4), reportsVersion1: random.IntN(8) == 0}
	maxMirrorDelay := []time.Duration{1, 100 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)]
	for i := range drawn.mirrorDelays {
		drawn.mirrorDelays[i] = time.Duration(random.Int64N(int64(maxMirrorDelay)))
	}
	return drawn
}

// node is a machine and the role of its latest process. Only the fields of that role are set.
type node struct {
	*simenv.Machine
	group     *group
	id        uint64    // the replica number
	file      groupFile // the one on this machine
	replica   *raftgroup.Replica
	sequencer *sequencer.Sequencer
	mirror    *mirror.Mirror
	// keys is parallel to audits, and key is its first element.
	keys []*recordingKey
	key  *recordingKey
	// committedAtStart is what its group had committed when the latest process started.
	committedAtStart logPosition
	// earlierRollbackCount is the number of its group's rollbacks that were certainly repaired by then.
	earlierRollbackCount int
	// hasJoined means that the replica was seen with an applied entry. Until then its disk may count as empty.
	hasJoined bool
}

type group struct {
	name string
	// machines is indexed by replica number, from 0. nodes holds those that file lists.
	machines, nodes []*node
	file            groupFile
	initialVoters   raftgroup.ReplicaSet
	committed       logPosition // see updateCommitted
	// damaged is the last replica whose disk was rolled back, until it has caught up. The restart
	// rule tolerates one at a time.
	damaged *node
	// rollbackCount is how often damaged has become another replica.
	rollbackCount int
	// hasLatentDamage keeps damaged for good: no read is certain to reach every block of a table.
	hasLatentDamage bool
}

func (g *group) listNames() (names []string) {
	for _, n := range g.machines {
		names = append(names, n.Name)
	}
	return names
}

// findLeader returns the running replica that leads in the highest term, or nil.
func (g *group) findLeader() (leader *node) {
	for _, n := range g.nodes {
		if status := n.replica.Status(); n.Process() != nil && status.Leader && (leader == nil || status.Term > leader.replica.Status().Term) {
			leader = n
		}
	}
	return leader
}

type cluster struct {
	*simenv.World
	logger     *slog.Logger
	violation  error
	eventCount int
	counts     map[string]int
	// audits has an auditor for the first log of each CA, and audit is its first element.
	audits []*auditor
	audit  *auditor
	// obeysFaultModel is false in the fixed scenarios, some of which lose a majority's disks.
	obeysFaultModel bool
	leaders         map[groupTerm]*node

	shape             shape
	sequencers, shard *group
	mirrors           []*node
	reader            *simenv.Machine
	monitors          []*monitor // parallel to audits
	// shouldDropRequest, unless it is nil, selects requests of the sequencer that get no response.
	shouldDropRequest func(target *node, request *mirrorclient.Request) bool

	// frontendOffset is the error of one frontend's clock. Another frontend has the true time.
	frontendOffset time.Duration
	outageCount    int // of those that lasted for hours
}

func newCluster(seed uint64, logHandler slog.Handler) *cluster {
	c := &cluster{counts: make(map[string]int), leaders: make(map[groupTerm]*node)}
	handler := &observingHandler{cluster: c, next: logHandler}
	c.World, c.logger = simenv.NewWorld(seed, handler), slog.New(handler)
	c.audit = newAuditor(c, newCosigner("32473.1", 0), 1)
	c.audits = []*auditor{c.audit}
	return c
}

// requireValue is for steps that depend only on constants of this package.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type cosigner struct {
	key      ed25519.PrivateKey
	verifier *mtc.Verifier
}

func newCosigner(id string, keyNumber byte) *cosigner {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{keyNumber}, ed25519.SeedSize))
	return &cosigner{key, requireValue(mtc.NewVerifier(requireValue(mtc.ParseTrustAnchorID(id)), key.Public()))}
}

func (c *cluster) listNodes() []*node {
	return slices.Concat(c.sequencers.nodes, c.shard.nodes, c.mirrors)
}

// build adds all machines and starts them.
func (c *cluster) build(s shape) {
	c.shape = s
	c.reader = c.AddMachine(readerName, rpc.RoleReader, func(*simenv.Process) func() { return nil })
	for i := range mirrorCount {
		n := c.addNode(fmt.Sprint("mirror-", i+1), "", c.startMirror)
		c.addKeys(n, func(*auditor) *cosigner { return newCosigner(fmt.Sprint("32473.2.", i+1), byte(i+1)) })
		c.mirrors = append(c.mirrors, n)
	}
	c.sequencers = c.addGroup("sequencer", rpc.RoleSequencer, s.sequencerCount, c.startSequencer)
	for _, n := range c.sequencers.machines {
		c.addKeys(n, func(audit *auditor) *cosigner { return audit.ca })
	}
	c.shard = c.addGroup("shard", rpc.RoleShard, s.shardReplicaCount, c.startShard)
	c.reader.Start()
	for _, n := range slices.Concat(c.sequencers.machines, c.shard.machines, c.mirrors) {
		// A spare machine starts too, which sets the fields of its role.
		if n.Start(); n.group != nil && !n.file.listed.Contains(n.id) {
			n.Kill()
		}
	}
}

func (c *cluster) addNode(name string, role rpc.Role, start func(*node, *simenv.Process) func()) *node {
	n := &node{}
	n.Machine = c.AddMachine(name, role, func(p *simenv.Process) func() { return start(n, p) })
	return n
}

func (c *cluster) addGroup(name string, role rpc.Role, replicaCount int, start func(*node, *simenv.Process) func()) *group {
	g := &group{name: name, initialVoters: raftgroup.NewReplicaRange(replicaCount)}
	for i := range max(replicaCount, c.shape.machineCount) {
		n := c.addNode(fmt.Sprint(name, "-", i+1), role, start)
		n.group, n.id, n.file, g.machines = g, uint64(i+1), groupFile{listed: g.initialVoters}, append(g.machines, n)
	}
	g.setFile(groupFile{listed: g.initialVoters})
	return g
}

func (c *cluster) makeRaftConfig(n *node, p *simenv.Process) raftgroup.Config {
	n.committedAtStart, n.earlierRollbackCount = n.group.updateCommitted(), max(n.group.rollbackCount-1, 0)
	return raftgroup.Config{
		Loop: p, FS: p.FS, Directory: "/data/raft", Group: n.group.name, ID: n.id, Preferred: n.id == c.shape.preferredID,
		Peers: c.dialPeers(n, p), Standby: n.file.standby, InitialVoters: n.group.initialVoters,
		Mux: p.Mux, Logger: p.Logger, Random: p.Random,
		TunePebble: simenv.TunePebble, Limits: c.shape.raftLimits,
	}
}

// makeStoreOptions selects the smallest segments, so that a short log seals some.
func makeStoreOptions() tilestore.Options {
	return tilestore.Options{SegmentHeight: mtc.TileHeight, OpenFileLimit: 2}
}

// makeLiveStoreOptions is makeStoreOptions with deferred seals, as on a running node.
func makeLiveStoreOptions(p *simenv.Process) tilestore.Options {
	options := makeStoreOptions()
	options.ScheduleSeal = func(seal func()) { p.After(time.Duration(p.Random.Int64N(int64(4*time.Second))), seal) }
	return options
}

func (c *cluster) startShard(n *node, p *simenv.Process) (stop func()) {
	c.startClock(n, p)
	config := shard.Config{Raft: c.makeRaftConfig(n, p), Sequencer: p.DialLeader(c.sequencers.listNames())}
	config.Raft.DependencyName = c.sequencers.name
	config.Raft.ListDependency = func() (replicas []rpc.Caller) {
		for _, replica := range c.sequencers.nodes {
			replicas = append(replicas, p.Dial(replica.Name))
		}
		return replicas
	}
	n.replica = requireValue(shard.Start(config)).Replica()
	return n.replica.Stop
}

func (c *cluster) startSequencer(n *node, p *simenv.Process) (stop func()) {
	c.startClock(n, p)
	config := sequencer.Config{
		Raft: c.makeRaftConfig(n, p), Tiles: makeLiveStoreOptions(p), CAs: c.listCAs(), PrefixURL: "http://ca.test",
		MirrorQuorum: mirrorQuorum, ListReaders: func() []rpc.Caller { return nil }, LandmarkInterval: 2 * time.Second,
		Limits: sequencer.Limits{MaxUncertifiedEntries: maxUncertifiedEntries, RoundInterval: c.shape.roundInterval, MaxRoundDuration: c.shape.maxRoundDuration},
	}
	for _, key := range n.keys {
		config.Keys = append(config.Keys, key)
	}
	config.Tiles.FS, config.Tiles.Directory = p.FS, "/data/logs"
	for i, m := range c.mirrors {
		transport := uploadTransport{c, p, m, c.shape.mirrorDelays[i]}
		config.Mirrors = append(config.Mirrors, sequencer.Mirror{Verifier: m.key.verifier, Transport: transport})
	}
	started := requireValue(sequencer.Start(config))
	n.sequencer, n.replica = started, started.Replica()
	return func() { _ = started.Stop() } // The disk of a dead process refuses the final writes.
}

func (c *cluster) startMirror(n *node, p *simenv.Process) (stop func()) {
	var logs []mirror.LogConfig
	for _, audit := range c.audits {
		log := mirror.LogConfig{
			Origin: audit.origin, Verifier: audit.ca.verifier, StoreOptions: makeLiveStoreOptions(p),
			Sources: []mirrorclient.Transport{sealedSizeTransport{audit, p}}, SourcePath: "/1",
		}
		for _, peer := range c.mirrors {
			if peer != n {
				log.Peers = append(log.Peers, c.dialMirror(p, peer))
			}
		}
		logs = append(logs, log)
	}
	started := requireValue(mirror.New(mirror.Config{
		Loop: p, FS: p.FS, Directory: mirrorDirectory, Logs: logs, Logger: p.Logger,
		Random: rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, p.Random.Uint64()))),
		Signer: requireValue(mtc.NewSigner(n.key.verifier.ID(), n.key)),
	}))
	n.mirror = started
	return func() { _ = started.Close() } // The disk of a dead process refuses the final writes.
}
