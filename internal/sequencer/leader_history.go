package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/mirror/mirrorclient"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const (
	// confirmedHistoryTimeout bounds the wait for the nodes beyond a quorum of mirrors, if the WAL archive confirms the history.
	confirmedHistoryTimeout = 5 * time.Second
	// maxQueriedLogs is the number of logs of one CA that a mirror accepts.
	maxQueriedLogs = 16
)

var (
	errNoResponse = errors.New("no response")
	// errUnsealedSize marks the response of a mirror that may be ahead of the sequencer.
	errUnsealedSize = errors.New("the sequencer has not sealed that size")
)

// historyCheck rules out that the group ever had a later state. Until then the leader signs nothing and gives no final answer.
//
// The Raft group starts a history whenever it may have lost commands, and no restore repeats a history's ID. So each history
// is checked once, and the result is committed as state.CheckedHistoryID. A change of leader or a rolling restart needs no check.
// The check compares the state with every reader, and with every mirror for all logs from getFirstCheckedLog on:
//
//   - If the WAL archive confirms the history, the state is complete unless the archive was rolled back too. The check needs a
//     quorum of mirrors, and waits up to confirmedHistoryTimeout for the other nodes that have not failed to respond.
//   - Otherwise any node may be the only one that is ahead, so it needs them all, except those in the operator's waiver.
//     No waiver replaces the quorum of mirrors.
//
// A node that was left out is queried until it responds, and can still halt the sequencer.
type historyCheck struct {
	// mirrorErrors and readerErrors are parallel to the configured nodes. An element is errNoResponse until the first
	// query has ended, and nil once the node has answered for all logs.
	mirrorErrors, readerErrors []error
	closedLogsCompared         []bool     // parallel to readerErrors
	hasEmptyReader             bool       // it may have lost its disk
	seals                      []heldSeal // that are not compared yet
	recordedSize               uint64     // of the largest that is a prefix of the log
	waiver                     sequencerapi.Waiver
	// isNeeded is false if an earlier leader has checked the history.
	isNeeded, isVerified bool
}

// isHistoryChecked reports whether the applied state includes the check of its history.
func (s *Sequencer) isHistoryChecked() bool {
	id, _ := s.replica.GetHistory()
	return id != 0 && id == s.machine.CheckedHistoryID
}

// isHistoryConfirmed reports whether the WAL archive vouches for the state, and the configuration names no later log.
func (l *leader) isHistoryConfirmed() bool {
	checkedID := l.machine.CheckedHistoryID
	return checkedID != 0 && l.replica.IsHistoryConfirmed(checkedID) && l.config.LogNumber <= l.log.Number
}

func (l *leader) startHistoryCheck() {
	l.history.mirrorErrors = make([]error, len(l.certifier.uploaders))
	if l.isHistoryChecked() {
		l.history.isVerified = true
		return
	}
	l.history.isNeeded = true
	for i, uploader := range l.certifier.uploaders {
		if uploader != nil {
			l.history.mirrorErrors[i] = errNoResponse
			l.post(func() { l.queryMirrorHistory(i) })
		}
	}
}

// queryMirrorHistory repeats its query until the mirror with index has answered for all logs.
func (l *leader) queryMirrorHistory(index int) {
	l.queryPendingCheckpoints(l.config.Mirrors[index], l.getFirstCheckedLog(), func(err error) {
		l.history.mirrorErrors[index] = err
		if err != nil {
			delay := tickInterval
			if l.history.isVerified {
				delay = lateQueryInterval
			}
			l.after(delay, func() { l.queryMirrorHistory(index) })
		}
		l.advance()
	})
}

