package validation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/ipfilter"
	"heliotrope.example/mtca/internal/socketloop"
	"heliotrope.example/mtca/internal/tlsclient"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// shortDialTimeout bounds a connection attempt that another one follows. The kernel doubles the delay of each
// retransmission, so a new attempt notices the end of an outage sooner.
const shortDialTimeout = 2500 * time.Millisecond

// errNoLocalPort reports that this machine has no free ephemeral port.
var errNoLocalPort = errors.New("no local TCP port is free")

var (
	// unreachableErrors result alike from an outage of the CA's network and of the site's.
	unreachableErrors = []error{
		os.ErrDeadlineExceeded, context.DeadlineExceeded, syscall.ETIMEDOUT, syscall.EHOSTUNREACH, syscall.ENETUNREACH, syscall.EHOSTDOWN,
		syscall.EACCES, // ICMPv6: administratively prohibited
	}
	// localErrors are failures of this machine. A packet filter that drops a packet on its way out gives EPERM.
	localErrors = []error{errNoLocalPort, socketloop.ErrNoRoute, syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EPERM}
)

// SocketSlot is the permission to have a connection to a site. A check releases it while it waits for a retry or for the perspectives.
type SocketSlot interface {
	// Acquire reports whether the slot is acquired, which it may have been already.
	Acquire() bool
	// Release has no effect unless the slot is acquired.
	Release()
}

func (c *check) releaseSocketSlot() {
	if c.challenge.Socket != nil {
		c.challenge.Socket.Release()
	}
}

// subscriberConn is a connection whose I/O ends at a timeout or when the context of its check ends.
type subscriberConn struct {
	net.Conn
	check       *check
	address     netip.AddrPort
	stopWatcher func() bool
}

// Read records its error, because the HTTP parser and the TLS client may report another one in its place.
func (c *subscriberConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err != nil {
		c.check.recordConnectionError(c.address, err)
	}
	return count, err
}

// Write records its error too. It fails without waiting if the deadline has passed since the previous step.
func (c *subscriberConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	if err != nil {
		c.check.recordConnectionError(c.address, err)
	}
	return count, err
}

func (c *subscriberConn) Close() error {
	c.stopWatcher()
	return c.Conn.Close()
}

// connect opens a TCP connection to host, a DNS name or an IP address. It tries one IPv6 address
// and then one IPv4 address. Config.Dial gets only addresses
// that findAddresses checked, so a changed DNS answer cannot bypass the filter.
func (c *check) connect(host string, port int) (*subscriberConn, *acme.Problem) {
	addresses, problem := c.findAddresses(host)
	if len(addresses) > 0 && c.challenge.Socket != nil && !c.challenge.Socket.Acquire() {
		c.attempt.localFailure = newLocalFailure("too many connections to sites are open")
		return nil, c.attempt.localFailure
	}
	for index, address := range addresses {
		target := netip.AddrPortFrom(address, uint16(port))
		conn, err := c.dialAddress(target, index < len(addresses)-1)
		if err == nil {
			return conn, nil
		}
		problem = newNetworkProblem(acme.Connection, err, "connecting to %s at %s", host, target)
	}
	return nil, problem
}

// dialAddress connects to address. hasFallback means that it is an IPv6 address of a name that has an IPv4 address too.
func (c *check) dialAddress(address netip.AddrPort, hasFallback bool) (*subscriberConn, error) {
	timeout := c.getStepTimeout()
	if hasFallback || c.isRetry {
		timeout = min(timeout, shortDialTimeout)
	}
	delay, isAhead := c.getLastAttemptDelay()
	isRepeated := isAhead && delay < timeout
	if isRepeated {
		timeout = delay
	}
	conn, err := c.config.Dial(c.ctx, address, timeout)
	if isRepeated && !hasFallback && isTimeout(err) {
		conn, err = c.config.Dial(c.ctx, address, c.getStepTimeout())
	}
	// For IPv6 the same error number means that this machine has no IPv6 address.
	if errors.Is(err, syscall.EADDRNOTAVAIL) && address.Addr().Is4() {
		err = errNoLocalPort
	}
	switch {
	case errors.Is(err, socketloop.ErrNoRoute) && hasFallback && !c.config.RequireIPv6:
		c.attempt.isInconclusive = true
		return nil, err
	case err != nil:
		c.recordConnectionError(address, err)
		return nil, err
	}
	if err := conn.SetDeadline(time.Now().Add(c.getStepTimeout())); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	stop := context.AfterFunc(c.ctx, func() { _ = conn.Close() })
	return &subscriberConn{Conn: conn, check: c, address: address, stopWatcher: stop}, nil
}

