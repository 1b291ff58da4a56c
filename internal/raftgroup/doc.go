// Package raftgroup replicates a state machine with go.etcd.io/raft/v3 and keeps its state in Pebble.
// docs/design/replication.md has the full arguments.
//
// # Model
//
// Messages may be lost, delayed, repeated and reordered, and a process may be paused or killed at any time. Unlike plain Raft,
// a replica may also return with an old, empty or corrupt disk, and a whole group may be restored from a backup or copied.
// Replicas do not lie. Timeouts affect only availability: there are no leader leases for reads.
//
// A history is a part of the log within which no committed entry was lost. The group starts a new one, in a term far above the
// earlier ones, whenever it cannot rule out a loss. The lineage of a log lists where its histories start, so two replicas can
// tell whether one has committed entries that the other will never have.
//
// The WAL archive (package walarchive) is a copy of the log outside the group. While it fails, the group commits a
// suspension and continues without it.
//
// # The path of a command
//
//  1. Proposed. The leader's proposalQueue combines the commands of one batch in an entry.
//  2. Committed. A quorum has synchronized the entry through its writeQueue.
//  3. Released. The archiver has stored the entry, or a committed suspension covers it; see releaser.
//  4. Applied. The applier writes its effects and the applied position atomically, and the caller gets its result.
//
// The state database is flushed later, so after a crash the log supplies the last applied entries again. Neither the commit
// index nor the released index is stored.
//
// # Invariants
//
//   - A replica sends no vote or acknowledgment before the term, vote and entries that it depends on are durable.
//   - A restarted replica does not trust its disk. It joins in a new term, and until its log reaches a minimum position
//     that its peers have reported, it neither campaigns nor votes for a shorter log; see restartRule.
//   - No replica applies an entry before its release. Outside a suspension, the archive therefore has all that the group has
//     revealed, and of two copies of a group at most one makes progress; see archiver.
//   - A replica does not lead while its log is missing a head of the archive that it knows of; see recordMissingHead.
//   - Read is linearizable. It needs a quorum's confirmation of the leader and, outside a suspension, the archive's.
//   - A replica neither votes for nor follows a log whose lineage excludes its applied position; see logTail.admitLineage.
//   - If a majority has lost its data and the archive is not complete, the group waits for an operator's override. The state
//     machine learns of the override before any later command; see OverrideObserver.
//   - A replica deletes a corrupt disk only after a leader has committed an entry without it. Data that may be the only copy is
//     renamed instead; see recovery.
//   - The voters change by one at a time, so the quorums of successive memberships intersect; see voterSet.
//
// # Structure
//
// A [Replica] has the state that outlives a failure. A session lasts from opening the disk to the next failure, and owns the
// files and the Raft node. Both run on one event loop. Disk and archive calls run off the loop, and every clock reading, random
// number and message goes through [Config], so a simulation can run a group deterministically.
package raftgroup