// queryPendingCheckpoints compares the state with the mirror's pending checkpoints, from logNumber on.
func (l *leader) queryPendingCheckpoints(mirror Mirror, logNumber uint16, done func(error)) {
	origin := mtc.LogOrigin(l.ca.ID, logNumber)
	queryNextLog := func(err error) {
		if err != nil || !l.isActive() || logNumber >= l.ca.MaxSerial.LogNumber() || int(logNumber)-int(l.log.Number) >= maxQueriedLogs {
			done(err)
			return
		}
		l.queryPendingCheckpoints(mirror, logNumber+1, done)
	}
	if l.isClosedAfterHalt(logNumber) {
		queryNextLog(nil)
		return
	}
	mirrorclient.FetchPendingCheckpoint(l.loop, cmp.Or(mirror.MonitoringTransport, mirror.Transport), origin, l.signer.Verifier(),
		func(pending *mtc.SignedCheckpoint, err error) {
			switch {
			case !l.isActive():
			case errors.Is(err, errors.ErrUnsupported):
				l.querySeals(mirror, logNumber, true, done, func() { l.queryPendingSize(mirror, logNumber, queryNextLog) })
			case err != nil:
				done(err)
			default:
				l.querySeals(mirror, logNumber, false, done, func() { l.checkMirrorCheckpoint(mirror, logNumber, pending, queryNextLog) })
			}
		})
}

// querySeals collects the mirror's seal records. Unless isOptional, status 404 is an error, which may come from a gateway.
func (l *leader) querySeals(mirror Mirror, logNumber uint16, isOptional bool, fail func(error), next func()) {
	mirrorclient.FetchSeals(l.loop, cmp.Or(mirror.MonitoringTransport, mirror.Transport), mtc.LogOrigin(l.ca.ID, logNumber), l.signer.Verifier(),
		func(trees []mtc.Checkpoint, err error) {
			for _, tree := range trees {
				l.history.addSeal("mirror "+mirror.Verifier.ID().String(), sequencerapi.SealedTree{LogNumber: logNumber, Size: tree.Size, Root: tree.Root})
			}
			if err == nil || isOptional && errors.Is(err, errors.ErrUnsupported) {
				next()
			} else {
				fail(err)
			}
		})
}

// checkMirrorCheckpoint halts the sequencer if checkpoint, which may be nil, contradicts its state.
func (l *leader) checkMirrorCheckpoint(mirror Mirror, logNumber uint16, checkpoint *mtc.SignedCheckpoint, done func(error)) {
	if checkpoint == nil || !l.isActive() {
		done(nil)
		return
	}
	l.checkLogAnswer(logNumber, func() (string, error) {
		return l.checkTree("mirror "+mirror.Verifier.ID().String(), logNumber, checkpoint.Size, checkpoint.Root)
	}, func(err error) {
		if err == nil && logNumber == l.log.Number {
			l.check.largestSize = max(l.check.largestSize, checkpoint.Size)
		}
		done(err)
	})
}

// checkTree is checkPrefix for a tree of any log.
func (l *leader) checkTree(holder string, logNumber uint16, size uint64, root mtc.Hash) (contradiction string, err error) {
	if logNumber > l.log.Number {
		return fmt.Sprintf("%s holds log %d, but the current log is %d", holder, logNumber, l.log.Number), nil
	} else if logNumber < l.log.Number {
		return l.checkClosedTree(holder, logNumber, size, root)
	}
	return l.checkPrefix(holder, size, root)
}

func (l *leader) advanceHistoryCheck() {
	history, log := &l.history, l.machine.getCurrentLog()
	hasEvidence := len(l.listAwaitedNodes()) == 0 && l.hasMirrorQuorum()
	// The records cannot wait for every mirror, because they may be what explains a pending size.
	if (hasEvidence || l.hasReadersAndQuorum() || l.loop.Monotonic()-l.startTime > quorumLossDelay) && l.check.contradictionCount == 0 {
		l.checkHeldSeals()
	}
	switch sealedSize := max(l.check.largestSize, history.recordedSize); {
	case l.check.contradictionCount > 0 || len(history.seals) > 0:
	case l.isHistoryChecked():
		history.isVerified = true
		l.postChange()
	case !hasEvidence:
	case sealedSize > log.Seal.Size:
		l.restoreSeal(sealedSize)
	case l.getDeliverableSize() > log.CertifiedSize:
		reason := fmt.Sprintf("rollback detected: after an override, a mirror holds a checkpoint of size %d, the certified size is %d, and a reader is empty",
			l.check.largestSize, log.CertifiedSize)
		l.startTask(&l.check.task, "halt", func(finish func(error)) { l.commitHalt(l.log.Number, reason, finish) })
	default:
		id, _ := l.replica.GetHistory()
		l.startTask(&l.check.task, "record the checked history", func(finish func(error)) { l.commit(&command{CheckedHistoryID: id}, finish) })
	}
}

