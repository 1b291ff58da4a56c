// Package shard stores accounts, orders, issuance records, rate limits and audit records in a Raft group, and sends
// finalized entries to the sequencers. The labels I4 to I7 are the invariants of docs/concepts/architecture.md.
//
// # Model
//
// Package state is the replicated state machine. This package decides which commands to propose, and responds to requests.
// A request has two steps (newHandler): a linearizable read or a command brings the local state up to date, and the reply
// then derives from that state. Everything runs on one event loop, except the database reads of the readScheduler.
//
// A finalization appends an issuance record to a stream, which is the sequence of entries that one epoch of the shard sends
// to one CA. The leader's submitter sends the uncertified end of the stream, the backlog, to that CA's sequencer, and
// commits the serial numbers that the sequencer reports.
//
// # Invariants
//
//   - An order leaves "ready" in the command that gives its entry a position, and a sequencer ignores a position that it
//     already has. So no retry or change of leader gives an order a second leaf (I5).
//   - An order is valid only once a command has recorded its certification. The leader first compares the logged leaf hash
//     with the stored one, and fails the order if they differ (I4).
//   - A position is never used twice. In each new Raft history, the shard finalizes and submits nothing until the
//     sequencers have confirmed that it has lost no entry, or an override has started a new epoch (historyCheck, I7).
//   - Every status derives from the shard's replicated time. That time decreases only with a new era, which expires all open
//     orders, so an order that a reply has shown as expired makes no further progress (leader_time.go).
//   - No reply reveals the key change, deactivation or suspension of an account while a frontend may still have a lease on
//     the earlier version (leaseTracker).
//   - No reply reveals a key change or a deactivation before a sequencer has a copy of it (restrictionCopier).
//   - A stored command has the same effect in every later release, apart from marking a record for that copy. A new rule is
//     therefore a check of the leader before it proposes, or depends on a field that earlier commands do not have.
//
// The backlog and all queues are bounded (I6). A leader keeps nothing durable outside the state, so its successor continues
// from the state alone. A replica whose read fails halts and reopens its disk, so that another one leads.
package shard
