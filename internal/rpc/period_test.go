package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/testutil"
)

// sendRecords adds recordsPerSecond records to linkCount batchers in turn for 3 s, and returns the times of their
// frames in the last second.
func sendRecords(t *testing.T, p *pacer, linkCount, recordsPerSecond int) (frameTimes []time.Time) {
	ctx, cancel := context.WithCancel(t.Context())
	var mutex sync.Mutex
	var senders sync.WaitGroup
	batchers, measuredStart := make([]*batcher, linkCount), time.Now().Add(2*time.Second)
	for index := range batchers {
		batchers[index] = newBatcher(p.getPeriod)
		senders.Go(func() {
			_ = batchers[index].run(ctx, func(sent *frame) error {
				p.countFrame(sent.recordCount)
				mutex.Lock()
				defer mutex.Unlock()
				if time.Now().After(measuredStart) {
					frameTimes = append(frameTimes, time.Now())
				}
				return nil
			})
		})
	}
	for index := range 3 * recordsPerSecond {
		batchers[index%linkCount].add(record{})
		time.Sleep(time.Second / time.Duration(recordsPerSecond))
	}
	cancel()
	senders.Wait()
	return frameTimes
}

func TestPeriodIsShortOnlyWhileExternalWaitsAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reported time.Duration
		p := newPacer(func(period time.Duration) { reported = period })
		for _, step := range []struct{ usualWait, rareWait, expected time.Duration }{
			{20 * time.Millisecond, 0, shortPeriod}, {200 * time.Millisecond, 0, mediumPeriod}, {20 * time.Millisecond, time.Minute, shortPeriod},
		} {
			p.countExternalWait(step.rareWait)
			for range 20 {
				p.countExternalWait(step.usualWait)
			}
			time.Sleep(rateWindow)
			if p.countFrame(10_000); p.getPeriod() != step.expected || reported != step.expected {
				t.Errorf("%+v: the period is %v, and %v was reported", step, p.getPeriod(), reported)
			}
		}
	})
}

func TestPeriodIsLongOnlyDuringABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer := NewDialer(nil)
		dialer.EnableBatchPeriod(func(time.Duration) {})
		for _, step := range []struct {
			hasBacklog       bool
			recordsPerSecond int
			expected         time.Duration
		}{{false, 18_000, shortPeriod}, {true, 18_000, longPeriod}, {false, 18_000, shortPeriod}, {true, 500, 0}} {
			dialer.FollowBacklog(func(time.Time) bool { return step.hasBacklog })
			if sendRecords(t, dialer.pacer, 3, step.recordsPerSecond); dialer.pacer.getPeriod() != step.expected {
				t.Errorf("%+v: the period is %v", step, dialer.pacer.getPeriod())
			}
		}
	})
}

func TestPeriodFollowsTheLoadOfEachLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(func(time.Duration) {})
		for _, load := range []struct {
			linkCount, recordsPerSecond int
			expected                    time.Duration
		}{
			{3, 500, 0}, {3, 1500, mediumPeriod}, {3, 18_000, shortPeriod}, {10, 2500, longPeriod},
			{10, 18_000, mediumPeriod}, {10, 2500, longPeriod}, {3, 1500, mediumPeriod}, {10, 500, 0},
		} {
			frameTimes := sendRecords(t, p, load.linkCount, load.recordsPerSecond)
			if p.getPeriod() != load.expected {
				t.Fatalf("%+v: the period is %v", load, p.getPeriod())
			}
			if load.expected == 0 {
				continue
			}
			if limit := load.linkCount * int(time.Second/load.expected); len(frameTimes) > limit || len(frameTimes) < limit/2 {
				t.Errorf("%+v: %d frames in a second, expected about %d", load, len(frameTimes), limit)
			}
			if slices.ContainsFunc(frameTimes, func(sent time.Time) bool { return sent.UnixNano()%int64(load.expected) != 0 }) {
				t.Errorf("%+v: a frame was sent between two multiples of the period", load)
			}
		}
	})
}

// connectInMemory returns a client's connection to server that the server has accepted.
func connectInMemory(t *testing.T, server *Server, config *tls.Config) (*connection, *frameReader) {
	clientEnd, serverEnd := net.Pipe()
	go server.serveConnection(serverEnd)
	t.Cleanup(server.Close)
	connection := testutil.Must(handshakeAsClient(clientEnd, "127.0.0.1:1", config, func(int) {}))
	replies := &frameReader{source: connection.secured}
	if records, _, err := replies.readFrame(); err != nil || len(records) > 0 {
		t.Fatalf("the first frame is %q with the error %v, expected an empty one", records, err)
	}
	return connection, replies
}

func TestServerFollowsThePeriodOfItsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, mux := newTLSConfig(t, RoleFrontend), NewMux()
		echo.Handle(mux, replyWithRequest)
		server := NewServer(mux, config)
		connection, replies := connectInMemory(t, server, config)
		for _, step := range []struct{ pause, period, expectedReplyTime, expectedBatchTime time.Duration }{
			{time.Second, 0, time.Millisecond, time.Millisecond},
			{time.Second, longPeriod, longPeriod / 4, longPeriod + arrivalMargin},
			{longPeriod, mediumPeriod, mediumPeriod / 4, mediumPeriod + arrivalMargin},
			{longPeriod, longPeriod, longPeriod / 4, mediumPeriod + arrivalMargin}, // The shortest recent period applies.
			{2 * time.Second, longPeriod, longPeriod / 4, longPeriod + arrivalMargin},
			{2 * time.Second, 0, time.Millisecond, time.Millisecond},
		} {
			time.Sleep(computeDelay(step.pause, 0))
			startTime, request := time.Now(), newFrame()
			time.Sleep(time.Millisecond)
			request.addRecord(record{id: 1, tag: echo.ID(), payload: Encode(&acme.Identifier{})})
			testutil.RequireNoError(t, connection.writeFrame(&request, step.period))
			for records := []byte(nil); len(records) == 0; {
				var err error
				records, _, err = replies.readFrame()
				testutil.RequireNoError(t, err)
			}
			if replyTime := time.Since(startTime); replyTime != step.expectedReplyTime || replyTime+server.GetBatchDelay() != step.expectedBatchTime {
				t.Errorf("%+v: the reply came after %v, and the batch delay is then %v", step, replyTime, server.GetBatchDelay())
			}
		}
	})
}

func TestServerClosesOnlyAnIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTLSConfig(t, RoleFrontend)
		connection, replies := connectInMemory(t, NewServer(NewMux(), config), config)
		client := newSession(t.Context(), "", NewDialer(nil))
		go client.sendRequests(connection)
		closure := make(chan error, 1)
		go func() { closure <- client.receiveReplies(replies) }()
		if time.Sleep(10 * idleTimeout); len(closure) > 0 {
			t.Fatalf("the connection of an idle client ended with %v", <-closure)
		}
		client.cancel(io.EOF) // It ends the keepalives, and leaves this connection open.
		startTime := time.Now()
		if err := <-closure; errors.As(err, new(NotMemberError)) || !strings.Contains(err.Error(), "received nothing") || time.Since(startTime) > 2*idleTimeout {
			t.Errorf("the connection ended after %v with %v, expected the idle timeout", time.Since(startTime), err)
		}
	})
}
