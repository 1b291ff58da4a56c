package admission

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// floodedListener always has another connection.
type floodedListener struct {
	net.Listener
	acceptCount atomic.Int64
}

func (l *floodedListener) Accept() (net.Conn, error) {
	l.acceptCount.Add(1)
	return nil, nil
}

func TestListenerSlowsDownWhileCPUIsSaturated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		flooded := new(floodedListener)
		listener := Listener{Listener: flooded, Gate: NewGate()}
		const tickTime = 100 * time.Millisecond
		go listener.Gate.Run(ctx, func() { time.Sleep(tickTime - tickInterval) })
		go func() {
			for ctx.Err() == nil {
				if _, err := listener.Accept(); err != nil {
					t.Error(err)
				}
			}
		}()
		time.Sleep(10*time.Second + tickTime/2)
		flooded.acceptCount.Store(0)
		time.Sleep(10 * tickTime)
		if count := flooded.acceptCount.Load(); count != 10*minBudget {
			t.Errorf("%d connections were accepted in 10 late ticks, expected %d", count, 10*minBudget)
		}
		cancel()
		time.Sleep(time.Second)
	})
}
