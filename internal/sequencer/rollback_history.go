package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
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
	return id != 0 && id == s.state.GetCheckedHistoryID()
}

// isHistoryConfirmed reports whether the WAL archive vouches for the state, and the configuration names no later log.
func (d *rollbackDetector) isHistoryConfirmed() bool {
	checkedID := d.state.GetCheckedHistoryID()
	return checkedID != 0 && d.replica.IsHistoryConfirmed(checkedID) && d.config.LogNumber <= d.log.Number
}

func (d *rollbackDetector) startHistoryCheck() {
	d.history.mirrorErrors = make([]error, len(d.config.Mirrors))
	if d.isHistoryChecked() {
		d.history.isVerified = true
		return
	}
	d.history.isNeeded = true
	for i, isQueried := range d.isQueried {
		if isQueried {
			d.history.mirrorErrors[i] = errNoResponse
			d.Post(func() { d.queryMirrorHistory(i) })
		}
	}
}

// queryMirrorHistory repeats its query until the mirror with index has answered for all logs.
func (d *rollbackDetector) queryMirrorHistory(index int) {
	d.queryPendingCheckpoints(d.config.Mirrors[index], d.getFirstCheckedLog(), func(err error) {
		d.history.mirrorErrors[index] = err
		if err != nil {
			delay := tickInterval
			if d.history.isVerified {
				delay = lateQueryInterval
			}
			d.After(delay, func() { d.queryMirrorHistory(index) })
		}
		d.advanceLeader()
	})
}

// queryPendingCheckpoints compares the state with the mirror's pending checkpoints, from logNumber on.
func (d *rollbackDetector) queryPendingCheckpoints(mirror Mirror, logNumber uint16, done func(error)) {
	origin := mtc.LogOrigin(d.ca.ID, logNumber)
	queryNextLog := func(err error) {
		if err != nil || !d.IsActive() || logNumber >= d.ca.MaxSerial.LogNumber() || int(logNumber)-int(d.log.Number) >= maxQueriedLogs {
			done(err)
			return
		}
		d.queryPendingCheckpoints(mirror, logNumber+1, done)
	}
	if d.isClosedAfterHalt(logNumber) {
		queryNextLog(nil)
		return
	}
	mirrorclient.FetchPendingCheckpoint(d.loop, cmp.Or(mirror.MonitoringTransport, mirror.Transport), origin, d.signer.Verifier(),
		func(pending *mtc.SignedCheckpoint, err error) {
			switch {
			case !d.IsActive():
			case errors.Is(err, errors.ErrUnsupported):
				d.querySeals(mirror, logNumber, true, done, func() { d.queryPendingSize(mirror, logNumber, queryNextLog) })
			case err != nil:
				done(err)
			default:
				d.querySeals(mirror, logNumber, false, done, func() { d.checkMirrorCheckpoint(mirror, logNumber, pending, queryNextLog) })
			}
		})
}

// querySeals collects the mirror's seal records. Unless isOptional, status 404 is an error, which may come from a gateway.
func (d *rollbackDetector) querySeals(mirror Mirror, logNumber uint16, isOptional bool, fail func(error), next func()) {
	mirrorclient.FetchSeals(d.loop, cmp.Or(mirror.MonitoringTransport, mirror.Transport), mtc.LogOrigin(d.ca.ID, logNumber), d.signer.Verifier(),
		func(trees []mtc.Checkpoint, err error) {
			for _, tree := range trees {
				d.history.addSeal("mirror "+mirror.Verifier.ID().String(), sequencerapi.SealedTree{LogNumber: logNumber, Size: tree.Size, Root: tree.Root})
			}
			if err == nil || isOptional && errors.Is(err, errors.ErrUnsupported) {
				next()
			} else {
				fail(err)
			}
		})
}

// checkMirrorCheckpoint halts the sequencer if checkpoint, which may be nil, contradicts its state.
func (d *rollbackDetector) checkMirrorCheckpoint(mirror Mirror, logNumber uint16, checkpoint *mtc.SignedCheckpoint, done func(error)) {
	if checkpoint == nil || !d.IsActive() {
		done(nil)
		return
	}
	d.checkLogResponse(logNumber, func() (string, error) {
		return d.checkTree("mirror "+mirror.Verifier.ID().String(), logNumber, checkpoint.Size, checkpoint.Root)
	}, func(err error) {
		if err == nil && logNumber == d.log.Number {
			d.check.largestSize = max(d.check.largestSize, checkpoint.Size)
		}
		done(err)
	})
}

// checkTree is checkPrefix for a tree of any log.
func (d *rollbackDetector) checkTree(holder string, logNumber uint16, size uint64, root mtc.Hash) (contradiction string, err error) {
	if logNumber > d.log.Number {
		return fmt.Sprintf("%s holds log %d, but the current log is %d", holder, logNumber, d.log.Number), nil
	} else if logNumber < d.log.Number {
		return d.checkClosedTree(holder, logNumber, size, root)
	}
	return d.checkPrefix(holder, size, root)
}

