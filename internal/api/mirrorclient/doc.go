// Package mirrorclient is the CA's side of c2sp.org/tlog-mirror: one upload loop per mirror, and the requests with which
// restarted nodes detect a rollback.
//
// # Model
//
// The sequencer gives each [Uploader] a [Target]: a signed checkpoint, and the two subtrees of its batch. An attempt is
// add-checkpoint, and add-entries until the mirror cosigns the checkpoint. sign-subtree requests follow, and yield a
// [Result]. Decisions run on the event loop, and encoding and verification off it. A [Transport] carries the requests, so the
// simulator runs the same code.
//
// # Invariants
//
//   - A mirror is not trusted. Each cosignature is verified before it is reported, and a claimed size only moves the cursor
//     or is passed to Config.OnAhead.
//   - An uploader has no durable state. What it knows of the mirror is a hint, which every 409 response corrects, backwards
//     too, so either side may restart or lose data.
//   - An uploader has a cursor into the tile store and no queue, so a slow mirror costs constant memory and delays no other
//     (I6 in docs/concepts/architecture.md).
//   - A new target never cancels an attempt, because a slow mirror would then never finish one. Such a mirror skips to the
//     newest target instead.
//   - A target yields at most one Result.
package mirrorclient
