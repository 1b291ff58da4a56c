package simulation

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/mtc"
)

type order struct {
	expectation
	id shardapi.OrderID
	// progress is the highest that the shard has acknowledged.
	progress int
	// validatedAt is the true time of the last validation that was sent.
	validatedAt time.Time
}

// The values of order.progress.
const (
	orderCreated = iota + 1
	orderValidated
	orderFinalized
	orderDecided
)

// getProgress derives the progress from the status that a frontend would report.
func (c *client) getProgress(state *shardapi.OrderState) int {
	if state == nil {
		return 0
	}
	switch state.CurrentStatus() {
	case acme.StatusPending:
		return orderCreated
	case acme.StatusReady:
		return orderValidated
	case acme.StatusProcessing:
		return orderFinalized
	default:
		return orderDecided
	}
}

// observeOrder checks the reply to a call that implies minimumProgress.
func (c *client) observeOrder(o *order, minimumProgress int, state *shardapi.OrderState) {
	progress := c.getProgress(state)
	if o.isAtRisk && (progress < minimumProgress || progress == orderDecided && state.CurrentStatus() != acme.StatusValid) {
		c.counts["lost order"]++
		o.progress = orderDecided
		return
	}
	if progress < minimumProgress {
		c.report("I7", "%s has progress %d after progress %d was acknowledged", o.name, progress, minimumProgress)
		return
	}
	o.progress = max(o.progress, progress)
	switch {
	case progress < orderDecided:
	case state.Serial != 0 && state.Finalization.Stage != shardapi.FinalizationFailed:
		c.audit.recordValid(&o.expectation, state.Serial)
	default:
		c.audit.recordFailed(&o.expectation)
		if problem := state.DescribeRejection(); problem.Status >= http.StatusInternalServerError {
			c.report("final answer", "finalizing %s again gives status %d, which clients retry", o.name, problem.Status)
		}
	}
}

// prepareOrder creates an order and validates its name.
func (c *client) prepareOrder(account shardapi.AccountID, done func(*order)) {
	number := len(c.orders)
	o := &order{expectation: expectation{name: fmt.Sprintf("order-%d.test", number), startTime: c.Now(), outageCount: c.outageCount}}
	o.isAtRisk = c.shard.isRecovering
	c.orders = append(c.orders, o)
	callWithTimestamp(c, shardapi.CreateOrder, func(now time.Time) *shardapi.CreateOrderRequest {
		o.id = shardapi.FirstOrderID(0, now)
		binary.BigEndian.PutUint64(o.id[8:], uint64(number))
		return &shardapi.CreateOrderRequest{Order: shardapi.Order{
			ID: o.id, Account: account, Identifiers: []acme.Identifier{{Type: acme.IdentifierDNS, Value: o.name}},
		}}
	}, func(reply *shardapi.OrderReply) {
		c.observeOrder(o, orderCreated, reply.State)
		c.validateOrder(o, func() { done(o) })
	})
}

func (c *client) validateOrder(o *order, done func()) {
	callWithTimestamp(c, shardapi.RecordValidation, func(now time.Time) *shardapi.ValidationRequest {
		o.validatedAt = c.Now()
		return &shardapi.ValidationRequest{
			ID: shardapi.AuthorizationID{Order: o.id}, Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Time: now.Unix()},
		}
	}, func(*shardapi.AuthorizationReply) {
		o.progress = max(o.progress, orderValidated)
		done()
	})
}

// makeFinalization builds an entry as a frontend whose clock shows now does.
func (c *client) makeFinalization(o *order, now time.Time) *shardapi.FinalizeRequest {
	deadline := o.validatedAt.Add(validationLifetime)
	if caaDeadline := c.Now().Add(caaLifetime); caaDeadline.Before(deadline) {
		deadline = caaDeadline
	}
	entry := c.makeEntry(offeredEntry{&o.expectation, now.Add(-backdate), now.Add(entryLifetime), deadline})
	return &shardapi.FinalizeRequest{
		Stage: shardapi.FinalizationSequenced, WaitMilliseconds: 1000,
		Issuance: shardapi.Issuance{Order: o.id, Entry: entry, LeafHash: mtc.HashLeaf(entry), CAATime: now.Unix()},
	}
}

// finalizeOrder calls done once the order is decided.
func (c *client) finalizeOrder(o *order, done func()) {
	var poll func(*shardapi.OrderReply)
	poll = func(reply *shardapi.OrderReply) {
		if c.observeOrder(o, orderFinalized, reply.State); o.progress == orderDecided {
			done()
			return
		}
		callUntilResponse(c, shardapi.GetOrder, &shardapi.OrderRequest{ID: o.id, WaitMilliseconds: 1000}, poll)
	}
	callWithTimestamp(c, shardapi.FinalizeOrder, func(now time.Time) *shardapi.FinalizeRequest { return c.makeFinalization(o, now) }, poll)
}

func (c *client) rereadOrder(o *order) {
	if minimumProgress := o.progress; minimumProgress > 0 {
		callUntilResponse(c, shardapi.GetOrder, &shardapi.OrderRequest{ID: o.id}, func(reply *shardapi.OrderReply) {
			c.observeOrder(o, minimumProgress, reply.State)
		})
	}
}
