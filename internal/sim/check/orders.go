package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
)

const latencyLimit = 10 * time.Second

type leafHashPrefix [16]byte

// orderStatus is ordered: an order only moves to a higher status, and valid and invalid are final (RFC 8555, Section 7.1.6).
type orderStatus uint8

const (
	statusPending orderStatus = iota
	statusReady
	statusProcessing
	statusValid
	statusInvalid
)

func listStatusNames() []string {
	return []string{"pending", "ready", "processing", "valid", "invalid"}
}

func (s orderStatus) String() string { return listStatusNames()[s] }

// orderState is what clients have learned about an order, and what the log contains for it.
type orderState struct {
	url, names history.Digest // zero for the order of a probe account
	// status is the highest that a client saw, for the first time at statusTime.
	status     orderStatus
	statusTime history.Time
	// The client worked on the order from start to end. Both are zero for the order of a probe account.
	start, end history.Time
	mustFail   bool
	// isDeactivated means that the only finalize request followed the account's deactivation.
	isDeactivated bool

	// These describe the received certificate. leafHash is zero if only a later read downloaded it.
	serial   serial
	body     history.Digest
	leafHash leafHashPrefix

	leafCount int32
	isLogged  bool // a leaf equals the received certificate
}

func (p *partition) checkOrder(order *history.Order) {
	finished := order.Scheduled + history.Time(order.Finished)
	state := &orderState{url: order.URL, names: order.Names, statusTime: finished, start: order.Scheduled, end: finished, mustFail: order.MustFail}
	switch {
	case order.Invalid:
		state.status = statusInvalid
	case order.Step >= history.StepDownload:
		state.status = statusValid
	case order.Step == history.StepFinalize:
		state.status = statusReady
	}
	if order.URL != 0 {
		p.ordersByURL[order.URL] = state
	}
	if order.Key != 0 {
		p.ordersByKey[order.Key] = state
	}
	switch order.Step {
	case history.StepVerify:
		p.summary.addCase(Certificates, fmt.Errorf("%s rejected the certificate of order %016x", p.name, order.URL))
	case history.StepDone:
		state.serial, state.body = p.keys.renumberSerial(enterpriseName+order.Issuer, serial(order.Serial)), order.Body
		copy(state.leafHash[:], order.LeafHash)
		p.usedSubtrees[subtree{p.getOrigin(state.serial.logNumber()), int64(order.SubtreeStart), int64(order.SubtreeEnd)}]++
	}
	if order.Step >= history.StepCreate {
		p.checkAccountExists(order.Account, order.Problem)
	}
	if order.URL != 0 && order.Status == http.StatusNotFound {
		p.summary.addViolation(DurableOrder, "%s: a request about the acknowledged order %016x got 404 at %v", p.name, order.URL, finished)
	}
	p.checkValidation(order)
	p.checkTiming(order)
}

// getOrigin avoids formatting the origin of a known log for each order.
func (c *checker) getOrigin(logNumber uint16) string {
	if index := slices.IndexFunc(c.logs, func(log *finalLog) bool { return log.number == logNumber }); index >= 0 {
		return c.logs[index].origin
	}
	return c.keys.formatOrigin(logNumber)
}

func (p *partition) checkValidation(order *history.Order) {
	if !order.MustFail || order.URL == 0 {
		return
	}
	p.unvalidatedNames[order.Names] = true
	var err error
	if order.Status == http.StatusOK && !order.Invalid {
		err = fmt.Errorf("%s: order %016x was authorized despite a wrong challenge response", p.name, order.URL)
	}
	p.summary.addCase(Validation, err)
}

func (p *partition) checkTiming(order *history.Order) {
	finalizeSent, finished := order.Scheduled+history.Time(order.FinalizeSent), order.Scheduled+history.Time(order.Finished)
	// An order that was finalized before an outage may have been certified before it.
	if order.Step >= history.StepDownload && isWithinAny(p.timeline.outages, finalizeSent, finished) {
		p.summary.addCase(Outage, fmt.Errorf("%s: order %016x was finalized at %v and valid at %v", p.name, order.URL, finalizeSent, finished))
	} else if isWithinAny(p.timeline.outages, order.Scheduled, order.Scheduled) {
		p.summary.addCase(Outage, nil)
	}
	if order.MustFail || order.Flood || isWithinAny(p.timeline.degraded, order.Scheduled, order.Scheduled) {
		return
	}
	var err error
	if order.Step != history.StepDone || order.Finished.Duration() > latencyLimit {
		err = fmt.Errorf("%s: the order of %v ended after %v in step %d with status %d %s",
			p.name, order.Scheduled, order.Finished.Duration(), order.Step, order.Status, order.Problem)
	}
	p.summary.addCase(Latency, err)
}

