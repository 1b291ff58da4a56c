package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

const (
	// lateAnswerTimeout is how long the check waits for the remaining nodes once a quorum of mirrors has
	// answered. Later answers are still examined, and can still halt the sequencer.
	lateAnswerTimeout = 250 * time.Millisecond
	// lateQueryInterval paces the queries to nodes that have not answered when the check passes.
	lateQueryInterval = 2 * time.Second
)

// rollbackCheck looks for proof that the whole group has lost committed state, which Raft cannot
// detect. Every certified checkpoint is on a quorum of mirrors, and so on one of those that answer.
type rollbackCheck struct {
	answered           []bool        // the mirrors whose checkpoint is a prefix of the log
	mirrorErrors       []error       // parallel to answered: why a mirror has not answered
	pendingCount       int           // nodes that have neither answered nor failed yet
	contradictionCount int           // answers that may contradict the state, pending a linearizable read or the archive
	quorumTime         time.Duration // when a quorum had answered; 0 before
	largestSize        uint64        // of the mirrors' checkpoints
	minCRLNumber       uint64        // see skipCRLNumbers
	task               task
	passed             bool

	cosignatures []datedCosignature // parallel to answered; zero unless the checkpoint has unchecked entries
}

// startRollbackCheck queries every mirror and reader until it answers.
func (l *leader) startRollbackCheck() {
	l.check.answered = make([]bool, len(l.config.Mirrors))
	l.check.mirrorErrors = make([]error, len(l.config.Mirrors))
	l.check.cosignatures = make([]datedCosignature, len(l.config.Mirrors))
	for i, uploader := range l.certifier.uploaders {
		if uploader != nil {
			l.check.mirrorErrors[i] = errNoResponse
			l.queryUntilAnswered(func(done func(error)) {
				l.queryMirror(i, func(err error) {
					l.check.mirrorErrors[i] = err
					done(err)
				})
			})
		}
	}
	l.history.readerErrors = slices.Repeat([]error{errNoResponse}, len(l.config.ListReaders()))
	l.history.closedLogsCompared = make([]bool, len(l.history.readerErrors))
	for i := range l.history.readerErrors {
		l.queryUntilAnswered(func(done func(error)) {
			l.queryReader(i, func(err error) {
				l.history.readerErrors[i] = err
				done(err)
			})
		})
	}
}

func (l *leader) queryUntilAnswered(query func(done func(error))) {
	l.check.pendingCount++
	isFirst := true
	var attempt func()
	attempt = func() {
		query(func(err error) {
			if isFirst {
				isFirst = false
				l.check.pendingCount--
			}
			if err != nil && l.check.passed {
				l.after(lateQueryInterval, attempt)
			} else if err != nil {
				l.after(tickInterval, attempt)
			}
			l.advance()
		})
	}
	l.post(attempt)
}

func (l *leader) queryMirror(index int, done func(error)) {
	mirror := l.config.Mirrors[index]
	l.fetchCosignedCheckpoint(mirror, func(checkpoint *mtc.SignedCheckpoint, err error) {
		if err != nil || !l.isActive() {
			done(err)
			return
		}
		tree := mtc.Checkpoint{Root: mtc.HashEmpty()}
		if checkpoint != nil {
			tree = checkpoint.Checkpoint
		}
		findContradiction := func() (string, error) {
			return l.checkPrefix("mirror "+mirror.Verifier.ID().String(), tree.Size, tree.Root)
		}
		l.checkAnswer(findContradiction, func(err error) {
			if err == nil {
				l.check.answered[index], l.check.largestSize = true, max(l.check.largestSize, tree.Size)
				l.recordCosignature(index, checkpoint)
			}
			done(err)
		})
	})
}

// queryReader looks the reader up each time, because a reload may have replaced or removed it.
func (l *leader) queryReader(index int, done func(error)) {
	readers := l.config.ListReaders()
	if index >= len(readers) {
		l.history.closedLogsCompared[index] = true
		done(nil)
		return
	}
	readerapi.GetStoredHead.Go(readers[index], &rpc.Empty{}, confirmTimeout, func(head *sequencerapi.Head, err error) {
		l.post(func() {
			if err != nil {
				done(err)
				return
			}
			l.history.hasEmptyReader = l.history.hasEmptyReader || len(head.Logs) == 0
			for _, tree := range head.SealedTrees {
				l.history.addSeal(fmt.Sprint("reader ", index+1), tree)
			}
			l.skipCRLNumbers(head.CRLNumber)
			l.compareClosedLogs(readers[index], head, l.getFirstCheckedLog(), func(err error) {
				if l.history.closedLogsCompared[index] = err == nil; err != nil {
					done(err)
					return
				}
				l.checkAnswer(func() (string, error) { return l.checkReaderHead(head) }, done)
			})
		})
	})
}

// skipCRLNumbers makes the next CRLs and revocation list follow a number that a reader holds, if the state has lost it.
func (l *leader) skipCRLNumbers(held uint64) {
	// The reader may lack the last numbers. The clock covers those, unless the numbers are ahead of it.
	const margin = 1_000_000
	if held <= l.machine.CRL.Number {
		return
	}
	if int64(held) > l.loop.Now().UnixMilli() {
		held += margin
	}
	l.check.minCRLNumber = max(l.check.minCRLNumber, held+1)
}

// checkPrefix returns how a checkpoint of the CA contradicts the current log, or "".
func (l *leader) checkPrefix(holder string, size uint64, root mtc.Hash) (contradiction string, err error) {
	if logSize := l.machine.getCurrentLog().Size; size > logSize {
		return fmt.Sprintf("%s holds a checkpoint of size %d, but log %d has %d entries", holder, size, l.log.Number, logSize), nil
	}
	if l.log.Tiles.IsRootArchived(size) {
		l.checkArchivedPrefix(holder, size, root)
		return "", nil
	}
	return compareRoot(l.log, holder, size, root)
}

