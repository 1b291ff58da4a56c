package sequencer

import (
	"math"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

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
		runOffLoop(l, func() ([2]mtc.Hash, error) {
			_, hashes, err := proveInterval(l.log, latest.Size, mtc.Checkpoint{Size: head.Size, Root: head.Root})
			return hashes, err
		}, finish, func(hashes [2]mtc.Hash) {
			retentionSeconds := max(rangeRetentionSeconds, int64(l.config.EvidenceRetention.Seconds()))
			allocation := &command{EvidenceRetentionSeconds: retentionSeconds, Landmark: &sequencerapi.LandmarkRecord{
				LogNumber: l.log.Number, Number: latest.Number + 1, Size: head.Size, SubtreeHashes: hashes, AllocatedAt: now,
			}}
			allocation.DeletionLimit = l.computeDeletionLimit(time.Unix(0, now)).Unix()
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
	return now.Add(-min(max(now.Sub(confirmedTime)-recordRetentionSeconds*time.Second, 0), l.config.MaxDeletionDelay))
}

// needsLandmark reports whether certified entries await a landmark that the log can still get.
func (l *leader) needsLandmark() bool {
	return !l.machine.hasLostLandmarks() && l.machine.getPublishedSize() > l.machine.events.GetLatestLandmark(l.log.Number).Size
}
