package reader

import (
	"errors"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

// A reader whose copy hangs has an old view, but no failure.
func TestStalledReaderGivesNoStatusBeyondItsView(t *testing.T) {
	loop := eventloop.New()
	defer loop.Stop()
	r := &Reader{config: Config{Loop: loop}}
	r.views = viewPublisher{config: &r.config, lookupWaiters: eventloop.NewWaitQueue(loop, time.Millisecond, 1)}
	r.views.current.Store(&view{ready: true})
	for age, expected := range map[time.Duration]error{-time.Hour: nil, 2 * readerapi.MaxViewAge: rpc.ErrUnavailable} {
		r.views.confirmationTime.Store(new(loop.Monotonic() - age))
		result := make(chan error, 1)
		r.handleGetStatus(&readerapi.StatusRequest{Serial: mtc.NewSerial(1, 0)}, func(_ *readerapi.SerialStatus, err error) { result <- err })
		if err := <-result; !errors.Is(err, expected) {
			t.Errorf("a view of age %v gives the error %v, expected %v", age, err, expected)
		}
	}
}

func TestReaderWhoseWriteHangsIsNotReady(t *testing.T) {
	loop := eventloop.New()
	defer loop.Stop()
	r := &Reader{config: Config{Loop: loop}}
	r.views = viewPublisher{config: &r.config}
	r.views.current.Store(&view{ready: true})
	for duration, expected := range map[time.Duration]bool{-time.Hour: true, 2 * maxCopyDuration: false} {
		r.views.progress.startTime.Store(new(loop.Monotonic() - duration))
		if isReady := r.Status().Ready; isReady != expected || (r.views.getPublic() != nil) != expected {
			t.Errorf("after a copy of %v, the reader is ready: %v, expected %v", duration, isReady, expected)
		}
	}
}
