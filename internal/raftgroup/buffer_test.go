package raftgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/sim/simenv"
	"heliotrope.example/mtca/internal/testutil"
)

// bufferedListMachine is a listMachine for Config.BufferWrites.
type bufferedListMachine struct{ *testMember }

func (m bufferedListMachine) Load(state pebble.Reader) error { return m.list.Load(state) }
func (m bufferedListMachine) SetLeader(leader bool)          { m.list.SetLeader(leader) }

func (m bufferedListMachine) Apply(_ *pebble.Batch, command []byte) (any, error) {
	index := len(m.list.commands)
	m.list.commands = append(m.list.commands, string(command))
	m.replica.Buffer().Set(fmt.Appendf(nil, "c%08d", index), command)
	return index, nil
}

func startBufferedGroup(t *testing.T, segmentBytes int64) *testGroup {
	g := newTestGroup(t, 3)
	for _, member := range g.members {
		member.wrap = func(*simenv.Process) StateMachine { return bufferedListMachine{member} }
		member.configure = func(config *Config) { config.BufferWrites, config.Limits.SegmentBytes = true, segmentBytes }
		member.Start()
	}
	return g
}

func TestReplicasFlushTheirBuffersAtDifferentEntries(t *testing.T) {
	g := startBufferedGroup(t, 16<<20)
	g.commandPadding = 32 << 10
	flushCounts := make(map[uint64]int) // the replicas that flushed, by applied index
	lastIndexes := make([]uint64, len(g.members))
	for range 400 {
		g.commit(1)
		for i, member := range g.members {
			if session := member.replica.session; session.opened {
				flushed, err := session.state.readFlushedRecord()
				if testutil.RequireNoError(t, err); flushed.Position.Index > max(lastIndexes[i], 1) {
					lastIndexes[i] = flushed.Position.Index
					flushCounts[lastIndexes[i]]++
				}
			}
		}
	}
	commonCount := 0
	for _, count := range flushCounts {
		commonCount += count / len(g.members)
	}
	if len(flushCounts) < 12 || commonCount > 1 {
		t.Errorf("the numbers of replicas that flushed at each index are %v", flushCounts)
	}
}

func TestSnapshotWithoutTheBufferIsCompletedFromTheLog(t *testing.T) {
	g := startBufferedGroup(t, 1<<10)
	for _, member := range g.members {
		g.commit(200)
		g.Run(time.Second)
		g.commit(3)
		member.restartWithDisk(simenv.NewDisk())
		g.checkConvergence()
	}
	for _, member := range g.members {
		member.CutPower()
		member.Start()
	}
	g.checkConvergence()
}

// TestFailedBufferFlushIsAtomic fails every write from a random one on, and then cuts the power.
func TestFailedBufferFlushIsAtomic(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	config := &Config{Logger: slog.New(slog.DiscardHandler), BufferWrites: true, TunePebble: func(options *pebble.Options) {
		options.MemTableSize, options.L0CompactionThreshold = 64<<10, 1
	}}
	flushedIndex := uint64(1)
	for round := range 150 {
		var remainingWrites atomic.Int64
		remainingWrites.Store(1 << 60)
		fileSystem := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingWrites.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		state, err := openStateStore(config, newFence(fileSystem, func(error) {}), "state", round == 0)
		testutil.RequireNoError(t, err)
		applied, err := state.readFlushedRecord()
		if err != nil || applied.Position.Index < flushedIndex {
			t.Fatalf("round %d: applied index %d after a flush of index %d, error %v", round, applied.Position.Index, flushedIndex, err)
		}
		for _, table := range []string{"a", "b"} {
			var keys []string
			err := state.buffer.Scan([]byte(table), []byte("c"), func(key, _ []byte) (bool, error) {
				keys = append(keys, string(key[1:]))
				return true, nil
			})
			if index := applied.Position.Index; err != nil || index > 1 && strings.Join(keys, "") != string(binary.BigEndian.AppendUint64(nil, index)) {
				t.Fatalf("round %d: table %s has the keys %q at index %d, error %v", round, table, keys, index, err)
			}
		}

		remainingWrites.Store(random.Int64N(100))
		for err == nil {
			applied.Position.Index++
			err = errors.Join(state.update(&applied, func(*pebble.Batch) error {
				for _, table := range []string{"a", "b"} {
					key := binary.BigEndian.AppendUint64([]byte(table), applied.Position.Index)
					state.buffer.Set(key, nil)
					state.buffer.DeleteRange([]byte(table), key)
				}
				return nil
			}), state.flush())
			if err == nil {
				flushedIndex = applied.Position.Index
			}
		}
		requireErrorIs(t, err, ErrStorage)
		if err := state.close(); err != nil {
			t.Logf("round %d: closing: %v", round, err)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (round % 3), RNG: random})
	}
	if flushedIndex == 1 {
		t.Error("no flush succeeded")
	}
}
