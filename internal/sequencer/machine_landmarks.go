package sequencer

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// Durations of the state machine, in seconds. They are constants because replicas must agree on them.
const (
	daySeconds          = 24 * 60 * 60
	maxLifetimeSeconds  = 7 * daySeconds
	maxClockSkewSeconds = 60 * 60
	// recordRetentionSeconds is how long batch records and revocations outlive their certificates.
	// It exceeds crlRetentionSeconds.
	recordRetentionSeconds = 2 * daySeconds
	// rangeRetentionSeconds is how long after a certificate's expiry a shard can learn its serial number.
	// LocateSerial finds it for that long, or for the retention of its evidence.
	rangeRetentionSeconds = 90 * daySeconds
	// recoveryPeriodSeconds is how long shards have to contact a sequencer that has left a halt.
	// It exceeds the life of a validation result, so an entry that comes later is not logged.
	recoveryPeriodSeconds = daySeconds
)

// applyLandmark appends a landmark (draft-ietf-plants-merkle-tree-certs-09, Section 6.4.2).
func (m *machine) applyLandmark(batch *pebble.Batch, c *command) (any, error) {
	landmark, latest := c.Landmark, m.events.GetLatestLandmark(m.getLogNumber())
	if landmark.LogNumber != m.getLogNumber() || landmark.Number != latest.Number+1 ||
		landmark.Size <= latest.Size || landmark.Size > m.getCurrentLog().CertifiedSize {
		return newRefusal(rpc.ErrRejected, "landmark %d of log %d is obsolete", landmark.Number, landmark.LogNumber), nil
	}
	// MaxNotAfter also bounds the harm of a clock that has stepped forward.
	expiry := min(c.Time, m.MaxNotAfter) + maxLifetimeSeconds
	landmark.Expiry = max(expiry, m.MaxNotAfter, latest.Expiry)
	if err := m.addEvent(batch, sequencerapi.Event{Landmark: landmark}); err != nil {
		return nil, err
	}
	// Deletion cannot be undone, so the clock of a frontend must agree with that of the leader.
	return nil, m.deleteExpired(batch, min(c.Time, m.MaxNotAfter-maxLifetimeSeconds), c)
}

// deleteExpired deletes what is no longer needed at a Unix time. The landmarks tell which entries
// have expired.
func (m *machine) deleteExpired(batch *pebble.Batch, now int64, c *command) error {
	if m.UnclaimedCount > 0 && now >= m.ClaimDeadline {
		m.UnclaimedCount = 0
		if err := batch.DeleteRange([]byte{prefixUnclaimed}, []byte{prefixUnclaimed + 1}, nil); err != nil {
			return err
		}
	}
	now = min(now, cmp.Or(c.DeletionLimit, now))
	for i := range m.Logs {
		log, logNumber := &m.Logs[i], uint16(i+1)
		expiredSize := m.events.FindExpiredLandmark(logNumber, now-recordRetentionSeconds).Size
		if expiredSize > log.ExpiredSize {
			log.raiseExpiredSize(expiredSize)
			if err := m.store.GetLog(logNumber).Batches.DeleteBefore(expiredSize); err != nil {
				return err
			}
		}
		end := mtc.NewSerial(logNumber, log.ExpiredSize)
		if end = min(end, cmp.Or(c.RevocationLimit, end)); end > mtc.NewSerial(logNumber, log.getRevocationStart()) {
			log.RetainedCount = log.ExpiredSize - end.Index()
			if err := deleteRevocations(batch, logNumber, end.Index()); err != nil {
				return err
			}
		}
	}
	checksAllocation := c.EvidenceRetentionSeconds != 0 // The commands of earlier versions have no retention.
	if end := m.findExpiredSerial(now-max(rangeRetentionSeconds, c.EvidenceRetentionSeconds), checksAllocation); end != 0 {
		if err := batch.DeleteRange(makeSerialKey(0), makeSerialKey(end), nil); err != nil {
			return err
		}
	}
	if end := m.findExpiredSerial(now-rangeRetentionSeconds, checksAllocation); end != 0 {
		return deleteRanges(batch, end)
	}
	return nil
}

// findExpiredSerial returns the end of the last landmark that had expired at a Unix time, or 0. A landmark of only null
// entries may expire long before its allocation, so checksAllocation also requires that to precede the time.
func (m *machine) findExpiredSerial(expiredAt int64, checksAllocation bool) mtc.Serial {
	for logNumber := m.getLogNumber(); logNumber > 0; logNumber-- {
		landmark := m.events.FindExpiredLandmark(logNumber, expiredAt)
		if landmark.Size > 0 && (!checksAllocation || time.Unix(0, landmark.AllocatedAt).Unix() <= expiredAt) {
			return mtc.NewSerial(logNumber, landmark.Size)
		}
	}
	return 0
}