// restoreSeal commits the lost seal of a mirror's checkpoint or of a record, so that no restarted mirror gets a floor below it.
func (l *leader) restoreSeal(size uint64) {
	l.startTask(&l.certifier.sealTask, "restore seal", func(finish func(error)) {
		runOffLoop(l, func() (mtc.Hash, error) { return l.log.Tiles.Root(size) }, finish, func(root mtc.Hash) {
			l.commit(&command{Seal: &seal{LogNumber: l.log.Number, Size: size, Root: root}}, finish)
		})
	})
}

// hasMirrorQuorum reports whether a quorum of mirrors has answered. Every certified checkpoint is on one of them.
func (l *leader) hasMirrorQuorum() bool {
	answered := make([]bool, len(l.history.mirrorErrors))
	for i, err := range l.history.mirrorErrors {
		answered[i] = err == nil && l.certifier.uploaders[i] != nil
	}
	return l.config.hasQuorum(answered, l.loop.Now())
}

// hasReadersAndQuorum reports whether every reader and a quorum of mirrors have answered.
func (l *leader) hasReadersAndQuorum() bool {
	return errors.Join(l.history.readerErrors...) == nil && l.hasMirrorQuorum()
}

// listAwaitedNodes returns the nodes whose answers the check lacks, each with its error.
func (l *leader) listAwaitedNodes() (nodes []string) {
	isConfirmed, isWaiting := l.isHistoryConfirmed(), l.loop.Monotonic()-l.startTime < confirmedHistoryTimeout
	isAwaited := func(err error) bool {
		return err != nil && (!isConfirmed || isWaiting && errors.Is(err, errNoResponse) || errors.Is(err, errUnsealedSize))
	}
	for i, err := range l.history.readerErrors {
		if isAwaited(err) && !slices.Contains(l.history.waiver.ReaderIndexes, i) {
			nodes = append(nodes, fmt.Sprintf("reader %d (%v)", i+1, err))
		}
	}
	hasQuorum := l.hasMirrorQuorum()
	for i, err := range l.history.mirrorErrors {
		id := l.config.Mirrors[i].Verifier.ID().String()
		if isAwaited(err) && !slices.Contains(l.history.waiver.MirrorIDs, id) || err != nil && !hasQuorum {
			nodes = append(nodes, fmt.Sprintf("mirror %s (%v)", id, err))
		}
	}
	return nodes
}

func (l *leader) describeHistoryCheck() string {
	const prefix = "a rollback of the sequencer is not ruled out; waiting for "
	awaited := strings.Join(l.listAwaitedNodes(), ", ")
	if awaited == "" || !l.hasMirrorQuorum() || l.isHistoryConfirmed() {
		return prefix + cmp.Or(awaited, "the replicas")
	}
	return prefix + awaited + `; to continue without a node that cannot return, run "mtca admin recover --without NODE"`
}

// checkHistory returns nil if this replica leads with a state that was not rolled back.
func (s *Sequencer) checkHistory() error {
	switch l := s.leader; {
	case l == nil || !l.isActive():
		return s.newNotLeaderError()
	case l.halted:
		return s.machine.refuseHalted().error
	case !l.history.isVerified:
		return fmt.Errorf("%w: %s", rpc.ErrUnavailable, l.describeHistoryCheck())
	}
	return nil
}

// handleAsVerifiedLeader is handleAsLeader for a method whose answer would be wrong after a rollback.
func handleAsVerifiedLeader[Request, Reply any](s *Sequencer, mux *rpc.Mux, method *rpc.Method[Request, Reply],
	handler func(*leader, *Request, func(*Reply, error)),
) {
	handleAsLeader(s, mux, method, func(l *leader, request *Request, reply func(*Reply, error)) {
		if err := s.checkHistory(); err != nil {
			reply(nil, err)
			return
		}
		handler(l, request, reply)
	})
}
