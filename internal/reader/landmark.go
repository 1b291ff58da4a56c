package reader

import (
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

const (
	maxLandmarkJitter = 30 * time.Minute
	// jitterPerEntry spreads the subscribers of a small landmark to 100 a second.
	jitterPerEntry = 10 * time.Millisecond
)

// proveLandmark follows draft-ietf-plants-merkle-tree-certs-09, Section 6.4.4.
func (v *view) proveLandmark(serial mtc.Serial, now time.Time) (*readerapi.LandmarkProof, error) {
	logNumber, index := serial.LogNumber(), serial.Index()
	if latest := v.events.GetLatestLandmark(logNumber); index >= latest.Size {
		if v.head.NextEvent >= sequencerapi.GetFirstEvent(logNumber+1) || v.head.Logs[logNumber-1].HasLostLandmarks {
			return &readerapi.LandmarkProof{IsUnobtainable: true, RetryAfterSeconds: int(maxLandmarkJitter / time.Second)}, nil
		}
		interval := time.Duration(v.head.LandmarkInterval)
		delay := latest.GetDelayToNext(now.UnixNano(), interval)
		jitter := computeLandmarkJitter(delay, interval, v.getSize(logNumber)-latest.Size)
		return &readerapi.LandmarkProof{RetryAfterSeconds: int(delay/time.Second) + 1, JitterSeconds: int(jitter.Round(time.Second) / time.Second)}, nil
	}
	previous := v.events.FindLastLandmark(logNumber, func(landmark *sequencerapi.LandmarkRecord) bool { return landmark.Size <= index })
	landmark := v.events.GetLandmark(logNumber, previous.Number+1)
	side, subtree := selectSubtree(previous.Size, landmark.Size, index)
	proof, err := v.logs[logNumber-1].Tiles.ProveInclusion(subtree, index)
	return &readerapi.LandmarkProof{Ready: true, Landmark: landmark.Number, Subtree: subtree, SubtreeHash: landmark.SubtreeHashes[side], Proof: proof}, err
}

// computeLandmarkJitter returns the time after the next landmark over which subscribers are spread,
// when it is due after delay and entryCount entries wait for it. Half of delay alone would bring
// back the latest subscribers all at once (journal/landmark-downloads.md).
func computeLandmarkJitter(delay, interval time.Duration, entryCount uint64) time.Duration {
	limit := min(interval/2, maxLandmarkJitter)
	return min(limit, max(delay/2, time.Duration(min(entryCount, uint64(limit/jitterPerEntry)))*jitterPerEntry))
}
