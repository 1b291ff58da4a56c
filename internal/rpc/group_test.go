package rpc

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

// slowLinkCaller responds once the request has crossed a link of 10 Mbit/s.
type slowLinkCaller struct{}

func (slowLinkCaller) Send(_ uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	if transferTime := time.Duration(len(request)) * 800 * time.Nanosecond; transferTime <= timeout {
		time.AfterFunc(transferTime, func() { done(nil, nil) })
	} else {
		time.AfterFunc(timeout, func() { done(nil, ErrUnavailable) })
	}
}

func TestAttemptOutlastsTheTransferOfALargeRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, result := eventloop.New(), make(chan error, 1)
		defer loop.Stop()
		NewGroupCaller(loop, []Caller{slowLinkCaller{}}).Send(1, make([]byte, 4<<20), 30*time.Second, func(_ []byte, err error) { result <- err })
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

type failingCaller struct{ err error }

func (c failingCaller) Send(_ uint16, _ []byte, _ time.Duration, done func([]byte, error)) {
	done(nil, c.err)
}

func TestOverloadAfterAnUnknownOutcomeIsStillUnknown(t *testing.T) {
	loop, overloaded := eventloop.New(), failingCaller{ErrOverloaded}
	defer loop.Stop()
	for _, fallback := range []Caller{nil, overloaded} {
		for firstError, expectedUnknown := range map[error]bool{ErrUnavailable: true, NotLeaderError{}: false} {
			result := make(chan error, 1)
			group := NewGroupCaller(loop, []Caller{failingCaller{firstError}, overloaded})
			group.SendWithFallback(1, nil, time.Minute, func() Caller { return fallback }, func(_ []byte, err error) { result <- err })
			if err := <-result; !errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnavailable) != expectedUnknown {
				t.Errorf("the error after %v with the fallback %v is %v, expected ErrOverloaded, and ErrUnavailable: %t", firstError, fallback, err, expectedUnknown)
			}
		}
	}
}
