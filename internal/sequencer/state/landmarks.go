package state

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// Durations of the state machine, in seconds. They are constants because replicas must agree on them.
const (
	DaySeconds          = 24 * 60 * 60
	MaxLifetimeSeconds  = 7 * DaySeconds
	MaxClockSkewSeconds = 60 * 60
	// recordRetentionSeconds is how long batch records and revocations outlive their certificates.
	// It exceeds crlRetentionSeconds, and with a lifetime shardapi.OrderRetention, because a download needs its batch record.
	recordRetentionSeconds = 3*DaySeconds + 60*60
	// RangeRetentionSeconds is how long after a certificate's expiry a shard can learn its serial number.
	// LocateSerial finds it for that long, or for the retention of its evidence.
	RangeRetentionSeconds = 90 * DaySeconds
	// recoveryPeriodSeconds is how long shards have to contact a sequencer that has left a halt.
	// It exceeds the life of a validation result, so an entry that comes later is not logged.
	recoveryPeriodSeconds = DaySeconds
)

// landmarkApplier applies landmarks to a Machine, and with them the deletion of what has expired.
type landmarkApplier struct{ *Machine }

// applyLandmark appends a landmark (draft-ietf-plants-merkle-tree-certs-09, Section 6.4.2).
func (m landmarkApplier) applyLandmark(batch *pebble.Batch, c *Command) (any, error) {
	landmark, latest := c.Landmark, m.events.GetLatestLandmark(m.getLogNumber())
	if landmark.LogNumber != m.getLogNumber() || landmark.Number != latest.Number+1 ||
		landmark.Size <= latest.Size || landmark.Size > m.getCurrentLog().CertifiedSize {
		return newRejection(rpc.ErrRejected, "landmark %d of log %d is obsolete", landmark.Number, landmark.LogNumber), nil
	}
	// MaxNotAfter also bounds the harm of a clock that has stepped forward.
	expiry := min(c.Time, m.MaxNotAfter) + MaxLifetimeSeconds
	landmark.Expiry = max(expiry, m.MaxNotAfter, latest.Expiry)
	if err := m.addEvent(batch, sequencerapi.Event{Landmark: landmark}); err != nil {
		return nil, err
	}
	if m.UnclaimedCount > 0 && m.getEntryTime(c) >= m.ClaimDeadline {
		m.UnclaimedCount = 0
		if err := batch.DeleteRange([]byte{prefixUnclaimed}, []byte{prefixUnclaimed + 1}, nil); err != nil {
			return nil, err
		}
	}
	if c.RunningTime == 0 {
		return nil, m.replayWallClockDeletion(batch, c)
	}
	m.ages.Advance(c.RunningTime)
	m.ages.Record(uint64(mtc.NewSerial(landmark.LogNumber, landmark.Size)))
	if err := batch.Set(makeAgesKey(), m.ages.Marshal(), nil); err != nil {
		return nil, err
	}
	return nil, m.deleteExpired(batch, c)
}

// getEntryTime returns the earlier of the leader's clock and that of the frontend which built the newest entry.
func (m landmarkApplier) getEntryTime(c *Command) int64 {
	return min(c.Time, m.MaxNotAfter-MaxLifetimeSeconds)
}

// deleteExpired deletes what has passed its retention period on both clocks.
func (m landmarkApplier) deleteExpired(batch *pebble.Batch, c *Command) error {
	var serialMapEnd, sequenceMapEnd mtc.Serial
	for logNumber := uint16(1); logNumber <= m.getLogNumber(); logNumber++ {
		expiredSize := m.findExpiredSize(logNumber, c.Time, recordRetentionSeconds)
		if err := m.deleteRecords(batch, logNumber, expiredSize, expiredSize); err != nil {
			return err
		}
		if size := m.findExpiredSize(logNumber, c.Time, max(RangeRetentionSeconds, c.EvidenceRetentionSeconds)); size > 0 {
			serialMapEnd = mtc.NewSerial(logNumber, size)
		}
		if size := m.findExpiredSize(logNumber, c.Time, RangeRetentionSeconds); size > 0 {
			sequenceMapEnd = mtc.NewSerial(logNumber, size)
		}
	}
	if serialMapEnd != 0 {
		if err := batch.DeleteRange(makeSerialKey(0), makeSerialKey(serialMapEnd), nil); err != nil {
			return err
		}
	}
	if sequenceMapEnd != 0 {
		return deleteRanges(batch, sequenceMapEnd)
	}
	return nil
}

// findExpiredSize returns the size of a log's last landmark that expired over retentionSeconds before a Unix time,
// and that is older than a lifetime and retentionSeconds in running time.
func (m landmarkApplier) findExpiredSize(logNumber uint16, now, retentionSeconds int64) uint64 {
	agedEnd := mtc.Serial(m.ages.FindAgedEnd(time.Duration(MaxLifetimeSeconds+retentionSeconds) * time.Second))
	return m.events.FindLastLandmark(logNumber, func(landmark *sequencerapi.LandmarkRecord) bool {
		return landmark.Expiry < now-retentionSeconds && mtc.NewSerial(logNumber, landmark.Size) <= agedEnd
	}).Size
}

// deleteRecords deletes the batch records of a log below expiredSize, and its revocations below revocationStart.
func (m landmarkApplier) deleteRecords(batch *pebble.Batch, logNumber uint16, expiredSize, revocationStart uint64) error {
	log := &m.Logs[logNumber-1]
	if expiredSize > log.ExpiredSize {
		log.raiseExpiredSize(expiredSize)
		if err := m.store.GetLog(logNumber).Batches.DeleteBefore(expiredSize); err != nil {
			return err
		}
	}
	if revocationStart <= log.GetRevocationStart() {
		return nil
	}
	log.RetainedCount = log.ExpiredSize - revocationStart
	return errors.Join(deleteRevocations(batch, logNumber, revocationStart), m.deleteExpiredSets(batch), m.deleteExpiredSamples(batch))
}

// replayWallClockDeletion applies the command of an earlier release, which has no running time. All replicas must agree on
// the revocations that it has deleted. No command depends on an expired part of the serial map, so that stays.
func (m landmarkApplier) replayWallClockDeletion(batch *pebble.Batch, c *Command) error {
	now := min(m.getEntryTime(c), cmp.Or(c.DeletionLimit, c.Time))
	for logNumber := uint16(1); logNumber <= m.getLogNumber(); logNumber++ {
		expiredSize := max(m.events.FindExpiredLandmark(logNumber, now-2*DaySeconds).Size, m.Logs[logNumber-1].ExpiredSize)
		end := mtc.NewSerial(logNumber, expiredSize)
		end = max(min(end, cmp.Or(c.RevocationLimit, end)), mtc.NewSerial(logNumber, 0))
		if err := m.deleteRecords(batch, logNumber, expiredSize, end.Index()); err != nil {
			return err
		}
	}
	return nil
}
