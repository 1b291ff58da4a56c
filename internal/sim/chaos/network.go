package chaos

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	chunkSize = 16 << 10
	// maxQueuedChunks bounds the bytes in flight in one direction of a connection.
	maxQueuedChunks = 64
)

// linkRule impairs the bytes that go from some nodes to others.
type linkRule struct {
	matches func(from, to string) bool
	// blocked delays bytes until the rule is removed, as TCP's retransmission does. They then arrive late.
	blocked bool
	delay   time.Duration
	limiter *rate.Limiter // bytes per second, shared by all matching links; nil for no limit
	removed chan struct{}
}

// network carries the connections between nodes. Each ordered pair of nodes has its own listener,
// which is how a connection's source is known.
type network struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex sync.Mutex
	rules []*linkRule // replaced, never modified
}

func newNetwork() *network {
	n := new(network)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// Close drops all connections.
func (n *network) Close() {
	n.cancel()
	n.group.Wait()
}

// addRule applies rule until remove is called.
func (n *network) addRule(rule linkRule) (remove func()) {
	rule.removed = make(chan struct{})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules = append(slices.Clip(n.rules), &rule)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.rules = slices.DeleteFunc(slices.Clone(n.rules), func(other *linkRule) bool { return other == &rule })
		close(rule.removed)
	}
}

// addLink returns the address through which node from reaches node to, which listens at target.
func (n *network) addLink(from, to, target string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.group.Go(func() {
		for n.ctx.Err() == nil {
			if client, err := listener.Accept(); err == nil {
				n.group.Go(func() { n.forwardConnection(client, from, to, target) })
			} else {
				_ = timeutil.Sleep(n.ctx, 10*time.Millisecond) // File descriptors may be exhausted for a moment.
			}
		}
	})
	return listener.Addr().String(), nil
}

func (n *network) forwardConnection(client net.Conn, from, to, target string) {
	defer client.Close()
	n.applyRules(from, to, chunk{received: time.Now()})
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	closeBoth := func() {
		client.Close()
		server.Close()
	}
	defer context.AfterFunc(n.ctx, closeBoth)()
	var directions sync.WaitGroup
	directions.Go(func() { n.copyChunks(server, client, from, to, closeBoth) })
	n.copyChunks(client, server, to, from, closeBoth)
	directions.Wait()
}

type chunk struct {
	data     []byte // empty for the end of the stream
	received time.Time
}

// copyChunks forwards one direction. The end of the stream passes the rules too, so a node does not
// learn through a partition that its peer has gone.
func (n *network) copyChunks(destination, source net.Conn, from, to string, closeBoth func()) {
	chunks := make(chan chunk, maxQueuedChunks)
	go func() {
		defer close(chunks)
		buffer := make([]byte, chunkSize)
		for {
			size, err := source.Read(buffer) // A TCP connection returns data or an error, not both.
			chunks <- chunk{data: slices.Clone(buffer[:size]), received: time.Now()}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		n.applyRules(from, to, next)
		if len(next.data) == 0 {
			closeBoth()
		} else if _, err := destination.Write(next.data); err != nil {
			destination.Close() // The other direction reports the end to source.
		}
	}
}

// applyRules returns when next may be delivered.
func (n *network) applyRules(from, to string, next chunk) {
	n.mutex.Lock()
	rules := n.rules
	n.mutex.Unlock()
	for _, rule := range rules {
		if !rule.matches(from, to) {
			continue
		}
		var due <-chan time.Time
		if !rule.blocked {
			delay := time.Until(next.received.Add(rule.delay))
			if rule.limiter != nil {
				delay = max(delay, rule.limiter.ReserveN(time.Now(), len(next.data)).Delay())
			}
			due = time.After(delay)
		}
		select {
		case <-due:
		case <-rule.removed:
		case <-n.ctx.Done():
		}
	}
}
