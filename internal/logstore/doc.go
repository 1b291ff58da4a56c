// Package logstore is the storage that sequencer replicas and readers have in common. It also copies and repairs that
// storage over RPC. docs/reference/formats.md describes the files.
//
// # Model
//
// A [Store] is the logs of one CA, numbered from 1 without gaps. Each [Log] has a tile store for its entries and a
// [BatchStore] for its batch records, which map entries to cosigned subtrees. A reader also has:
//
//   - an [EventFile] of the landmarks, revocations and other events, with an [EventIndex] in memory;
//   - the last head that it has copied, and the CRLs;
//   - a [SummaryStore] for each log, which is derived from the entries and batch records.
//
// A [SealStore] keeps the seal records by which a restored sequencer detects its rollback.
//
// The store does not decide how long a log is. Its owner has that from a Raft record or a signed checkpoint, and passes it
// to a [Copier] as a [Target]. [Serve] is the other side of a copy.
//
// # Invariants
//
//   - A copy succeeds only if the entries hash to the target's root, and are synchronized. A failed copy keeps what it has
//     stored, so a retry continues there.
//   - The batch records of a log are contiguous. They expire from the start, and a copy replaces those at the end that a
//     restored sequencer has not seen.
//   - Every record has a checksum. A read that finds corruption fails, and marks the file for [Copier.Repair].
//   - A tile store that is too corrupt to open is replaced by an empty one, but its files stay, because they may be the
//     last copy.
//   - No seal record replaces another, because that of a deposed leader may arrive late.
package logstore
