package httpsserver

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/admission"
	"heliotrope.example/mtca/internal/connectionlimit"
)

// Estimates of CPU time (journal/admission-control.md).
const (
	handshakeCost = 330 * time.Microsecond
	readCost      = 10 * time.Microsecond
	byteCost      = 8 * time.Nanosecond // to decrypt, decode and hash
	frameCost     = 2 * time.Microsecond
	responseCost  = 35 * time.Microsecond
	// prepaidCost is the input that the admission of a handshake or request has paid for.
	prepaidCost = 150 * time.Microsecond
)

const (
	// A connection pays at the controller once it owes minPayment. It can save up to maxSavings for a burst; see limitSavings.
	minPayment, maxSavings = 200 * time.Microsecond, 2 * time.Millisecond
	// A request that has waited for maxPaymentWait cannot wait again and still get a response in time.
	maxPaymentWait = time.Second
	// memoryUnit is the granularity in which buffers count, so a usual connection never calls the pool.
	memoryUnit = 16 << 10
)

var errOverShare = errors.New("the client's address exceeds its share of the CPU")

// meter is the connection below TLS. It charges the client's address for the CPU time and the buffers
// that no admitted request accounts for, and pauses the input of an address that exceeds its share.
type meter struct {
	*connectionlimit.Connection
	server         *Server
	admissionState *admission.Connection
	debt           atomic.Int64 // a time.Duration of CPU time

	isEstablished bool          // the handshake is complete; set before a second goroutine starts
	waitTime      time.Duration // for payments, since the last request; only the reading goroutine uses it

	// The sizes of the buffers of TLS and of the HTTP/2 framer, which never shrink, and of HTTP, and what is charged for their sum.
	tlsBytes, framerBytes, httpBytes, chargedBytes atomic.Int64
}

func (s *Server) newMeter(source *connectionlimit.Connection) *meter {
	m := &meter{Connection: source, server: s}
	m.addCost(-prepaidCost)
	return m
}

// NetConn returns the accepted connection, for connectionlimit.Unwrap.
func (m *meter) NetConn() net.Conn { return m.Connection }

// Read pauses after the input has arrived, so that waitTime is part of a request's duration.
func (m *meter) Read(buffer []byte) (int, error) {
	// TLS reads into all the free space of its buffer, which it has enlarged for the announced record.
	if size := int64(len(buffer)); size > m.tlsBytes.Load() {
		m.tlsBytes.Store(size)
		m.chargeMemory()
	}
	count, err := m.Connection.Read(buffer)
	if count == 0 {
		return 0, err
	}
	if !m.isEstablished { // TLS also collects a whole handshake message.
		m.tlsBytes.Add(2 * int64(count))
		m.chargeMemory()
	}
	m.addCost(readCost + byteCost*time.Duration(count))
	if err := m.payDebt(); err != nil {
		return 0, err
	}
	return count, err
}

// Write sets the deadline below TLS, which also writes from Read, to respond to a key update.
func (m *meter) Write(buffer []byte) (int, error) {
	if m.isEstablished {
		if err := m.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return 0, err
		}
	}
	return m.Connection.Write(buffer)
}

func (m *meter) addCost(cost time.Duration) { m.debt.Add(int64(cost)) }

func (m *meter) getDebt() time.Duration { return time.Duration(m.debt.Load()) }

// creditRequest is called for an admitted request.
func (m *meter) creditRequest() { m.addCost(-prepaidCost) }

// limitSavings lets a connection save for one successor of each request in progress. On a busy CPU those arrive together,
// and a payment for them would pause all streams.
func (m *meter) limitSavings() {
	limit := maxSavings + prepaidCost*time.Duration(m.CountRequests())
	for debt := m.debt.Load(); debt < -int64(limit) && !m.debt.CompareAndSwap(debt, -int64(limit)); {
		debt = m.debt.Load()
	}
}

// payDebt may wait for the address's turn. After an error the connection must end: if it went on slowly,
// thousands of them would cost much, whereas a new one costs nothing until its handshake is admitted.
func (m *meter) payDebt() error {
	debt := m.getDebt()
	if debt < minPayment {
		return nil
	}
	startTime := time.Now()
	isPaid := m.waitTime < maxPaymentWait && m.server.config.Controller.Wait(&admission.Work{Client: m.Client, Kind: admission.Input, Cost: debt})
	if m.waitTime += time.Since(startTime); !isPaid {
		return errOverShare
	}
	m.addCost(-debt)
	return nil
}

// takeWaitTime returns waitTime and resets it.
func (m *meter) takeWaitTime() (waitTime time.Duration) {
	waitTime, m.waitTime = m.waitTime, 0
	return waitTime
}

// setHTTPBytes records what the connection buffers outside the handler.
func (m *meter) setHTTPBytes(size int) {
	m.httpBytes.Store(int64(size))
	m.chargeMemory()
}

func (m *meter) raiseFramerBytes(size int) {
	if int64(size) > m.framerBytes.Load() {
		m.framerBytes.Store(int64(size))
		m.chargeMemory()
	}
}

// chargeMemory may close this connection, which the next read or write reports.
func (m *meter) chargeMemory() {
	if size := (m.tlsBytes.Load() + m.framerBytes.Load() + m.httpBytes.Load()) / memoryUnit * memoryUnit; size != m.chargedBytes.Load() {
		_ = m.AddMemory(int(size - m.chargedBytes.Swap(size)))
	}
}
