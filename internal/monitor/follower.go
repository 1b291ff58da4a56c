package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// follower follows one source's copy of one log. One goroutine calls its methods.
type follower struct {
	monitor    *Monitor
	sourceName string
	mirror     *mtc.Verifier // nil for the CA
	logNumber  uint16
	client     *logclient.Client
	startIndex uint64
	runStart   uint64 // this process has audited the source from there to state.AuditedSize

	// log and state are guarded by monitor.mutex. Only this follower changes state.
	log   *logState
	state *sourceState

	// checkpoint is the source's verified checkpoint, a prefix of log.Latest. Its
	// size is 0 if the source has none. It is nil if updateCheckpoint failed.
	checkpoint *mtc.Checkpoint
	// signingTime is that of the CA's signature on checkpoint.
	signingTime time.Time
	// requestTime precedes the request for checkpoint.
	requestTime time.Time
	// isUnused is set if the source did not serve the log, and no other source had done so.
	isUnused bool
	// merged is the last checkpoint that was shown to be a prefix of log.Latest.
	merged mtc.Checkpoint
}

func (m *Monitor) newFollower(sourceName string, mirror *mtc.Verifier, logNumber uint16, client *logclient.Client) *follower {
	f := &follower{monitor: m, sourceName: sourceName, mirror: mirror, logNumber: logNumber, client: client}
	f.log, f.state = m.state.getSource(logNumber, sourceName)
	if logNumber == m.firstLogNumber {
		f.startIndex = m.config.StartIndex
	}
	if f.startIndex < f.log.SkippedSize {
		f.log.restartAudit()
	}
	if f.startIndex > f.state.AuditedSize {
		f.state.AuditedSize, f.log.SkippedSize = f.startIndex, f.startIndex
	}
	f.runStart, f.log.searched = f.state.AuditedSize, map[uint64]uint64{}
	return f
}

// updateCheckpoint fetches and checks the source's checkpoint.
func (f *follower) updateCheckpoint(ctx context.Context) error {
	f.checkpoint, f.requestTime = nil, time.Now()
	signed, err := f.client.FetchCheckpoint(ctx)
	f.isUnused = f.indicatesUnusedLog(err)
	isFinal := func() bool { // A cache may briefly serve an earlier checkpoint, which is no loss.
		if errors.Is(err, logclient.ErrNotFound) {
			return !f.hasLostEntries(0)
		}
		return err == nil && (!f.hasLostEntries(signed.Size) || f.verifyCheckpoint(ctx, signed) != nil) // It may be a shorter fork.
	}
	if !f.isUnused && !isFinal() {
		_, _ = retryRequest(ctx, func() (bool, error) {
			if signed, err = f.client.FetchCheckpoint(ctx); isFinal() {
				return true, nil
			}
			return false, cmp.Or(err, logclient.ErrBehind)
		})
		f.isUnused = f.indicatesUnusedLog(err)
	}
	switch {
	case f.isUnused:
		if errors.Is(err, logclient.ErrNotFound) {
			f.reportRecovery()
		}
		return nil
	case errors.Is(err, logclient.ErrNotFound) && f.mirror == nil && (f.logNumber == f.monitor.firstLogNumber || errors.Is(err, logclient.ErrPruned)):
		// The CA serves landmarks even for an empty log, which tells it from a wrong URL. A lagging reader has none of a later log.
		if _, err := f.client.FetchLandmarks(ctx, time.Now()); err != nil {
			return &problem{kind: KindUnavailable, err: err}
		}
		fallthrough
	case errors.Is(err, logclient.ErrNotFound):
		f.checkpoint = &mtc.Checkpoint{}
		return nil
	case err != nil:
		return &problem{kind: KindUnavailable, err: err}
	}
	if err := f.verifyCheckpoint(ctx, signed); err != nil {
		return err
	}
	f.checkpoint, f.signingTime = &signed.Checkpoint, getSigningTime(f.monitor.config.Policy.CAVerifier(), signed)
	return nil
}

// indicatesUnusedLog reports whether err, the result of a request for the checkpoint, means that the log number is not in use.
func (f *follower) indicatesUnusedLog(err error) bool {
	return err != nil && f.logNumber != f.monitor.firstLogNumber && f.getLatest() == nil && !f.mayHideLog(err)
}

// mayHideLog reports whether err leaves open if the log is in use, while no mirror can tell and the first log shows no outage.
func (f *follower) mayHideLog(err error) bool {
	sources := f.monitor.sources
	return !errors.Is(err, logclient.ErrNotFound) && len(sources) == 1 && sources[0][0].checkpoint != nil
}

// confirmUnused asks again for a log that another source has served meanwhile.
func (f *follower) confirmUnused(ctx context.Context) error {
	if f.isUnused && f.getLatest() != nil {
		return f.updateCheckpoint(ctx)
	}
	return nil
}

// hasLostEntries reports whether a checkpoint of the given size is missing audited entries. The CA's URL may lead to
// several readers, so there it only counts as lag.
func (f *follower) hasLostEntries(size uint64) bool {
	return f.mirror != nil && max(size, f.startIndex) < f.state.AuditedSize
}

