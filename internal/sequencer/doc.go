// Package sequencer is the role that assigns log indexes, signs checkpoints, collects the mirrors' cosignatures, allocates
// landmarks and records revocations. docs/design/log.md has the full arguments.
//
// # Model
//
// The sequencer is one Raft group. Package state has the deterministic state machine that every replica runs. A leader only
// reads it, and proposes commands; nothing else that a leader knows survives its leadership.
//
// Shards submit runs of entries with consecutive sequence numbers, and repeat them until they learn the outcome. An entry then
// passes three sizes of its log, with certified size <= sealed size <= log size outside a restore:
//
//  1. Logged. Its run is committed, which fixes its index; see runAdmitter.
//  2. Sealed. A size and root that include it are committed, so the CA may sign them.
//  3. Certified. The cosignatures of a quorum of mirrors are committed as a batch record; see certifier.
//
// A signature cannot be withdrawn, and two signed roots of one size are a fork. A leader may be paused or deposed at any
// point, and the whole group may return with old disks, which Raft cannot detect. So a new leader compares its state with the
// mirrors and readers first; see phase and rollbackDetector. If one of them is ahead, the group commits a halt, which only
// an operator's recovery ends.
//
// # Invariants
//
// Comments refer to these by their numbers in docs/concepts/architecture.md.
//
//   - I1. The CA signs only a committed seal, and only after a record of it is stored outside the group; see sealRecorder.
//   - I2. A root is sealed only after a second replica has computed it; see leadership.confirmRoot.
//   - I3. A mirror cosigns only entries that it has verified and synchronized. The sequencer relies on that.
//   - I4. A shard learns that an entry is valid only once a committed batch record covers it.
//   - I5. Each sequence number of a shard's epoch gets at most one index, however often its run is repeated.
//   - I6. The uncertified entries are bounded. Beyond the limit, runs are rejected with rpc.ErrOverloaded.
//   - I7. In a Raft history that has not been checked, the leader signs nothing and gives no final response; see historyCheck.
//
// In addition, an entry that the CA may have signed after its deadline is revoked before it is certified; see deadlineChecker.
package sequencer
