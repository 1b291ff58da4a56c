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

// historyCheck rules out that the group ever had a later state. Until then the leader signs nothing and gives no final response.
//
// The Raft group starts a history whenever it may have lost commands, and no restore repeats a history's ID. So each history
// is checked once, and the result is committed as state.CheckedHistoryID. A change of leader or a rolling restart needs no check.
// The check compares the state with every reader, and with every mirror for all logs from getFirstCheckedLog on:
//
//   - If the WAL archive confirms the history, the state is complete unless the archive was rolled back too. The check needs a
//     quorum of mirrors, and waits up to confirmedHistoryTimeout for the other nodes that have not failed to respond. A
//     mirror that has restarted may have been rolled back with the archive, so the quorum must not depend on one.
//   - Otherwise any node may be the only one that is ahead, so it needs them all, except those in the operator's waiver.
//     No waiver replaces the quorum of mirrors.
//
// A node that was left out is queried until it responds, and can still halt the sequencer.
type historyCheck struct {
	detector *rollbackDetector

	// mirrorErrors and readerErrors are parallel to the configured nodes. An element is errNoResponse until the first
	// query has ended, and nil once the node has responded for all logs.
	mirrorErrors, readerErrors []error
	closedLogsCompared         []bool         // parallel to readerErrors
	hasEmptyReader             bool           // it may have lost its disk
	seals                      []recordedSeal // that are not compared yet
	recordedSize               uint64         // of the largest that is a prefix of the log
	waiver                     sequencerapi.Waiver
	// isNeeded is false if an earlier leader has checked the history.
	isNeeded, isVerified bool
	sealTask             leadertask.Task
}

// isHistoryChecked reports whether the applied state includes the check of its history.
func (s *Sequencer) isHistoryChecked() bool {
	id, _ := s.replica.GetHistory()
	return id != 0 && id == s.state.GetCheckedHistoryID()
}

// isConfirmed reports whether the WAL archive vouches for the state, and the configuration names no later log.
func (h *historyCheck) isConfirmed() bool {
	d := h.detector
	checkedID := d.state.GetCheckedHistoryID()
	return checkedID != 0 && d.replica.IsHistoryConfirmed(checkedID) && d.config.LogNumber <= d.log.Number
}

func (h *historyCheck) start() {
	d := h.detector
	h.mirrorErrors = make([]error, len(d.config.Mirrors))
	if d.isHistoryChecked() {
		h.isVerified = true
		return
	}
	h.isNeeded = true
	for i, isQueried := range d.isQueried {
		if isQueried {
			d.queryUntilResponse(&h.isVerified, &h.mirrorErrors[i], func(done func(error)) {
				h.queryPendingCheckpoints(d.config.Mirrors[i], d.getFirstCheckedLog(), done)
			})
		}
	}
}

// queryPendingCheckpoints compares the state with the mirror's pending checkpoints, from logNumber on.
func (h *historyCheck) queryPendingCheckpoints(mirror Mirror, logNumber uint16, done func(error)) {
	d := h.detector
	origin := mtc.LogOrigin(d.ca.ID, logNumber)
	queryNextLog := func(err error) {
		if err != nil || !d.IsActive() || logNumber >= d.ca.MaxSerial.LogNumber() || int(logNumber)-int(d.log.Number) >= maxQueriedLogs {
			done(err)
			return
		}
		h.queryPendingCheckpoints(mirror, logNumber+1, done)
	}
	if d.isClosedAfterHalt(logNumber) {
		queryNextLog(nil)
		return
	}
	mirrorclient.FetchPendingCheckpoint(d.loop, mirror.getMonitoringTransport(), origin, d.signer.Verifier(),
		func(pending *mtc.SignedCheckpoint, err error) {
			switch {
			case !d.IsActive():
			case errors.Is(err, errors.ErrUnsupported):
				h.querySeals(mirror, logNumber, true, done, func() { h.queryPendingSize(mirror, logNumber, queryNextLog) })
			case err != nil:
				done(err)
			default:
				h.querySeals(mirror, logNumber, false, done, func() { d.checkMirrorCheckpoint(mirror, logNumber, pending, queryNextLog) })
			}
		})
}

// querySeals collects the mirror's seal records. Unless isOptional, status 404 is an error, which may come from a gateway.
func (h *historyCheck) querySeals(mirror Mirror, logNumber uint16, isOptional bool, fail func(error), next func()) {
	d := h.detector
	mirrorclient.FetchSeals(d.loop, mirror.getMonitoringTransport(), mtc.LogOrigin(d.ca.ID, logNumber), d.signer.Verifier(),
		func(trees []mtc.Checkpoint, err error) {
			for _, tree := range trees {
				h.addSeal(mirror.describe(), sequencerapi.SealedTree{LogNumber: logNumber, Size: tree.Size, Root: tree.Root})
			}
			if err == nil || isOptional && errors.Is(err, errors.ErrUnsupported) {
				next()
			} else {
				fail(err)
			}
		})
}

