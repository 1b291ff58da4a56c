package mirrorclient

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/eventloop"
)

const (
	// probeTimeout leaves a distant mirror time for a new TLS connection.
	probeTimeout = 5 * time.Second
	// A probe is overdue after minOverdueTime, or after twice the duration of the last successful one.
	minOverdueTime = 1500 * time.Millisecond
	// probePaddingLength fills a packet of the Ethernet MTU, so that a path which drops the packets of uploads fails the probe.
	probePaddingLength = 1500
)

var errCosigningStopped = errors.New("the mirror reports that it has stopped cosigning")

// Probe finds out whether a mirror responds, whatever the log contains. It gets the checkpoint's path below the
// submission prefix, because the monitoring prefix may be a cache that outlives the mirror. Any status but a
// server error counts: a mirror returns 404 before its first checkpoint, or if its prefixes differ. A mirror that
// reports mirrorapi.CosigningStopped does not count. Its methods run on the loop.
type Probe struct {
	loop      eventloop.Loop
	transport Transport

	inFlight     bool
	startTime    time.Duration // of the latest request
	lastDuration time.Duration // of the last successful request
	successTime  time.Duration // when that ended
	err          error         // of the last completed request
}

// NewProbe returns a probe that sends nothing until Send. transport leads to the submission prefix.
func NewProbe(loop eventloop.Loop, transport Transport) *Probe {
	return &Probe{loop: loop, transport: transport, startTime: math.MinInt64 / 2, successTime: math.MinInt64 / 2}
}

// IsDue reports whether no request is in flight, and none has started within interval.
func (p *Probe) IsDue(interval time.Duration) bool {
	return !p.inFlight && p.loop.Monotonic()-p.startTime >= interval
}

// Send starts a request, which must be due, and calls done on the loop after it. logPath is as for FetchCheckpoint.
func (p *Probe) Send(logPath string, done func()) {
	p.inFlight, p.startTime = true, p.loop.Monotonic()
	p.transport.Send(&Request{Path: logPath + mirrorapi.PathCheckpoint, PaddingLength: probePaddingLength, Timeout: probeTimeout}, func(response *Response, err error) {
		if err == nil && response.StatusCode >= http.StatusInternalServerError {
			err = response.newStatusError()
		} else if err == nil && response.Header.Get(mirrorapi.HeaderCosigning) == mirrorapi.CosigningStopped {
			err = errCosigningStopped
		}
		p.loop.Post(func() {
			p.inFlight, p.err = false, err
			if err == nil {
				p.successTime = p.loop.Monotonic()
				p.lastDuration = p.successTime - p.startTime
			}
			done()
		})
	})
}

// HasSucceededWithin reports whether a request has succeeded within the last duration.
func (p *Probe) HasSucceededWithin(duration time.Duration) bool {
	return p.loop.Monotonic()-p.successTime <= duration
}

// IsLinkBusy reports whether data is reaching the mirror's machine, behind which a probe may wait.
func (p *Probe) IsLinkBusy() bool {
	transport, hasLink := p.transport.(interface{ IsTransmitting() bool })
	return hasLink && transport.IsTransmitting()
}

// Err returns why the mirror does not respond, or nil.
func (p *Probe) Err() error {
	if limit := max(minOverdueTime, 2*p.lastDuration); p.err == nil && p.inFlight && p.loop.Monotonic()-p.startTime > limit {
		return fmt.Errorf("no response within %v", limit.Round(time.Millisecond))
	}
	return p.err
}
