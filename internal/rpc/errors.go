package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// The classes of errors that cross the network, by the caller's response. A handler wraps one
// of them; any other error arrives as ErrRejected.
var (
	// ErrRejected means that repeating the request gives the same result.
	ErrRejected = errors.New("request rejected")
	// ErrUnavailable means that the outcome is unknown; an idempotent request may be repeated.
	ErrUnavailable = errors.New("node unavailable")
	// ErrOverloaded means that the request had no effect and may be repeated later, unless the error is ErrUnavailable too.
	ErrOverloaded = errors.New("node overloaded")
	// ErrNotLeader means that the request belongs to another replica of the group.
	ErrNotLeader = errors.New("replica is not the leader")
)

// NotLeaderError is ErrNotLeader with the replica number of the leader, or 0 if it is unknown.
type NotLeaderError struct{ LeaderID uint64 }

func (e NotLeaderError) Error() string {
	return fmt.Sprintf("%v (leader: %d)", ErrNotLeader, e.LeaderID)
}

func (e NotLeaderError) Unwrap() error { return ErrNotLeader }

// remoteError is an error returned by the handler of another process.
type remoteError struct {
	class   error
	message string
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.class }

// The tags of reply records.
const (
	tagSuccess uint16 = iota
	tagRejected
	tagUnavailable
	tagOverloaded
	tagNotLeader
	// tagClosed and tagNotMember have allCallsID and end the connection. The latter carries a NotMemberError.
	tagClosed
	tagNotMember
)

func encodeReply(id uint32, payload []byte, err error) record {
	tag := tagRejected
	switch {
	case err == nil:
		return record{id: id, tag: tagSuccess, payload: payload}
	case errors.Is(err, ErrNotLeader):
		hint, _ := errors.AsType[NotLeaderError](err)
		return record{id: id, tag: tagNotLeader, payload: binary.AppendUvarint(nil, hint.LeaderID)}
	case errors.Is(err, ErrUnavailable):
		tag = tagUnavailable
	case errors.Is(err, ErrOverloaded):
		tag = tagOverloaded
	}
	return record{id: id, tag: tag, payload: []byte(err.Error())}
}

func decodeReply(reply record) ([]byte, error) {
	class := ErrRejected
	switch reply.tag {
	case tagSuccess:
		return reply.payload, nil
	case tagNotLeader:
		leaderID, _ := binary.Uvarint(reply.payload)
		return nil, NotLeaderError{leaderID}
	case tagUnavailable:
		class = ErrUnavailable
	case tagOverloaded:
		class = ErrOverloaded
	}
	return nil, &remoteError{class, string(reply.payload)}
}
