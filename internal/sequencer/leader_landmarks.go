package sequencer

import (
	"heliotrope.example/mtca/internal/logstore"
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
		runOffLoop(l, func() ([2]mtc.Hash, error) { return proveLandmark(l.log, latest.Size, &head) }, finish, func(hashes [2]mtc.Hash) {
			retentionSeconds := max(rangeRetentionSeconds, int64(l.config.EvidenceRetention.Seconds()))
			allocation := &command{EvidenceRetentionSeconds: retentionSeconds, Landmark: &sequencerapi.LandmarkRecord{
				LogNumber: l.log.Number, Number: latest.Number + 1, Size: head.Size, SubtreeHashes: hashes, AllocatedAt: now,
			}}
			allocation.RunningTime = l.stopwatch.Read(l.loop.Monotonic())
			l.commitConfirmed(&seal{LogNumber: l.log.Number, Size: head.Size, Root: head.Root}, allocation, finish)
		})
	})
}

// proveLandmark returns the hashes of the two subtrees that cover the entries of head from start. It runs off the loop.
func proveLandmark(log *logstore.Log, start uint64, head *sequencerapi.LogHead) ([2]mtc.Hash, error) {
	left, right := mtc.CoverInterval(start, head.Size)
	proven, err := proveSubtrees(log, [2]mtc.Subtree{left, right}, mtc.Checkpoint{Size: head.Size, Root: head.Root})
	return [2]mtc.Hash{proven[0].Hash, proven[1].Hash}, err
}

// needsLandmark reports whether certified entries await a landmark that the log can still get.
func (l *leader) needsLandmark() bool {
	return !l.machine.hasLostLandmarks() && l.machine.getPublishedSize() > l.machine.events.GetLatestLandmark(l.log.Number).Size
}
