package state

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sim/loggen"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const testTime = 1_800_000_000

// testMachine is one state machine without Raft.
type testMachine struct {
	*Machine
	database *pebble.DB
}

func newTestMachine(t testing.TB, fs vfs.FS, directory string) *testMachine {
	t.Helper()
	store, storeErr := logstore.Open(logstore.Options{Tiles: tilestore.Options{FS: fs, Directory: fs.PathJoin(directory, "logs")}})
	database, databaseErr := pebble.Open(fs.PathJoin(directory, "state"), &pebble.Options{FS: fs, DisableWAL: true, Logger: testLogger{t}})
	if err := errors.Join(storeErr, databaseErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(store.Close(), database.Close()); err != nil {
			t.Error(err)
		}
	})
	m := &testMachine{&Machine{store: store}, database}
	if err := m.Load(database); err != nil {
		t.Fatal(err)
	}
	return m
}

// testLogger drops Pebble's informational messages.
type testLogger struct{ testing.TB }

func (testLogger) Infof(string, ...any) {}

func (m *testMachine) applyEncoded(encoded []byte) (any, error) {
	batch := m.database.NewIndexedBatch()
	defer batch.Close()
	result, err := m.Apply(batch, encoded)
	return result, errors.Join(err, batch.Commit(pebble.NoSync))
}

