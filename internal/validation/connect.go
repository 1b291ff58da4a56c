package validation

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/ipfilter"
	"heliotrope.example/mtca/internal/tlsclient"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// errNoLocalPort reports that this machine has no free ephemeral port.
var errNoLocalPort = errors.New("no local TCP port is free")

// errNoRoute reports that no packet could leave this machine for the address.
var errNoRoute = errors.New("the CA has no route to that address")

// subscriberConn is a connection whose I/O ends at the response timeout or when its context ends.
type subscriberConn struct {
	net.Conn
	address     netip.AddrPort
	stopWatcher func() bool
	link        *linkWatch
}

func (c *subscriberConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	return count, c.link.attributeToLink(err)
}

func (c *subscriberConn) Close() error {
	c.stopWatcher()
	c.link.stopSampling()
	return c.Conn.Close()
}

// connect opens a TCP connection to host, a DNS name or an IP address. It tries one IPv6 address
// and then one IPv4 address. Config.Dial gets only addresses
// that findAddresses checked, so a changed DNS answer cannot bypass the filter.
func (v *Validator) connect(ctx context.Context, host string, port int) (*subscriberConn, *acme.Problem) {
	addresses, problem := v.findAddresses(ctx, host)
	var localFailure *acme.Problem // The site may have answered at that address.
	for _, address := range addresses {
		target := netip.AddrPortFrom(address, uint16(port))
		conn, err := v.dialAddress(ctx, target)
		if err == nil {
			if address.Is6() {
				v.hasUsedIPv6.Store(true)
			}
			return conn, nil
		}
		problem = newNetworkProblem(acme.Connection, err, "connecting to %s at %s", host, target)
		if IsLocalFailure(problem) && v.hasUsedIPv6.Load() {
			localFailure = problem
		}
	}
	return nil, cmp.Or(localFailure, problem)
}

func (v *Validator) dialAddress(ctx context.Context, address netip.AddrPort) (_ *subscriberConn, err error) {
	link := v.links.watchLink(address)
	defer func() {
		if err != nil {
			link.stopSampling()
		}
	}()
	conn, err := v.config.Dial(ctx, address, v.config.ResponseTimeout)
	// For IPv6 the same error number means that this machine has no IPv6 address.
	if errors.Is(err, syscall.EADDRNOTAVAIL) && address.Addr().Is4() {
		return nil, errNoLocalPort
	}
	if err != nil {
		return nil, link.attributeToLink(err)
	}
	if err := conn.SetDeadline(time.Now().Add(v.config.ResponseTimeout)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	return &subscriberConn{Conn: conn, address: address, stopWatcher: stop, link: link}, nil
}

// startTLS makes a handshake that does not authenticate the server. It may replace conn with another
// connection to the same address, so the caller closes both conn and the result.
func (v *Validator) startTLS(ctx context.Context, conn *subscriberConn, serverName string, protocols ...string) (*tlsclient.Conn, error) {
	redial := func() (net.Conn, error) { return v.dialAddress(ctx, conn.address) }
	return tlsclient.Connect(ctx, conn, redial, tlsclient.Options{ServerName: serverName, NextProtos: protocols})
}

// findAddresses returns the first permitted address of each family, IPv6 first, or a problem.
func (v *Validator) findAddresses(ctx context.Context, host string) ([]netip.Addr, *acme.Problem) {
	if address, err := netip.ParseAddr(host); err == nil {
		if err := ipfilter.Check(address, v.config.AllowedRanges); err != nil {
			return nil, acme.NewProblem(acme.Connection, "refusing to connect: %v", err)
		}
		return []netip.Addr{address.Unmap()}, nil
	}

	var addresses []netip.Addr
	var problem *acme.Problem
	for _, lookup := range [...]*resolver.Lookup{
		v.resolver.Start(resolver.Question{Name: host, Type: resolver.TypeAAAA}),
		v.resolver.Start(resolver.Question{Name: host, Type: resolver.TypeA}),
	} {
		answer, err := lookup.Wait(ctx)
		if err != nil && !IsLocalFailure(problem) {
			problem = newNetworkProblem(acme.DNS, err, "looking up the addresses of %s", host)
		}
		for _, address := range answer.Addresses {
			err := ipfilter.Check(address, v.config.AllowedRanges)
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
	case len(addresses) > 0 && !IsLocalFailure(problem):
		return addresses, nil
	case problem != nil:
		return nil, problem
	default:
		return nil, acme.NewProblem(acme.DNS, "%s has no A or AAAA record", host)
	}
}

// describeNetworkError words err for a subscriber, without the CA's local addresses.
func describeNetworkError(err error) string {
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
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
