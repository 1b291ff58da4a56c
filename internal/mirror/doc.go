// Package mirror is a cosigning mirror (c2sp.org/tlog-mirror): it checks, stores, cosigns and serves copies of
// transparency logs.
//
// # Model
//
// For each log (mirroredLog), the mirror has a tile store and two durable checkpoints. add-checkpoint advances the pending
// checkpoint, with a consistency proof. add-entries uploads the entries below it, and then makes it the cosigned checkpoint,
// which the specification calls the mirror checkpoint. sign-subtree signs subtrees of that one. No caller is authenticated:
// the log's signature and the proofs authorize each write.
//
// The writes of a log are serialized, and each publishes an immutable logView, which reads use without a lock.
//
// # Invariants
//
//   - The cosigned checkpoint is a prefix of the pending one, and never shrinks. The pending one shrinks only by the
//     operator's [Mirror.DiscardPending].
//   - An entry is stored only after a proof has linked it to a checkpoint that was pending, whether it was uploaded or copied (extendStore).
//   - A checkpoint is signed only after its entries are synchronized and hash to its root, and the signature leaves the
//     process only once the state file has it (commit; I3 in docs/concepts/architecture.md).
//   - A restarted mirror cannot tell whether its disk is old. It signs nothing until it has reached its minimumSize, which
//     covers everything that it may have signed before (I7). Until then it serves tiles, which never change, and serves
//     its checkpoint only if a peer quorum confirms it (peers.go) or the log is frozen.
//   - A failed write stops signatures until recoverStorage succeeds. Corruption of entries that the CA has not pruned stops
//     them until the repair.
package mirror