// queryPendingSize compares a log with the pending size of a mirror that implements only tlog-mirror. A size beyond the
// log halts the sequencer. One between the last seal and the end of the log delays the history check until a seal record or
// the mirror's cosigned checkpoint supplies its root, and halts the sequencer too if that check has passed.
func (h *historyCheck) queryPendingSize(mirror Mirror, logNumber uint16, done func(error)) {
	d := h.detector
	origin := mtc.LogOrigin(d.ca.ID, logNumber)
	mirrorclient.FetchPendingSize(d.loop, mirror.Transport, origin, d.signer, func(size uint64, err error) {
		var sealedSize uint64
		if logNumber <= d.log.Number {
			sealedSize = d.state.GetLog(logNumber).Seal.Size
		}
		switch {
		case !d.IsActive():
		case errors.Is(err, mirrorclient.ErrUnknownOrigin) && logNumber != d.log.Number:
			done(nil) // For the current log, the status may come from a gateway whose mirror is down.
		case err != nil || size <= sealedSize || logNumber == d.log.Number && size <= h.recordedSize:
			done(err)
		default:
			mirrorclient.FetchCheckpoint(d.loop, mirror.getMonitoringTransport(), "/"+mtc.OriginHash(origin), origin, d.signer.Verifier(),
				func(cosigned *mtc.SignedCheckpoint, _ error) {
					d.checkMirrorCheckpoint(mirror, logNumber, cosigned, func(err error) {
						switch {
						case !d.IsActive() || cosigned != nil && cosigned.Size >= size || logNumber < d.getFirstCheckedLog():
							done(err)
						case !h.isVerified && logNumber == d.log.Number && size <= d.state.GetCurrentLog().Size:
							done(fmt.Errorf("it claims pending size %d of log %d: %w", size, logNumber, errUnsealedSize))
						default:
							d.haltForClaim(mirror, logNumber, size, sealedSize)
						}
					})
				})
		}
	})
}

func (h *historyCheck) advance() {
	d := h.detector
	log := d.state.GetCurrentLog()
	hasEvidence := len(h.listAwaitedNodes()) == 0 && h.hasMirrorQuorum()
	// The records cannot wait for every mirror, because they may be what explains a pending size.
	if (hasEvidence || h.hasReadersAndQuorum() || d.loop.Monotonic()-d.startTime > quorumLossDelay) && d.check.contradictionCount == 0 {
		h.checkRecordedSeals()
	}
	switch sealedSize := max(d.check.largestSize, h.recordedSize); {
	case d.check.contradictionCount > 0 || len(h.seals) > 0:
	case d.isHistoryChecked():
		h.isVerified = true
		d.postChange()
	case !hasEvidence:
	case sealedSize > log.Seal.Size:
		h.restoreSeal(sealedSize)
	case h.getDeliverableSize() > log.CertifiedSize:
		reason := fmt.Sprintf("rollback detected: after an override, a mirror holds a checkpoint of size %d, the certified size is %d, and a reader is empty",
			d.check.largestSize, log.CertifiedSize)
		d.StartTask(&d.check.task, "halt", func(finish func(error)) { d.commitHalt(d.log.Number, reason, finish) })
	default:
		id, _ := d.replica.GetHistory()
		d.StartTask(&d.check.task, "record the checked history", func(finish func(error)) { d.commit(&state.Command{CheckedHistoryID: id}, finish) })
	}
}

// restoreSeal commits the lost seal of a mirror's checkpoint or of a record, so that no restarted mirror gets a minimum position below it.
func (h *historyCheck) restoreSeal(size uint64) {
	d := h.detector
	d.StartTask(&h.sealTask, "restore seal", func(finish func(error)) {
		leadertask.RunOffLoop(d.Runner, func() (mtc.Hash, error) { return d.log.Tiles.Root(size) }, finish, func(root mtc.Hash) {
			d.commit(&state.Command{Seal: &state.Seal{LogNumber: d.log.Number, Size: size, Root: root}}, finish)
		})
	})
}

// hasMirrorQuorum reports whether a quorum of mirrors has responded. Every certified checkpoint is on one of them.
func (h *historyCheck) hasMirrorQuorum() bool { return h.hasMirrorQuorumWithout(-1) }

func (h *historyCheck) hasMirrorQuorumWithout(omittedIndex int) bool {
	d := h.detector
	hasResponded := make([]bool, len(h.mirrorErrors))
	for i, err := range h.mirrorErrors {
		hasResponded[i] = err == nil && d.isQueried[i] && i != omittedIndex
	}
	return d.config.hasQuorum(hasResponded, d.loop.Now())
}