func (m *testMachine) mustApply(t testing.TB, c Command) any {
	t.Helper()
	if c.Time == 0 {
		c.Time = testTime
	}
	result, err := m.applyEncoded(rpc.Encode(&c))
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// newRun returns a run of realistic entries that were built just before testTime.
func newRun(t testing.TB, firstSequence, count uint64) *sequencerapi.Run {
	t.Helper()
	source, err := loggen.NewEntrySource("\x01", firstSequence+count, time.Unix(testTime, 0))
	if err != nil {
		t.Fatal(err)
	}
	run := &sequencerapi.Run{FirstSequence: firstSequence}
	for _, entry := range source.Generate(new(loggen.EntryBuffer), firstSequence, firstSequence+count) {
		run.Entries = append(run.Entries, sequencerapi.RunEntry{Entry: entry, LeafHash: mtc.HashLeaf(entry), Deadline: testTime})
	}
	return run
}

func (m *testMachine) newSeal() *Seal {
	return &Seal{LogNumber: 1, Size: m.getCurrentLog().Size, Root: m.getCurrentLog().Root}
}

func TestReplicaWithAFlippedBitRejectsTheSeal(t *testing.T) {
	healthy, faulty := newTestMachine(t, vfs.NewMem(), "/"), newTestMachine(t, vfs.NewMem(), "/")
	run := newRun(t, 0, 5)
	healthy.mustApply(t, Command{Run: run})
	run.Entries[2].LeafHash[0] ^= 1
	faulty.mustApply(t, Command{Run: run})
	if _, err := faulty.applyEncoded(rpc.Encode(&Command{Seal: healthy.newSeal()})); !errors.Is(err, tilestore.ErrConflict) {
		t.Fatalf("applying the majority's seal: %v, expected a conflict", err)
	}
}

func TestCompressedRunsHaveTheEffectOfPlainOnes(t *testing.T) {
	plain, compressed := newTestMachine(t, vfs.NewMem(), "/"), newTestMachine(t, vfs.NewMem(), "/")
	runs := []*sequencerapi.Run{newRun(t, 0, 300), newRun(t, 300, 1), newRun(t, 301, 0), newRun(t, 301, 100)}
	for _, run := range runs {
		plain.mustApply(t, Command{Run: run})
		if _, err := compressed.applyEncoded(EncodeRunCommand(run, testTime)); err != nil {
			t.Fatal(err)
		}
	}
	entries, err := compressed.getCurrentStore().Tiles.ReadEntries(0, 401) // Later runs have reused the buffer of the first.
	if root := mtc.HashLeaves(tilestore.HashEntries(entries)); err != nil || root != plain.getCurrentLog().Root || compressed.MaxNotAfter == 0 {
		t.Errorf("the entries have root %v and error %v, expected %v", root, err, plain.getCurrentLog().Root)
	}
	if size, plainSize := len(EncodeRunCommand(runs[0], testTime)), len(rpc.Encode(runs[0])); size > plainSize/2 {
		t.Errorf("a run of %d bytes has a command of %d, expected at most half", plainSize, size)
	}
	if _, err := compressed.applyEncoded(rpc.Encode(&Command{CompressedRun: []byte{10, 0}})); err == nil {
		t.Error("a truncated block was applied, expected an error")
	}
}

func TestSealsOnlyGrow(t *testing.T) {
	m := newTestMachine(t, vfs.NewMem(), "/")
	m.mustApply(t, Command{Run: newRun(t, 0, 2)})
	first := m.newSeal()
	m.mustApply(t, Command{Seal: first})
	m.mustApply(t, Command{Run: newRun(t, 2, 2)})
	m.mustApply(t, Command{Time: testTime - 100, Seal: m.newSeal()})
	if _, isRejected := m.mustApply(t, Command{Seal: first}).(Rejection); !isRejected {
		t.Error("an earlier seal was accepted again")
	}
	if sealed := m.getCurrentLog().Seal; sealed.Size != 4 || sealed.Timestamp != testTime {
		t.Errorf("after the clock stepped back the seal is %+v, expected size 4 and timestamp %d", sealed, testTime)
	}
}

func TestFirstBatchRecordWins(t *testing.T) {
	m := newTestMachine(t, vfs.NewMem(), "/")
	m.mustApply(t, Command{Run: newRun(t, 0, 2)})
	certify := func(end uint64, checkpoint string) (isAccepted bool) {
		record := sequencerapi.BatchRecord{LogNumber: 1, End: end}
		return m.mustApply(t, Command{Certification: &Certification{Record: record, Checkpoint: []byte(checkpoint)}}) == nil
	}
	unsealed := certify(2, "unsealed")
	m.mustApply(t, Command{Seal: m.newSeal()})
	accepted := []bool{unsealed, certify(1, "partial"), certify(2, "first"), certify(2, "second")}
	if !slices.Equal(accepted, []bool{false, false, true, false}) || string(m.published[0].Checkpoint) != "first" {
		t.Errorf("accepted %v and published %q, expected only the first record for the seal", accepted, m.published[0].Checkpoint)
	}
}

func TestLeaderClockAloneDeletesNothing(t *testing.T) {
	m := newTestMachine(t, vfs.NewMem(), "/")
	for i, now := range []int64{testTime, testTime + 365*DaySeconds} {
		start, end := uint64(i), uint64(i+1)
		m.mustApply(t, Command{Run: newRun(t, start, 1)})
		m.mustApply(t, Command{Seal: m.newSeal()})
		m.mustApply(t, Command{Certification: &Certification{Record: sequencerapi.BatchRecord{LogNumber: 1, Start: start, End: end}}})
		m.mustApply(t, Command{Time: now, Landmark: &sequencerapi.LandmarkRecord{LogNumber: 1, Number: end, Size: end}})
	}
	latest := m.events.GetLatestLandmark(1)
	if expiredSize := m.getCurrentLog().ExpiredSize; latest.Number != 2 || expiredSize != 0 || latest.Expiry > testTime+2*MaxLifetimeSeconds {
		t.Errorf("after the leader's clock stepped a year: landmark %+v, expired size %d", latest, expiredSize)
	}
}

// FuzzApply checks that whatever command is applied, a restart loads the state that was in memory.
func FuzzApply(f *testing.F) {
	for _, seed := range []Command{
		{Run: newRun(f, 1, 3)}, {Run: newRun(f, 9, 1)}, {Seal: &Seal{LogNumber: 1, Size: 2}}, {HaltReason: "test"}, {CRL: &CRLRecord{}},
		{NextLog: &sequencerapi.NextLogRequest{LogNumber: 1, Abandon: true}}, {Restore: &sequencerapi.RestoreStep{Resume: true}},
		{Revocation: &RevocationCommand{BlockedKey: &sequencerapi.BlockedKey{}}}, {Landmark: &sequencerapi.LandmarkRecord{LogNumber: 1, Number: 1, Size: 1}},
	} {
		seed.Time = testTime
		f.Add(rpc.Encode(&seed))
	}
	firstRun := newRun(f, 0, 2)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		// Commands come from the leader; the decoder trusts the lengths of their lists.
		if rest, err := new(rpc.Empty).UnmarshalMsg(encoded); err != nil || len(rest) > 0 {
			return
		}
		m := newTestMachine(t, vfs.NewMem(), "/")
		m.mustApply(t, Command{Run: firstRun})
		if _, err := m.applyEncoded(encoded); err != nil {
			return
		}
		restarted := Machine{store: m.store}
		if err := restarted.Load(m.database); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(rpc.Encode(&restarted.summary), rpc.Encode(&m.summary)) || len(restarted.blockedKeys) != len(m.blockedKeys) {
			t.Fatalf("a restart loads %+v, expected %+v", restarted.summary, m.summary)
		}
	})
}

