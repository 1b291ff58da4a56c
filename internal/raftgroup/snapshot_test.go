package raftgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/raftgroup/wal"
	"heliotrope.example/mtca/internal/sim/simenv"
)

// externalCounter stands for data outside the state database: the number of commands it covers.
type externalCounter struct {
	written, durable int
	syncError        error
	fetchCount       int
}

type externalMachine struct {
	*listMachine
	*externalCounter
	process       *simenv.Process
	fetchDuration time.Duration
}

func (m externalMachine) Load(state pebble.Reader) error {
	if err := m.listMachine.Load(state); err != nil || m.written >= len(m.commands) {
		return err
	}
	return fmt.Errorf("%w: %d of %d commands", ErrExternalBehind, m.written, len(m.commands))
}

func (m externalMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	m.written = max(m.written, len(m.commands)+1)
	return m.listMachine.Apply(batch, command)
}

func (m externalMachine) SyncExternal() error {
	if m.syncError == nil {
		m.durable = m.written
	}
	return m.syncError
}

func (m externalMachine) FetchExternal(_ uint64, snapshot pebble.Reader, done func(error)) {
	var target listMachine
	err := target.Load(snapshot)
	if m.fetchCount++; m.fetchCount == 1 {
		err = errors.New("source is unreachable")
	}
	m.process.After(m.fetchDuration, func() {
		if err == nil {
			m.written = max(m.written, len(target.commands))
			m.durable = m.written
		}
		done(err)
	})
}

func (m externalMachine) DiscardExternal() error {
	m.written, m.durable = 0, 0
	return nil
}

func (m externalMachine) RenameExternal(string) error { return m.DiscardExternal() }

func TestExternalState(t *testing.T) {
	tests := map[string]struct {
		inject             func(*testGroup, *testMember, *externalCounter)
		expectedFetchCount int
	}{
		"is durable before the applied index": {func(_ *testGroup, member *testMember, counter *externalCounter) {
			member.CutPower()
			counter.written = counter.durable
			member.Start()
		}, 0},
		"keeps the applied index back when its sync fails": {func(g *testGroup, member *testMember, counter *externalCounter) {
			counter.syncError = errors.New("fsync failed")
			for !strings.Contains(member.replica.Status().Reason, "fsync failed") {
				g.commit(1)
			}
			member.CutPower()
			counter.written, counter.syncError = counter.durable, nil
			member.Start()
		}, 0},
		"is repaired at start": {func(_ *testGroup, member *testMember, counter *externalCounter) {
			*counter = externalCounter{}
			member.restartWithDisk(member.Disk)
		}, 2},
		"is discarded and fetched before a snapshot is installed": {func(_ *testGroup, member *testMember, _ *externalCounter) {
			member.replica.Halt(storage.ErrCorrupt)
		}, 2},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 3)
			counters := make(map[*simenv.Process]*externalCounter)
			for _, member := range g.members {
				counter := &externalCounter{}
				member.wrap = func(p *simenv.Process) StateMachine {
					counters[p] = counter
					return externalMachine{member.list, counter, p, time.Second}
				}
			}
			g.startAll()
			g.commit(300)
			g.Run(time.Second)
			_, followers := g.splitRoles()
			counter := counters[followers[0].Process()]
			test.inject(g, followers[0], counter)
			g.checkConvergence()
			if counter.fetchCount != test.expectedFetchCount {
				t.Errorf("fetch count = %d, expected %d", counter.fetchCount, test.expectedFetchCount)
			}
		})
	}
}

func TestSlowSnapshotCompletesWhileTheLogGrows(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(500)
	g.Run(time.Second)
	_, followers := g.splitRoles()
	member := followers[0]
	member.WorkLatency = 50 * time.Millisecond
	member.restartWithDisk(simenv.NewDisk())
	for deadline := g.Elapsed() + 20*time.Second; !member.replica.Status().Ready; g.Run(10 * time.Millisecond) {
		if g.commit(1); g.Elapsed() > deadline {
			t.Fatalf("status = %+v, expected to catch up", member.replica.Status())
		}
	}
	if downloadCount := member.replica.session.state.generation - 1; downloadCount != 1 {
		t.Errorf("the replica downloaded %d snapshots, expected 1", downloadCount)
	}
	g.checkConvergence()
}

func TestLostSnapshotAcknowledgmentIsRepeated(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	g.Isolate(followers[0].Name)
	g.commit(200)
	g.Run(time.Second)
	g.Heal()
	g.waitUntil(5*time.Second, "the download is complete", func() bool {
		d := followers[0].replica.session.downloads.current
		return d != nil && d.complete
	})
	g.Block(followers[0].Name, leader.Name)
	g.Run(300 * time.Millisecond)
	g.Heal()
	followers[1].Kill()
	requireErrorIs(t, g.awaitOutcome(g.propose(leader, "needs the restored replica")), nil)
}

