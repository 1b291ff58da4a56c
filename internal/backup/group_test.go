package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

const testTimeout = 2 * time.Minute

// setMachine stores each command as a key.
type setMachine struct{ keys map[string]bool }

func (m *setMachine) Load(state pebble.Reader) error {
	iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: []byte{0x20}})
	if err != nil {
		return err
	}
	m.keys = make(map[string]bool)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		m.keys[string(iterator.Key())] = true
	}
	return iterator.Close()
}

func (m *setMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	m.keys[string(command)] = true
	return nil, batch.Set(command, nil, nil)
}

func (*setMachine) SetLeader(bool) {}

// faultyDirectory fails its writes while isDown.
type faultyDirectory struct {
	Directory
	isDown atomic.Bool
}

func (d *faultyDirectory) PutObject(ctx context.Context, key string, data []byte) error {
	if d.isDown.Load() {
		return errors.New("the destination is down")
	}
	return d.Directory.PutObject(ctx, key, data)
}

func newRepository(t *testing.T) (*Repository, *faultyDirectory) {
	destination := &faultyDirectory{Directory: Directory(t.TempDir())}
	return &Repository{Destination: destination, Identity: Identity{"ca", "group"}}, destination
}

// testGroup is three replicas with writers.
type testGroup struct {
	t           *testing.T
	repository  *Repository
	loops       []*eventloop.Runner
	replicas    []*raftgroup.Replica
	writers     []*Writer
	stopWriters func()
	urgentCount atomic.Uint64
	keys        []string // acknowledged, in ascending order
}

func startGroup(t *testing.T, repository *Repository) *testGroup {
	g := &testGroup{t: t, repository: repository}
	muxes, peers := []*rpc.Mux{rpc.NewMux(), rpc.NewMux(), rpc.NewMux()}, make(map[uint64]rpc.Caller)
	for i, mux := range muxes {
		peers[uint64(i+1)] = rpc.LocalCaller{Mux: mux, Role: rpc.RoleShard}
	}
	for i, mux := range muxes {
		loop := eventloop.New()
		t.Cleanup(loop.Stop)
		replica, err := raftgroup.Start(raftgroup.Config{
			Loop: loop, FS: vfs.NewMem(), Directory: "raft", Group: "group", ID: uint64(i + 1), Peers: peers, Mux: mux,
			StateMachine: new(setMachine), Logger: slog.New(slog.DiscardHandler),
			Limits: raftgroup.Limits{SegmentBytes: 4 << 10, RetainedLogBytes: 64 << 10},
		})
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { loop.Run(replica.Stop) })
		g.loops, g.replicas = append(g.loops, loop), append(g.replicas, replica)
	}
	return g
}

// startWriters replaces the writers.
func (g *testGroup) startWriters(snapshotInterval time.Duration) {
	if g.stopWriters != nil {
		g.stopWriters()
	}
	ctx, cancel := context.WithCancel(context.Background())
	writers := make([]*Writer, len(g.replicas))
	for i, replica := range g.replicas {
		writers[i] = StartWriter(ctx, Config{
			Source: Source{Replica: replica, UrgentCount: &g.urgentCount}, Repository: g.repository, SnapshotInterval: snapshotInterval,
			GenerationCount: 2, Logger: slog.New(slog.DiscardHandler), WrittenBytes: prometheus.NewCounter(prometheus.CounterOpts{}),
		})
	}
	g.writers, g.stopWriters = writers, func() {
		cancel()
		for _, writer := range writers {
			writer.Wait()
		}
	}
	g.t.Cleanup(g.stopWriters)
}

func (g *testGroup) waitForLeader() (index int) {
	testutil.WaitUntil(g.t, testTimeout, func() error {
		if index = slices.IndexFunc(g.replicas, func(r *raftgroup.Replica) bool { return r.Status().Leader }); index < 0 {
			return rpc.ErrNotLeader
		}
		return nil
	})
	return index
}

// writeKeys commits count keys of at least byteCount bytes, each in an entry of its own.
func (g *testGroup) writeKeys(count, byteCount int) {
	for range count {
		key := fmt.Sprintf("key-%06d-%0*s", len(g.keys), byteCount, rand.Text())
		testutil.WaitUntil(g.t, testTimeout, func() error {
			index, result := g.waitForLeader(), make(chan error, 1)
			g.loops[index].Post(func() { g.replicas[index].Propose([]byte(key), func(_ any, err error) { result <- err }) })
			return <-result
		})
		g.keys = append(g.keys, key)
	}
}

// waitForStatus starts rounds until the leader's status satisfies isExpected.
func (g *testGroup) waitForStatus(isExpected func(*Status) bool) {
	g.t.Helper()
	testutil.WaitUntil(g.t, testTimeout, func() error {
		g.urgentCount.Add(1)
		if status := g.writers[g.waitForLeader()].GetStatus(); status == nil || !isExpected(status) {
			return fmt.Errorf("the status is %+v", status)
		}
		return nil
	})
}

func (g *testGroup) waitUntilBackedUp() {
	g.t.Helper()
	startTime := time.Now()
	g.waitForStatus(func(status *Status) bool { return status.Time.After(startTime) && status.Error == "" })
}

func (g *testGroup) listGenerations() []*generation {
	return testutil.Must(g.repository.listGenerations(g.t.Context()))
}

// requireRestore checks that a restore from the generation with name has exactly the acknowledged keys.
func (g *testGroup) requireRestore(name string) {
	g.t.Helper()
	keys, _, err := restoreKeys(g.t, g.repository, name, false)
	if err != nil || !slices.Equal(keys, g.keys) {
		g.t.Fatalf("restored %d keys with the error %v, expected %d keys", len(keys), err, len(g.keys))
	}
}

func restoreKeys(t *testing.T, repository *Repository, name string, isLossAccepted bool) ([]string, *Report, error) {
	selection, err := repository.Select(t.Context(), name)
	if err != nil {
		return nil, nil, err
	}
	machine := new(setMachine)
	restorer := testutil.Must(raftgroup.NewRestorer(raftgroup.Config{
		FS: vfs.NewMem(), Directory: "raft", Group: "group", StateMachine: machine, Logger: slog.New(slog.DiscardHandler),
	}))
	report, err := selection.Restore(t.Context(), restorer, nil, isLossAccepted)
	testutil.RequireNoError(t, restorer.Close())
	return slices.Sorted(maps.Keys(machine.keys)), report, err
}
