package sequencer

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// The leader signs a seal only after a reader, or else a quorum of mirrors, has stored a record of it, and a linearizable
// read has succeeded after that. The read proves that the group still existed when the record did. The rollback check of
// any group that replaces it therefore finds the record, however long the signature is delayed (I1).

const (
	// sealRecordTimeout bounds the wait for an answer, apart from the transfer of entries at minSealRecordRate, in bytes per second.
	sealRecordTimeout = 2 * time.Second
	minSealRecordRate = 32 << 10
	// A reader is slow if a record with more than largeSealRecordBytes of entries exceeds Limits.SealFallbackDelay. It gets no
	// such entries for slowReaderFactor times as long, so that they occupy little of the link on which it copies the log.
	largeSealRecordBytes = 16 << 10
	slowReaderFactor     = 20
)

// sealRecords is what one leadership has recorded.
type sealRecords struct {
	sizes     map[uint16]uint64     // by log number
	slowUntil map[int]time.Duration // by reader index
	// failure is that of the last attempt for the current log, and failureTime the start of the first in a row that failed.
	failure     error
	failureTime time.Duration
}

// getRecordedSize returns the size up to which the leader may sign a log. What a mirror holds is signed already.
func (l *leader) getRecordedSize(logNumber uint16) uint64 {
	size := max(l.sealRecords.sizes[logNumber], l.machine.Logs[logNumber-1].CertifiedSize)
	if logNumber == l.log.Number {
		return max(size, l.check.largestSize)
	}
	return size
}

// advanceSealRecord reports whether the last seal of log is recorded. If not, it records the next part of it in t.
func (l *leader) advanceSealRecord(t *task, log *logstore.Log) (isRecorded bool) {
	sizes, start := l.machine.Logs[log.Number-1], l.getRecordedSize(log.Number)
	if sizes.Seal.Size <= start {
		return true
	}
	l.startTask(t, "record seal", func(finish func(error)) {
		whole := sequencerapi.SealRecord{
			Tree: sequencerapi.SealedTree{LogNumber: log.Number, Size: sizes.Seal.Size, Root: sizes.Seal.Root}, CertifiedSize: sizes.CertifiedSize,
		}
		if log != l.log { // No restore continues an abandoned log.
			l.sendSealRecord(whole.Tree, &whole, finish)
			return
		}
		runOffLoop(l, func() (*sequencerapi.SealRecord, error) { return readSealRecord(log, whole, start) }, finish, func(part *sequencerapi.SealRecord) {
			ranges, err := l.listDeadlines(start, part.Tree.Size)
			if err != nil {
				finish(err)
				return
			}
			part.Deadline = noDeadline
			for _, covered := range ranges {
				part.Deadline = min(part.Deadline, covered.Deadline)
			}
			l.sendSealRecord(whole.Tree, part, finish)
		})
	})
	return false
}

// readSealRecord adds the entries from start to record, and shortens its tree if they exceed one message. It runs off the loop.
func readSealRecord(log *logstore.Log, record sequencerapi.SealRecord, start uint64) (_ *sequencerapi.SealRecord, err error) {
	for byteCount := 0; start < record.Tree.Size && byteCount < sequencerapi.MaxRunBytes; {
		entries, err := log.Tiles.ReadEntries(start, min(record.Tree.Size, start-start%mtc.TileWidth+mtc.TileWidth))
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(entries) && byteCount < sequencerapi.MaxRunBytes; i++ {
			record.Entries, byteCount, start = append(record.Entries, entries[i]), byteCount+len(entries[i]), start+1
		}
	}
	if start < record.Tree.Size {
		record.Tree.Size = start
		record.Tree.Root, err = log.Tiles.Root(start)
	}
	return &record, err
}