func TestSnapshotIsNotMixedAcrossARestartOfItsSource(t *testing.T) {
	g := startTestGroup(t, 3)
	source, followers := g.splitRoles()
	receiver := followers[0]
	g.Isolate(receiver.Name)
	g.commit(200)
	g.Run(time.Second)
	g.commit(5) // A restart takes the source's state back before these.
	g.Heal()
	g.waitUntil(5*time.Second, "the first chunk is written", func() bool {
		d := receiver.replica.session.downloads.current
		return d != nil && d.writing
	})
	receiver.Pause()
	g.Run(10 * time.Millisecond)
	g.Isolate(followers[1].Name) // The source cannot rejoin, so its state stays old.
	source.restartWithDisk(source.Disk)
	g.Run(10 * time.Millisecond)
	duplicate := &chunkRequest{Address: receiver.replica.peers.makeAddress(source.replica.config.ID), DownloadID: receiver.replica.session.downloads.current.id}
	methodReadChunk.Notify(receiver.Process().Dial(source.Name), duplicate)
	g.Run(10 * time.Millisecond)
	receiver.Resume()
	g.Run(500 * time.Millisecond)
	g.Heal()
	g.checkConvergence()
}

func TestReplicaThatRepairsExternalStateBlocksNoElection(t *testing.T) {
	g := startTestGroup(t, 3)
	g.commit(100)
	g.Run(time.Second)
	corrupt, others := g.splitRoles()
	g.Isolate(corrupt.Name)
	g.propose(corrupt, "uncommitted")
	g.Run(50 * time.Millisecond)
	corrupt.wrap = func(p *simenv.Process) StateMachine {
		return externalMachine{corrupt.list, &externalCounter{fetchCount: 1}, p, time.Hour}
	}
	for _, member := range append(others, corrupt) {
		member.restartWithDisk(member.Disk)
	}
	g.Heal()
	g.commit(1)
}

func TestRestartReplaysOnlyTheEndOfALongLog(t *testing.T) {
	g := newTestGroup(t, 3)
	g.retainedLogBytes = 1 << 20
	g.startAll()
	g.commit(500)
	g.Run(time.Second)
	member := g.members[0]
	g.Isolate(member.Name)
	member.CutPower()
	member.Start()
	g.Run(time.Second)
	if commandCount := len(member.list.commands); commandCount < 400 {
		t.Errorf("the flushed state has %d of 500 commands, expected at least 400", commandCount)
	}
}

func TestLogStaysBoundedWithADeadFollower(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	followers[0].Kill()
	g.commit(500)
	g.Run(time.Second)
	segmentCount := 0
	for _, name := range leader.Disk.ListFiles() {
		if strings.HasPrefix(name, "/data/raft/log/") {
			segmentCount++
		}
	}
	if segmentCount > 4 {
		t.Errorf("the log has %d segments, expected at most 4", segmentCount)
	}
}

func TestCorruptEntryInTransitIsDropped(t *testing.T) {
	data := wal.FinishEntry(binary.AppendUvarint(wal.StartEntry(nil, wal.EntryOverride), 7), 0)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		_, err := decodeMessage(&message{Entries: []wireEntry{{1, data}}}, address{})
		requireErrorIs(t, err, storage.ErrCorrupt)
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestResponseToAnEarlierTermCausesNoSnapshot(t *testing.T) {
	g := startTestGroup(t, 3)
	leader, followers := g.splitRoles()
	slow, term := followers[0], leader.replica.Status().Term
	var delayed []func()
	g.Network.Intercept = func(from, to string, deliver func()) bool {
		isDelayed := from == leader.Name && to == slow.Name && leader.replica.session.leaderTerm != 0
		if isDelayed && leader.replica.session.leaderTerm == term {
			delayed = append(delayed, deliver)
		}
		return isDelayed
	}
	g.commit(1)
	followers[1].restartWithDisk(followers[1].Disk)
	g.waitUntil(time.Second, "the leader is elected again", func() bool { return leader.list.leader && leader.replica.Status().Term > term })
	state := slow.replica.ShareState()
	delayed[0]()
	g.Run(10 * time.Millisecond)
	g.Network.Intercept = nil
	if g.checkConvergence(); slow.replica.ShareState() != state {
		t.Errorf("%s installed a snapshot, although the leader has the whole log", slow.Name)
	}
}

// startRetainingGroup returns a group with the default Limits.PeerRetentionTime, whose log has been compacted.
func startRetainingGroup(t *testing.T) *testGroup {
	g := newTestGroup(t, 3)
	for _, member := range g.members {
		member.configure = func(config *Config) { config.Limits.PeerRetentionTime = 0 }
	}
	g.startAll()
	g.commit(300)
	g.Run(time.Second)
	return g
}

func (m *testMember) checkDownloadCount(t *testing.T, expected uint64) {
	t.Helper()
	if count := m.replica.session.disk.lastGeneration - 1; count != expected {
		t.Errorf("%s has started %d downloads, expected %d", m.Name, count, expected)
	}
}

func TestRestartedReplicaCatchesUpFromTheLog(t *testing.T) {
	g := startRetainingGroup(t)
	killed, _ := g.splitRoles()
	killed.Kill()
	for range 3 {
		g.commit(100)
		g.Run(20 * time.Second)
		leader, _ := g.splitRoles()
		leader.replica.session.run(leader.replica.session.transfer.transferToAnyFollower)
	}
	killed.Start()
	g.checkConvergence()
	killed.checkDownloadCount(t, 0)
	g.Run(time.Second)
	for _, member := range g.members {
		if count := len(member.replica.session.log.Segments); count > 6 {
			t.Errorf("the log of %s still has %d segments, expected at most 6", member.Name, count)
		}
	}
}

// diskUsageFS returns usage and err from GetDiskUsage.
type diskUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
	err   error
}

