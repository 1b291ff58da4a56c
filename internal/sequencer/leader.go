package sequencer

import (
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/revocation"
	"heliotrope.example/mtca/internal/sequencer/state"
)

// quorumLossDelay is how long a round may fail on errors, and the rollback check may last, before runs are rejected as
// overload. Shards repeat their requests during anything shorter.
const quorumLossDelay = 2 * time.Second

// phase decides which parts of a leader run. A leadership is either halted throughout, or passes from phaseCheckingHistory
// through phaseCheckingRollback to phaseServing. An operator's move to the next log then selects one of the last two phases
// for a few seconds, until the move ends the leadership.
type phase int

const (
	// phaseHalted follows a detected rollback. The leader signs nothing, and accepts only the steps of a recovery.
	phaseHalted phase = iota
	// phaseCheckingHistory lasts until the historyCheck has passed. The leader signs nothing, and gives no final response.
	phaseCheckingHistory
	// phaseCheckingRollback lasts until the rollbackCheck has passed. The leader signs only what is already committed.
	phaseCheckingRollback
	phaseServing
	// phaseDraining rejects runs, certifies the rest of the log, and allocates its last landmark.
	phaseDraining
	// phaseAbandoning only allocates the last landmark. It does not need the rollbackCheck.
	phaseAbandoning
)

// leader is the volatile state of one leadership. It responds to requests, and decides when each of its parts runs. The parts
// read the replicated state through a state.View, and change it by proposing commands.
type leader struct {
	*leadership
	runs        *runAdmitter
	detector    *rollbackDetector
	recorder    *sealRecorder
	certifier   *certifier
	deadlines   *deadlineChecker
	landmarks   *landmarkAllocator
	closedLogs  *closedLogPublisher
	supplements *checkpointSupplements
	further     *furtherUploads
	crls        *revocation.CRLPublisher
	lists       *revocation.ListPublisher
	keyScanner  *revocation.KeyScanner
	keyCopier   *revocation.KeyCopier
	revocations revocationBatcher

	// phaseDraining and phaseAbandoning last until these monotonic times.
	drainDeadline, abandonDeadline time.Duration
	// outageTime is the last monotonic time at which the leader was known to be unable to certify.
	outageTime time.Duration
	saturation linkSaturation

	recordTask, deferredTask, haltStartTask leadertask.Task
}

func newLeader(s *Sequencer) *leader {
	l := &leader{outageTime: s.loop.Monotonic()}
	shared := newLeadership(s, l.advance)
	l.leadership = shared
	l.runs = &runAdmitter{leader: l, unmappedRuns: make(map[state.StreamID]state.SequenceInterval)}
	l.detector = newRollbackDetector(shared)
	l.recorder = &sealRecorder{leadership: shared, detector: l.detector, sizes: make(map[uint16]uint64)}
	l.certifier = newCertifier(shared, l.detector.watchUploads)
	l.deadlines = &deadlineChecker{leadership: shared, detector: l.detector}
	l.landmarks = &landmarkAllocator{leadership: shared}
	l.closedLogs = &closedLogPublisher{leadership: shared, recorder: l.recorder, deadlines: l.deadlines, lastRounds: make(map[uint16]*round)}
	l.supplements = &checkpointSupplements{leadership: shared, heads: make(map[uint16]sequencerapi.LogHead)}
	l.further = &furtherUploads{leadership: shared}
	revocationConfig := &revocation.Config{
		Runner: shared.Runner, State: s.state, GetDatabase: s.replica.State, Propose: s.propose, Advance: l.advance,
		Certificate: s.certificate, Key: s.config.Key, Signer: s.signer, PartBytes: s.config.Limits.DocumentPartBytes,
		PrefixURLs: append([]string{s.config.PrefixURL}, s.config.FormerPrefixURLs...), Observer: s.config.Observer,
	}
	l.crls = revocation.NewCRLPublisher(revocationConfig)
	l.lists = revocation.NewListPublisher(revocationConfig)
	l.keyScanner = revocation.NewKeyScanner(revocationConfig)
	l.keyCopier = revocation.NewKeyCopier(revocationConfig, s.config.listOtherSequencers, s.config.ConfirmCAs, s.longPolls.Notify)
	if l.halted {
		s.logger.Error("the sequencer has halted; see docs/operation/recovery.md", "reason", s.state.GetHaltReason())
	} else {
		l.detector.start()
	}
	return l
}

func (l *leader) stop() {
	l.ended = true
	l.certifier.scheduler.stop()
	l.stopUploaders(func(int) bool { return true })
	l.further.stop()
}

// stopUploaders ends the uploads of all logs to the mirrors for whose index shouldStop is true.
func (l *leader) stopUploaders(shouldStop func(mirrorIndex int) bool) {
	l.certifier.uploaders.stop(shouldStop)
	for _, uploaders := range l.closedLogs.uploaders {
		uploaders.stop(shouldStop)
	}
}

