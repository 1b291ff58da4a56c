package rpc

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

const (
	// maxAttemptTimeout exceeds every long poll, so only a stalled node reaches it.
	maxAttemptTimeout = 3 * time.Second
	// bytesPerExtraSecond of a request extend each attempt by a second, within the call's timeout. On a slow link, a repetition would queue behind it.
	bytesPerExtraSecond = 128 << 10
	// retryDelay separates two passes over the members of a group.
	retryDelay = 100 * time.Millisecond
)

// GroupCaller is a Caller for the leader of a Raft group, or for any one of several equivalent
// nodes. It repeats a request after ErrNotLeader and ErrUnavailable until the timeout, so
// requests must be idempotent. It does not support one-way requests.
type GroupCaller struct {
	loop      eventloop.Loop
	members   atomic.Pointer[[]Caller]
	preferred atomic.Int64 // the index of the member that receives the next attempt
}

// NewGroupCaller returns a caller for members, in which replica number n has index n-1.
func NewGroupCaller(loop eventloop.Loop, members []Caller) *GroupCaller {
	g := &GroupCaller{loop: loop}
	g.SetMembers(members)
	return g
}

// SetMembers replaces the members, also for the later attempts of calls in progress.
func (g *GroupCaller) SetMembers(members []Caller) { g.members.Store(&members) }

// KeepOutcomeUnknown returns the callback for the repetition of a request that has ended with ErrUnavailable. It adds that class
// to ErrOverloaded, which says only that the repetition had no effect.
func KeepOutcomeUnknown(done func([]byte, error)) func([]byte, error) {
	return func(reply []byte, err error) {
		if errors.Is(err, ErrOverloaded) && !errors.Is(err, ErrUnavailable) {
			err = fmt.Errorf("%w at an earlier attempt, and then: %w", ErrUnavailable, err)
		}
		done(reply, err)
	}
}

type groupCall struct {
	group        *GroupCaller
	method       uint16
	request      []byte
	deadline     time.Duration
	done         func([]byte, error)
	member       int64
	attemptCount int
	// mayHaveEffect is set once an attempt has ended with ErrUnavailable.
	mayHaveEffect bool
	// getFallback may be nil; see SendWithFallback.
	getFallback func() Caller
}

// Send implements Caller.
func (g *GroupCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	g.SendWithFallback(method, request, timeout, nil, done)
}

// SendWithFallback is Send, but calls getFallback after each failed attempt. A result other than nil takes over the request for the rest of timeout.
func (g *GroupCaller) SendWithFallback(method uint16, request []byte, timeout time.Duration, getFallback func() Caller, done func([]byte, error)) {
	call := &groupCall{group: g, method: method, request: request, deadline: g.loop.Monotonic() + timeout, done: done, getFallback: getFallback}
	call.startAttempt()
}

func (c *groupCall) startAttempt() {
	timeout := c.deadline - c.group.loop.Monotonic()
	if c.attemptCount > 0 && c.getFallback != nil {
		if fallback := c.getFallback(); fallback != nil {
			fallback.Send(c.method, c.request, timeout, c.done)
			return
		}
	}
	c.attemptCount++
	c.member = c.group.preferred.Load()
	transferTime := time.Duration(len(c.request)/bytesPerExtraSecond) * time.Second
	members := *c.group.members.Load()
	members[c.member%int64(len(members))].Send(c.method, c.request, min(timeout, maxAttemptTimeout+transferTime), c.finishAttempt)
}

func (c *groupCall) finishAttempt(reply []byte, err error) {
	if err == nil || !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrUnavailable) {
		c.done(reply, err)
		return
	}
	if !c.mayHaveEffect && errors.Is(err, ErrUnavailable) {
		c.mayHaveEffect, c.done = true, KeepOutcomeUnknown(c.done)
	}
	memberCount := len(*c.group.members.Load())
	next := (c.member + 1) % int64(memberCount)
	if hint, _ := errors.AsType[NotLeaderError](err); hint.LeaderID >= 1 && hint.LeaderID <= uint64(memberCount) {
		next = int64(hint.LeaderID - 1)
	}
	c.group.preferred.CompareAndSwap(c.member, next)

	switch remaining := c.deadline - c.group.loop.Monotonic(); {
	case remaining <= 0 || remaining <= retryDelay && c.attemptCount%memberCount == 0:
		c.done(nil, fmt.Errorf("%w after %d attempts: %s", ErrUnavailable, c.attemptCount, err.Error()))
	case c.attemptCount%memberCount == 0:
		c.group.loop.After(retryDelay, c.startAttempt)
	default:
		c.startAttempt()
	}
}
