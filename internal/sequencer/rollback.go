package sequencer

import (
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// lateResponseTimeout is how long the check waits for the remaining nodes once a quorum of mirrors has
	// responded. Later responses are still examined, and can still halt the sequencer.
	lateResponseTimeout = 250 * time.Millisecond
	// lateQueryInterval paces the queries to nodes that have not responded when the check passes.
	lateQueryInterval = 2 * time.Second
)

// rollbackDetector keeps a leader from signing or responding on the basis of a state that has lost committed commands, which
// Raft cannot notice if all replicas return with old disks. It compares the state with what mirrors and readers have, and commits
// a halt if one of them is ahead. It has three parts:
//
//   - historyCheck runs once in each history of the Raft group. Until it passes, the leader signs nothing and gives no final response.
//   - rollbackCheck runs at the start of each leadership. Until it passes, the leader appends, certifies and revokes nothing.
//   - mirrorClaims examines the pending sizes in the responses to uploads, at any time. The leader starts nothing meanwhile.
//
// A node that is ahead of a deposed leader proves nothing, so each contradiction must persist after a linearizable read.
type rollbackDetector struct {
	*leadership
	history historyCheck
	check   rollbackCheck
	claims  mirrorClaims
	// isQueried is parallel to config.Mirrors, and false for those that had retired when the leadership began.
	isQueried []bool
}

func newRollbackDetector(shared *leadership) *rollbackDetector {
	d := &rollbackDetector{leadership: shared}
	d.history.detector = d
	return d
}

// start queries the mirrors and readers.
func (d *rollbackDetector) start() {
	for _, mirror := range d.config.Mirrors {
		d.isQueried = append(d.isQueried, !mirror.isRetired(d.loop.Now()))
	}
	d.history.start()
	d.startRollbackCheck()
}

// watchUploads makes the uploader of the mirror with index report the responses that may reveal a rollback.
func (d *rollbackDetector) watchUploads(index int, config *mirrorclient.Config) {
	config.OnAhead = func(claimedSize, targetSize uint64) { d.examineClaim(index, claimedSize, targetSize) }
	config.OnInconsistent = func() { d.examineInconsistency(d.config.Mirrors[index]) }
}

// checkPassed returns why the leader may accept no run yet, or nil.
func (d *rollbackDetector) checkPassed() error {
	switch {
	case d.check.passed:
		return nil
	case d.loop.Monotonic()-d.startTime < quorumLossDelay:
		return fmt.Errorf("%w: the new leader is checking for a rollback", rpc.ErrUnavailable)
	case !d.history.isVerified:
		return fmt.Errorf("%w: %s", rpc.ErrOverloaded, d.history.describeWait())
	}
	return fmt.Errorf("%w: the rollback check is waiting for the checkpoints of %d mirrors; no answer from %s",
		rpc.ErrOverloaded, d.config.MirrorQuorum, describeMirrorErrors(d.config.Mirrors, d.check.mirrorErrors))
}

// proposeChecked proposes c only after the rollback check, so that no event takes the position of
// a lost one.
func (d *rollbackDetector) proposeChecked(c *state.Command, done func(any, error)) {
	switch {
	case d.halted:
		done(nil, d.state.NewHaltError())
	case !d.check.passed:
		done(nil, fmt.Errorf("%w: the rollback check is waiting for the checkpoints of %d mirrors", rpc.ErrUnavailable, d.config.MirrorQuorum))
	default:
		d.propose(c, done)
	}
}

// rollbackCheck looks for proof that the whole group has lost committed state, which Raft cannot
// detect. Every certified checkpoint is on a quorum of mirrors, and so on one of those that respond.
type rollbackCheck struct {
	hasResponded       []bool        // the mirrors whose checkpoint is a prefix of the log
	mirrorErrors       []error       // parallel to hasResponded: why a mirror has not responded
	pendingCount       int           // nodes that have neither responded nor failed yet
	contradictionCount int           // responses that may contradict the state, pending a linearizable read or the archive
	quorumTime         time.Duration // when a quorum had responded; 0 before
	largestSize        uint64        // of the mirrors' checkpoints
	minCRLNumber       uint64        // see skipCRLNumbers
	task               leadertask.Task
	passed             bool

	cosignatures []datedCosignature // parallel to hasResponded; zero unless the checkpoint has uncertified entries
}