// sendSealRecord gives the readers part, which is a prefix of sealed, or else gives slow readers and the mirrors sealed, without entries.
func (l *leader) sendSealRecord(sealed sequencerapi.SealedTree, part *sequencerapi.SealRecord, finish func(error)) {
	records, startTime := &l.sealRecords, l.loop.Monotonic()
	attempt := &sealRecordAttempt{leader: l, sealed: sealed, part: part, readers: l.config.ListReaders(), done: func(size uint64, err error) {
		if sealed.LogNumber == l.log.Number {
			if records.failure == nil {
				records.failureTime = startTime
			}
			records.failure = err
		}
		if err != nil {
			finish(err)
			return
		}
		l.replica.Read(func(err error) {
			if err == nil {
				records.sizes[sealed.LogNumber] = size
			}
			finish(err)
		})
	}}
	isLarge := part.Msgsize() > largeSealRecordBytes
	for index := range attempt.readers {
		switch {
		case !isLarge:
			attempt.callReader(index, part, func() {})
		case startTime < records.slowUntil[index]:
			attempt.skippedIndexes = append(attempt.skippedIndexes, index)
		default:
			attempt.sendLargePart(index)
		}
	}
	if attempt.pendingCount == 0 {
		attempt.startFallback()
	}
	l.after(l.config.Limits.SealFallbackDelay, attempt.startFallback)
}

// sealRecordAttempt is one call of sendSealRecord.
type sealRecordAttempt struct {
	*leader
	sealed  sequencerapi.SealedTree
	part    *sequencerapi.SealRecord
	readers []rpc.Caller
	done    func(recordedSize uint64, err error) // nil once it was called

	skippedIndexes []int // of readers
	hasFallenBack  bool
	pendingCount   int
	failures       []string
}

func (a *sealRecordAttempt) finish(recordedSize uint64, err error) {
	if done := a.done; done != nil && a.isActive() {
		a.done = nil
		done(recordedSize, err)
	}
}

func (a *sealRecordAttempt) reportFailures() {
	if a.pendingCount > 0 {
		a.failures = append(a.failures, fmt.Sprint(a.pendingCount, " calls in progress"))
	}
	a.finish(0, fmt.Errorf("no reader and fewer than %d mirrors have recorded the seal of size %d: %s",
		a.config.MirrorQuorum, a.sealed.Size, strings.Join(a.failures, ", ")))
}

// countAnswer ends one of the pending calls.
func (a *sealRecordAttempt) countAnswer(nodeName string, err error) {
	if a.pendingCount--; err != nil {
		a.failures = append(a.failures, fmt.Sprintf("%s (%v)", nodeName, err))
	}
	if a.pendingCount == 0 && a.hasFallenBack {
		a.reportFailures()
	} else if a.pendingCount == 0 {
		a.startFallback()
	}
}

// callReader calls onAnswer on the loop before it counts the answer.
func (a *sealRecordAttempt) callReader(index int, record *sequencerapi.SealRecord, onAnswer func()) {
	a.pendingCount++
	recordOnReader(a.readers[index], record, func(err error) {
		a.post(func() {
			if onAnswer(); err == nil {
				a.finish(record.Tree.Size, nil)
			}
			a.countAnswer(fmt.Sprint("reader ", index+1), err)
		})
	})
}

// sendLargePart is callReader for a.part, and detects a slow reader.
func (a *sealRecordAttempt) sendLargePart(index int) {
	startTime, isSlow := a.loop.Monotonic(), false
	cancel := a.loop.After(a.config.Limits.SealFallbackDelay, func() { isSlow, a.sealRecords.slowUntil[index] = true, math.MaxInt64 })
	a.callReader(index, a.part, func() {
		if cancel(); isSlow {
			a.sealRecords.slowUntil[index] = a.loop.Monotonic() + slowReaderFactor*(a.loop.Monotonic()-startTime)
		}
	})
}

