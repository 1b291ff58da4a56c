package walarchive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"testing"
)

var errInjected = errors.New("injected failure")

// pausingStore gives control to the scheduler before each call, and fails some calls before or after their effect.
type pausingStore struct {
	*interleaving
	yield func(struct{}) bool
	// writer labels the entries of the append in progress.
	writer string
}

func (s *pausingStore) runCall(call func() error) error {
	if !s.yield(struct{}{}) {
		return context.Canceled
	}
	switch s.random.IntN(100) {
	case 0:
		return errInjected
	case 1:
		_ = call() // The response is lost.
		return errInjected
	}
	return call()
}

func (s *pausingStore) Create(ctx context.Context, incarnation uint64, name string, data []byte) error {
	return s.runCall(func() error {
		err := s.store.Create(ctx, incarnation, name, data)
		if _, isRepeated := s.firstWriters[name]; err == nil && isRepeated && strings.Contains(name, "/log/") {
			s.counts["objects at pruned names"]++
		} else if err == nil && !isRepeated {
			s.firstWriters[name] = s.writer
		}
		return err
	})
}

func (s *pausingStore) Get(ctx context.Context, name string) (data []byte, err error) {
	err = s.runCall(func() (err error) {
		data, err = s.store.Get(ctx, name)
		return err
	})
	return data, err
}

func (s *pausingStore) List(ctx context.Context, prefix, startAfter string, limit int) (names []string, incarnation uint64, err error) {
	err = s.runCall(func() (err error) {
		names, incarnation, err = s.store.List(ctx, prefix, startAfter, limit)
		return err
	})
	return names, incarnation, err
}

func (s *pausingStore) Delete(ctx context.Context, name string) error {
	return s.runCall(func() error { return s.store.Delete(ctx, name) })
}

// interleaving runs writers, pruners, readers and a scrubber of one archive as coroutines. Nothing corrupts the store.
type interleaving struct {
	t      *testing.T
	random *rand.Rand
	store  *MemoryStore
	direct *Archive // bypasses the scheduler
	// firstWriters has the label of the first create of each name. A later create of the name follows its pruning.
	firstWriters map[string]string
	// objectNames has the name of the object that each label was used for.
	objectNames map[string]string
	// hasSnapshot is true for the generations whose snapshot has been committed.
	hasSnapshot map[uint64]bool
	counts      map[string]int
}

// requireExpected accepts the errors that a race or an injected failure can cause.
func (w *interleaving) requireExpected(err error, expected ...error) {
	w.t.Helper()
	for _, candidate := range append(expected, nil, errInjected, context.Canceled) {
		if errors.Is(err, candidate) {
			return
		}
	}
	w.t.Fatalf("unexpected error: %v", err)
}

// runLeader appends from the head that it has found, however long it is paused, as a cloned group would.
func (w *interleaving) runLeader(ctx context.Context, archive *Archive, store *pausingStore) {
	head, err := archive.FindHead(ctx)
	if head.IsCorrupt {
		w.t.Fatalf("the head %+v is reported as corrupt", head)
	}
	for err == nil {
		// Appends are slow, so that snapshots often overtake a leader between finding the head and its create.
		for range w.random.IntN(1 + 200*w.random.IntN(2)*w.random.IntN(2)) {
			store.yield(struct{}{})
		}
		generation := head.Generation
		position := logPosition{generation, head.Last.Index + 1}
		if generation == 0 || w.random.IntN(100) == 0 {
			generation++
			position = logPosition{generation, 0}
		}
		w.counts["appends"]++
		store.writer = fmt.Sprint("writer", w.counts["appends"])
		name := archive.names.formatLogName(position)
		w.objectNames[store.writer] = name
		batch := makeBatch(head.Last, 1+w.random.IntN(3), store.writer)
		batch.IsSuspended = !w.hasSnapshot[generation]
		head, err = archive.Append(ctx, head, generation, batch)
		if err != nil {
			break
		}
		w.counts["acknowledged appends"]++
		if newest, _, _ := w.direct.findNewestPosition(ctx); w.firstWriters[name] != store.writer || newest != position {
			w.t.Fatalf("the append of %s is acknowledged, but its first writer is %s and the newest object is %v", name, w.firstWriters[name], newest)
		}
	}
	w.requireExpected(err, ErrHeadChanged)
}

func makePartContent(name string) []byte { return bytes.Repeat([]byte(name), 3) }

func (w *interleaving) runSnapshotWriter(ctx context.Context, archive *Archive, _ *pausingStore) {
	head, err := archive.FindHead(ctx)
	if err != nil || head.Generation == 0 {
		w.requireExpected(err)
		return
	}
	writer, err := archive.BeginSnapshot(ctx)
	for count := 0; err == nil && count < 3; count++ {
		// Parts leave the snapshots and return, so a writer needs content that a paused pruner is about to delete.
		if name := fmt.Sprint("part", w.random.IntN(6)); !writer.ReusePart(name) {
			err = writer.AddPart(ctx, name, makePartContent(name))
		}
	}
	if err == nil {
		_, err = writer.Commit(ctx, SnapshotInfo{Generation: head.Generation, Index: head.Last.Index, KeepsPrevious: w.random.IntN(20) == 0})
	}
	if err == nil {
		w.hasSnapshot[head.Generation] = true
		w.counts["snapshots"]++
	}
	w.requireExpected(err, ErrHeadChanged)
}

