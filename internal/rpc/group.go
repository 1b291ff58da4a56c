package rpc

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

const (
	// maxAttemptTimeout exceeds every long poll, so only a stalled node reaches it.
	maxAttemptTimeout = 3 * time.Second
	// retryDelay separates two passes over the members of a group.
	retryDelay = 100 * time.Millisecond
)

// GroupCaller is a Caller for the leader of a Raft group, or for any one of several equivalent
// nodes. It repeats a request after ErrNotLeader and ErrUnavailable until the timeout, so
// requests must be idempotent. It does not support one-way requests.
type GroupCaller struct {
	loop      eventloop.Loop
	members   atomic.Pointer[[]groupMember]
	preferred atomic.Int64 // the index of the member that receives the next attempt, modulo their number
}

type groupMember struct {
	Caller
	replicaNumber uint64
}

// NewGroupCaller returns a caller for members, in which replica number n has index n-1. It skips nil members.
func NewGroupCaller(loop eventloop.Loop, members []Caller) *GroupCaller {
	g := &GroupCaller{loop: loop}
	g.SetMembers(members)
	return g
}

// SetMembers replaces the members of NewGroupCaller, also for the requests in progress.
func (g *GroupCaller) SetMembers(members []Caller) {
	var present []groupMember
	for index, member := range members {
		if member != nil {
			present = append(present, groupMember{member, uint64(index + 1)})
		}
	}
	g.members.Store(&present)
}

type groupCall struct {
	group        *GroupCaller
	method       uint16
	request      []byte
	deadline     time.Duration
	done         func([]byte, error)
	member       int64
	attemptCount int
	shouldRetry  func() bool // nil means always
}

// Send implements Caller.
func (g *GroupCaller) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	g.SendWhile(nil, method, request, timeout, done)
}

// SendWhile is Send that calls shouldRetry, on any goroutine, each time that all members have failed the request.
// If that returns false, the request fails before its timeout.
func (g *GroupCaller) SendWhile(shouldRetry func() bool, method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	call := &groupCall{group: g, method: method, request: request, deadline: g.loop.Monotonic() + timeout, done: done, shouldRetry: shouldRetry}
	call.startAttempt()
}

func (c *groupCall) startAttempt() {
	c.attemptCount++
	c.member = c.group.preferred.Load()
	timeout := min(c.deadline-c.group.loop.Monotonic(), maxAttemptTimeout)
	members := *c.group.members.Load()
	members[c.member%int64(len(members))].Send(c.method, c.request, timeout, c.finishAttempt)
}

func (c *groupCall) finishAttempt(reply []byte, err error) {
	if err == nil || !errors.Is(err, ErrNotLeader) && !errors.Is(err, ErrUnavailable) {
		c.done(reply, err)
		return
	}
	members := *c.group.members.Load()
	memberCount := len(members)
	next := (c.member + 1) % int64(memberCount)
	hint, _ := errors.AsType[NotLeaderError](err)
	if index := slices.IndexFunc(members, func(member groupMember) bool { return member.replicaNumber == hint.LeaderID }); index >= 0 {
		next = int64(index)
	}
	c.group.preferred.CompareAndSwap(c.member, next)

	remaining, isPassComplete := c.deadline-c.group.loop.Monotonic(), c.attemptCount%memberCount == 0
	switch {
	case isPassComplete && (c.shouldRetry != nil && !c.shouldRetry() || remaining <= retryDelay), remaining <= 0:
		c.done(nil, fmt.Errorf("%w after %d attempts: %s", ErrUnavailable, c.attemptCount, err.Error()))
	case isPassComplete:
		c.group.loop.After(retryDelay, c.startAttempt)
	default:
		c.startAttempt()
	}
}