func (l *leader) getPhase() phase {
	switch now := l.loop.Monotonic(); {
	case l.halted:
		return phaseHalted
	case !l.detector.history.isVerified:
		return phaseCheckingHistory
	case now < l.abandonDeadline:
		return phaseAbandoning
	case !l.detector.check.passed:
		return phaseCheckingRollback
	case now < l.drainDeadline:
		return phaseDraining
	}
	return phaseServing
}

// advance starts whatever is due. It runs after every change of state and on every tick.
func (l *leader) advance() {
	current := l.getPhase()
	if current == phaseHalted && l.IsActive() {
		l.recordHaltStart()
	}
	if current == phaseHalted || !l.IsActive() || len(l.detector.claims.examinedMirrors) > 0 {
		return
	}
	if current == phaseCheckingHistory {
		l.detector.history.advance()
		return
	}
	l.detector.history.checkRecordedSeals() // of the nodes that have responded late
	if current == phaseAbandoning {
		l.landmarks.advance(true)
		return
	}
	l.keyCopier.CopyIfDue()
	l.advanceSigning() // Restarted mirrors wait for the last seal before they respond to the rollback check.
	// The time decides which mirrors count, what is due, and which entries a key scan skips.
	hasClock := l.loop.CheckClock() == nil
	if current == phaseCheckingRollback {
		l.detector.advanceRollbackCheck()
		// A verified history has every revocation, so clients can refresh while the mirrors are down.
		if hasClock && !l.state.HasDeferredEvents() && l.detector.check.contradictionCount == 0 {
			l.issueRevocationDocuments()
		}
	} else if hasClock {
		l.advanceIssuance(current == phaseDraining)
		l.issueRevocationDocuments()
	}
}

// advanceSigning signs the last seal of each log, and uploads it.
func (l *leader) advanceSigning() {
	if !l.certifier.isLastSealSigned() && l.recorder.advanceSealRecord(&l.recordTask, l.log) {
		l.stopUploaders(func(i int) bool { return l.config.Mirrors[i].isRetired(l.loop.Now()) })
		l.certifier.signLastSeal()
	}
	l.certifier.advanceUploads()
	l.deadlines.advance(l.certifier.listOpenRounds())
	l.closedLogs.advanceUploads()
}

// advanceIssuance starts the work that needs the rollback check.
func (l *leader) advanceIssuance(isDraining bool) {
	l.certifier.advanceCertification(l.deadlines.getCheckedSize())
	l.certifier.advanceSealing(l.detector.check.largestSize)
	l.closedLogs.advanceAbandonedEntries()
	l.advanceDeferredEvents()
	l.supplements.advance(l.getLastRound)
	l.further.advance(l.getLastRound)
	l.landmarks.advance(isDraining && l.state.GetPublishedSize() == l.state.GetCurrentLog().Size)
	l.keyScanner.ScanIfDue()
}

func (l *leader) issueRevocationDocuments() {
	l.lists.IssueIfDue(l.detector.check.minCRLNumber)
	l.crls.IssueIfDue(l.detector.check.minCRLNumber)
}

// getLastRound returns the last signed round of a log, or nil.
func (l *leader) getLastRound(logNumber uint16) *round {
	if logNumber == l.log.Number {
		return l.certifier.getLastRound()
	}
	return l.closedLogs.lastRounds[logNumber]
}

// detectOutage takes the probes of Config.Mirrors.
func (l *leader) detectOutage(probes []*mirrorclient.Probe) {
	idle, responding := make([]bool, len(probes)), make([]bool, len(probes))
	for i, probe := range probes {
		isLinkBusy := probe.IsLinkBusy()
		responding[i] = isLinkBusy || probe.HasSucceededWithin(maxQuorumAge) || probe.Err() == nil
		idle[i] = responding[i] && !isLinkBusy
	}
	hasQuorum := l.config.canCertify(responding, l.loop.Now())
	l.saturation.recordSample(hasQuorum && !l.config.canCertify(idle, l.loop.Now()), l.loop.Monotonic())
	if l.getPhase() != phaseServing || !hasQuorum || l.isBlockedByMirrorErrors() {
		l.outageTime = l.loop.Monotonic()
	}
}

func (l *leader) getTimeSinceOutage() time.Duration { return l.loop.Monotonic() - l.outageTime }

func (l *leader) getBusyTime() time.Duration {
	return min(l.saturation.getDuration(), l.getTimeSinceOutage())
}

// isBlockedByMirrorErrors reports whether a round, or the rollback check of a verified history, has no quorum because requests to mirrors fail.
func (l *leader) isBlockedByMirrorErrors() bool {
	switch {
	case l.halted || !l.IsActive() || !l.detector.history.isVerified:
		return false
	case !l.detector.check.passed:
		return !l.config.hasQuorum(l.detector.check.hasResponded, l.loop.Now())
	}
	return l.certifier.isBlockedByMirrorErrors()
}
