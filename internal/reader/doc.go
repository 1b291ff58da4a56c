// Package reader is the role that copies the log, batch records, landmarks and revocations from the sequencer, verifies
// them, and serves them to the public and to frontends. Reads therefore rarely load the sequencer. docs/design/log.md
// describes its endpoints.
//
// # Model
//
// One goroutine, the follower, polls the sequencer for its head: the checkpoint of each log and the end of the events. It
// copies what the head names to the diskStorage, and then publishes a view, which is an immutable snapshot of the stored
// state. Requests read the current view without a lock, and may wait briefly for a later one (viewPublisher). The CRLs and
// the signed revocation list are copied by other goroutines, so that neither delays a proof.
//
// # Invariants
//
//   - A view contains only durable data, whose entries hash to a checkpoint that the CA has signed.
//   - A log never shrinks. A reader that is ahead of the sequencer keeps its data, which is the evidence of a rollback and
//     the source of the restore (verifyHistory, reconcileClosedLogs).
//   - A restarted reader may have an old disk (I7 in docs/concepts/architecture.md). It is ready only once it has its minimum
//     head, which is a linearizable head from after its start, or once other readers confirm its data (confirmWithPeers).
//     Until then it publishes no checkpoint, landmark or status, but it serves tiles and consistency proofs, which never change.
//   - A reader that cannot store a head stops being ready. One that only cannot reach the sequencer stays ready.
//   - A view may be missing recent events, so "not revoked" and "unknown" require that the sequencer has confirmed the view
//     within readerapi.MaxViewAge, unless the caller accepts a stale status. A revocation is permanent and never stale.
//   - A tile beyond the view gets status 404 only if a linearizable head shows that it does not exist.
package reader