// startRollbackCheck queries every mirror and reader until it responds.
func (d *rollbackDetector) startRollbackCheck() {
	d.check.hasResponded = make([]bool, len(d.config.Mirrors))
	d.check.mirrorErrors = make([]error, len(d.config.Mirrors))
	d.check.cosignatures = make([]datedCosignature, len(d.config.Mirrors))
	for i, isQueried := range d.isQueried {
		if isQueried {
			d.queryForRollbackCheck(&d.check.mirrorErrors[i], func(done func(error)) { d.queryMirror(i, done) })
		}
	}
	d.history.readerErrors = make([]error, len(d.config.ListReaders()))
	d.history.closedLogsCompared = make([]bool, len(d.history.readerErrors))
	for i := range d.history.readerErrors {
		d.queryForRollbackCheck(&d.history.readerErrors[i], func(done func(error)) { d.queryReader(i, done) })
	}
}

// queryForRollbackCheck repeats query until it succeeds, and stores the error of each attempt in lastError.
func (d *rollbackDetector) queryForRollbackCheck(lastError *error, query func(done func(error))) {
	d.check.pendingCount++
	isFirst := true
	d.queryUntilResponse(&d.check.passed, lastError, func(done func(error)) {
		query(func(err error) {
			if isFirst {
				isFirst = false
				d.check.pendingCount--
			}
			done(err)
		})
	})
}

// queryUntilResponse repeats query until it succeeds, and less often once the check that needs it hasPassed. lastError is
// errNoResponse until the first attempt has ended, and then has the error of the last one.
func (d *rollbackDetector) queryUntilResponse(hasPassed *bool, lastError *error, query func(done func(error))) {
	*lastError = errNoResponse
	attempt := func(retry func(time.Duration)) {
		query(func(err error) {
			*lastError = err
			if err != nil && *hasPassed {
				retry(lateQueryInterval)
			} else if err != nil {
				retry(tickInterval)
			}
			d.advanceLeader()
		})
	}
	d.Post(func() { d.RunWithRetries(attempt) })
}

func (d *rollbackDetector) queryMirror(index int, done func(error)) {
	mirror := d.config.Mirrors[index]
	d.fetchCosignedCheckpoint(mirror, func(checkpoint *mtc.SignedCheckpoint, err error) {
		if err != nil || !d.IsActive() {
			done(err)
			return
		}
		tree := mtc.Checkpoint{Root: mtc.HashEmpty()}
		if checkpoint != nil {
			tree = checkpoint.Checkpoint
		}
		findContradiction := func() (string, error) {
			return d.checkPrefix(mirror.describe(), tree.Size, tree.Root)
		}
		d.checkResponse(findContradiction, func(err error) {
			if err == nil {
				d.check.hasResponded[index], d.check.largestSize = true, max(d.check.largestSize, tree.Size)
				d.recordCosignature(index, checkpoint)
			}
			done(err)
		})
	})
}

// queryReader looks the reader up each time, because a reload may have replaced or removed it.
func (d *rollbackDetector) queryReader(index int, done func(error)) {
	readers := d.config.ListReaders()
	if index >= len(readers) {
		d.history.closedLogsCompared[index] = true
		done(nil)
		return
	}
	readerapi.GetStoredHead.Go(readers[index], &rpc.Empty{}, confirmTimeout, func(head *sequencerapi.Head, err error) {
		d.Post(func() {
			if err != nil {
				done(err)
				return
			}
			d.history.hasEmptyReader = d.history.hasEmptyReader || len(head.Logs) == 0
			for _, tree := range head.SealedTrees {
				d.history.addSeal(fmt.Sprint("reader ", index+1), tree)
			}
			d.skipCRLNumbers(head.CRLNumber)
			d.compareClosedLogs(readers[index], head, d.getFirstCheckedLog(), func(err error) {
				d.history.closedLogsCompared[index] = err == nil
				if err != nil {
					done(err)
					return
				}
				d.checkResponse(func() (string, error) { return d.checkReaderHead(head) }, done)
			})
		})
	})
}

// skipCRLNumbers makes the next CRLs and revocation list follow a number that a reader stores, if the state has lost it.
func (d *rollbackDetector) skipCRLNumbers(stored uint64) {
	// The reader may be missing the last numbers. The clock covers those, unless the numbers are ahead of it.
	const margin = 1_000_000
	if stored <= d.state.GetCRLNumber() {
		return
	}
	if int64(stored) > d.loop.Now().UnixMilli() {
		stored += margin
	}
	d.check.minCRLNumber = max(d.check.minCRLNumber, stored+1)
}