func (f *diskUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.usage, f.err }

func TestLogIsNotKeptForADeadReplicaWhileDiskSpaceIsLow(t *testing.T) {
	for name, change := range map[string]func(*diskUsageFS){
		"below the minimum":  func(f *diskUsageFS) { f.usage.AvailBytes-- },
		"GetDiskUsage fails": func(f *diskUsageFS) { f.err = errors.New("injected statfs error") },
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 3)
			disks := make(map[*testMember]*diskUsageFS)
			for _, member := range g.members {
				member.configure = func(config *Config) {
					disks[member] = &diskUsageFS{FS: config.FS, usage: vfs.DiskUsage{AvailBytes: minAvailableDiskBytes, TotalBytes: 1 << 40}}
					config.FS, config.Limits.PeerRetentionTime = disks[member], 0
				}
			}
			g.startAll()
			g.commit(300)
			leader, followers := g.splitRoles()
			followers[0].Kill()
			g.commit(300)
			g.Run(time.Second)
			// The follower is first, because it would also compact its log in response to the leader's compaction.
			for _, member := range []*testMember{followers[1], leader} {
				if count := len(member.replica.session.log.Segments); count <= 6 {
					t.Fatalf("with enough disk space, the log of %s has %d segments, expected more than 6", member.Name, count)
				}
				change(disks[member])
				g.Run(time.Second)
				if count := len(member.replica.session.log.Segments); count > 6 {
					t.Fatalf("with low disk space, the log of %s has %d segments, expected at most 6", member.Name, count)
				}
			}
			followers[0].Start()
			g.checkConvergence()
			followers[0].checkDownloadCount(t, 1)
		})
	}
}

func TestLogIsKeptDuringADownloadAndAChangeOfLeader(t *testing.T) {
	g := startRetainingGroup(t)
	_, followers := g.splitRoles()
	receiver := followers[0]
	receiver.wrap = func(p *simenv.Process) StateMachine {
		return externalMachine{receiver.list, &externalCounter{fetchCount: 1}, p, 2 * exportIdleTimeout}
	}
	receiver.restartWithDisk(simenv.NewDisk())
	g.waitUntil(10*time.Second, "the download starts", func() bool { return receiver.replica.session != nil && receiver.replica.session.downloads.isBusy() })
	g.Run(exportIdleTimeout + 5*time.Second)
	g.commit(200)
	receiver.Pause()
	leader, _ := g.splitRoles()
	g.Run(time.Second)
	leader.replica.session.run(leader.replica.session.transfer.transferToAnyFollower)
	g.Run(time.Second)
	receiver.Resume()
	g.Run(exportIdleTimeout)
	g.checkConvergence()
	receiver.checkDownloadCount(t, 1)
}

func TestOfferThatCrossesTheAcknowledgmentStartsNoDownload(t *testing.T) {
	g := startRetainingGroup(t)
	_, followers := g.splitRoles()
	receiver := followers[0]
	receiver.restartWithDisk(simenv.NewDisk())
	g.Network.Intercept = func(from, _ string, deliver func()) bool {
		if from == receiver.Name {
			receiver.Process().After(2*tickInterval, deliver)
		}
		return from == receiver.Name
	}
	for range 200 {
		g.commit(1)
		g.Run(tickInterval)
	}
	receiver.checkDownloadCount(t, 1)
	g.checkConvergence()
}

func TestLongDownloadOutlastsAShortOutageOfItsSource(t *testing.T) {
	g := startRetainingGroup(t)
	_, followers := g.splitRoles()
	receiver := followers[0]
	receiver.WorkLatency = time.Second
	receiver.restartWithDisk(simenv.NewDisk())
	g.waitUntil(time.Minute, "the download starts", func() bool { return receiver.replica.session != nil && receiver.replica.session.downloads.isBusy() })
	g.Run(15 * time.Second)
	g.Isolate(receiver.Name)
	g.Run(chunkTimeout + 2*time.Second)
	g.Heal()
	receiver.WorkLatency = 0
	g.checkConvergence()
	receiver.checkDownloadCount(t, 1)
}
