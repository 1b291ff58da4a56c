# `next-log --abandon` could open a log that was already in use

- **Found by** a review of the [rollback check](rollback-silent-mirrors.md) (model-labelled).
- **Symptom.** After a rollback to log 1, with only two silent mirrors still holding log 2, the operator's way out made the
  sequencer ready in an empty log 2.
- **Cause.** After an abandon, the check took the next log for unused unless a reader, an answering mirror or
  `sequencer.log_number` named it. All three can be old.
- **Fix.** The next log waits for every mirror too, unless the operator states `--next-log-is-unused`. The statement lives only in
  that leader's memory, so no backup repeats it.
- **Rejected.** Announcing each new log to a quorum of mirrors first. Their disks can be old as well, so their answers prove
  nothing.
- **Test.** `TestAbandonDoesNotAssumeThatTheNextLogIsUnused`.
