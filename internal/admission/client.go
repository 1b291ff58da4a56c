// Package admission divides a server's resources between its clients, so that one client can use what is
// free but cannot take it from the others. Controller divides CPU time, Window a backend, Queue and Semaphore turns, Pool
// divides what can be taken back, and Slots what cannot. journal/admission-control.md has the measurements.
//
// A Client is a network and an account in it. Each resource is divided between networks first, so further accounts
// gain nothing. A Controller has a budget of CPU time, which each Tick renews from the observed
// scheduling delay. Work within its budgets is admitted at once. Other work waits in the fair queue of its Kind,
// until it is admitted, displaced by a smaller client or overdue.
//
// Invariants:
//   - No work waits while its budgets have a balance.
//   - Every queue has a bounded size. The waiter of queued work is resumed exactly once.
//   - A full queue displaces the items of its largest client, so a flood is rejected before the work of others.
//   - Submit and Tick take the time as an argument and perform no I/O, so tests drive them in simulated time.
package admission

import (
	"encoding/binary"
	"hash/maphash"
	"net/netip"
)

// Client is the identity that is charged. Resources are divided between networks first, and the share of a
// network between its accounts, so further accounts do not increase a client's share.
type Client struct {
	// Network is an IPv4 address or an IPv6 /48 prefix.
	Network uint64
	// Account is 0 for the network's connections, and from SelectAnonymousAccount for its anonymous requests.
	Account uint64
}

// ipv6PrefixLength is the size of the network that one site gets.
const ipv6PrefixLength = 48

// GetNetwork returns the addresses that are the same client as address.
func GetNetwork(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), ipv6PrefixLength)).Masked()
}

// IdentifyAddress returns the anonymous client at address.
func IdentifyAddress(address netip.Addr) Client {
	bytes := address.As16()
	if address.Unmap().Is4() {
		return Client{Network: binary.BigEndian.Uint64(bytes[8:]) | 1<<63}
	}
	return Client{Network: binary.BigEndian.Uint64(bytes[:8]) >> (64 - ipv6PrefixLength)}
}

// anonymousAccountCount is the number of accounts that share the requests of a network whose signer is unknown. As one
// account, the many subscribers behind an address would be its largest, and so bear all of its backlog.
const anonymousAccountCount = 32

var anonymousSeed = maphash.MakeSeed()

// SelectAnonymousAccount returns the Client.Account of a request that only the unverified name identifies.
func SelectAnonymousAccount(name string) uint64 {
	return 1 + maphash.String(anonymousSeed, name)%anonymousAccountCount
}
