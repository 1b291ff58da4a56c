package state

import (
	"errors"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// isComplete reports whether the current log is certified and covered by landmarks up to its end.
func (m *Machine) isComplete() bool {
	if m.hasLostLandmarks() {
		return m.getPublishedSize() == m.getCurrentLog().Size
	}
	return m.events.GetLatestLandmark(m.getLogNumber()).Size == m.getCurrentLog().Size
}

func (m *Machine) hasLostLandmarks() bool { return m.published[len(m.published)-1].HasLostLandmarks }

// applyNextLog closes the current log (draft-ietf-plants-merkle-tree-certs-09, Section 12.2.1).
func (m *Machine) applyNextLog(request *sequencerapi.NextLogRequest, now int64) (any, error) {
	switch current := m.getLogNumber(); {
	case request.RestoreID != 0 && request.RestoreID != m.RestoreID && request.LogNumber == current:
		return newRejection(rpc.ErrRejected, "another `mtca admin recover` has taken over the restore of log %d", current), nil
	case request.LogNumber < current:
		return nil, nil
	case request.LogNumber > current:
		return newRejection(rpc.ErrRejected, "log %d cannot be closed: the current log is %d", request.LogNumber, current), nil
	case !request.Abandon && m.HaltReason != "":
		return newRejection(rpc.ErrRejected, "only `mtca admin recover` can close log %d, because the sequencer has halted: %s", current, m.HaltReason), nil
	case !request.Abandon && !m.isComplete():
		return newRejection(rpc.ErrUnavailable, "log %d has entries that are not certified or in no landmark", current), nil
	}
	if _, err := m.store.OpenLog(request.LogNumber + 1); err != nil {
		return nil, err
	}
	if m.HaltReason != "" {
		if err := errors.Join(m.lowerSeal(request.SignedSize), m.raiseSeal(request.SignedSize, now)); err != nil {
			return nil, err
		}
		m.HaltReason, m.SkipDeadline, m.ClaimDeadline = "", now+recoveryPeriodSeconds, now+recoveryPeriodSeconds
		m.LostNotBefore = request.LostNotBefore
		m.getCurrentLog().IsClosedAfterHalt = true
		m.getCurrentLog().ShardCount = request.ShardCount
		m.getCurrentLog().IssuedEnd = request.IssuedEnd
	}
	if !m.getCurrentLog().IsClosedAfterHalt || request.MatchesReaders {
		m.getCurrentLog().EventEnd = m.NextEvent
	}
	m.Logs = append(m.Logs, Log{Root: mtc.HashEmpty()})
	m.published = append(m.published, sequencerapi.LogHead{})
	m.NextEvent = sequencerapi.GetFirstEvent(m.getLogNumber())
	return nil, nil
}

// lowerSeal withdraws a seal that the CA may never have signed, because the lost state may conflict with it.
func (m *Machine) lowerSeal(signedSize uint64) (err error) {
	log := m.getCurrentLog()
	if size := max(signedSize, log.CertifiedSize); size < log.Seal.Size {
		log.Seal.Size = size
		log.Seal.Root, err = m.getCurrentStore().Tiles.Root(size)
	}
	return err
}

// raiseSeal restores a lost seal that the CA may have signed, so that the closed log ends no earlier than any mirror's copy.
func (m *Machine) raiseSeal(signedSize uint64, now int64) error {
	if log := m.getCurrentLog(); signedSize <= log.Seal.Size || signedSize > log.Size {
		return nil
	}
	root, err := m.getCurrentStore().Tiles.Root(signedSize)
	if err == nil {
		_, err = m.applySeal(Seal{LogNumber: m.getLogNumber(), Size: signedSize, Root: root}, now)
	}
	return err
}
