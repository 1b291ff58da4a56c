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

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/walarchive"
	"heliotrope.example/mtca/mtc"
)

const (
	mirrorCount  = 5
	mirrorQuorum = 3
	readerName   = "reader"

	mirrorDirectory = "/data"
	// maxUncertifiedEntries is low enough for the filler to reach.
	maxUncertifiedEntries = 50
	// wholeLogBytes exceeds the Raft log of any seed.
	wholeLogBytes = 1 << 30
)

// shape is the part of the configuration that varies between seeds.
type shape struct {
	sequencerCount, shardReplicaCount int
	raftLimits                        raftgroup.Limits
	// preferredID is the preferred leader of both groups. It may name no replica.
	preferredID uint64
	// hasArchive gives both groups a WAL archive.
	hasArchive bool
	// trustsClocks leaves out the comparison of clocks, to test the rules that do not depend on it.
	trustsClocks bool
	// laterLogCount is the number of logs after the first that mirrors accept.
	laterLogCount uint16
	// readerNames are the machines that the sequencer's rollback check asks. Nil adds the recording readers.
	readerNames []string
	// mirrorDelays lengthen the round trips from the sequencer to each mirror, which makes rounds overlap.
	mirrorDelays [mirrorCount]time.Duration
	// These are the sequencer's limits. 0 is the default.
	roundInterval, maxRoundDuration time.Duration
	backlogRoundEntries             uint64
}

func (s *shape) keepsWholeLog() bool { return s.raftLimits.RetainedLogBytes == wholeLogBytes }

func sampleShape(random *rand.Rand) shape {
	sizes := []int{3, 3, 5}
	segmentBytes := int64(256) << random.IntN(8)
	retainedBytes := segmentBytes
	if segmentBytes >= 16<<10 {
		retainedBytes = wholeLogBytes
	}
	sampled := shape{sequencerCount: sizes[random.IntN(len(sizes))], shardReplicaCount: sizes[random.IntN(len(sizes))], raftLimits: raftgroup.Limits{
		SegmentBytes: segmentBytes, RetainedLogBytes: retainedBytes, SnapshotChunkBytes: 512 << random.IntN(8),
		LeadershipTransferDelay: 100 * time.Millisecond << random.IntN(5),
	}, preferredID: random.Uint64N(6)}
	sampled.raftLimits.PeerRetentionTime = 4 * sampled.raftLimits.LeadershipTransferDelay
	sampled.backlogRoundEntries = sampled.preferredID
	sampled.roundInterval = 12 * time.Millisecond << random.IntN(5)
	if random.IntN(2) == 0 {
		for i := range sampled.mirrorDelays {
			sampled.mirrorDelays[i] = 10 * time.Millisecond << random.IntN(5)
		}
	}
	return sampled
}

// node is a machine and the role of its latest process. Only the fields of that role are set.
type node struct {
	*simenv.Machine
	group     *group
	replica   *raftgroup.Replica
	sequencer *sequencer.Sequencer
	mirror    *mirror.Mirror
	key       *recordingKey // of a sequencer replica or a mirror
	// isAbsent makes its processes run no role.
	isAbsent bool
	// interruptedUploader is a process whose uploads of entries to this mirror all break off.
	interruptedUploader *simenv.Process
	// subtreeFault makes this mirror store rounds without completing them.
	subtreeFault subtreeFault
}

func (n *node) isReady() bool { return n.Process() != nil && n.replica.Status().Ready }

type group struct {
	name  string
	nodes []*node
	// corrupted is the last replica whose disk was rolled back, until it has caught up. The restart
	// rule tolerates one at a time.
	corrupted *node
	// hasLatentCorruption keeps corrupted for good: no read is certain to reach every block of a table.
	hasLatentCorruption bool
	// withCorruptTable is the one replica whose tables may be corrupt in addition, because its log has all entries.
	withCorruptTable    *node
	tableCorruptionTime time.Duration
	// isRecovering is set from a loss beyond the fault model until the operator is done, and hasLostData from then on too.
	isRecovering, hasLostData bool
	// lostArchiveBackupCount is the number of cluster.archiveBackups that precede the end of the group's last recovery.
	lostArchiveBackupCount int
	// hasLostArchive is set once the other group's loss has restored one of those.
	hasLostArchive bool
}