// checkArchivedPrefix compares a root off the loop, until the archive answers. Only a size beyond the
// published one delays the checks: a conflict below it is a fork that has already been cosigned.
func (l *leader) checkArchivedPrefix(holder string, size uint64, root mtc.Hash) {
	log, heldCount := l.log, int(countTrue(size > l.machine.getPublishedSize()))
	l.check.contradictionCount += heldCount
	var attempt func()
	attempt = func() {
		runOffLoop(l, func() (string, error) { return compareRoot(log, holder, size, root) },
			func(error) { l.after(lateQueryInterval, attempt) },
			func(contradiction string) {
				l.check.contradictionCount -= heldCount
				l.checkAnswer(func() (string, error) { return contradiction, nil }, func(error) { l.advance() })
			})
	}
	attempt()
}

func compareRoot(log *logstore.Log, holder string, size uint64, root mtc.Hash) (contradiction string, err error) {
	if err = log.VerifyRoot(size, root); errors.Is(err, tilestore.ErrConflict) {
		return fmt.Sprintf("%s holds a checkpoint of size %d that is not a prefix of log %d", holder, size, log.Number), nil
	} else if errors.Is(err, tilestore.ErrPruned) {
		return "", nil // The checkpoint is older than anything that a rollback could have lost.
	}
	return "", err
}

// checkReaderHead returns how a reader's head contradicts the state, or "". What a reader holds of
// a closed log does not matter, because the sequencer signs nothing more for it.
func (l *leader) checkReaderHead(head *sequencerapi.Head) (contradiction string, err error) {
	logNumber := int(l.log.Number)
	switch {
	case len(head.Logs) < logNumber:
		return "", nil
	case len(head.Logs) > logNumber:
		return fmt.Sprintf("a reader holds log %d, but the current log is %d", len(head.Logs), logNumber), nil
	case head.Logs[logNumber-1].Size > l.machine.getPublishedSize():
		return fmt.Sprintf("a reader has published size %d of log %d, but the certified size is %d",
			head.Logs[logNumber-1].Size, logNumber, l.machine.getPublishedSize()), nil
	case head.NextEvent > l.machine.NextEvent:
		return fmt.Sprintf("a reader holds %d landmarks or revocations that the sequencer lacks", head.NextEvent-l.machine.NextEvent), nil
	}
	differing, err := head.FindDifferingEvent(l.log.Number, func(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
		return listEvents(l.replica.State(), start, end)
	})
	if err != nil {
		return "", err
	} else if differing != nil {
		return fmt.Sprintf("a reader holds another landmark or revocation at position %#x", differing.Position), nil
	}
	return l.checkPrefix("a reader", head.Logs[logNumber-1].Size, head.Logs[logNumber-1].Root)
}

// checkAnswer halts the sequencer if a contradiction persists after a linearizable read. Without
// that read, a deposed leader would mistake its successor's progress for a rollback.
func (l *leader) checkAnswer(findContradiction func() (string, error), done func(error)) {
	l.checkLogAnswer(l.log.Number, findContradiction, done)
}

// checkLogAnswer is checkAnswer for any log.
func (l *leader) checkLogAnswer(logNumber uint16, findContradiction func() (string, error), done func(error)) {
	if contradiction, err := findContradiction(); contradiction == "" {
		done(err)
		return
	}
	l.check.contradictionCount++
	var attempt func()
	retryOnError := func(err error) {
		if err != nil {
			l.after(retryDelay, attempt)
		}
	}
	attempt = func() {
		l.replica.Read(func(err error) {
			if err != nil || !l.isActive() {
				retryOnError(err)
			} else if contradiction, err := findContradiction(); contradiction != "" {
				l.commitHalt(logNumber, "rollback detected: "+contradiction, retryOnError)
			} else {
				l.check.contradictionCount--
				done(err)
			}
		})
	}
	attempt()
}

// commitHalt halts for a contradiction in log logNumber.
func (l *leader) commitHalt(logNumber uint16, reason string, done func(error)) {
	switch first := l.getFirstCheckedLog(); {
	case logNumber < l.log.Number:
		reason = fmt.Sprintf("%s; log %d is open again", reason, first)
		l.commit(&command{Reopening: &reopening{first, l.machine.Logs[first-1].EventEnd, reason}}, done)
	case first < l.log.Number && l.awaitsClosedLogComparison():
		done(errNoResponse) // After a restore of the current log, no leader would compare the closed ones.
	default:
		l.commit(&command{HaltReason: reason}, done)
	}
}

// awaitsClosedLogComparison reports whether a reader that the operator has not waived has yet to compare the closed logs.
func (l *leader) awaitsClosedLogComparison() bool {
	for i, isCompared := range l.history.closedLogsCompared {
		if !isCompared && !slices.Contains(l.history.waiver.ReaderIndexes, i) {
			return true
		}
	}
	return false
}

// advanceRollbackCheck passes the check with a linearizable read after the answers.
func (l *leader) advanceRollbackCheck() {
	check, now := &l.check, l.loop.Monotonic()
	if !l.config.hasQuorum(check.answered, l.loop.Now()) {
		return
	}
	if check.quorumTime == 0 {
		check.quorumTime = now
	}
	if check.contradictionCount > 0 || check.pendingCount > 0 && now < check.quorumTime+lateAnswerTimeout {
		return
	}
	l.startTask(&check.task, "rollback check", func(finish func(error)) {
		l.replica.Read(func(err error) {
			check.passed = err == nil && check.contradictionCount == 0
			finish(err)
		})
	})
}