// dependsOnRestartedMirror reports whether the quorum needs a mirror whose disk may be old. A restarted mirror serves its
// checkpoint, which the rollbackCheck asks for, only once a checked sequencer or a peer quorum has confirmed its disk.
func (h *historyCheck) dependsOnRestartedMirror() bool {
	for i, isServing := range h.detector.check.hasResponded {
		if !isServing && !h.hasMirrorQuorumWithout(i) {
			return true
		}
	}
	return false
}

// hasReadersAndQuorum reports whether every reader and a quorum of mirrors have responded.
func (h *historyCheck) hasReadersAndQuorum() bool {
	return errors.Join(h.readerErrors...) == nil && h.hasMirrorQuorum()
}

// listAwaitedNodes returns the nodes whose responses the check is missing, each with its error.
func (h *historyCheck) listAwaitedNodes() (nodes []string) {
	d := h.detector
	isConfirmed, isWaiting := h.isConfirmed(), d.loop.Monotonic()-d.startTime < confirmedHistoryTimeout
	isAwaited := func(err error) bool {
		return err != nil && (!isConfirmed || isWaiting && errors.Is(err, errNoResponse) || errors.Is(err, errUnsealedSize))
	}
	for i, err := range h.readerErrors {
		if isAwaited(err) && !slices.Contains(h.waiver.ReaderIndexes, i) {
			nodes = append(nodes, fmt.Sprintf("reader %d (%v)", i+1, err))
		}
	}
	hasQuorum, needsAnother := h.hasMirrorQuorum(), h.dependsOnRestartedMirror()
	for i, err := range h.mirrorErrors {
		id := d.config.Mirrors[i].getID()
		if (isAwaited(err) || err != nil && needsAnother) && !slices.Contains(h.waiver.MirrorIDs, id) || err != nil && !hasQuorum {
			nodes = append(nodes, fmt.Sprintf("mirror %s (%v)", id, err))
		}
	}
	return nodes
}

// awaitsClosedLogComparison reports whether a reader that the operator has not waived has yet to compare the closed logs.
func (h *historyCheck) awaitsClosedLogComparison() bool {
	for i, isCompared := range h.closedLogsCompared {
		if !isCompared && !slices.Contains(h.waiver.ReaderIndexes, i) {
			return true
		}
	}
	return false
}

func (h *historyCheck) describeWait() string {
	const prefix = "a rollback of the sequencer is not ruled out; waiting for "
	awaited := strings.Join(h.listAwaitedNodes(), ", ")
	if awaited == "" || !h.hasMirrorQuorum() || h.isConfirmed() && !h.dependsOnRestartedMirror() {
		return prefix + cmp.Or(awaited, "the replicas")
	}
	return prefix + awaited + `; to continue without a node that cannot return, run "mtca admin recover --without NODE"`
}

// recordedSeal is a seal record that the rollback check has found.
type recordedSeal struct {
	sequencerapi.SealedTree
	nodeName string
}

// addSeal keeps tree for checkRecordedSeals.
func (h *historyCheck) addSeal(nodeName string, tree sequencerapi.SealedTree) {
	if h.isNeeded && !slices.ContainsFunc(h.seals, func(seal recordedSeal) bool { return seal.SealedTree == tree }) {
		h.seals = append(h.seals, recordedSeal{tree, nodeName})
	}
}

// checkRecordedSeals halts the sequencer if a recorded seal is not a prefix of the log. A record of a deposed leader may conflict
// without ever being signed, so those below a signed checkpoint are ignored, as are all in a history that an earlier leader has checked.
func (h *historyCheck) checkRecordedSeals() {
	d := h.detector
	seals := h.seals
	h.seals = nil
	for _, seal := range seals {
		if d.isClosedAfterHalt(seal.LogNumber) || seal.LogNumber == d.log.Number && seal.Size <= d.check.largestSize ||
			seal.LogNumber <= d.log.Number && seal.Size <= d.state.GetPublished(seal.LogNumber).Size {
			continue
		}
		d.checkLogResponse(seal.LogNumber, func() (string, error) {
			return d.checkTree("the seal record of "+seal.nodeName, seal.LogNumber, seal.Size, seal.Root)
		}, func(err error) {
			if err != nil {
				h.addSeal(seal.nodeName, seal.SealedTree)
			} else if seal.LogNumber == d.log.Number {
				h.recordedSize = max(h.recordedSize, seal.Size)
			}
		})
	}
}

// getDeliverableSize returns the size below which the history before an override may have published batch records and
// landmarks that the readers have lost too. Only a restore accounts for those.
func (h *historyCheck) getDeliverableSize() uint64 {
	d := h.detector
	if end := d.state.GetOverriddenSerial(); end.LogNumber() == d.log.Number && h.hasEmptyReader {
		return min(end.Index(), d.check.largestSize)
	}
	return 0
}