// checkMirrorCheckpoint halts the sequencer if checkpoint, which may be nil, contradicts its state.
func (d *rollbackDetector) checkMirrorCheckpoint(mirror Mirror, logNumber uint16, checkpoint *mtc.SignedCheckpoint, done func(error)) {
	if checkpoint == nil || !d.IsActive() {
		done(nil)
		return
	}
	d.checkLogResponse(logNumber, func() (string, error) {
		return d.checkTree(mirror.describe(), logNumber, checkpoint.Size, checkpoint.Root)
	}, func(err error) {
		if err == nil && logNumber == d.log.Number {
			d.check.largestSize = max(d.check.largestSize, checkpoint.Size)
		}
		done(err)
	})
}

// checkTree is checkPrefix for a tree of any log.
func (d *rollbackDetector) checkTree(nodeName string, logNumber uint16, size uint64, root mtc.Hash) (contradiction string, err error) {
	if logNumber > d.log.Number {
		return fmt.Sprintf("%s holds log %d, but the current log is %d", nodeName, logNumber, d.log.Number), nil
	} else if logNumber < d.log.Number {
		return d.checkClosedTree(nodeName, logNumber, size, root)
	}
	return d.checkPrefix(nodeName, size, root)
}

// checkPrefix returns how a checkpoint of the CA contradicts the current log, or "".
func (d *rollbackDetector) checkPrefix(nodeName string, size uint64, root mtc.Hash) (contradiction string, err error) {
	if logSize := d.state.GetCurrentLog().Size; size > logSize {
		return fmt.Sprintf("%s holds a checkpoint of size %d, but log %d has %d entries", nodeName, size, d.log.Number, logSize), nil
	}
	if d.log.Tiles.IsRootArchived(size) {
		d.checkArchivedPrefix(nodeName, size, root)
		return "", nil
	}
	return compareRoot(d.log, nodeName, size, root)
}

// checkArchivedPrefix compares a root off the loop, until the archive responds. Only a size beyond the
// published one delays the checks: a conflict below it is a fork that has already been cosigned.
func (d *rollbackDetector) checkArchivedPrefix(nodeName string, size uint64, root mtc.Hash) {
	log, blockingCount := d.log, int(countTrue(size > d.state.GetPublishedSize()))
	d.check.contradictionCount += blockingCount
	d.RunWithRetries(func(retry func(time.Duration)) {
		leadertask.RunOffLoop(d.Runner, func() (string, error) { return compareRoot(log, nodeName, size, root) },
			func(error) { retry(lateQueryInterval) },
			func(contradiction string) {
				d.check.contradictionCount -= blockingCount
				d.checkResponse(func() (string, error) { return contradiction, nil }, func(error) { d.advanceLeader() })
			})
	})
}

func compareRoot(log *logstore.Log, nodeName string, size uint64, root mtc.Hash) (contradiction string, err error) {
	if err = log.VerifyRoot(size, root); errors.Is(err, tilestore.ErrConflict) {
		return fmt.Sprintf("%s holds a checkpoint of size %d that is not a prefix of log %d", nodeName, size, log.Number), nil
	} else if errors.Is(err, tilestore.ErrPruned) {
		return "", nil // The checkpoint is older than anything that a rollback could have lost.
	}
	return "", err
}

// checkReaderHead returns how a reader's head contradicts the state, or "". What a reader stores of
// a closed log does not matter, because the sequencer signs nothing more for it.
func (d *rollbackDetector) checkReaderHead(head *sequencerapi.Head) (contradiction string, err error) {
	logNumber := int(d.log.Number)
	switch {
	case len(head.Logs) < logNumber:
		return "", nil
	case len(head.Logs) > logNumber:
		return fmt.Sprintf("a reader holds log %d, but the current log is %d", len(head.Logs), logNumber), nil
	case head.Logs[logNumber-1].Size > d.state.GetPublishedSize():
		return fmt.Sprintf("a reader has published size %d of log %d, but the certified size is %d",
			head.Logs[logNumber-1].Size, logNumber, d.state.GetPublishedSize()), nil
	case head.NextEvent > d.state.GetNextEvent():
		return fmt.Sprintf("a reader holds %d landmarks or revocations that the sequencer lacks", head.NextEvent-d.state.GetNextEvent()), nil
	}
	differing, err := head.FindDifferingEvent(d.log.Number, func(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
		return state.ListEvents(d.replica.State(), start, end)
	})
	if err != nil {
		return "", err
	} else if differing != nil {
		return fmt.Sprintf("a reader holds another landmark or revocation at position %#x", differing.Position), nil
	}
	return d.checkPrefix("a reader", head.Logs[logNumber-1].Size, head.Logs[logNumber-1].Root)
}

