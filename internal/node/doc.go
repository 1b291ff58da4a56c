// Package node runs one process of a cluster. It is the wiring: it creates what all roles share, starts the configured
// role, and orders the steps of a start, a reload and a shutdown. Each subpackage owns one part of the state:
//
//	liveconfig    the configuration and the keys, across reloads
//	listeners     the ports and their servers
//	datadir       the lock and the owner of the data directory
//	stores        the options and the maintenance of tile stores, state databases and archives
//	membership    which peers the node accepts, and whether they accept it
//	peers         the connections to those peers
//	roles         the start and the status of each role
//
// The packages offline and storagecheck use the same parts while the node is stopped.
//
// # Invariants
//
//   - Serve checks the configuration, the keys, the ports and the owner of the data directory before it writes a file.
//   - The clock is replaced by the one that peers confirm before any connection opens or the role starts.
//   - The status server runs before the role starts, and the RPC server only afterwards. So an operator can observe a
//     slow start, and no peer reaches a role that has not started.
//   - Reloads do not overlap, and none precedes the start of the role. A failed one leaves the previous configuration in
//     effect, but suspends a frontend whose issuance policy on disk has changed.
//   - At a shutdown the role first drains, while peers can still call it. Then RPC and maintenance stop, the role
//     closes, and the event loop stops. Only then is the data directory unlocked.
//   - The status never waits for the disk, the network or the event loop.
package node