// isRejection reports whether the server denied a request, as opposed to not responding or asking for a retry.
func isRejection(call history.Call) bool {
	return call.Status/100 == 4 && call.Status != http.StatusTooManyRequests && call.Problem != "badNonce"
}

func (p *partition) checkOrderRead(read *history.OrderRead) {
	state := p.ordersByURL[read.URL]
	var err error
	switch {
	case state == nil:
		err = fmt.Errorf("the history has no record of it")
	case isRejection(read.Call):
		err = fmt.Errorf("status is %d %s", read.Call.Status, read.Call.Problem)
	case read.OrderStatus == "":
		return
	default:
		err = p.applyOrderRead(state, read)
	}
	if err != nil {
		err = fmt.Errorf("%s: read of order %016x at %v: %w", p.name, read.URL, read.Call.Start, err)
	}
	p.summary.addCase(DurableOrder, err)
}

func (p *partition) applyOrderRead(state *orderState, read *history.OrderRead) error {
	index := slices.Index(listStatusNames(), read.OrderStatus)
	if index < 0 {
		return fmt.Errorf("status is %q", read.OrderStatus)
	}
	status := orderStatus(index)
	if state.mustFail && status != statusPending && status != statusInvalid {
		p.summary.addViolation(Validation, "%s: order %016x is %v despite a wrong challenge response", p.name, read.URL, status)
	}
	readSerial := p.keys.renumberSerial(enterpriseName+read.Issuer, serial(read.Serial))
	if read.Body != 0 && state.body != 0 {
		var err error
		if read.Body != state.body || readSerial != state.serial {
			err = fmt.Errorf("%s: order %016x gave serial %v with digest %016x, then %v with %016x", p.name, read.URL, state.serial, state.body, readSerial, read.Body)
		}
		p.summary.addCase(StableDownload, err)
	} else if read.Body != 0 {
		state.serial, state.body = readSerial, read.Body
	}
	// Overlapping reads may be served in either order, but no order has both final statuses.
	if status < state.status && read.Call.Start > state.statusTime || status != state.status && min(status, state.status) == statusValid {
		return fmt.Errorf("status is %v, but was %v at %v", status, state.status, state.statusTime)
	}
	if status > state.status {
		state.status, state.statusTime = status, read.Call.End
	}
	return nil
}

func (c *checker) matchLeaf(order *orderState, found leaf) {
	order.leafCount++
	c.checkNotBefore(order, found)
	if order.names != 0 && found.names != order.names {
		c.summary.addViolation(Logged, "serial %v has the key of order %016x, but other names", found.serial, order.url)
	}
	if found.serial == order.serial && found.hash == cmp.Or(order.leafHash, found.hash) {
		order.isLogged = true
	}
}

// checkOrderLeaves follows the scan of all logs.
func (c *checker) checkOrderLeaves() {
	for key, order := range c.ordersByKey {
		var err error
		if order.leafCount > 1 || order.status == statusValid && order.leafCount == 0 || order.status == statusInvalid && order.leafCount > 0 {
			err = fmt.Errorf("the %v order %016x with key %016x has %d leaves", order.status, order.url, key, order.leafCount)
		}
		c.summary.addCase(OneLeaf, err)
		if order.isDeactivated && order.leafCount > 0 {
			c.summary.addViolation(Deactivation, "key %016x was finalized after its account's deactivation, and has a leaf", key)
		}
		if order.serial != 0 {
			c.checkReceivedLeaf(order)
		}
	}
}

func (c *checker) checkReceivedLeaf(order *orderState) {
	var err error
	if !order.isLogged {
		err = fmt.Errorf("the log does not have the certificate of order %016x at serial %v", order.url, order.serial)
	}
	c.summary.addCase(Logged, err)
	if log := c.summary.Logs[order.serial.logNumber()]; log != nil {
		log.ReceivedCount++
		log.ReceivedEnd = max(log.ReceivedEnd, order.serial.index()+1)
	}
}
