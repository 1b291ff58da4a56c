package rpc

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"
)

// Caller sends encoded requests to one node or group.
type Caller interface {
	// Send never blocks, and takes ownership of request. It calls done exactly once, on any
	// goroutine and possibly before it returns; done must not block. After timeout the error is
	// ErrUnavailable. The time that a large reply takes to arrive over a slow link does not count.
	// A nil done makes the request one-way: it may be lost without notice.
	Send(method uint16, request []byte, timeout time.Duration, done func(reply []byte, err error))
}

// Message is a pointer to a type with generated MessagePack methods.
type Message[T any] interface {
	*T
	msgp.MarshalSizer
	msgp.Unmarshaler
}

// Encode returns the encoding of message. Generated encoders fail only on dynamic types, which no
// message has.
func Encode(message msgp.MarshalSizer) []byte { return appendMessage(nil, message) }

func appendMessage(dst []byte, message msgp.MarshalSizer) []byte {
	encoded, err := message.MarshalMsg(dst)
	if err != nil {
		panic(fmt.Sprintf("encoding %T: %v", message, err))
	}
	return encoded
}

// Decode parses the result of Encode. Fields tagged zerocopy alias encoded.
func Decode[T any, P Message[T]](encoded []byte) (*T, error) {
	message := new(T)
	if _, err := P(message).UnmarshalMsg(encoded); err != nil {
		return nil, fmt.Errorf("decoding %T: %w", message, err)
	}
	return message, nil
}

// replyBuffers have a capacity below minReferencedBytes, so no frame refers to one.
var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Method is a typed remote procedure.
type Method[Request, Reply any] struct {
	id            uint16
	name          string
	callers       []Role
	encodeRequest func(*Request) []byte
	decodeRequest func([]byte) (*Request, error)
	appendReply   func([]byte, *Reply) []byte
	decodeReply   func([]byte) (*Reply, error)
}

// NewMethod declares a procedure that only nodes with one of the roles in callers may call.
func NewMethod[Request, Reply any, RequestPointer Message[Request], ReplyPointer Message[Reply]](
	id uint16, name string, callers ...Role,
) *Method[Request, Reply] {
	methodNames.Store(id, name)
	return &Method[Request, Reply]{
		id: id, name: name, callers: callers,
		encodeRequest: func(request *Request) []byte { return Encode(RequestPointer(request)) },
		decodeRequest: Decode[Request, RequestPointer],
		appendReply:   func(dst []byte, reply *Reply) []byte { return appendMessage(dst, ReplyPointer(reply)) },
		decodeReply:   Decode[Reply, ReplyPointer],
	}
}

// ID returns the number that identifies the method in Caller.Send.
func (m *Method[Request, Reply]) ID() uint16 { return m.id }

// Go starts a call. See Caller.Send for the rules of done.
func (m *Method[Request, Reply]) Go(caller Caller, request *Request, timeout time.Duration, done func(*Reply, error)) {
	caller.Send(m.id, m.encodeRequest(request), timeout, func(reply []byte, err error) {
		done(m.parseReply(reply, err))
	})
}

// Call makes a call and waits for its result.
func (m *Method[Request, Reply]) Call(caller Caller, request *Request, timeout time.Duration) (*Reply, error) {
	var result struct {
		done  sync.WaitGroup
		reply []byte
		err   error
	}
	result.done.Add(1)
	caller.Send(m.id, m.encodeRequest(request), timeout, func(reply []byte, err error) {
		result.reply, result.err = reply, err
		result.done.Done()
	})
	result.done.Wait()
	return m.parseReply(result.reply, result.err)
}

// CallContext is Call for a long poll, which a shutdown must not wait for. It returns when ctx ends.
func (m *Method[Request, Reply]) CallContext(ctx context.Context, caller Caller, request *Request, timeout time.Duration) (*Reply, error) {
	var reply *Reply
	done := make(chan error, 1)
	m.Go(caller, request, timeout, func(result *Reply, err error) {
		reply = result
		done <- err
	})
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Notify sends a one-way request.
func (m *Method[Request, Reply]) Notify(caller Caller, request *Request) {
	caller.Send(m.id, m.encodeRequest(request), 0, nil)
}

func (m *Method[Request, Reply]) parseReply(reply []byte, err error) (*Reply, error) {
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.name, err)
	}
	return m.decodeReply(reply)
}

// Handle registers handler, which must not block and must call reply exactly once, from any
// goroutine, unless the method is only used with Notify.
func (m *Method[Request, Reply]) Handle(mux *Mux, handler func(request *Request, reply func(*Reply, error))) {
	m.registerHandler(mux, func(_ callInfo, request *Request, reply func(*Reply, error)) { handler(request, reply) })
}

// HandleFrom is Handle for a handler that needs the name in the caller's certificate.
func (m *Method[Request, Reply]) HandleFrom(mux *Mux, handler func(callerName string, request *Request, reply func(*Reply, error))) {
	m.registerHandler(mux, func(info callInfo, request *Request, reply func(*Reply, error)) {
		handler(info.callerName, request, reply)
	})
}

// HandleWithTimeout is Handle for a handler that drops its work once the caller has stopped waiting, which is about timeout
// from now. timeout is 0 if the caller has none.
func (m *Method[Request, Reply]) HandleWithTimeout(mux *Mux, handler func(timeout time.Duration, request *Request, reply func(*Reply, error))) {
	m.registerHandler(mux, func(info callInfo, request *Request, reply func(*Reply, error)) {
		handler(info.timeout, request, reply)
	})
}

func (m *Method[Request, Reply]) registerHandler(mux *Mux, handler func(info callInfo, request *Request, reply func(*Reply, error))) {
	mux.register(m.id, route{m.name, m.callers, func(info callInfo, encoded []byte, done func([]byte, error)) {
		request, err := m.decodeRequest(encoded)
		if err != nil {
			done(nil, err)
			return
		}
		handler(info, request, func(reply *Reply, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			buffer := replyBuffers.Get().(*[]byte)
			encoded := m.appendReply((*buffer)[:0], reply)
			done(encoded, nil)
			if cap(encoded) < minReferencedBytes {
				*buffer = encoded
			}
			replyBuffers.Put(buffer)
		})
	}})
}

// Empty is the request or reply of a method that has no fields.
type Empty struct{}

// MarshalMsg encodes an empty tuple, so that a later version can add fields.
func (*Empty) MarshalMsg(dst []byte) ([]byte, error) { return msgp.AppendArrayHeader(dst, 0), nil }

// UnmarshalMsg skips one value.
func (*Empty) UnmarshalMsg(encoded []byte) ([]byte, error) { return msgp.Skip(encoded) }

// Msgsize returns the encoded size.
func (*Empty) Msgsize() int { return 1 }
