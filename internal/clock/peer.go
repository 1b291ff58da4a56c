package clock

import (
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

// Peer is a node with which a Clock is compared.
type Peer struct {
	Name string
	// Host is equal for the nodes of one machine.
	Host string
	// Read fetches the peer's system clock. It never blocks, and calls done exactly once, on any goroutine.
	Read func(timeout time.Duration, done func(time.Time, error))
}

var readMethod = rpc.NewMethod[rpc.Empty, reading](750, "clock.Read", append(rpc.ListStatusRoles(), rpc.RolePerspective, rpc.RoleWALArchive)...)

// Serve handles the calls of the readers of NewReader. It reports the system clock, because each vote must be independent of the others.
func (c *Clock) Serve(mux *rpc.Mux) {
	readMethod.Handle(mux, func(_ *rpc.Empty, reply func(*reading, error)) {
		reply(&reading{c.config.ReadSystemClock().UnixNano()}, nil)
	})
}

// NewReader returns the Peer.Read of a node that calls Serve before it accepts connections.
func NewReader(caller rpc.Caller) func(time.Duration, func(time.Time, error)) {
	return func(timeout time.Duration, done func(time.Time, error)) {
		readMethod.Go(caller, &rpc.Empty{}, timeout, func(reply *reading, err error) {
			if err != nil {
				done(time.Time{}, err)
				return
			}
			done(time.Unix(0, reply.UnixNanoseconds), nil)
		})
	}
}