// recordOnReader calls done on any goroutine. A reader of a version without RecordSeal counts as a success, so that an
// upgrade can begin with the sequencer. Only its head shows the version, because a starting reader has no handlers either.
func recordOnReader(reader rpc.Caller, record *sequencerapi.SealRecord, done func(error)) {
	timeout := sealRecordTimeout + time.Duration(record.Msgsize()/minSealRecordRate)*time.Second
	sequencerapi.RecordSeal.Go(reader, record, timeout, func(_ *rpc.Empty, err error) {
		if !rpc.IsUnknownMethod(err) {
			done(err)
			return
		}
		readerapi.GetStoredHead.Go(reader, &rpc.Empty{}, sealRecordTimeout, func(head *sequencerapi.Head, headErr error) {
			if headErr == nil && !head.RecordsSeals {
				err = nil
			}
			done(err)
		})
	})
}

// startFallback calls the skipped readers and the mirrors, unless it has done so or the attempt has ended.
func (a *sealRecordAttempt) startFallback() {
	if a.hasFallenBack || a.done == nil {
		return
	}
	a.hasFallenBack = true
	for _, index := range a.skippedIndexes {
		a.callReader(index, &sequencerapi.SealRecord{Tree: a.sealed, CertifiedSize: a.part.CertifiedSize}, func() {})
	}
	a.after(2*sealRecordTimeout, a.reportFailures) // The next attempt need not wait for a large part.
	signed := &mirrorapi.SignedSeal{
		Checkpoint:    mtc.Checkpoint{Origin: mtc.LogOrigin(a.ca.ID, a.sealed.LogNumber), Size: a.sealed.Size, Root: a.sealed.Root},
		CertifiedSize: a.part.CertifiedSize,
	}
	a.pendingCount++
	countSignature := func(err error) { a.countAnswer("the CA key", err) }
	runOffLoop(a.leader, func() (*mirrorapi.SignedSeal, error) { return signed, signed.Sign(a.signer) }, countSignature, func(signed *mirrorapi.SignedSeal) {
		a.callMirrors(signed)
		countSignature(nil)
	})
}

func (a *sealRecordAttempt) callMirrors(signed *mirrorapi.SignedSeal) {
	hasStored := make([]bool, len(a.config.Mirrors))
	for i, mirror := range a.config.Mirrors {
		if a.uploaders[i] == nil {
			continue
		}
		a.pendingCount++
		mirrorclient.AddSeal(a.loop, mirror.Transport, signed, func(err error) {
			if hasStored[i] = err == nil; err == nil && a.config.hasQuorum(hasStored, a.loop.Now()) {
				a.finish(a.sealed.Size, nil)
			}
			a.countAnswer("mirror "+mirror.Verifier.ID().String(), err)
		})
	}
}

// heldSeal is a seal record that the rollback check has found.
type heldSeal struct {
	sequencerapi.SealedTree
	holder string
}

// addSeal keeps tree for checkHeldSeals.
func (h *historyCheck) addSeal(holder string, tree sequencerapi.SealedTree) {
	if h.isNeeded && !slices.ContainsFunc(h.seals, func(held heldSeal) bool { return held.SealedTree == tree }) {
		h.seals = append(h.seals, heldSeal{tree, holder})
	}
}

// checkHeldSeals halts the sequencer if a recorded seal is not a prefix of the log. A record of a deposed leader may conflict
// without ever being signed, so those below a signed checkpoint are ignored, as are all in a history that an earlier leader has checked.
func (l *leader) checkHeldSeals() {
	seals := l.history.seals
	l.history.seals = nil
	for _, held := range seals {
		if l.isClosedAfterHalt(held.LogNumber) || held.LogNumber == l.log.Number && held.Size <= l.check.largestSize ||
			held.LogNumber <= l.log.Number && held.Size <= l.machine.published[held.LogNumber-1].Size {
			continue
		}
		l.checkLogAnswer(held.LogNumber, func() (string, error) {
			return l.checkTree("the seal record of "+held.holder, held.LogNumber, held.Size, held.Root)
		}, func(err error) {
			if err != nil {
				l.history.addSeal(held.holder, held.SealedTree)
			} else if held.LogNumber == l.log.Number {
				l.history.recordedSize = max(l.history.recordedSize, held.Size)
			}
		})
	}
}
