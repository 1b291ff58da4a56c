// Package clock keeps a wrong system clock out of a node's decisions.
//
// A Clock advances with the monotonic clock, from a reading of the system clock that a majority of peers confirmed.
// A step of the system clock therefore changes no timestamp until the peers confirm it too. The time never comes from a
// peer: peers can only make a node stop working. All I/O goes through Config, so the simulation runs this code.
package clock

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

// MaxOffset is the largest difference between two clocks that agree.
const MaxOffset = 10 * time.Second

// The causes of the errors of CheckClock.
var (
	// ErrUnconfirmed means that too few peers have responded since the node started or its system clock stepped.
	ErrUnconfirmed = errors.New("waiting for peers to confirm the clock")
	// ErrWrong means that a majority of the peers contradicts the system clock.
	ErrWrong = errors.New("the system clock is wrong")
)

// Config describes the Clock of one node.
type Config struct {
	// Loop runs the comparisons. Its Now is not used, so it may be the Clock's.
	Loop            eventloop.Loop
	ReadSystemClock func() time.Time
	// Host names the node's machine, as Peer.Host does.
	Host string
	// ListPeers is called on the loop for each comparison.
	ListPeers func() []Peer
	// Interval is the time between two comparisons while the clock is right. Each of those reads one peer.
	Interval time.Duration
	// PeersAreOptional makes the node trust its system clock if no peer responds for optionalPeerTimeout. It is for nodes
	// in other networks, which may never reach a peer.
	PeersAreOptional bool
	// OnChange is called on the loop with the result of CheckClock: after the start, and whenever its cause changes.
	// It may be nil.
	OnChange func(error)
	Logger   *slog.Logger
}

// Clock is an eventloop.Clock. Its methods may be called from any goroutine.
type Clock struct {
	config Config
	state  atomic.Pointer[state]
	// isStepReported is set from the first sight of a step until the anchor fits the system clock again.
	isStepReported atomic.Bool

	// The loop owns the other fields.
	round       *round // the comparison in progress, or nil
	cancelTimer func()
	roundCount  int
	retryDelay  time.Duration
	// lastResponseTime is the monotonic time of the last response of a peer, or of the last change of cause.
	lastResponseTime time.Duration
	hasNotified      bool
	notifiedCause    error
}

// origin is the reading of a wall clock, in Unix nanoseconds, minus Loop.Monotonic. Only steps and drift change it.
type origin = time.Duration

// state is immutable.
type state struct {
	// anchor is the origin of Now. It is valid if isAnchored: peers have confirmed it, and not contradicted it since.
	anchor     origin
	isAnchored bool
	// offset is the system clock minus the median of the peers' clocks, as of the last comparison with a response.
	offset time.Duration
	// isContradicted is set from a majority against the system clock until one for it.
	isContradicted bool
}

// Start returns a Clock that is unconfirmed, and compares it with the peers for as long as the loop runs.
func Start(config Config) *Clock {
	c := &Clock{config: config, cancelTimer: func() {}}
	c.state.Store(&state{})
	config.Loop.Post(c.compareWithAll)
	return c
}

// Now implements eventloop.Clock. Without a confirmed reading, it returns the system clock.
func (c *Clock) Now() time.Time {
	if current := c.state.Load(); current.isAnchored {
		return time.Unix(0, int64(current.anchor+c.config.Loop.Monotonic()))
	}
	return c.config.ReadSystemClock().Round(0)
}

// CheckClock implements eventloop.Clock. It reads the system clock, so it fails from the instant of a step. Now may then
// be the wrong one of the two, because the monotonic clock stands still while a machine is suspended.
func (c *Clock) CheckClock() error {
	current := c.state.Load()
	var step time.Duration
	if current.isAnchored {
		step = c.readSystemOrigin() - current.anchor
		if step.Abs() <= MaxOffset {
			return nil
		}
		if !c.isStepReported.Swap(true) {
			c.config.Loop.Post(c.compareWithAll)
		}
	}
	switch {
	case current.isContradicted:
		return fmt.Errorf("%w: it is %s those of the peers", ErrWrong, describeOffset(current.offset))
	case current.isAnchored:
		return fmt.Errorf("%w: the system clock stepped by %v", ErrUnconfirmed, step.Round(time.Second))
	case current.offset.Abs() > MaxOffset:
		return fmt.Errorf("%w: the system clock is %s those that respond, which are no majority", ErrUnconfirmed, describeOffset(current.offset))
	}
	return ErrUnconfirmed
}

// Offset returns the system clock minus the peers' clocks, as of the last comparison.
func (c *Clock) Offset() time.Duration { return c.state.Load().offset }

// readSystemOrigin repeats a reading that a pause of the process interrupted, which would look like a step.
func (c *Clock) readSystemOrigin() origin {
	for {
		before := c.config.Loop.Monotonic()
		system := c.config.ReadSystemClock()
		if c.config.Loop.Monotonic()-before < minAdoptedStep {
			return origin(system.UnixNano()) - before
		}
	}
}

func describeOffset(offset time.Duration) string {
	if offset < 0 {
		return fmt.Sprintf("%v behind", -offset.Round(time.Second))
	}
	return fmt.Sprintf("%v ahead of", offset.Round(time.Second))
}

// notifyChange reports whether the clock is right.
func (c *Clock) notifyChange() bool {
	err := c.CheckClock()
	var cause error
	switch {
	case err == nil:
		c.isStepReported.Store(false)
	case errors.Is(err, ErrWrong):
		cause = ErrWrong
	default:
		cause = ErrUnconfirmed
	}
	if c.hasNotified && errors.Is(cause, c.notifiedCause) {
		return err == nil
	}
	if errors.Is(err, ErrWrong) {
		c.config.Logger.Error("rejecting work that depends on the time", "error", err)
	} else if c.hasNotified && err == nil {
		c.config.Logger.Info("the clock is confirmed", "offset", c.Offset())
	}
	c.hasNotified, c.notifiedCause, c.lastResponseTime = true, cause, c.config.Loop.Monotonic()
	if c.config.OnChange != nil {
		c.config.OnChange(err)
	}
	return err == nil
}
