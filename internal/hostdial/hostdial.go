// Package hostdial opens TCP connections to hosts whose name lookup may take longer than a connection attempt.
package hostdial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout covers the default attempts of resolv.conf with three name servers.
	lookupTimeout = 30 * time.Second
	// freshLookupWait is how long after the start of a lookup an attempt prefers its result to the previous one.
	freshLookupWait = 300 * time.Millisecond
	// minAddressTimeout is the least share of Dialer.Timeout for one address.
	minAddressTimeout = 500 * time.Millisecond
)

// Dialer looks a host up for each attempt. A lookup outlives its attempt, and later attempts use the last result while a
// lookup is slow or fails. It keeps a record for each host, so it is for the hosts of a configuration.
type Dialer struct {
	// Timeout bounds the connection attempts to the addresses of a host, without the lookup.
	Timeout time.Duration
	// LookupHost is nil for the system's resolver.
	LookupHost func(ctx context.Context, host string) ([]string, error)

	mutex   sync.Mutex
	records map[string]*hostRecord
}

// hostRecord belongs to Dialer.mutex.
type hostRecord struct {
	addresses []string
	err       error         // of the last lookup
	finished  chan struct{} // of the lookup in progress, or nil
	startTime time.Time
}

// DialContext is net.Dialer.DialContext.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses := []string{host}
	if _, err := netip.ParseAddr(host); err != nil && host != "" {
		if addresses, err = d.resolveHost(ctx, host); err != nil {
			return nil, err
		}
	}
	dialer := net.Dialer{Timeout: max(d.Timeout/time.Duration(len(addresses)), minAddressTimeout)}
	var firstError error
	for _, candidate := range addresses {
		connection, err := dialer.DialContext(ctx, network, net.JoinHostPort(candidate, port))
		if err == nil {
			return connection, nil
		}
		if firstError == nil {
			firstError = err
		}
	}
	return nil, firstError
}

// resolveHost returns at least one address, or an error.
func (d *Dialer) resolveHost(ctx context.Context, host string) ([]string, error) {
	d.mutex.Lock()
	record := d.startLookup(host)
	finished, expired := record.finished, (<-chan time.Time)(nil)
	if len(record.addresses) > 0 {
		expired = time.After(time.Until(record.startTime.Add(freshLookupWait)))
	}
	d.mutex.Unlock()
	select {
	case <-finished:
	case <-expired:
	case <-ctx.Done():
		return nil, fmt.Errorf("looking up %s: %w", host, context.Cause(ctx))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(record.addresses) == 0 {
		return nil, record.err
	}
	return record.addresses, nil
}

// startLookup starts one unless one is in progress. It requires the mutex.
func (d *Dialer) startLookup(host string) *hostRecord {
	if d.records == nil {
		d.records = make(map[string]*hostRecord)
	}
	record := d.records[host]
	if record == nil {
		record = &hostRecord{}
		d.records[host] = record
	}
	if record.finished == nil {
		record.finished, record.startTime = make(chan struct{}), time.Now()
		go d.runLookup(host, record)
	}
	return record
}

func (d *Dialer) runLookup(host string, record *hostRecord) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	lookupHost := d.LookupHost
	if lookupHost == nil {
		lookupHost = net.DefaultResolver.LookupHost
	}
	addresses, err := lookupHost(ctx, host)
	if err == nil && len(addresses) == 0 {
		err = &net.DNSError{Err: "no addresses", Name: host, IsNotFound: true}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if failure, isDNSError := errors.AsType[*net.DNSError](err); err == nil || isDNSError && failure.IsNotFound {
		record.addresses = addresses
	}
	close(record.finished)
	record.err, record.finished = err, nil
}