// recordConnectionError notes in the attempt whether err is this machine's failure, or leaves open whose it is.
func (c *check) recordConnectionError(address netip.AddrPort, err error) {
	isCause := func(target error) bool { return errors.Is(err, target) }
	if slices.ContainsFunc(unreachableErrors, isCause) {
		c.attempt.isInconclusive = true
		if c.links != nil && !c.links.hasLink(address) {
			err = socketloop.ErrNoRoute
		}
	}
	if index := slices.IndexFunc(localErrors, isCause); index >= 0 {
		c.attempt.localFailure = newLocalFailure("connecting to %s: %v", address, localErrors[index])
	}
}

// startTLS makes a handshake that does not authenticate the server. It may replace conn with another
// connection to the same address, so the caller closes both conn and the result.
func (c *check) startTLS(conn *subscriberConn, serverName string, protocols ...string) (*tlsclient.Conn, error) {
	redial := func() (net.Conn, error) { return c.dialAddress(conn.address, false) }
	return tlsclient.Connect(c.ctx, conn, redial, tlsclient.Options{ServerName: serverName, NextProtos: protocols})
}

// maxEarlyLookupAge is the age up to which a validation uses AddressLookups.
const maxEarlyLookupAge = time.Second

// AddressLookups contains the first lookups of a validation, which may start before it.
type AddressLookups struct {
	name      string
	startTime time.Time
	lookups   [2]*resolver.Lookup // IPv6 first
}

// StartAddressLookups returns a value for Request.Lookups, which may be nil. It does not block.
func (v *Validator) StartAddressLookups(identifier acme.Identifier) *AddressLookups {
	if identifier.Type != acme.IdentifierDNS || v.config.Clock.CheckClock() != nil {
		return nil
	}
	c := v.newCheck(context.Background(), "", v.config.RetryPeriod)
	return &AddressLookups{name: identifier.Value, startTime: c.startTime, lookups: c.startAddressLookups(identifier.Value)}
}

// startAddressLookups uses Request.Lookups at most once.
func (c *check) startAddressLookups(host string) [2]*resolver.Lookup {
	early := c.challenge.Lookups
	c.challenge.Lookups = nil
	if early != nil && early.name == host && !c.isRetry && time.Since(early.startTime) < maxEarlyLookupAge {
		return early.lookups
	}
	return [...]*resolver.Lookup{
		c.startLookup(resolver.Question{Name: host, Type: resolver.TypeAAAA}),
		c.startLookup(resolver.Question{Name: host, Type: resolver.TypeA}),
	}
}

// findAddresses returns the first permitted address of each family, IPv6 first, or a problem.
func (c *check) findAddresses(host string) ([]netip.Addr, *acme.Problem) {
	if address, err := netip.ParseAddr(host); err == nil {
		if err := ipfilter.Check(address, c.config.AllowedRanges); err != nil {
			return nil, acme.NewProblem(acme.Connection, "refusing to connect: %v", err)
		}
		return []netip.Addr{address.Unmap()}, nil
	}

	var addresses []netip.Addr
	var problem *acme.Problem
	lookups := c.startAddressLookups(host)
	startTime, timeout := time.Now(), c.getStepTimeout()
	for index, lookup := range lookups {
		// Some name servers ignore queries for one family, which must not use up the time of the other steps.
		isDone := c.waitForLookup(lookup, startTime.Add(min(timeout, minStepTimeout)))
		if other, _ := lookups[1-index].GetResult(); !isDone && len(other.Addresses) == 0 {
			c.waitForLookup(lookup, startTime.Add(timeout))
		}
		answer, err := c.getAnswer(host, lookup)
		if err != nil {
			problem = newNetworkProblem(acme.DNS, err, "looking up the addresses of %s", host)
		}
		for _, address := range answer.Addresses {
			err := ipfilter.Check(address, c.config.AllowedRanges)
			if err == nil {
				addresses = append(addresses, address.Unmap())
				break
			}
			if problem == nil {
				problem = acme.NewProblem(acme.DNS, "%s has no usable A or AAAA record: %v", host, err)
			}
		}
	}
	switch {
	case len(addresses) > 0:
		return addresses, nil
	case problem != nil:
		return nil, problem
	default:
		return nil, acme.NewProblem(acme.DNS, "%s has no A or AAAA record", host)
	}
}

// newNetworkProblem returns a problem of problemType for an operation that failed with err.
func newNetworkProblem(problemType acme.ProblemType, err error, format string, arguments ...any) *acme.Problem {
	return acme.NewProblem(problemType, "%s: %s", fmt.Sprintf(format, arguments...), describeNetworkError(err))
}

func isTimeout(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// describeNetworkError words err for a subscriber, without the CA's local addresses.
func describeNetworkError(err error) string {
	if isTimeout(err) {
		return "timeout (a firewall may be dropping the packets)"
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "the connection closed before the response was complete"
	}
	if operationError, ok := errors.AsType[*net.OpError](err); ok && operationError.Addr != nil { // A TLS alert has no address.
		err = operationError.Err
	}
	if code, ok := errors.AsType[syscall.Errno](err); ok {
		err = code
	}
	return truncateText(err.Error())
}
