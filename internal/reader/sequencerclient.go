package reader

import (
	"context"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/timeutil"
)

// sequencerClient makes blocking calls to the sequencer, all of which end when the reader closes.
type sequencerClient struct {
	ctx    context.Context
	caller rpc.Caller
}

// callSequencer is Method.Call that also ends when the reader closes.
func callSequencer[Request, Reply any](c *sequencerClient, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	var result *Reply
	if err := c.awaitOperation(func(done func(error)) {
		method.Go(c.caller, request, callTimeout, func(reply *Reply, err error) {
			result = reply
			done(err)
		})
	}); err != nil {
		return nil, err
	}
	return result, nil
}

// awaitOperation starts an asynchronous operation and waits until it ends or the reader closes.
func (c *sequencerClient) awaitOperation(start func(done func(error))) error {
	finished := make(chan error, 1)
	start(func(err error) { finished <- err })
	select {
	case err := <-finished:
		return err
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

func (c *sequencerClient) sleepWhileOpen(duration time.Duration) (isOpen bool) {
	return timeutil.Sleep(c.ctx, duration) == nil
}

// fetchEventList returns the sequencer's first list of the events in [start, end).
func (c *sequencerClient) fetchEventList(start, end sequencerapi.EventPosition) (*sequencerapi.EventList, error) {
	list, err := callSequencer(c, sequencerapi.FetchEvents, &sequencerapi.EventsRequest{Start: start, End: end})
	if err == nil && list.Next <= start {
		return nil, fmt.Errorf("the sequencer has no events from position %#x", start)
	}
	return list, err
}
