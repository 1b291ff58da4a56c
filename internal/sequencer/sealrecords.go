package sequencer

import (
	"fmt"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/mtc"
)

const sealRecordTimeout = 2 * time.Second

// sealRecorder stores seal records outside the group.
//
// The leader signs a seal only after a reader, or else a quorum of mirrors, has stored a record of it, and a linearizable
// read has succeeded after that. The read proves that the group still existed when the record did. The history check of
// any group that replaces it therefore finds the record, however long the signature is delayed (I1). That matters if the
// WAL archive is missing the seal, because it was suspended or is rolled back too.
type sealRecorder struct {
	*leadership
	detector *rollbackDetector
	sizes    map[uint16]uint64 // what this leadership has recorded, by log number
	// failure is that of the last attempt for the current log, and failureTime the start of the first in a row that failed.
	failure     error
	failureTime time.Duration
}

// getRecordedSize returns the size up to which the leader may sign a log. What a mirror stores is signed already.
func (r *sealRecorder) getRecordedSize(logNumber uint16) uint64 {
	size := max(r.sizes[logNumber], r.state.GetLog(logNumber).CertifiedSize)
	if logNumber == r.log.Number {
		return max(size, r.detector.check.largestSize)
	}
	return size
}

// advanceSealRecord reports whether the last seal of log is recorded. If not, it records the seal in t.
func (r *sealRecorder) advanceSealRecord(t *leadertask.Task, log *logstore.Log) (isRecorded bool) {
	sizes := r.state.GetLog(log.Number)
	if sizes.Seal.Size <= r.getRecordedSize(log.Number) {
		return true
	}
	r.StartTask(t, "record seal", func(finish func(error)) {
		tree := sequencerapi.SealedTree{LogNumber: log.Number, Size: sizes.Seal.Size, Root: sizes.Seal.Root}
		r.sendSealRecord(&sequencerapi.SealRecord{Tree: tree, CertifiedSize: sizes.CertifiedSize}, finish)
	})
	return false
}

// checkProgress returns rpc.ErrOverloaded if no node has recorded the last seal for quorumLossDelay (I6).
func (r *sealRecorder) checkProgress() error {
	if r.failure != nil && r.loop.Monotonic()-r.failureTime > quorumLossDelay && r.state.GetCurrentLog().Seal.Size > r.getRecordedSize(r.log.Number) {
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, r.failure)
	}
	return nil
}

// sendSealRecord gives record to the readers, and also to the mirrors unless a reader stores it within Limits.SealFallbackDelay.
func (r *sealRecorder) sendSealRecord(record *sequencerapi.SealRecord, finish func(error)) {
	startTime := r.loop.Monotonic()
	attempt := &sealRecordAttempt{leadership: r.leadership, record: record, done: func(err error) {
		if record.Tree.LogNumber == r.log.Number {
			if r.failure == nil {
				r.failureTime = startTime
			}
			r.failure = err
		}
		if err != nil {
			finish(err)
			return
		}
		r.replica.Read(func(err error) {
			if err == nil {
				r.sizes[record.Tree.LogNumber] = record.Tree.Size
			}
			finish(err)
		})
	}}
	for index, reader := range r.config.ListReaders() {
		attempt.callReader(index, reader)
	}
	attempt.cancelFallback = r.After(r.config.Limits.SealFallbackDelay, attempt.startFallback)
	if attempt.pendingCount == 0 {
		attempt.startFallback()
	}
}

// sealRecordAttempt is one call of sendSealRecord.
type sealRecordAttempt struct {
	*leadership
	record *sequencerapi.SealRecord
	done   func(error) // nil once it was called

	cancelFallback func()
	hasFallenBack  bool
	pendingCount   int
	failures       []string
}

func (a *sealRecordAttempt) finish(err error) {
	if done := a.done; done != nil && a.IsActive() {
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

// countResponse ends one of the pending calls.
func (a *sealRecordAttempt) countResponse(nodeName string, err error) {
	a.pendingCount--
	if err != nil {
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
		a.Post(func() {
			if err == nil {
				a.finish(nil)
			}
			a.countResponse(fmt.Sprint("reader ", index+1), err)
		})
	})
}

// startFallback calls the mirrors, unless it has done so or the attempt has ended.
func (a *sealRecordAttempt) startFallback() {
	if a.hasFallenBack || a.done == nil {
		return
	}
	a.hasFallenBack = true
	a.After(2*sealRecordTimeout, a.reportFailures) // The next attempt need not wait for the timeout of a mirror.
	tree := a.record.Tree
	signed := &mirrorapi.SignedSeal{
		Checkpoint:    mtc.Checkpoint{Origin: mtc.LogOrigin(a.ca.ID, tree.LogNumber), Size: tree.Size, Root: tree.Root},
		CertifiedSize: a.record.CertifiedSize,
	}
	a.pendingCount++
	countSignature := func(err error) { a.countResponse("the CA key", err) }
	leadertask.RunOffLoop(a.Runner, func() (*mirrorapi.SignedSeal, error) { return signed, signed.Sign(a.signer) }, countSignature, func(signed *mirrorapi.SignedSeal) {
		a.callMirrors(signed)
		countSignature(nil)
	})
}

func (a *sealRecordAttempt) callMirrors(signed *mirrorapi.SignedSeal) {
	hasStored := make([]bool, len(a.config.Mirrors))
	for i, mirror := range a.config.Mirrors {
		if mirror.isRetired(a.loop.Now()) {
			continue
		}
		a.pendingCount++
		mirrorclient.AddSeal(a.loop, mirror.Transport, signed, func(err error) {
			hasStored[i] = err == nil
			if err == nil && a.config.hasQuorum(hasStored, a.loop.Now()) {
				a.finish(nil)
			}
			a.countResponse(mirror.describe(), err)
		})
	}
}
