package clock

import (
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

// ErrUnsupported is the answer of a peer whose version does not report its clock. While only such peers answer, as at
// the start of a rolling upgrade, a node trusts its system clock.
var ErrUnsupported = errors.New("the peer does not report its clock")

// Peer is a node with which a Clock is compared.
type Peer struct {
	Name string
	// Host is equal for the nodes of one machine.
	Host string
	// Read fetches the peer's system clock. It never blocks, and calls done exactly once, on any goroutine.
	Read func(timeout time.Duration, done func(time.Time, error))
}

var readMethod = rpc.NewMethod[rpc.Empty, reading](750, "clock.Read", append(rpc.ListStatusRoles(), rpc.RolePerspective, rpc.RoleWALArchive)...)

// Serve answers the readers of NewReader. It reports the system clock, because each vote must be independent of the others.
func (c *Clock) Serve(mux *rpc.Mux) {
	readMethod.Handle(mux, func(_ *rpc.Empty, reply func(*reading, error)) {
		reply(&reading{c.config.ReadSystemClock().UnixNano()}, nil)
	})
}

// NewReader returns the Peer.Read of a node that calls Serve before it accepts connections.
func NewReader(caller rpc.Caller) func(time.Duration, func(time.Time, error)) {
	return func(timeout time.Duration, done func(time.Time, error)) {
		readMethod.Go(caller, &rpc.Empty{}, timeout, func(reply *reading, err error) {
			switch {
			case err == nil:
				done(time.Unix(0, reply.UnixNanoseconds), nil)
			case rpc.IsUnknownMethod(err):
				done(time.Time{}, fmt.Errorf("%w: %w", ErrUnsupported, err))
			default:
				done(time.Time{}, err)
			}
		})
	}
}
