// Package walarchive keeps one complete, ordered and encrypted copy of a Raft group outside the group: a snapshot of
// its state, and the log after it.
//
// # Model
//
// A [Store] has immutable objects, creates one only if its name is unused, and lists names in order. It has no transactions or
// locks. It may lose objects when it restarts, which changes its incarnation, and an object may become corrupt. The objects of
// a group are
//
//	GROUP/log/GENERATION-INDEX    consecutive entries; both numbers are inverted, so that the newest is listed first
//	GROUP/manifest/SEQUENCE       the root of a snapshot; the number is inverted
//	GROUP/blob/SEQUENCE-HASH      a part of a snapshot, uploaded for the manifest SEQUENCE
//	GROUP/kept/SEQUENCE-FROM-TO   exempts a manifest and the log generations FROM to TO from pruning
//
// A generation is a log without gaps. The [Head] is the newest object of the newest generation. Any caller may be paused
// between two store calls for any time, and may belong to a deposed leader or a cloned group.
//
// # Invariants
//
//   - Of the writers that append to the same head within a generation, at most one succeeds; see [Archive.Append].
//   - The objects of a generation form a hash chain. A reader never returns an object that a fenced writer has left at a pruned
//     name; see [Archive.ReadLog].
//   - A snapshot exists once its manifest does. Manifests form one chain, and each names only blobs of its parent or of its own
//     sequence number; see [SnapshotWriter].
//   - Pruning deletes only what no later snapshot or replay needs, so a delayed deletion is harmless.
//   - No object is repaired in place, so a partly repaired archive cannot pass for a complete one. A [Scrubber] finds the faults while
//     the group still has the data. After a gap in the log or the loss of the snapshot, the group starts a new generation.
//   - An object that is unreadable or seems corrupt may be intact. It is pruned like any other, once a snapshot has replaced it.
//   - An object is valid only under its own name, CA and key. An intact object of another CA is [ErrForeign], and is not replaced.
//
// Package raftgroup decides what to append, and when a replica replays the archive.
//
// All calls block. With a parallelism of at most 1 they start no goroutine and read no clock, and random values do
// not affect the control flow, so a deterministic simulation can run them.
package walarchive
