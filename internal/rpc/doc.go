// Package rpc carries calls between the nodes of a cluster.
//
// # Model
//
// A [Method] has a number, a request type, a reply type and the roles that may call it. A [Client] keeps one long-lived connection
// to a [Server], authenticated by mutual TLS, and reconnects in the background. Calls and replies travel in frames of many
// records, because a message sent alone costs more CPU than a signature check; period.go explains when a frame leaves.
// Roles depend only on [Caller] and [Mux], so a simulation can replace the network.
//
// # Invariants
//
//   - Sending never blocks, and the callback of a call runs exactly once. A one-way request may be lost without notice.
//   - A Client sends a request at most once. A [GroupCaller] repeats it until it finds the leader, so its requests must be idempotent.
//   - Replies may arrive in any order. A request may still be handled after its caller's timeout.
//   - Each error has a class that tells the caller what to do. After [ErrUnavailable] the outcome is unknown, [ErrOverloaded]
//     had no effect, [ErrNotLeader] belongs to another replica, and [ErrRejected] is the same for a repetition.
//   - A handler runs only for a caller whose verified certificate has one of the method's roles. An [Authorizer] can also end a
//     connection after its handshake.
//   - The unsent records of each direction of a connection are bounded, and so is the time for which calls wait for a peer that
//     sends nothing.
//   - Programs with different protocol versions exchange no message.
package rpc
