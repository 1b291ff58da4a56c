package rpc

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// Role is the organizational unit of a node's internal TLS certificate.
type Role string

// The roles that make or serve calls. Mirrors speak only the C2SP protocols.
const (
	RoleFrontend    Role = "frontend"
	RoleShard       Role = "shard"
	RoleSequencer   Role = "sequencer"
	RoleReader      Role = "reader"
	RolePerspective Role = "perspective"
	RoleWALArchive  Role = "wal-archive"
)

// ListStatusRoles returns the roles whose nodes report on the whole cluster, at /cluster and on the status page.
func ListStatusRoles() []Role { return []Role{RoleFrontend, RoleShard, RoleSequencer, RoleReader} }

// callInfo is what a handler can learn about a call besides its request.
type callInfo struct {
	callerName string
	timeout    time.Duration // 0 for none
}

type route struct {
	name    string
	callers []Role
	// handle passes done a reply that is valid only during that call, unless it has minReferencedBytes.
	handle func(info callInfo, request []byte, done func([]byte, error))
}

// Mux authorizes requests and routes them to the handlers of their methods.
type Mux struct {
	mutex  sync.RWMutex
	routes map[uint16]route
}

// NewMux returns a Mux without handlers.
func NewMux() *Mux { return &Mux{routes: make(map[uint16]route)} }

func (m *Mux) register(method uint16, added route) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if existing, found := m.routes[method]; found && existing.name != added.name {
		panic(fmt.Sprintf("methods %s and %s share ID %d", existing.name, added.name, method))
	}
	m.routes[method] = added
}

// Dispatch passes a request from a node with the role caller to its handler.
func (m *Mux) Dispatch(caller Role, method uint16, request []byte, done func([]byte, error)) {
	m.DispatchFrom(caller, "", 0, method, request, done)
}

// DispatchFrom is Dispatch for a caller whose name is authenticated too, and that waits for timeout, unless that is 0.
func (m *Mux) DispatchFrom(caller Role, callerName string, timeout time.Duration, method uint16, request []byte, done func([]byte, error)) {
	m.callHandler(caller, callInfo{callerName, timeout}, method, request, func(reply []byte, err error) {
		if len(reply) < minReferencedBytes {
			reply = slices.Clone(reply)
		}
		done(reply, err)
	})
}

// callHandler is DispatchFrom without the copy that route.handle requires.
func (m *Mux) callHandler(caller Role, info callInfo, method uint16, request []byte, done func([]byte, error)) {
	m.mutex.RLock()
	target, found := m.routes[method]
	m.mutex.RUnlock()
	switch {
	case !found: // The node is starting.
		done(nil, fmt.Errorf("%w: no handler for method %d", ErrUnavailable, method))
	case !slices.Contains(target.callers, caller):
		done(nil, fmt.Errorf("%w: role %q may not call %s", ErrRejected, caller, target.name))
	default:
		target.handle(info, request, done)
	}
}

// LocalCaller calls the handlers of Mux in the same process, without a timeout.
type LocalCaller struct {
	Mux  *Mux
	Role Role
	Name string
}

// Send implements Caller.
func (c LocalCaller) Send(method uint16, request []byte, _ time.Duration, done func([]byte, error)) {
	if done == nil {
		done = discardReply
	}
	c.Mux.DispatchFrom(c.Role, c.Name, 0, method, request, done)
}

func discardReply([]byte, error) {}
