package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/hostdial"
	"heliotrope.example/mtca/internal/timeutil"
)

// reconnectInterval is the least time between the starts of two connection attempts.
const reconnectInterval = 200 * time.Millisecond

// Dialer creates the clients of one process.
type Dialer struct {
	getTLSConfig func() *tls.Config
	pacer        *pacer // nil unless EnableBatchPeriod was called
	hosts        hostdial.Dialer
	callTimes    *methodTimes // nil unless RegisterMetrics was called
	// transferMethods is nil unless EnforceTimeouts was called.
	transferMethods []uint16
}

// NewDialer returns a Dialer whose clients call getTLSConfig for each connection, so that certificates and roots can
// change. Unless the result sets ServerName, they expect the host of their address in the server's certificate.
func NewDialer(getTLSConfig func() *tls.Config) *Dialer {
	return &Dialer{getTLSConfig: getTLSConfig, hosts: hostdial.Dialer{Timeout: dialTimeout}}
}

// EnableBatchPeriod makes all clients send at the same instants while the process is busy. It must precede Dial. It is
// for a node whose calls are independent of each other; the messages of the others already carry batches.
// onChange receives each new period, or 0 for none, and must not block.
func (d *Dialer) EnableBatchPeriod(onChange func(period time.Duration)) { d.pacer = newPacer(onChange) }

// EnforceTimeouts makes the timeout of a call run even while a large frame arrives, unless its method's ID is in transferMethods.
// It must precede Dial. It is for a node whose own clients wait for its calls.
func (d *Dialer) EnforceTimeouts(transferMethods ...uint16) {
	d.transferMethods = append([]uint16{}, transferMethods...)
}

func (d *Dialer) waitsForTransfers(method uint16) bool {
	return d.transferMethods == nil || slices.Contains(d.transferMethods, method)
}

// FollowBacklog selects the longest batch period while hasBacklog reports true. hasBacklog is called up to twice a second, and
// must not wait for a call. It requires EnableBatchPeriod.
func (d *Dialer) FollowBacklog(hasBacklog func(now time.Time) bool) {
	d.pacer.hasBacklog.Store(&hasBacklog)
}

// ReportExternalWait notes that work which makes calls has also waited for duration on something outside the cluster.
// It requires EnableBatchPeriod.
func (d *Dialer) ReportExternalWait(duration time.Duration) { d.pacer.countExternalWait(duration) }

// Client is a Caller for one node. It reconnects in the background. After a failure, calls fail
// at once with ErrUnavailable until the node responds again.
type Client struct {
	dialer *Dialer
	hooks  PeerHooks
	close  context.CancelCauseFunc

	mutex   sync.Mutex
	address string
	session *session // never nil; a failed one rejects calls with the cause of its failure
}

// Dial returns a client for address without waiting for the connection.
func (d *Dialer) Dial(address string) *Client {
	return d.DialPeer(address, PeerHooks{Authorize: authorizeAll})
}

// DialPeer is Dial for a node whose certificate can lose its authority.
func (d *Dialer) DialPeer(address string, hooks PeerHooks) *Client {
	ctx, cancel := context.WithCancelCause(context.Background())
	c := &Client{dialer: d, hooks: hooks, close: cancel, address: address, session: newSession(ctx, address, d)}
	go c.maintainSession(ctx, c.session)
	return c
}

func (c *Client) maintainSession(ctx context.Context, next *session) {
	for {
		startTime := time.Now()
		next.run(c.dialer.getTLSConfig(), c.hooks, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.session = next
			c.cancelIfMoved()
		})
		if timeutil.Sleep(ctx, reconnectInterval-time.Since(startTime)) != nil {
			return
		}
		c.mutex.Lock()
		next = newSession(ctx, c.address, c.dialer)
		c.mutex.Unlock()
	}
}

// Send implements Caller.
func (c *Client) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	c.mutex.Lock()
	current := c.session
	c.mutex.Unlock()
	if err := current.send(method, request, timeout, done); err != nil && done != nil {
		done(nil, err)
	}
}

// SetAddress directs the client to the node's new address.
func (c *Client) SetAddress(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.address = address
	c.cancelIfMoved()
}

// cancelIfMoved requires the mutex.
func (c *Client) cancelIfMoved() {
	if c.session.address != c.address {
		c.session.cancel(fmt.Errorf("node moved to %s", c.address))
	}
}

// Close fails all pending and later calls.
func (c *Client) Close() { c.close(net.ErrClosed) }