func (d *rollbackDetector) advanceHistoryCheck() {
	history, log := &d.history, d.state.GetCurrentLog()
	hasEvidence := len(d.listAwaitedNodes()) == 0 && d.hasMirrorQuorum()
	// The records cannot wait for every mirror, because they may be what explains a pending size.
	if (hasEvidence || d.hasReadersAndQuorum() || d.loop.Monotonic()-d.startTime > quorumLossDelay) && d.check.contradictionCount == 0 {
		d.checkHeldSeals()
	}
	switch sealedSize := max(d.check.largestSize, history.recordedSize); {
	case d.check.contradictionCount > 0 || len(history.seals) > 0:
	case d.isHistoryChecked():
		history.isVerified = true
		d.postChange()
	case !hasEvidence:
	case sealedSize > log.Seal.Size:
		d.restoreSeal(sealedSize)
	case d.getDeliverableSize() > log.CertifiedSize:
		reason := fmt.Sprintf("rollback detected: after an override, a mirror holds a checkpoint of size %d, the certified size is %d, and a reader is empty",
			d.check.largestSize, log.CertifiedSize)
		d.StartTask(&d.check.task, "halt", func(finish func(error)) { d.commitHalt(d.log.Number, reason, finish) })
	default:
		id, _ := d.replica.GetHistory()
		d.StartTask(&d.check.task, "record the checked history", func(finish func(error)) { d.commit(&state.Command{CheckedHistoryID: id}, finish) })
	}
}

// restoreSeal commits the lost seal of a mirror's checkpoint or of a record, so that no restarted mirror gets a floor below it.
func (d *rollbackDetector) restoreSeal(size uint64) {
	d.StartTask(&d.sealTask, "restore seal", func(finish func(error)) {
		leadertask.RunOffLoop(d.Runner, func() (mtc.Hash, error) { return d.log.Tiles.Root(size) }, finish, func(root mtc.Hash) {
			d.commit(&state.Command{Seal: &state.Seal{LogNumber: d.log.Number, Size: size, Root: root}}, finish)
		})
	})
}

// hasMirrorQuorum reports whether a quorum of mirrors has answered. Every certified checkpoint is on one of them.
func (d *rollbackDetector) hasMirrorQuorum() bool {
	answered := make([]bool, len(d.history.mirrorErrors))
	for i, err := range d.history.mirrorErrors {
		answered[i] = err == nil && d.isQueried[i]
	}
	return d.config.hasQuorum(answered, d.loop.Now())
}

// hasReadersAndQuorum reports whether every reader and a quorum of mirrors have answered.
func (d *rollbackDetector) hasReadersAndQuorum() bool {
	return errors.Join(d.history.readerErrors...) == nil && d.hasMirrorQuorum()
}

// listAwaitedNodes returns the nodes whose answers the check lacks, each with its error.
func (d *rollbackDetector) listAwaitedNodes() (nodes []string) {
	isConfirmed, isWaiting := d.isHistoryConfirmed(), d.loop.Monotonic()-d.startTime < confirmedHistoryTimeout
	isAwaited := func(err error) bool {
		return err != nil && (!isConfirmed || isWaiting && errors.Is(err, errNoResponse) || errors.Is(err, errUnsealedSize))
	}
	for i, err := range d.history.readerErrors {
		if isAwaited(err) && !slices.Contains(d.history.waiver.ReaderIndexes, i) {
			nodes = append(nodes, fmt.Sprintf("reader %d (%v)", i+1, err))
		}
	}
	hasQuorum := d.hasMirrorQuorum()
	for i, err := range d.history.mirrorErrors {
		id := d.config.Mirrors[i].Verifier.ID().String()
		if isAwaited(err) && !slices.Contains(d.history.waiver.MirrorIDs, id) || err != nil && !hasQuorum {
			nodes = append(nodes, fmt.Sprintf("mirror %s (%v)", id, err))
		}
	}
	return nodes
}

func (d *rollbackDetector) describeHistoryCheck() string {
	const prefix = "a rollback of the sequencer is not ruled out; waiting for "
	awaited := strings.Join(d.listAwaitedNodes(), ", ")
	if awaited == "" || !d.hasMirrorQuorum() || d.isHistoryConfirmed() {
		return prefix + cmp.Or(awaited, "the replicas")
	}
	return prefix + awaited + `; to continue without a node that cannot return, run "mtca admin recover --without NODE"`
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
func (d *rollbackDetector) checkHeldSeals() {
	seals := d.history.seals
	d.history.seals = nil
	for _, held := range seals {
		if d.isClosedAfterHalt(held.LogNumber) || held.LogNumber == d.log.Number && held.Size <= d.check.largestSize ||
			held.LogNumber <= d.log.Number && held.Size <= d.state.GetPublished(held.LogNumber).Size {
			continue
		}
		d.checkLogResponse(held.LogNumber, func() (string, error) {
			return d.checkTree("the seal record of "+held.holder, held.LogNumber, held.Size, held.Root)
		}, func(err error) {
			if err != nil {
				d.history.addSeal(held.holder, held.SealedTree)
			} else if held.LogNumber == d.log.Number {
				d.history.recordedSize = max(d.history.recordedSize, held.Size)
			}
		})
	}
}

// getDeliverableSize returns the size below which the history before an override may have published batch records and
// landmarks that the readers have lost too. Only a restore accounts for those.
func (d *rollbackDetector) getDeliverableSize() uint64 {
	if end := d.state.GetOverriddenSerial(); end.LogNumber() == d.log.Number && d.history.hasEmptyReader {
		return min(end.Index(), d.check.largestSize)
	}
	return 0
}
