package state

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

const (
	notAdmitted = math.MinInt64
	// NoDeadline marks a range of null entries, or of a restored entry, which the CA has signed already.
	NoDeadline = math.MaxInt64
	// examineChunkSize is the number of entries that are worth a goroutine: about 0.4 ms of work.
	examineChunkSize = 512
)

// runAppender applies the runs of shards to a machine.
type runAppender struct{ *Machine }

// EncodeRunCommand returns the command for run at the Unix time now. Its entries are most of what the group writes, sends and
// archives, so they are compressed once for all of that (journal/compressed-runs.md).
func EncodeRunCommand(run *sequencerapi.Run, now int64) []byte {
	return rpc.Encode(&Command{Time: now, CompressedRun: s2.Encode(nil, rpc.Encode(run))})
}

func (m runAppender) applyCompressedRun(batch *pebble.Batch, compressed []byte, now int64) (_ any, err error) {
	if m.runBuffer, err = s2.Decode(m.runBuffer[:cap(m.runBuffer)], compressed); err != nil {
		return nil, fmt.Errorf("decompressing a run of %d bytes: %w", len(compressed), err)
	}
	run, err := rpc.Decode[sequencerapi.Run](m.runBuffer)
	if err != nil {
		return nil, err
	}
	return m.applyRun(batch, run, now)
}

// applyRun gives each sequence number of a shard exactly one index (I5).
func (m runAppender) applyRun(batch *pebble.Batch, run *sequencerapi.Run, now int64) (any, error) {
	mark, err := readRecord[stream](batch, makeStreamKey(NewStreamID(run.Shard, run.Epoch)))
	if err != nil {
		return nil, err
	}
	added := sequencerapi.IndexRange{Shard: run.Shard, Epoch: run.Epoch, FirstSequence: mark.NextSequence}
	if run.FirstSequence > mark.NextSequence {
		if !m.maySkipSequences(mark, now) {
			return &sequencerapi.SubmitReply{NextSequence: mark.NextSequence}, nil
		}
		if err := m.abandonSequences(batch, added, run.FirstSequence); err != nil {
			return nil, err
		}
		added.FirstSequence = run.FirstSequence
	}
	entries := run.Entries[min(added.FirstSequence-run.FirstSequence, uint64(len(run.Entries))):]
	nextSequence := added.FirstSequence + uint64(len(entries))
	if m.UnclaimedCount > 0 && now < m.ClaimDeadline {
		if err = m.claimSkippedEntries(batch, run, len(run.Entries)-len(entries)); err == nil {
			err = m.claimEntries(batch, added, entries, now)
		}
	} else if len(entries) > 0 {
		err = m.appendRun(batch, added, entries, now)
	}
	return &sequencerapi.SubmitReply{NextSequence: nextSequence}, err
}

// FindGap returns the sequence number that run's stream expects, and whether run starts too far beyond it to be applied at a Unix time.
func (v *View) FindGap(database pebble.Reader, run *sequencerapi.Run, now int64) (nextSequence uint64, hasGap bool, err error) {
	mark, err := readRecord[stream](database, makeStreamKey(NewStreamID(run.Shard, run.Epoch)))
	if err != nil {
		return 0, false, err
	}
	return mark.NextSequence, run.FirstSequence > mark.NextSequence && !v.machine.maySkipSequences(mark, now), nil
}

// maySkipSequences reports whether a run may start beyond mark.
func (m *Machine) maySkipSequences(mark *stream, now int64) bool {
	return m.SkipDeadline != 0 && now < m.SkipDeadline && mark.LogNumber != m.getLogNumber()
}