// checkLoss returns a problem, once, if the mirror has lost entries. They are audited again when they return.
func (f *follower) checkLoss() error {
	size, auditedSize := f.checkpoint.Size, f.state.AuditedSize
	if !f.hasLostEntries(size) {
		return nil
	}
	found := &problem{kind: KindLagging, err: fmt.Errorf("its size is %d, but it had served %d entries", size, auditedSize)}
	f.reportProblem(found) // before a state without the loss can be saved
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	f.state.AuditedSize = max(size, f.startIndex)
	f.runStart = f.state.AuditedSize
	return found
}

// verifyCheckpoint checks the signatures of the source's checkpoint, and merges it into the log.
func (f *follower) verifyCheckpoint(ctx context.Context, signed *mtc.SignedCheckpoint) error {
	policy := f.monitor.config.Policy
	if origin := mtc.LogOrigin(policy.CA().ID, f.logNumber); signed.Origin != origin {
		return &problem{kind: KindInvalidCheckpoint, err: fmt.Errorf("the checkpoint has origin %q, expected %q", signed.Origin, origin)}
	}
	if _, err := policy.CAVerifier().VerifyCheckpoint(signed); err != nil {
		return &problem{kind: KindInvalidCheckpoint, err: err}
	}
	// The CA's signature alone makes an inconsistent checkpoint a fork, so this comes first.
	if err := f.mergeCheckpoint(ctx, signed); err != nil {
		if found, isProblem := errors.AsType[*problem](err); !isProblem || found.kind != KindFork {
			f.keepUnproven(signed)
		}
		return err
	}
	var err error
	if f.mirror != nil {
		_, err = f.mirror.VerifyCheckpoint(signed)
	} else {
		_, err = policy.VerifyCheckpoint(signed)
	}
	if err != nil {
		return &problem{kind: KindInvalidCheckpoint, err: err}
	}
	return nil
}

func (f *follower) getLatest() *mtc.SignedCheckpoint {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	return f.log.Latest.SignedCheckpoint
}

func (f *follower) getLatestSize() uint64 {
	if latest := f.getLatest(); latest != nil {
		return latest.Size
	}
	return 0
}

// checkLag returns a problem if the source has been missing entries for longer than MaxLag.
func (f *follower) checkLag(ctx context.Context) error {
	state, latest, size := f.state, f.getLatest(), f.checkpoint.Size
	if size >= state.LagTarget {
		var target uint64
		var startTime time.Time
		if latest != nil && size < latest.Size {
			target, startTime = f.findLagStart(ctx, latest)
		}
		f.monitor.mutex.Lock()
		state.LagTarget, state.LagStart = target, startTime
		f.monitor.mutex.Unlock()
	}
	if latest == nil || size >= latest.Size {
		return nil
	}
	if lag := f.requestTime.Sub(state.LagStart); lag > f.monitor.config.MaxLag {
		return &problem{kind: KindLagging, err: fmt.Errorf("its size is %d, %d entries behind; the log had %d entries %v ago",
			size, latest.Size-size, state.LagTarget, lag.Round(time.Second))}
	}
	return nil
}

// getSigningTime returns the time of the CA's signature, or now if it is later or absent.
func getSigningTime(ca *mtc.Verifier, checkpoint *mtc.SignedCheckpoint) time.Time {
	now := time.Now().UTC()
	for _, signature := range checkpoint.Signatures {
		if timestamp := signature.Timestamp(); ca.MatchesKey(signature) && timestamp != 0 && timestamp < uint64(now.Unix()) {
			return time.Unix(int64(timestamp), 0).UTC()
		}
	}
	return now
}

// reportProblem reports a problem unless it continues the previous one.
func (f *follower) reportProblem(found *problem) {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	if f.state.reportedKind != found.kind {
		f.state.reportedKind = found.kind
		f.reportEvent(Event{Kind: found.kind, Message: found.Error(), EvidenceFile: found.evidenceFile})
	}
}

// reportRecovery ends the source's ongoing problem, if it has one.
func (f *follower) reportRecovery() {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	if f.state.reportedKind != "" {
		f.reportEvent(Event{Kind: KindRecovered, Message: fmt.Sprintf("the problem %q has ended", f.state.reportedKind)})
	}
	f.state.reportedKind, f.state.EvidenceFile = "", ""
}

// reportEvent is Monitor.reportEvent for an event of this follower. monitor.mutex is held.
func (f *follower) reportEvent(event Event) {
	event.Source, event.LogNumber = f.sourceName, f.logNumber
	f.monitor.reportEvent(event)
}

// classifyReadError turns a failed read of a signed tree into a problem. A reader that lags behind
// the one that served the checkpoint returns 503, which accuses the CA of no withholding.
func (f *follower) classifyReadError(err error) error {
	if errors.Is(err, logclient.ErrCorrupt) {
		return &problem{kind: KindCorruptData, err: err}
	}
	if errors.Is(err, logclient.ErrRateLimited) || f.mirror == nil && errors.Is(err, logclient.ErrUnavailable) {
		return &problem{kind: KindUnavailable, err: err}
	}
	return &problem{kind: KindWithheldTile, err: err}
}
