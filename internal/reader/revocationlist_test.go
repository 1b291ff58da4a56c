package reader

import (
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/verify"
)

func TestRequestsWaitOnceForTheListOfAPublishedLandmark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, current := new(Reader), &view{head: sequencerapi.Head{Logs: make([]sequencerapi.LogHead, 1)}}
		current.events.Add(&sequencerapi.Event{Landmark: &sequencerapi.LandmarkRecord{LogNumber: 1, Number: 1, Size: 1}})
		r.view.Store(current)
		checkWait := func(expected *revocationList, expectedDelay time.Duration) {
			t.Helper()
			startTime := time.Now()
			if list := r.awaitRevocationList(); list != expected || time.Since(startTime) != expectedDelay {
				t.Errorf("list %d is returned after %v, expected list %d after %v", list.number, time.Since(startTime), expected.number, expectedDelay)
			}
		}
		outdated := &revocationList{number: 1, landmarks: verify.SignedLandmarks{{{}}}}
		r.revocationList.Store(outdated)
		checkWait(outdated, callTimeout)
		checkWait(outdated, 0)

		r.revocationList.Store(&revocationList{number: 2, landmarks: outdated.landmarks, replaced: make(chan struct{})})
		next := &revocationList{number: 3, landmarks: verify.SignedLandmarks{current.events.ExportLandmarks(1, 0, 1)}}
		time.AfterFunc(time.Second, func() { close(r.revocationList.Swap(next).replaced) })
		checkWait(next, time.Second)
		checkWait(next, 0)
	})
}
