package sequencer

import (
	"math"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// minRevocationAge exceeds a lifetime by more than the longest landmark interval, which one step of the clocks adds. It is
// below the age at which records expire, so it does not delay a CA that has a landmark in each interval.
const minRevocationAge = maxLifetimeSeconds*time.Second + 36*time.Hour

// minDeletionDelay extends a lifetime and recordRetentionSeconds beyond shardapi.OrderRetention, because a download needs its
// batch record. The leader applies it, so that replicas of all versions share recordRetentionSeconds.
const minDeletionDelay = 25 * time.Hour

// advanceLandmarks allocates at most one landmark per interval of the wall clock, and none without
// new certified entries (draft-ietf-plants-merkle-tree-certs-09, Section 6.4.2).
func (l *leader) advanceLandmarks() {
	latest, head := l.machine.events.GetLatestLandmark(l.log.Number), l.machine.published[l.log.Number-1]
	now := l.loop.Now().UnixNano()
	isLast := l.loop.Monotonic() < l.drainDeadline && head.Size == l.machine.getCurrentLog().Size || l.loop.Monotonic() < l.abandonDeadline
	if !l.needsLandmark() || !isLast && latest.GetDelayToNext(now, l.config.LandmarkInterval) > 0 {
		return
	}
	l.startTask(&l.landmarkTask, "allocate landmark", func(finish func(error)) {
		var revocationLimit mtc.Serial
		events := l.machine.events
		runOffLoop(l, func() ([2]mtc.Hash, error) {
			revocationLimit = computeRevocationLimit(&events, l.log.Number, now, l.config.LandmarkInterval)
			_, hashes, err := proveInterval(l.log, latest.Size, mtc.Checkpoint{Size: head.Size, Root: head.Root})
			return hashes, err
		}, finish, func(hashes [2]mtc.Hash) {
			retentionSeconds := max(rangeRetentionSeconds, int64(l.config.EvidenceRetention.Seconds()))
			allocation := &command{EvidenceRetentionSeconds: retentionSeconds, Landmark: &sequencerapi.LandmarkRecord{
				LogNumber: l.log.Number, Number: latest.Number + 1, Size: head.Size, SubtreeHashes: hashes, AllocatedAt: now,
			}}
			// A replica of an earlier version ignores the limits, and would then disagree on what is already revoked.
			// It halts on a copy of accounts, so only with such a copy is a silent replica known to be upgraded.
			hasCopy, err := hasAccountCopy(l.replica.State())
			if err != nil {
				finish(err)
				return
			}
			isUpgraded := !slices.Contains(l.isPeerUpgraded, false) || hasCopy && !slices.Contains(l.hasEarlierVersion, true)
			if l.config.MaxDeletionDelay > 0 && isUpgraded {
				allocation.DeletionLimit, allocation.RevocationLimit = l.computeDeletionLimit(time.Unix(0, now)).Unix(), revocationLimit
			}
			l.commitConfirmed(&seal{LogNumber: l.log.Number, Size: head.Size, Root: head.Root}, allocation, finish)
		})
	})
}

// SelectMaxDeletionDelay returns Config.MaxDeletionDelay. With pruning, records are deleted before their entries, which
// are kept for at least 28 days after their landmark's expiry.
func SelectMaxDeletionDelay(hasPruning bool) time.Duration {
	if hasPruning {
		return 25 * 24 * time.Hour
	}
	return math.MaxInt64
}

// computeDeletionLimit returns the time up to which the next landmark may delete. All clocks may be ahead alike, so it
// relies on a landmark that is a day's landmarks older, and at most 24: what had not expired then stays.
func (l *leader) computeDeletionLimit(now time.Time) time.Time {
	remainingCount := uint64(min(max(24*time.Hour/l.config.LandmarkInterval, 1), 24))
	confirmedTime := now
	for logNumber := l.log.Number; logNumber > 0 && remainingCount > 0; logNumber-- {
		latest := l.machine.events.GetLatestLandmark(logNumber).Number
		if count := min(latest, remainingCount); count > 0 {
			confirmedTime = time.Unix(0, l.machine.events.GetLandmark(logNumber, latest+1-count).AllocatedAt)
			remainingCount -= count
		}
	}
	return now.Add(-min(max(now.Sub(confirmedTime)-recordRetentionSeconds*time.Second, minDeletionDelay), l.config.MaxDeletionDelay))
}

// computeRevocationLimit returns the end of the last landmark that is minRevocationAge older than now, in Unix nanoseconds,
// even if all clocks have stepped: the time between two landmarks counts for at most one interval, in either direction.
func computeRevocationLimit(events *logstore.EventIndex, logNumber uint16, now int64, interval time.Duration) mtc.Serial {
	var age time.Duration
	for laterTime := now; logNumber > 0; logNumber-- {
		for number := events.GetLatestLandmark(logNumber).Number; number > 0; number-- {
			landmark := events.GetLandmark(logNumber, number)
			if age += min(max(time.Duration(laterTime-landmark.AllocatedAt), -interval), interval); age >= minRevocationAge {
				return mtc.NewSerial(logNumber, landmark.Size)
			}
			laterTime = landmark.AllocatedAt
		}
	}
	return mtc.NewSerial(1, 0)
}

// needsLandmark reports whether certified entries await a landmark that the log can still get.
func (l *leader) needsLandmark() bool {
	return !l.machine.hasLostLandmarks() && l.machine.getPublishedSize() > l.machine.events.GetLatestLandmark(l.log.Number).Size
}
