package sequencer

import (
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/logstore"
	"heliotrope.example/mtca/internal/sequencer/leadertask"
	"heliotrope.example/mtca/internal/sequencer/state"
	"heliotrope.example/mtca/mtc"
)

// landmarkAllocator allocates at most one landmark per interval of the wall clock, and none without new certified
// entries (draft-ietf-plants-merkle-tree-certs-09, Section 6.4.2). The command of a landmark also deletes what has expired, so
// another replica must confirm its time.
type landmarkAllocator struct {
	*leadership
	task leadertask.Task
}

// advance allocates a landmark if one is due. The last one of a log is due at once.
func (a *landmarkAllocator) advance(isLast bool) {
	latest, head := a.state.GetLatestLandmark(a.log.Number), a.state.GetPublished(a.log.Number)
	now := a.loop.Now().UnixNano()
	if !a.needsLandmark() || !isLast && latest.GetDelayToNext(now, a.config.LandmarkInterval) > 0 {
		return
	}
	a.StartTask(&a.task, "allocate landmark", func(finish func(error)) {
		leadertask.RunOffLoop(a.Runner, func() ([2]mtc.Hash, error) { return proveLandmark(a.log, latest.Size, &head) }, finish, func(hashes [2]mtc.Hash) {
			retentionSeconds := max(state.RangeRetentionSeconds, int64(a.config.EvidenceRetention.Seconds()))
			allocation := &state.Command{EvidenceRetentionSeconds: retentionSeconds, Landmark: &sequencerapi.LandmarkRecord{
				LogNumber: a.log.Number, Number: latest.Number + 1, Size: head.Size, SubtreeHashes: hashes, AllocatedAt: now,
			}}
			allocation.RunningTime = a.stopwatch.Read(a.loop.Monotonic())
			a.commitConfirmed(&state.Seal{LogNumber: a.log.Number, Size: head.Size, Root: head.Root}, allocation, finish)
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
func (a *landmarkAllocator) needsLandmark() bool {
	return !a.state.HasLostLandmarks() && a.state.GetPublishedSize() > a.state.GetLatestLandmark(a.log.Number).Size
}
