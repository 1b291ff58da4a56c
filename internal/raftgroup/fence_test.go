package raftgroup

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/raftgroup/storage"
	"heliotrope.example/mtca/internal/rpc"
)

// TestFenceSurvivesFailuresOfBackgroundWork fails every write from a random one on, while Pebble
// flushes and compacts concurrently, which the simulation leaves out.
func TestFenceSurvivesFailuresOfBackgroundWork(t *testing.T) {
	var remainingWrites atomic.Int64
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingWrites.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	config := &Config{Logger: slog.New(slog.DiscardHandler), TunePebble: func(options *pebble.Options) {
		options.MemTableSize, options.L0CompactionThreshold = 64<<10, 1
	}}
	random := rand.New(rand.NewPCG(1, 0))
	var flushedIndex uint64
	for round := range 60 {
		remainingWrites.Store(1 << 60)
		opened, err := statedb.Open(config.makeDatabaseConfig(), statedb.NewFence(fileSystem, func(error) {}), "state", round == 0)
		if err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		state, machine := &stateStore{DB: opened}, &recordMachine{}
		applied, err := state.readFlushedRecord()
		if err := errors.Join(err, machine.Load(state.Pebble)); err != nil || applied.Position.Index != machine.commandCount+1 || applied.Position.Index < flushedIndex {
			t.Fatalf("round %d: applied index %d with %d commands after a flush of index %d, error %v",
				round, applied.Position.Index, machine.commandCount, flushedIndex, err)
		}

		remainingWrites.Store(random.Int64N(300))
		// Writers must not block after the failure either.
		for countdown := 300; countdown > 0; {
			applied.Position.Index++
			applyRandomCommand(t, state, machine, &applied)
			if state.Fence.GetError() != nil {
				countdown--
			} else if random.IntN(200) == 0 && state.Flush() == nil {
				flushedIndex = applied.Position.Index
			}
		}
		requireErrorIs(t, state.Flush(), storage.ErrStorage)
		if err := state.Close(); err != nil {
			t.Logf("round %d: closing: %v", round, err)
		}
	}
	if flushedIndex == 0 {
		t.Error("no flush succeeded")
	}
}

func applyRandomCommand(t *testing.T, state *stateStore, machine *recordMachine, applied *appliedRecord) {
	t.Helper()
	command := make([]byte, 500)
	_, _ = rand.NewChaCha8([32]byte{byte(machine.commandCount), byte(machine.commandCount >> 8)}).Read(command) // It never fails.
	batch := state.Pebble.NewIndexedBatch()
	_, err := machine.Apply(batch, command)
	if err := errors.Join(err, state.CommitBatch(batch, rpc.Encode(applied)), batch.Close()); err != nil {
		t.Fatal(err)
	}
}