// runLogReader replays from any index, as a replica with an old disk does.
func (w *interleaving) runLogReader(ctx context.Context, archive *Archive, _ *pausingStore) {
	head, err := archive.FindHead(ctx)
	if err == nil && head.Generation != 0 {
		err = w.replayLog(ctx, archive, head, head.Last.Index-min(head.Last.Index, 1+w.random.Uint64N(30)))
	}
	w.requireExpected(err, ErrPruned)
}

func (w *interleaving) replayLog(ctx context.Context, archive *Archive, head Head, afterIndex uint64) error {
	for afterIndex < head.Last.Index {
		batch, err := archive.ReadLog(ctx, head.Generation, afterIndex, 100)
		if err != nil {
			return err
		}
		if batch.Previous.Index > afterIndex || batch.Last.Index <= afterIndex || !batch.hasConsistentIndexes() {
			w.t.Fatalf("the batch after index %d is %+v", afterIndex, batch)
		}
		for _, entry := range batch.Entries {
			writer, _, _ := strings.Cut(string(entry.Data), " ")
			if name := w.objectNames[writer]; w.firstWriters[name] != writer {
				w.t.Fatalf("ReadLog returned the entry %q, which a fenced writer has left at the pruned name %s", entry.Data, name)
			}
		}
		afterIndex = batch.Last.Index
	}
	return nil
}

// restoreGroup reads the newest snapshot and the log after it.
func (w *interleaving) restoreGroup(ctx context.Context, archive *Archive) error {
	snapshot, err := archive.FindSnapshot(ctx)
	if err != nil || snapshot == nil {
		return err
	}
	for _, name := range snapshot.ListParts("") {
		data, err := snapshot.ReadPart(ctx, name)
		if err != nil {
			return err
		}
		if !bytes.Equal(data, makePartContent(name)) {
			w.t.Fatalf("the part %s contains %q", name, data)
		}
	}
	head, err := archive.FindHead(ctx)
	if err != nil || head.Generation != snapshot.Generation {
		return err
	}
	return w.replayLog(ctx, archive, head, snapshot.Index)
}

func (w *interleaving) runRestorer(ctx context.Context, archive *Archive, _ *pausingStore) {
	w.requireExpected(w.restoreGroup(ctx, archive), ErrPruned)
}

func (w *interleaving) runScrubber(ctx context.Context, archive *Archive, _ *pausingStore) {
	scrubber := archive.NewScrubber(0)
	for ctx.Err() == nil {
		w.requireExpected(scrubber.Step(ctx))
	}
}

func (w *interleaving) run(stepCount int) {
	ctx, cancel := context.WithCancel(context.Background())
	type actor struct {
		step       func() (struct{}, bool)
		resumeStep int
	}
	var actors []*actor
	for _, run := range []func(context.Context, *Archive, *pausingStore){
		w.runLeader, w.runLeader, w.runLeader, w.runSnapshotWriter, w.runSnapshotWriter, w.runSnapshotWriter,
		w.runLogReader, w.runLogReader, w.runRestorer, w.runScrubber,
	} {
		step, stop := iter.Pull(func(yield func(struct{}) bool) {
			store := &pausingStore{interleaving: w, yield: yield}
			for archive := newTestArchive(w.t, store, 1); ctx.Err() == nil; {
				run(ctx, archive, store)
			}
		})
		defer stop()
		actors = append(actors, &actor{step: step})
	}
	defer cancel()
	for stepNumber := range stepCount {
		selected := actors[w.random.IntN(len(actors))]
		switch {
		case selected.resumeStep > stepNumber:
		case w.random.IntN(40) == 0:
			selected.resumeStep = stepNumber + w.random.IntN(1000)
		case w.random.IntN(3000) == 0:
			w.store.Restart()
		default:
			objectCount := len(w.store.names)
			selected.step()
			if len(w.store.names) != objectCount {
				requireErrorIs(w.t, w.restoreGroup(ctx, w.direct), nil)
			}
		}
	}
}

// TestArchiveStaysCompleteUnderAnyPause pauses each caller between any two store calls. After every change of the store
// a restore must succeed, no append may be acknowledged twice, and no race may be reported as corruption.
func TestArchiveStaysCompleteUnderAnyPause(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(50) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			store := NewMemoryStore()
			w := &interleaving{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), store: store, direct: newTestArchive(t, store, 1),
				firstWriters: map[string]string{}, objectNames: map[string]string{}, hasSnapshot: map[uint64]bool{}, counts: counts,
			}
			w.run(20000)
		})
	}
	t.Log(counts)
	for _, event := range []string{"acknowledged appends", "snapshots", "objects at pruned names"} {
		if counts[event] < 100 {
			t.Errorf("the schedules contain %d %s, expected at least 100", counts[event], event)
		}
	}
}
