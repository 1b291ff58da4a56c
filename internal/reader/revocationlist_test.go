package reader

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/verify"
)

func TestRequestsWaitOnceForTheListOfAPublishedLandmark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copier, current := &revocationListCopier{views: new(viewPublisher)}, &view{head: sequencerapi.Head{Logs: make([]sequencerapi.LogHead, 1)}}
		current.events.Add(&sequencerapi.Event{Landmark: &sequencerapi.LandmarkRecord{LogNumber: 1, Number: 1, Size: 1}})
		copier.views.current.Store(current)
		checkWait := func(expected *revocationList, expectedDelay time.Duration) {
			t.Helper()
			startTime := time.Now()
			response := copier.serve(true)
			if !reflect.DeepEqual(response, publichttp.NewResponse(contentTypeBinary, cacheCheckpoint, expected.header)) || time.Since(startTime) != expectedDelay {
				t.Errorf("the response is %+v after %v, expected list %d after %v", response, time.Since(startTime), expected.number, expectedDelay)
			}
		}
		outdated := &revocationList{number: 1, header: []byte{1}, landmarks: verify.SignedLandmarks{{{}}}}
		copier.current.Store(outdated)
		checkWait(outdated, callTimeout)
		checkWait(outdated, 0)

		copier.current.Store(&revocationList{number: 2, header: []byte{2}, landmarks: outdated.landmarks, replaced: make(chan struct{})})
		next := &revocationList{number: 3, header: []byte{3}, landmarks: verify.SignedLandmarks{current.events.ExportLandmarks(1, 0, 1)}}
		time.AfterFunc(time.Second, func() { close(copier.current.Swap(next).replaced) })
		checkWait(next, time.Second)
		checkWait(next, 0)
	})
}