// checkResponse halts the sequencer if a contradiction persists after a linearizable read. Without
// that read, a deposed leader would mistake its successor's progress for a rollback.
func (d *rollbackDetector) checkResponse(findContradiction func() (string, error), done func(error)) {
	d.checkLogResponse(d.log.Number, findContradiction, done)
}

// checkLogResponse is checkResponse for any log.
func (d *rollbackDetector) checkLogResponse(logNumber uint16, findContradiction func() (string, error), done func(error)) {
	if contradiction, err := findContradiction(); contradiction == "" {
		done(err)
		return
	}
	d.check.contradictionCount++
	d.RunWithRetries(func(retry func(time.Duration)) {
		retryOnError := func(err error) {
			if err != nil {
				retry(leadertask.RetryDelay)
			}
		}
		d.replica.Read(func(err error) {
			if err != nil || !d.IsActive() {
				retryOnError(err)
			} else if contradiction, err := findContradiction(); contradiction != "" {
				d.commitHalt(logNumber, "rollback detected: "+contradiction, retryOnError)
			} else {
				d.check.contradictionCount--
				done(err)
			}
		})
	})
}

// commitHalt halts for a contradiction in log logNumber.
func (d *rollbackDetector) commitHalt(logNumber uint16, reason string, done func(error)) {
	switch first := d.getFirstCheckedLog(); {
	case logNumber < d.log.Number && sequencerapi.IsUnsignedClaim(reason):
		d.commit(&state.Command{HaltReason: reason}, done) // The operator may dismiss it, so only a recovery opens the log again.
	case logNumber < d.log.Number:
		d.commit(&state.Command{Reopening: d.newReopening(reason)}, done)
	case first < d.log.Number && d.history.awaitsClosedLogComparison():
		done(errNoResponse) // After a restore of the current log, no leader would compare the closed ones.
	default:
		d.commit(&state.Command{HaltReason: reason}, done)
	}
}

func (d *rollbackDetector) newReopening(reason string) *state.Reopening {
	first := d.getFirstCheckedLog()
	return &state.Reopening{LogNumber: first, EventEnd: d.state.GetLog(first).EventEnd, HaltReason: fmt.Sprintf("%s; log %d is open again", reason, first), DefersAllKinds: true}
}

// advanceRollbackCheck passes the check with a linearizable read after the responses.
func (d *rollbackDetector) advanceRollbackCheck() {
	check, now := &d.check, d.loop.Monotonic()
	if !d.config.hasQuorum(check.hasResponded, d.loop.Now()) {
		return
	}
	if check.quorumTime == 0 {
		check.quorumTime = now
	}
	if check.contradictionCount > 0 || check.pendingCount > 0 && now < check.quorumTime+lateResponseTimeout {
		return
	}
	d.StartTask(&check.task, "rollback check", func(finish func(error)) {
		d.replica.Read(func(err error) {
			check.passed = err == nil && check.contradictionCount == 0
			finish(err)
		})
	})
}

// datedCosignature shows that the CA had signed the first size entries at a Unix time.
type datedCosignature struct {
	size     uint64
	signedBy int64
}

// computeSignedBy returns a Unix time after the CA's signature on the checkpoint that has cosignature.
func computeSignedBy(cosignature mtc.NoteSignature) int64 {
	return int64(cosignature.Timestamp()) + signingMarginSeconds
}

// recordCosignature keeps the time at which a mirror cosigned checkpoint, which is nil or a prefix of the log.
func (d *rollbackDetector) recordCosignature(mirrorIndex int, checkpoint *mtc.SignedCheckpoint) {
	if checkpoint == nil || checkpoint.Size <= d.state.GetCurrentLog().CertifiedSize {
		return
	}
	if cosignature, err := d.config.Mirrors[mirrorIndex].Verifier.VerifyCheckpoint(checkpoint); err == nil {
		d.check.cosignatures[mirrorIndex] = datedCosignature{checkpoint.Size, computeSignedBy(cosignature)}
	}
}
