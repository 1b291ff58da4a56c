package mirrorclient

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// stallTime without progress of a request starts a check of the path. Checks that succeed are checkInterval apart.
	stallTime, checkInterval = 500 * time.Millisecond, time.Second
	// checkTimeout includes one retransmission of the SYN.
	checkTimeout = 1500 * time.Millisecond
	// recheckInterval is the time between the connection attempts on a path that is down.
	recheckInterval = 250 * time.Millisecond
)

var errPathRecovered = errors.New("aborted, because the request stalled in a network outage that has ended")

// pathMonitor aborts the requests that stalled in a network outage, as soon as that has ended.
//
// TCP doubles its retransmission timeout at both ends, so a connection resumes up to the outage's duration after its end. A short
// timeout for requests would also abort those to a server that is merely slow. Connection attempts tell the two apart, because
// the server's kernel acknowledges them (journal/fixes/mirrors/mirror-path-outage.md). A full link drops or delays them too, so an
// outage also requires that no connection has received a segment during the attempt.
type pathMonitor struct {
	mutex       sync.Mutex
	address     string     // the remote address of the last connection, or empty
	connections []net.Conn // may include closed ones
	requests    map[*monitoredRequest]bool
	isChecking  bool
}

// monitoredRequest is a request in progress. progressTime belongs to pathMonitor.mutex.
type monitoredRequest struct {
	abort        context.CancelCauseFunc
	progressTime time.Time
	stallTimer   *time.Timer
}

func (m *pathMonitor) recordConnection(connection net.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.address = connection.RemoteAddr().String()
	m.connections = append(slices.DeleteFunc(m.connections, func(earlier net.Conn) bool {
		_, err := readTCPState(earlier)
		return err != nil
	}), connection)
}

// tcpState is what the kernel reports about a connection.
type tcpState struct {
	idleTime        time.Duration // since it last received data or an acknowledgment
	hasDataInFlight bool
}

// hasConnection reports whether the state of an open connection satisfies isSelected.
func (m *pathMonitor) hasConnection(isSelected func(tcpState) bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.connections, func(connection net.Conn) bool {
		state, err := readTCPState(connection)
		return err == nil && isSelected(state)
	})
}

func (m *pathMonitor) addRequest(abort context.CancelCauseFunc) *monitoredRequest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.requests == nil {
		m.requests = make(map[*monitoredRequest]bool)
	}
	request := &monitoredRequest{abort: abort, progressTime: time.Now(), stallTimer: time.AfterFunc(stallTime, m.runChecks)}
	m.requests[request] = true
	return request
}

func (m *pathMonitor) recordProgress(request *monitoredRequest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	request.progressTime = time.Now()
	request.stallTimer.Reset(stallTime)
}

func (m *pathMonitor) removeRequest(request *monitoredRequest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	request.stallTimer.Stop()
	delete(m.requests, request)
}

// listStalledRequests requires the mutex.
func (m *pathMonitor) listStalledRequests() (stalled []*monitoredRequest) {
	for request := range m.requests {
		if time.Since(request.progressTime) >= stallTime {
			stalled = append(stalled, request)
		}
	}
	return stalled
}

// runChecks checks the path while any request is stalled, unless another call is doing so.
func (m *pathMonitor) runChecks() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isChecking || m.address == "" {
		return
	}
	m.isChecking = true
	for len(m.listStalledRequests()) > 0 {
		m.mutex.Unlock()
		switch {
		case m.isReachable():
			time.Sleep(checkInterval)
		case m.hasConnection(func(state tcpState) bool { return state.idleTime < checkTimeout }):
			time.Sleep(recheckInterval)
		default:
			m.abortAfterOutage()
		}
		m.mutex.Lock()
	}
	m.isChecking = false
}

func (m *pathMonitor) isReachable() bool {
	m.mutex.Lock()
	address := m.address
	m.mutex.Unlock()
	connection, err := net.DialTimeout("tcp", address, checkTimeout)
	if err == nil {
		_ = connection.Close()
	}
	return err == nil || errors.Is(err, syscall.ECONNREFUSED)
}

// abortAfterOutage waits until the server is reachable, and aborts the stalled requests. It gives up once there is no request.
func (m *pathMonitor) abortAfterOutage() {
	reached := make(chan struct{})
	reportReached := sync.OnceFunc(func() { close(reached) })
	for hasRequests := true; hasRequests; {
		go func() {
			if m.isReachable() {
				reportReached()
			}
		}()
		select {
		case <-reached:
			m.mutex.Lock()
			defer m.mutex.Unlock()
			for _, request := range m.listStalledRequests() {
				request.abort(errPathRecovered)
				delete(m.requests, request)
			}
			return
		case <-time.After(recheckInterval):
		}
		m.mutex.Lock()
		hasRequests = len(m.requests) > 0
		m.mutex.Unlock()
	}
}
