package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/mirror/mirrorapi"
	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// The leader signs a seal only after a reader, or else a quorum of mirrors, has stored a record of it, and a linearizable
// read has succeeded after that. The read proves that the group still existed when the record did. The history check of
// any group that replaces it therefore finds the record, however long the signature is delayed (I1). That matters if the
// WAL archive lacks the seal, because it was suspended or is rolled back too.

const sealRecordTimeout = 2 * time.Second

// sealRecords is what one leadership has recorded.
type sealRecords struct {
	sizes map[uint16]uint64 // by log number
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

// advanceSealRecord reports whether the last seal of log is recorded. If not, it records the seal in t.
func (l *leader) advanceSealRecord(t *task, log *logstore.Log) (isRecorded bool) {
	sizes := l.machine.Logs[log.Number-1]
	if sizes.Seal.Size <= l.getRecordedSize(log.Number) {
		return true
	}
	l.startTask(t, "record seal", func(finish func(error)) {
		tree := sequencerapi.SealedTree{LogNumber: log.Number, Size: sizes.Seal.Size, Root: sizes.Seal.Root}
		l.sendSealRecord(&sequencerapi.SealRecord{Tree: tree, CertifiedSize: sizes.CertifiedSize}, finish)
	})
	return false
}

// sendSealRecord gives record to the readers, and also to the mirrors unless a reader stores it within Limits.SealFallbackDelay.
func (l *leader) sendSealRecord(record *sequencerapi.SealRecord, finish func(error)) {
	records, startTime := &l.sealRecords, l.loop.Monotonic()
	attempt := &sealRecordAttempt{leader: l, record: record, done: func(err error) {
		if record.Tree.LogNumber == l.log.Number {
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
				records.sizes[record.Tree.LogNumber] = record.Tree.Size
			}
			finish(err)
		})
	}}
	for index, reader := range l.config.ListReaders() {
		attempt.callReader(index, reader)
	}
	attempt.cancelFallback = l.after(l.config.Limits.SealFallbackDelay, attempt.startFallback)
	if attempt.pendingCount == 0 {
		attempt.startFallback()
	}
}

// sealRecordAttempt is one call of sendSealRecord.
type sealRecordAttempt struct {
	*leader
	record *sequencerapi.SealRecord
	done   func(error) // nil once it was called

	cancelFallback func()
	hasFallenBack  bool
	pendingCount   int
	failures       []string
}

func (a *sealRecordAttempt) finish(err error) {
	if done := a.done; done != nil && a.isActive() {
		a.done = nil
		a.cancelFallback()
		done(err)
	}
}

func (a *sealRecordAttempt) reportFailures() {
	if a.pendingCount > 0 {
		a.failures = append(a.failures, fmt.Sprint(a.pendingCount, " calls in progress"))
	}
	a.finish(fmt.Errorf("no reader and fewer than %d mirrors have recorded the seal of size %d: %s",
		a.config.MirrorQuorum, a.record.Tree.Size, strings.Join(a.failures, ", ")))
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

func (a *sealRecordAttempt) callReader(index int, reader rpc.Caller) {
	a.pendingCount++
	sequencerapi.RecordSeal.Go(reader, a.record, sealRecordTimeout, func(_ *rpc.Empty, err error) {
		a.post(func() {
			if err == nil {
				a.finish(nil)
			}
			a.countAnswer(fmt.Sprint("reader ", index+1), err)
		})
	})
}

// startFallback calls the mirrors, unless it has done so or the attempt has ended.
func (a *sealRecordAttempt) startFallback() {
	if a.hasFallenBack || a.done == nil {
		return
	}
	a.hasFallenBack = true
	a.after(2*sealRecordTimeout, a.reportFailures) // The next attempt need not wait for the timeout of a mirror.
	tree := a.record.Tree
	signed := &mirrorapi.SignedSeal{
		Checkpoint:    mtc.Checkpoint{Origin: mtc.LogOrigin(a.ca.ID, tree.LogNumber), Size: tree.Size, Root: tree.Root},
		CertifiedSize: a.record.CertifiedSize,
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
		if a.certifier.uploaders[i] == nil {
			continue
		}
		a.pendingCount++
		mirrorclient.AddSeal(a.loop, mirror.Transport, signed, func(err error) {
			if hasStored[i] = err == nil; err == nil && a.config.hasQuorum(hasStored, a.loop.Now()) {
				a.finish(nil)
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