func (g *group) listNames() (names []string) {
	for _, n := range g.nodes {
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
	*simenv.Environment
	logger     *slog.Logger
	violation  error
	eventCount int
	counts     map[string]int
	audit      *auditor
	hasMonitor bool

	shape             shape
	ca                *cosigner
	origin            string
	sequencers, shard *group
	mirrors           []*node
	reader            *simenv.Machine
	recordingReaders  []*simenv.Machine
	archive           *simenv.ArchiveServer
	archiveBackups    []*walarchive.MemoryStore

	// frontendOffset is the error of one frontend's clock. Another frontend has the true time.
	frontendOffset time.Duration
	outageCount    int // of those that lasted for hours
	agingSteps     []agingStep
}

func newCluster(seed uint64, logHandler slog.Handler) *cluster {
	c := &cluster{counts: make(map[string]int), ca: newCosigner("32473.1", 0), archive: simenv.NewArchiveServer()}
	handler := &observingHandler{cluster: c, next: logHandler}
	c.Environment, c.logger = simenv.NewEnvironment(seed, handler), slog.New(handler)
	c.origin, c.audit = mtc.LogOrigin(c.ca.verifier.ID(), 1), newAuditor(c)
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
	if c.shape = s; s.readerNames == nil {
		c.addRecordingReaders()
	}
	c.reader = c.AddMachine(readerName, rpc.RoleReader, func(*simenv.Process) func() { return nil })
	for i := range mirrorCount {
		n := c.addNode(fmt.Sprint("mirror-", i+1), "", c.startMirror)
		n.key = &recordingKey{cosigner: newCosigner(fmt.Sprint("32473.2.", i+1), byte(i+1)), node: n, audit: c.audit}
		c.mirrors = append(c.mirrors, n)
	}
	c.sequencers = c.addGroup("sequencer", rpc.RoleSequencer, s.sequencerCount, c.startSequencer)
	for _, n := range c.sequencers.nodes {
		n.key = &recordingKey{cosigner: c.ca, node: n, audit: c.audit}
	}
	c.shard = c.addGroup("shard", rpc.RoleShard, s.shardReplicaCount, c.startShard)
	c.reader.Start()
	for _, n := range c.listNodes() {
		n.Start()
	}
}

func (c *cluster) addNode(name string, role rpc.Role, start func(*node, *simenv.Process) func()) *node {
	n := &node{}
	n.Machine = c.AddMachine(name, role, func(p *simenv.Process) func() {
		if n.isAbsent {
			return nil
		}
		return start(n, p)
	})
	return n
}

func (c *cluster) addGroup(name string, role rpc.Role, replicaCount int, start func(*node, *simenv.Process) func()) *group {
	g := &group{name: name}
	for i := range replicaCount {
		n := c.addNode(fmt.Sprint(name, "-", i+1), role, start)
		n.group, g.nodes = g, append(g.nodes, n)
	}
	return g
}

func (c *cluster) makeRaftConfig(n *node, p *simenv.Process) raftgroup.Config {
	id := uint64(slices.Index(n.group.nodes, n) + 1)
	config := raftgroup.Config{
		Loop: p, FS: p.FS, Directory: "/data/raft", Group: n.group.name, ID: id, Preferred: id == c.shape.preferredID,
		Peers: p.DialGroup(n.group.listNames()), Mux: p.Mux, Logger: p.Logger, Random: p.Random,
		TunePebble: simenv.TunePebble, Limits: c.shape.raftLimits,
	}
	if c.shape.hasArchive {
		config.Archive, config.Limits.ArchiveSnapshotBytes = c.archive.Open(p, n.group.name), archiveSnapshotBytes
	}
	return config
}

// makeStoreOptions selects the smallest segments, so that a short log seals some.
func makeStoreOptions() tilestore.Options {
	return tilestore.Options{SegmentHeight: mtc.TileHeight, OpenFileLimit: 2}
}

func (c *cluster) startShard(n *node, p *simenv.Process) (stop func()) {
	c.startClock(n, p)
	config := shard.Config{Raft: c.makeRaftConfig(n, p), Sequencers: []shard.Sequencer{{Caller: submissionRecorder{p.DialLeader(c.sequencers.listNames()), c.audit}}}}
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
	epoch := time.Unix(0, 0)
	config := sequencer.Config{
		Raft: c.makeRaftConfig(n, p), Tiles: makeStoreOptions(), Key: n.key, PrefixURL: "http://ca.test",
		CACertificate: requireValue(mtc.CreateCACertificate(mtc.CA{
			ID: c.ca.verifier.ID(), PublicKey: c.ca.key.Public(), NotBefore: epoch, NotAfter: epoch.AddDate(100, 0, 0),
		})),
		MirrorQuorum: mirrorQuorum, ListReaders: func() []rpc.Caller { return dialAll(p, c.shape.readerNames) }, LandmarkInterval: 2 * time.Second,
		Limits: sequencer.Limits{
			MaxUncertifiedEntries: maxUncertifiedEntries, RoundInterval: c.shape.roundInterval, MaxRoundDuration: c.shape.maxRoundDuration,
			BacklogRoundEntries: c.shape.backlogRoundEntries,
		},
	}
	config.Tiles.FS, config.Tiles.Directory = p.FS, "/data/logs"
	delete(config.Raft.Peers, config.Raft.ID)
	for id, peer := range config.Raft.Peers {
		config.Raft.Peers[id] = confirmationRecorder{peer, c.audit}
	}
	for i, m := range c.mirrors {
		transport := uploadTransport{c.dialMirror(p, m), p, m, c.shape.mirrorDelays[i]}
		config.Mirrors = append(config.Mirrors, sequencer.Mirror{Verifier: m.key.verifier, Transport: transport})
	}
	started := requireValue(sequencer.Start(config))
	n.sequencer, n.replica = started, started.Replica()
	started.StartMirrorMonitor()
	return func() { _ = started.Stop() } // The disk of a dead process rejects the final writes.
}

func (c *cluster) startMirror(n *node, p *simenv.Process) (stop func()) {
	var peers []mirrorclient.Transport
	for _, peer := range c.mirrors {
		if peer != n {
			peers = append(peers, c.dialMirror(p, peer))
		}
	}
	var logs []mirror.LogConfig
	for number := uint16(1); number <= 1+c.shape.laterLogCount; number++ {
		logs = append(logs, mirror.LogConfig{
			Origin: mtc.LogOrigin(c.ca.verifier.ID(), number), Verifier: c.ca.verifier, StoreOptions: makeStoreOptions(), Peers: peers,
			Sources: []mirrorclient.Transport{sealedSizeTransport{c, p, number}}, SourcePath: fmt.Sprint("/", number),
		})
	}
	started := requireValue(mirror.New(mirror.Config{
		Loop: p, FS: p.FS, Directory: mirrorDirectory, Logs: logs, Logger: p.Logger,
		Signer: requireValue(mtc.NewSigner(n.key.verifier.ID(), n.key)),
		Random: rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, p.Random.Uint64()))),
	}))
	n.mirror = started
	return func() { _ = started.Close() } // The disk of a dead process rejects the final writes.
}