// BenchmarkApplyRun measures the time per entry on the event loop of a replica, and that of
// compressing and writing the entries off the loop.
func BenchmarkApplyRun(b *testing.B) {
	const runEntries = 256
	m, run := newTestMachine(b, vfs.Default, b.TempDir()), newRun(b, 0, 4096)
	var applyTime, syncTime time.Duration
	var sequence uint64
	for b.Loop() {
		for entries := range slices.Chunk(run.Entries, runEntries) {
			encoded := EncodeRunCommand(&sequencerapi.Run{FirstSequence: sequence, Entries: entries}, testTime)
			sequence += runEntries
			start := time.Now()
			if _, err := m.applyEncoded(encoded); err != nil {
				b.Fatal(err)
			}
			applyTime += time.Since(start)
		}
		start := time.Now()
		if err := m.store.Sync(); err != nil {
			b.Fatal(err)
		}
		syncTime += time.Since(start)
	}
	if m.getCurrentLog().Size != sequence || m.MaxNotAfter == 0 {
		b.Fatalf("the log has %d of %d entries, with the latest notAfter %d", m.getCurrentLog().Size, sequence, m.MaxNotAfter)
	}
	b.ReportMetric(float64(applyTime)/float64(sequence), "loop-ns/entry")
	b.ReportMetric(float64(syncTime)/float64(sequence), "sync-ns/entry")
}

// The group of an interrupted copy may be lost, and its successor certify the same entries in other rounds.
func TestCopiedBatchRecordsOfALostHistoryAreReplaced(t *testing.T) {
	for _, stale := range []sequencerapi.BatchRecord{{LogNumber: 1, End: 1}, {LogNumber: 1, End: 2, IsAbandoned: true}, {LogNumber: 1, End: 3}} {
		m := newTestMachine(t, vfs.NewMem(), "/")
		if err := errors.Join(m.RecordCopiedEnd(mtc.NewSerial(1, stale.End)), m.getCurrentStore().Batches.Append(&stale)); err != nil {
			t.Fatal(err)
		}
		m.mustApply(t, Command{Run: newRun(t, 0, 2)})
		m.mustApply(t, Command{Seal: m.newSeal()})
		m.mustApply(t, Command{Certification: &Certification{Record: sequencerapi.BatchRecord{LogNumber: 1, End: 2}}})
		if stored, err := m.getCurrentStore().Batches.Read(0); err != nil || stored.End != 2 || stored.IsAbandoned {
			t.Errorf("the store has the record %+v with error %v, expected the committed one", stored, err)
		}
	}
}

// A replay that deferred more than the original did would shift the positions of all later events.
func TestCommandOfAnEarlierReleaseDefersNoRenewalWindow(t *testing.T) {
	for _, defersAllKinds := range []bool{false, true} {
		m := newTestMachine(t, vfs.NewMem(), "/")
		m.mustApply(t, Command{Run: newRun(t, 0, 5)})
		m.getCurrentLog().CertifiedSize = 5
		event := sequencerapi.Event{Position: m.NextEvent, RenewalWindow: &sequencerapi.RenewalWindow{Start: mtc.NewSerial(1, 0), End: mtc.NewSerial(1, 5), WindowEnd: 1}}
		batch := m.database.NewIndexedBatch()
		if err := errors.Join(m.addEvent(batch, event), batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			t.Fatal(err)
		}
		m.mustApply(t, Command{HaltReason: "rollback"})
		m.mustApply(t, Command{Restore: &sequencerapi.RestoreStep{DiscardedEvent: &event, DefersAllKinds: defersAllKinds}})
		if m.NextEvent != event.Position || m.HasDeferredEvents != defersAllKinds {
			t.Errorf("with DefersAllKinds %t, NextEvent is %#x and HasDeferredEvents is %t", defersAllKinds, m.NextEvent, m.HasDeferredEvents)
		}
	}
}

// A replay that repeated the events of an earlier release in another order, or with other times, would differ from the original.
func TestDeferredEventsOfAnEarlierReleaseKeepTheirOrderAndGetNewTimes(t *testing.T) {
	for keepsOriginalTimes, expected := range map[bool][]uint64{false: {1, 4, 5, 2, 0, 3}, true: {0, 1, 2, 3, 4, 5}} {
		m := newTestMachine(t, vfs.NewMem(), "/")
		batch := m.database.NewIndexedBatch()
		for index := range uint64(len(expected)) {
			revocation := &sequencerapi.Revocation{Serial: mtc.NewSerial(1, index), RevokedAt: 100}
			if err := m.deferEvent(batch, sequencerapi.Event{Position: m.NextEvent + sequencerapi.EventPosition(index), Revocation: revocation}); err != nil {
				t.Fatal(err)
			}
		}
		if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			t.Fatal(err)
		}
		m.mustApply(t, Command{AddDeferredEvents: true, KeepsOriginalTimes: keepsOriginalTimes})
		var indexes []uint64
		err := m.visitEvents(m.database, 0, func(event *sequencerapi.Event) error {
			if revokedAt := event.GetRevocationTime(); (revokedAt == 100) != keepsOriginalTimes {
				t.Errorf("with KeepsOriginalTimes %t, the time is %d", keepsOriginalTimes, revokedAt)
			}
			indexes = append(indexes, event.Revocation.Serial.Index())
			return nil
		})
		if err != nil || !slices.Equal(indexes, expected) {
			t.Errorf("with KeepsOriginalTimes %t, the order is %v with error %v, expected %v", keepsOriginalTimes, indexes, err, expected)
		}
	}
}