// appendRun logs entries, whose shard and first sequence number are in origin.
func (m runAppender) appendRun(batch *pebble.Batch, origin sequencerapi.IndexRange, entries []sequencerapi.RunEntry, now int64) error {
	logged, leafHashes := make([][]byte, len(entries)), make([]mtc.Hash, len(entries))
	origin.Deadline = NoDeadline
	for i, notAfter := range m.checkEntries(entries, now) {
		if entry := &entries[i]; notAfter != notAdmitted {
			m.MaxNotAfter, origin.Deadline = max(m.MaxNotAfter, notAfter), min(origin.Deadline, entry.Deadline)
			logged[i], leafHashes[i] = entry.Entry, entry.LeafHash
		} else {
			logged[i] = mtc.NullEntry()
			leafHashes[i] = mtc.HashLeaf(logged[i])
		}
	}
	origin.FirstSerial, origin.Count = mtc.NewSerial(m.getLogNumber(), m.getCurrentLog().Size), uint64(len(entries))
	if err := m.appendEntries(logged, leafHashes); err != nil {
		return err
	}
	return m.putRange(batch, origin)
}

// checkEntries returns checkEntry of each entry. That is a third of the leader's work on the loop,
// so a long run is divided between goroutines. They only read, which keeps the result deterministic.
func (m runAppender) checkEntries(entries []sequencerapi.RunEntry, now int64) []int64 {
	notAfters := make([]int64, len(entries))
	examineChunk := func(start int) {
		for i := start; i < min(len(entries), start+examineChunkSize); i++ {
			notAfters[i] = m.checkEntry(&entries[i], now)
		}
	}
	var group sync.WaitGroup
	for start := examineChunkSize; start < len(entries); start += examineChunkSize {
		group.Go(func() { examineChunk(start) })
	}
	examineChunk(0)
	group.Wait()
	return notAfters
}

// checkEntry returns the expiry of entry, or notAdmitted if it may not be logged. A replica whose
// copy of entry is corrupt logs a null entry and so computes a root that no other confirms (I2).
func (m runAppender) checkEntry(entry *sequencerapi.RunEntry, now int64) int64 {
	if entry.Deadline < now || mtc.HashLeaf(entry.Entry) != entry.LeafHash || m.mayBeInLostHistory(entry, now) {
		return notAdmitted
	}
	notAfter, keyHash, err := mtc.SummarizeEntry(entry.Entry)
	// The bound on notAfter keeps one wrong clock from extending every later landmark.
	if err != nil || notAfter > now+MaxLifetimeSeconds+MaxClockSkewSeconds || m.blockedKeys[keyHash] || m.blockedKeys[entry.AccountKeyHash] {
		return notAdmitted
	}
	return notAfter
}

// mayBeInLostHistory reports whether a closed log may have entry beyond what was restored: an upload of the lost history can still
// complete on a mirror. It is false while the clock is set back below the loss, when it would be true for every new entry.
func (m runAppender) mayBeInLostHistory(entry *sequencerapi.RunEntry, now int64) bool {
	if m.LostNotBefore == 0 || now >= m.ClaimDeadline || now-int64(profile.Backdate.Seconds()) < m.LostNotBefore {
		return false
	}
	notBefore, _, err := mtc.ReadEntryValidity(entry.Entry)
	return err == nil && notBefore < m.LostNotBefore
}

// abandonSequences maps the sequence numbers from lost.FirstSequence to end beyond the end of the
// previous log, where they count as abandoned.
func (m runAppender) abandonSequences(batch *pebble.Batch, lost sequencerapi.IndexRange, end uint64) error {
	previous := m.getLogNumber() - 1
	lost.FirstSerial, lost.Count = mtc.NewSerial(previous, m.Logs[previous-1].Size), end-lost.FirstSequence
	return m.putSequenceRange(batch, lost)
}

// putRange records added in both directions.
func (m *Machine) putRange(batch *pebble.Batch, added sequencerapi.IndexRange) error {
	return errors.Join(m.putSequenceRange(batch, added), batch.Set(makeSerialKey(added.FirstSerial), rpc.Encode(&added), nil))
}

// putSequenceRange records added by sequence number, and moves the high-water mark to its end.
func (m *Machine) putSequenceRange(batch *pebble.Batch, added sequencerapi.IndexRange) error {
	id := NewStreamID(added.Shard, added.Epoch)
	mark := stream{NextSequence: added.FirstSequence + added.Count, LogNumber: m.getLogNumber()}
	return errors.Join(
		batch.Set(makeSequenceKey(id, added.FirstSequence), rpc.Encode(&added), nil),
		batch.Set(makeStreamKey(id), rpc.Encode(&mark), nil))
}
