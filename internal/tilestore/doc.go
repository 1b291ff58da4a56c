// Package tilestore stores a Merkle tree log and reads it as tiles (c2sp.org/tlog-tiles) and proofs.
// docs/reference/formats.md describes the files.
//
// # Model
//
// The log is divided into segments of 2^SegmentHeight entries. A segment passes through these states, which the
// segmentTable records:
//
//   - Unsealed: it is in memory, and the append-only tail file has its synchronized entries.
//   - Sealed: it is complete, and [Store.Sync] has written it to an immutable file. This is unrelated to a sequencer's seals.
//   - Archived: [Store.Offload] has moved that file to the [Archive], from which it is still read.
//   - Pruned: [Store.Prune] has deleted it, and the manifest keeps its root.
//
// The root of every complete segment, and the tree above those roots, are always in memory. So a proof needs one read for
// each leaf whose path it follows. The logWriter makes segments durable and loads them, the archiver moves them, and the
// [Repairer] replaces corrupt ones.
//
// # Invariants
//
//   - MinimumIndex <= the end of the sealed segments <= Size, and the first two are segment boundaries.
//   - The hash of a node never changes while the store is open. An append or repair with other entries gives [ErrConflict].
//   - After a crash, the store contains a prefix of the appended entries that includes every synchronized one.
//   - Every block has a checksum. That of a segment's block also covers its offset and the segment's root, so a file of
//     another position or log fails like a corrupt one.
//   - A repair needs no trusted source, because its entries must hash to the root or leaf hashes that the store has.
//   - A segment's root is durable elsewhere before its file is removed.
//   - After a failed write or fsync, nothing relies on the affected files. Writes fail until [Store.Recover] has written
//     the unsealed entries again; pruning and offloading, which free space, still work.
package tilestore
